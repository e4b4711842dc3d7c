# Run with: promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  # One instance that is cut off raises no alert; it fires once no instance sees commits.
  - interval: 10s
    input_series:
      - {series: 'redoguard_cluster_accepts_commits{job="redoguard",instance="c-1"}', values: 0x12}
      - {series: 'redoguard_cluster_accepts_commits{job="redoguard",instance="a-1"}', values: 1x6 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: RedoGuardRefusesCommits, exp_alerts: []}
      - eval_time: 2m
        alertname: RedoGuardRefusesCommits
        exp_alerts:
          - exp_labels: {job: redoguard, severity: critical}
            exp_annotations: {summary: "No site accepts commits; `redoguard status` gives the reason."}
  # A total outage: every scrape fails.
  - interval: 10s
    input_series:
      - {series: 'up{job="redoguard",instance="a-1"}', values: 1x6 0x90}
      - {series: 'redoguard_cluster_accepts_commits{job="redoguard",instance="a-1"}', values: 1x6 stale}
      - {series: 'up{job="redoguard-test",instance="a-1"}', values: 1x97}
      - {series: 'redoguard_cluster_accepts_commits{job="redoguard-test",instance="a-1"}', values: 1x97}
    alert_rule_test:
      - {eval_time: 1m, alertname: RedoGuardStateUnknown, exp_alerts: []}
      - eval_time: 100s
        alertname: RedoGuardStateUnknown
        exp_alerts: &outage
          - exp_labels: {job: redoguard, severity: critical}
            exp_annotations: &unknown {summary: "No instance answers, or none can tell whether commits are accepted."}
      - {eval_time: 15m, alertname: RedoGuardStateUnknown, exp_alerts: *outage}
  # Service discovery has removed every target.
  - interval: 10s
    input_series:
      - {series: 'redoguard_cluster_accepts_commits{job="payments",instance="a-1"}', values: 1x6 stale}
    alert_rule_test:
      - eval_time: 2m
        alertname: RedoGuardStateUnknown
        exp_alerts: [{exp_labels: {severity: critical}, exp_annotations: *unknown}]
  # Unknown readiness counts as no readiness.
  - interval: 10s
    input_series:
      - {series: 'redoguard_cluster_etcd_majority{job="redoguard",instance="a-1"}', values: 1x30}
      - {series: 'redoguard_site_failover_ready{job="redoguard",instance="a-1",site="b"}', values: 1x12 0x2 stale}
    alert_rule_test:
      - {eval_time: 2m, alertname: RedoGuardCannotFailOver, exp_alerts: []}
      - eval_time: 190s
        alertname: RedoGuardCannotFailOver
        exp_alerts:
          - exp_labels: {job: redoguard, severity: critical}
            exp_annotations:
              summary: "Commits may not resume after a loss of the primary; `redoguard status` gives the reason."
  # An instance that reaches only its own site may miss the redo; a gap needs all views.
  - interval: 10s
    input_series:
      - {series: 'redoguard_backup_gap{job="redoguard",instance="c-1",directory="/srv",id="1"}', values: 1x30}
      - {series: 'redoguard_backup_gap{job="redoguard",instance="a-1",directory="/srv",id="1"}', values: 0x15 1x15}
      - {series: 'redoguard_backup_lag_seconds{job="redoguard",instance="a-1",directory="/srv",id="1"}', values: 0+10x30}
    alert_rule_test:
      - {eval_time: 2m, alertname: RedoGuardBackupGap, exp_alerts: []}
      - eval_time: 4m
        alertname: RedoGuardBackupGap
        exp_alerts:
          - exp_labels: {job: redoguard, directory: /srv, id: "1", severity: critical}
            exp_annotations: {summary: "Redo was recycled before the backup in /srv archived it."}
      - eval_time: 3m
        alertname: RedoGuardBackupLags
        exp_alerts:
          - exp_labels: {job: redoguard, directory: /srv, id: "1", severity: warning}
            exp_annotations: {summary: "The backup in /srv is 3m 0s behind."}
  - interval: 10s
    input_series:
      - {series: 'redoguard_site_published_scn{job="redoguard",instance="a-1",site="b"}', values: 5x12}
      - {series: 'redoguard_site_apply_lag_seconds{job="redoguard",instance="a-1",site="b"}', values: 0x12}
      - {series: 'redoguard_site_published_scn{job="redoguard",instance="a-1",site="c"}', values: 5x12}
      - {series: 'redoguard_backup_gap{job="redoguard",instance="a-1",directory="/srv",id="1"}', values: 0x12}
    alert_rule_test:
      - eval_time: 2m
        alertname: RedoGuardLagIsUnknown
        exp_alerts:
          - exp_labels: {job: redoguard, site: c, severity: warning}
            exp_annotations: {summary: "The lag of c is unknown; check the wall clocks."}
          - exp_labels: {job: redoguard, directory: /srv, id: "1", severity: warning}
            exp_annotations: {summary: "The lag of /srv is unknown; check the wall clocks."}
  # Any job name that begins with "redoguard" works.
  - interval: 10s
    input_series:
      - {series: 'up{job="redoguard-clearing",instance="a-2"}', values: 0x12}
    alert_rule_test:
      - eval_time: 2m
        alertname: RedoGuardInstanceDown
        exp_alerts:
          - exp_labels: {job: redoguard-clearing, instance: a-2, severity: warning}
            exp_annotations: {summary: "a-2 serves no clients."}
  # After a failover, commits wait for the distant site c.
  - interval: 1m
    input_series:
      - {series: 'redoguard_cluster_epoch{job="redoguard",instance="b-1"}', values: 1x14 2x400}
      - {series: 'redoguard_site_role{job="redoguard",instance="b-1",site="c",role="synchronous"}', values: _x15 1x30}
      - {series: 'redoguard_link_round_trip_seconds{job="redoguard",instance="b-1",standby="c"}', values: 0.03x45}
      - {series: 'redoguard_commit_duration_seconds_bucket{job="redoguard",le="0.05"}', values: 0+100x15 1590+90x30}
      - {series: 'redoguard_commit_duration_seconds_bucket{job="redoguard",le="0.1"}', values: 0+100x46}
      - {series: 'redoguard_commit_duration_seconds_bucket{job="redoguard",le="+Inf"}', values: 0+100x46}
      - {series: 'redoguard_certificate_expiry_seconds{job="redoguard",instance="b-1"}', values: 2593000-60x45}
    alert_rule_test:
      - {eval_time: 14m, alertname: RedoGuardNewEpoch, exp_alerts: []}
      - {eval_time: 14m, alertname: RedoGuardSynchronousStandbyIsDistant, exp_alerts: []}
      - {eval_time: 14m, alertname: RedoGuardCommitsAreSlow, exp_alerts: []}
      - {eval_time: 14m, alertname: RedoGuardCertificateExpires, exp_alerts: []}
      - eval_time: 16m
        alertname: RedoGuardNewEpoch
        exp_alerts:
          - exp_labels: {job: redoguard, severity: warning}
            exp_annotations: {summary: "The primary has changed or restarted; `redoguard history` gives the reason."}
      - {eval_time: 30m, alertname: RedoGuardNewEpoch, exp_alerts: []}
      - eval_time: 30m
        alertname: RedoGuardSynchronousStandbyIsDistant
        exp_alerts:
          - exp_labels: {job: redoguard, standby: c, severity: warning}
            exp_annotations: {summary: "Each commit waits over 10 ms for site c."}
      - eval_time: 30m
        alertname: RedoGuardCommitsAreSlow
        exp_alerts:
          - exp_labels: {job: redoguard, severity: warning}
            exp_annotations: {summary: "Over 1% of the commits take longer than 50 ms."}
      - eval_time: 30m
        alertname: RedoGuardCertificateExpires
        exp_alerts:
          - exp_labels: {job: redoguard, severity: warning}
            exp_annotations: {summary: "A certificate expires within 30 days; run `redoguard renew-certificate`."}
      - {eval_time: 5h, alertname: RedoGuardNoBackup, exp_alerts: []}
      - eval_time: 370m
        alertname: RedoGuardNoBackup
        exp_alerts:
          - exp_labels: {job: redoguard, severity: warning}
            exp_annotations: {summary: "No `backup --follow` has a restorable base backup."}
