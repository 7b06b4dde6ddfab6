# Alert rules for the coordinator's /metrics. See docs/operators.md.
groups:
  - name: fedcausal
    rules:
      - alert: FedcausalNoLeader
        expr: max(fedcausal_is_leader) == 0 or absent(fedcausal_is_leader)
        for: 1m
        annotations: {summary: "No replica leads, so searches cannot proceed."}
      - alert: FedcausalLostWrites
        expr: max(fedcausal_has_lost_writes) == 1
        annotations: {summary: "The replicas have lost confirmed writes, and accept no more. Run `fedcausal cluster status`."}
      - alert: FedcausalDegraded
        expr: max(fedcausal_is_degraded) == 1
        for: 15m
        annotations: {summary: "A replica is down or data awaits repair. Run `fedcausal cluster status`."}
      - alert: FedcausalReplicaSlow
        expr: max by (replica) (fedcausal_replica_is_slow) == 1
        for: 5m
        annotations: {summary: "{{ $labels.replica }} has a slow disk or link. Run `fedcausal cluster status`."}
      - alert: FedcausalCertificateExpiring
        expr: fedcausal_certificate_expiry_time_seconds{certificate!="web"} - time() < 90 * 86400
        for: 1h
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 90 days. Run `fedcausal cluster renew-certificate`."
      - alert: FedcausalWebCertificateExpiring
        expr: fedcausal_certificate_expiry_time_seconds{certificate="web"} - time() < 14 * 86400
        for: 1h
        annotations: {summary: "The web certificate of {{ $labels.instance }} expires within 14 days. Replace its files."}
      - alert: FedcausalTokenExpiring
        expr: min by (role) (fedcausal_token_expiry_time_seconds) - time() < 7 * 86400
        annotations: {summary: "A token with the role {{ $labels.role }} expires within 7 days. Run `fedcausal cluster identities`."}
      - alert: FedcausalSearchPaused
        expr: max by (study) (fedcausal_searches{state="paused"}) > 0
        for: 30m
        annotations: {summary: "A search is paused. Run `fedcausal search status` for the cause."}
      - alert: FedcausalSearchFailed
        expr: max by (study) (fedcausal_searches{state="failed"}) > max by (study) (fedcausal_searches{state="failed"} offset 12h)
        annotations: {summary: "A search failed in the last 12 hours. Run `fedcausal search list`."}
      - alert: FedcausalGraphPublished
        expr: max by (study) (changes(fedcausal_last_publication_time_seconds[15m])) > 0
        labels: {severity: info}
        annotations: {summary: "A new official graph is published. Run `fedcausal graph show`."}
      - alert: FedcausalGraphStale
        expr: time() - max by (study) (fedcausal_last_publication_time_seconds > 0) > 2 * 86400
        annotations: {summary: "The official graph is over two days old. Run `fedcausal search list`."}
      - alert: FedcausalApprovalNeeded
        expr: max by (site, study) (fedcausal_site_needs_approval) == 1
        for: 30m
        annotations: {summary: "Site {{ $labels.site }} needs an approval. Its steward runs `fedcausal site status`."}
      - alert: FedcausalBudgetLow
        expr: max by (site) (fedcausal_site_budget_is_low) == 1
        annotations: {summary: "The privacy budget of site {{ $labels.site }} is near its end."}
      - alert: FedcausalWebhookFailing
        expr: max(fedcausal_pending_notifications) > 0
        for: 15m
        annotations: {summary: "The webhook accepts no notification. Run `fedcausal cluster webhook`."}
      - alert: FedcausalSiteOffline
        expr: max by (site, study) (fedcausal_site_is_online) == 0
        for: 1h
        annotations: {summary: "Site {{ $labels.site }} is not polling."}
      - alert: FedcausalAuditFailing
        expr: fedcausal_audit_is_failing == 1
        for: 1m
        annotations: {summary: "{{ $labels.instance }} cannot store its audit entries. Check its disk."}
      - alert: FedcausalAuditNearQuota
        expr: fedcausal_audit_stored_bytes > 0.8 * fedcausal_audit_quota_bytes
        annotations: {summary: "The {{ $labels.category }} entries of the audit trail are near their quota. Export them with `fedcausal cluster audit --json`, or grow the volume."}
      - alert: FedcausalDiskLow
        expr: fedcausal_disk_free_bytes < 20e9
        annotations: {summary: "{{ $labels.instance }} has less than 20 GB free."}
