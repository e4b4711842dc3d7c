# Prometheus alert rules. Scrape /metrics of every instance as job "redoguard". Every instance reports the whole
# cluster as it sees it, so the rules combine their views.
groups:
  - name: redoguard
    rules:
      - alert: RedoGuardRefusesCommits
        expr: max by (job) (redoguard_cluster_accepts_commits) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No site accepts commits; `redoguard status` gives the reason."}
      # An aggregate of no series is empty, not 0, so the other rules are silent in a total outage.
      - alert: RedoGuardStateUnknown
        expr: >
          (group by (job) (up{job=~"redoguard.*"}) unless on (job) redoguard_cluster_accepts_commits)
          or on () absent(redoguard_cluster_accepts_commits)
        for: 20s
        labels: {severity: critical}
        annotations: {summary: "No instance answers, or none can tell whether commits are accepted."}
      - alert: RedoGuardUnprotected
        expr: max by (job) (redoguard_cluster_protection{actual="degraded"}) == 1
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "Commits are acknowledged without the synchronous standby."}
      - alert: RedoGuardCannotFailOver
        expr: >
          group by (job) (redoguard_cluster_etcd_majority) unless on (job) redoguard_site_failover_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Commits may not resume after a loss of the primary; `redoguard status` gives the reason."}
      - alert: RedoGuardNoEtcdMajority
        expr: max by (job) (redoguard_cluster_etcd_majority) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No instance reaches a majority of etcd."}
      - alert: RedoGuardDamage
        expr: max by (job, site) (redoguard_storage_damaged) == 1
        labels: {severity: critical}
        annotations: {summary: "Site {{ $labels.site }} has a damaged frame or page."}
      - alert: RedoGuardApplyStopped
        expr: redoguard_applier_failed == 1
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "Apply has stopped on {{ $labels.instance }}."}
      - alert: RedoGuardDiskFillsUp
        expr: >
          max by (job, site) (redoguard_storage_full) == 1
          or min by (job, site) (predict_linear(redoguard_storage_free_bytes[1h], 4 * 3600)) < 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The storage of site {{ $labels.site }} is full, or will be within 4 hours."}
      - alert: RedoGuardSiteNeedsRepair
        expr: >
          max by (job, site) (redoguard_site_role{role=~"unreachable|deposed|empty"}) == 1
          or max by (job, site) (redoguard_site_needs_seed) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} is unreachable, or needs `rejoin` or `seed`."}
      - alert: RedoGuardEtcdMemberDown
        expr: max by (job, member) (redoguard_etcd_member_voting) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The etcd member {{ $labels.member }} is unreachable or cannot vote."}
      - alert: RedoGuardConfigurationsDiffer
        expr: max by (job) (redoguard_cluster_configuration_differences) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Processes differ in configuration or version; `redoguard status` lists them."}
      - alert: RedoGuardStandbyLags
        expr: min by (job, site) (redoguard_site_apply_lag_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} is {{ $value | humanizeDuration }} behind."}
      - alert: RedoGuardLagIsUnknown
        expr: >-
          (group by (job, site) (redoguard_site_published_scn) unless on (job, site) redoguard_site_apply_lag_seconds)
          or (group by (job, directory, id) (redoguard_backup_gap) unless on (job, id) redoguard_backup_lag_seconds)
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The lag of {{ $labels.site }}{{ $labels.directory }} is unknown; check the wall clocks."}
      - alert: RedoGuardLinkIsLate
        expr: redoguard_link_assisted == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A peer ships the redo of {{ $labels.instance }} to site {{ $labels.standby }}."}
      - alert: RedoGuardUnknownCommitOutcomes
        expr: sum by (job) (increase(redoguard_transactions_total{outcome="unknown"}[5m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Clients got SQLSTATE 08007 and must resolve those commits."}
      - alert: RedoGuardInstanceDown
        expr: up{job=~"redoguard.*"} == 0 or redoguard_instance_primary + redoguard_instance_standby == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} serves no clients."}
      - alert: RedoGuardBackupLags
        expr: min by (job, directory, id) (redoguard_backup_lag_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The backup in {{ $labels.directory }} is {{ $value | humanizeDuration }} behind."}
      - alert: RedoGuardBackupGap
        expr: min by (job, directory, id) (redoguard_backup_gap) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Redo was recycled before the backup in {{ $labels.directory }} archived it."}
      - alert: RedoGuardNoBackup
        expr: group by (job) (redoguard_cluster_epoch) unless on (job) redoguard_backup_restorable == 1
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "No `backup --follow` has a restorable base backup."}
      - alert: RedoGuardCommitsAreSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(redoguard_commit_duration_seconds_bucket[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the commits take longer than 50 ms."}
      - alert: RedoGuardNewEpoch
        expr: max by (job) (redoguard_cluster_epoch) > max by (job) (redoguard_cluster_epoch offset 10m)
        labels: {severity: warning}
        annotations: {summary: "The primary has changed or restarted; `redoguard history` gives the reason."}
      - alert: RedoGuardSynchronousStandbyIsDistant
        expr: >
          min by (job, standby) (redoguard_link_round_trip_seconds) > 0.01 and on (job, standby)
          label_replace(redoguard_site_role{role="synchronous"}, "standby", "$1", "site", "(.*)")
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Each commit waits over 10 ms for site {{ $labels.standby }}."}
      - alert: RedoGuardMaintenanceLasts
        expr: max by (job, site) (redoguard_site_in_maintenance) == 1
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Site {{ $labels.site }} gets no role until `redoguard maintenance end`."}
      - alert: RedoGuardCertificateExpires
        expr: min by (job) (redoguard_certificate_expiry_seconds) < 30 * 86400
        labels: {severity: warning}
        annotations: {summary: "A certificate expires within 30 days; run `redoguard renew-certificate`."}
