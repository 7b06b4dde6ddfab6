# Fault campaign of 0.10.0

An independent test by a model that wrote none of the product.

## Separate machines

The question, written beforehand: on one machine a killed process keeps its page cache, so no local run shows whether the new batched writes of an empty replica's segments, a fit's rounds or a change of epoch survive a power loss.
With real power losses and partitions under load, does a confirmed fit vanish or cost twice, does a replica that lost power while it fetched the archive serve a wrong or missing segment, and does a site that answers from a
sample give the same bytes again, and the graph of its reference? Six small machines answer that: three replicas, two for the sites, and one for the analysts.
