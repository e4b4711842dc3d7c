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
