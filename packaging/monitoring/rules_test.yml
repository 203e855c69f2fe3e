rule_files: [rules.yml]
evaluation_interval: 15s
tests:
  - name: an alert of 90 s calls nobody
    interval: 15s
    input_series:
      - {series: 'lodestar_alerts{instance="a"}', values: 1x6 0x34}
      - {series: 'lodestar_alert{instance="a", kind="rollout-failed", subject="nav on moon"}', values: 1x6 stale}
    alert_rule_test:
      - {eval_time: 3m, alertname: LodestarBroken}
      - {eval_time: 3m15s, alertname: LodestarBroken}

  - name: a lasting alert fires through a change of leader, and stops when it ends
    interval: 15s
    input_series:
      - {series: 'lodestar_alerts{instance="a"}', values: 1x6 stale}
      - {series: 'lodestar_alert{instance="a", kind="rollout-failed", subject="nav on moon"}', values: 1x6 stale}
      - {series: 'lodestar_alerts{instance="b"}', values: _x10 1x10 0x20}
      - {series: 'lodestar_alert{instance="b", kind="rollout-failed", subject="nav on moon"}', values: _x10 1x10 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: LodestarBroken
        exp_alerts:
          - exp_labels: {severity: critical, kind: rollout-failed, subject: nav on moon}
            exp_annotations: {summary: "nav on moon: rollout-failed", description: Run `lodestar alerts` for the details.}
      - {eval_time: 3m, alertname: LodestarGroundDown}
      - {eval_time: 5m30s, alertname: LodestarBroken}

  - name: what can wait, and what has another cause, only warn
    interval: 15s
    input_series:
      - {series: 'lodestar_alerts{instance="a"}', values: 2x80}
      - {series: 'lodestar_alert{instance="a", kind="quota-full", subject="moon"}', values: 1x80}
      - {series: 'lodestar_alert{instance="a", kind="cluster-overdue", subject="mars", cause="orbiter"}', values: 1x80}
    alert_rule_test:
      - {eval_time: 15m, alertname: LodestarBroken}
      - {eval_time: 14m, alertname: LodestarNeedsAPerson}
      - eval_time: 15m
        alertname: LodestarNeedsAPerson
        exp_alerts:
          - exp_labels: {severity: warning, kind: quota-full, subject: moon}
            exp_annotations: {summary: "moon: quota-full", description: Run `lodestar alerts` for the details.}
      - eval_time: 15m
        alertname: LodestarSymptom
        exp_alerts:
          - exp_labels: {severity: warning, kind: cluster-overdue, subject: mars, cause: orbiter}
            exp_annotations: {summary: "mars: cluster-overdue, perhaps because of orbiter"}

  - name: a ground with no leader is critical
    interval: 15s
    input_series:
      - {series: 'lodestar_alerts{instance="a"}', values: 0x3 stale}
    alert_rule_test:
      - eval_time: 3m
        alertname: LodestarGroundDown
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No ground replica leads, so nothing is deployed and no other alert is raised"}
