# Open: rates and times that miss their targets

Found by the benchmarks. These are figures of many or large studies, so they have no expected failure. The linked pages have the figures and their commands.

| Missed target | Figures | Work on it |
|---|---|---|
| False edges and wrong marks in some studies | [Accuracy](../../docs/accuracy.md) | [False edges and churn](../false-edges-and-churn.md) |
| `unresolved` pairs where sites differ strongly | [Sites that differ](../../docs/accuracy.md#sites-that-differ) | [Site differences](../site-differences.md) |
| `unresolved` pairs in small or noisy clinical studies | [Clinical registries](../../docs/accuracy.md#clinical-registries) | [The clinical benchmark](../clinical-benchmark.md) |
| Few `adjacent` edges at 200 small sites | [200 sites](../../docs/accuracy.md#200-sites) | [Tests without power](../tests-without-power.md) |
| `adjust` identifies few effects of a large study | [Known issues](../../README.md#missing-claims-and-delays) | [Adjustment sets](../adjustment-sets.md) |
| Fitted intervals over 1.5 times as wide as without noise | [Effects](../../docs/effects.md#measurements) | [Fitted effects](../fitted-effects.md) |
| The speed targets | [Performance](../../docs/performance.md#targets) | [Where the time goes](../where-the-time-goes.md) |
| An empty replica fetches all history before it votes | [Known issues](../../README.md#missing-claims-and-delays) | [Old clusters](../old-clusters.md) |
