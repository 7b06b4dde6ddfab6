# Alert rules for the coordinator's /metrics. See docs/operators.md.
groups:
  - name: fedcausal
    rules:
      - alert: FedcausalNoLeader
        expr: max(fedcausal_is_leader) == 0 or absent(fedcausal_is_leader)
        for: 1m
      - alert: FedcausalDegraded
        expr: fedcausal_is_degraded == 1
        for: 15m
      - alert: FedcausalSearchPaused
        expr: max(fedcausal_searches{state="paused"}) > 0
        for: 30m
      - alert: FedcausalSiteOffline
        expr: max by (site) (fedcausal_site_is_online) == 0
        for: 1h
      - alert: FedcausalDiskLow
        expr: fedcausal_disk_free_bytes < 20e9
      - alert: FedcausalSiteNearQuota
        expr: fedcausal_site_stored_bytes > ignoring(site) group_left 0.8 * fedcausal_site_quota_bytes
