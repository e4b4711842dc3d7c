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
