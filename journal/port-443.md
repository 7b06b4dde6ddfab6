# Port 443 behind a stock proxy

## The problem

Hospitals reach the outside through a proxy, and Squid's default rules tunnel only to port 443. A replica listens on 7443 by default,
and as an unprivileged user it cannot bind a port below 1024.

| Option | Result |
|---|---|
| Ask each hospital to change its proxy's rules | Forty change requests |
| A reverse proxy or a port redirect on each replica's machine | One more part to deploy |
| **`AmbientCapabilities=CAP_NET_BIND_SERVICE` in the unit, and `--replica HOST:443:7444`** | Chosen. 7443 stays the default, since it needs no privilege |

## The check

The first version was tested only against a 20-line proxy, on a high port, so neither the unit nor Squid's rules had been exercised.
It was then deployed as the operators' and stewards' pages say, in a Debian 12 container that booted systemd 252
(`systemd-nspawn --private-network`, `ip_unprivileged_port_start` 1024). Squid 5.7 had Debian's unchanged configuration. Three replicas
on three loopback addresses and two sites ran under the shipped units; the copies differed only in their directory.

| Step | Result |
|---|---|
| A replica's process | User `fedcausal`, `NoNewPrivs`, and only `CAP_NET_BIND_SERVICE` in every capability set. It listens on 443 |
| Sites with `HTTPS_PROXY` in `site.env` | Their only connections go to Squid. A search is published |
| The leader stopped, a site refreshed | The second search is published through the other replicas, and its bundle verifies |
| Chromium through Squid | Signs in, shows evidence, and fails over when its replica stops |
| The unit without the capability | Exits with 2: "a port below 1024 needs CAP_NET_BIND_SERVICE" |
| Port 7443 through Squid | `TCP_DENIED/403`. The command exits with 3 and names `HTTPS_PROXY` |

A wrong guess: a browser drops `:443` from an origin, so the page would take its own replica for another one. It does not, because it
normalizes the members' URLs. The only fault was in the stewards' page, which named neither the unit's directory nor its file of proxy settings.
