# Alerting rules for Prometheus. Scrape port 7402 of all three ground replicas.
# Only their leader reports on the fleet, so "max by" hides which one that is,
# and "max_over_time" bridges a change of leader, while none reports. After a change,
# run: promtool test rules rules_test.yml
groups:
  - name: lodestar
    rules:
      - alert: LodestarGroundDown
        expr: absent(lodestar_alerts)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No ground replica leads, so nothing is deployed and no other alert is raised

      - alert: LodestarBroken
        expr: |
          max by (kind, subject, app, cluster) (
            lodestar_alert{cause="", kind!~"standby-down|zone-shared|builder-down|builders-behind|plan-ending|contact-wanted|relay-full|quota-full|key-pending|ticket-needed|cluster-held|rollout-halted"}
            or max_over_time(lodestar_alert{cause="", kind!~"standby-down|zone-shared|builder-down|builders-behind|plan-ending|contact-wanted|relay-full|quota-full|key-pending|ticket-needed|cluster-held|rollout-halted"}[2m]) and on () absent(lodestar_alerts))
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.kind }}"
          description: Run `lodestar alerts` for the details.

      - alert: LodestarNeedsAPerson
        expr: |
          max by (kind, subject, app, cluster) (
            lodestar_alert{cause="", kind=~"standby-down|zone-shared|builder-down|builders-behind|plan-ending|contact-wanted|relay-full|quota-full|key-pending|ticket-needed|cluster-held|rollout-halted"}
            or max_over_time(lodestar_alert{cause="", kind=~"standby-down|zone-shared|builder-down|builders-behind|plan-ending|contact-wanted|relay-full|quota-full|key-pending|ticket-needed|cluster-held|rollout-halted"}[2m]) and on () absent(lodestar_alerts))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.kind }}"
          description: Run `lodestar alerts` for the details.

      - alert: LodestarSymptom
        expr: |
          max by (kind, subject, app, cluster, cause) (
            lodestar_alert{cause!=""}
            or max_over_time(lodestar_alert{cause!=""}[2m]) and on () absent(lodestar_alerts))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.subject }}: {{ $labels.kind }}, perhaps because of {{ $labels.cause }}"
