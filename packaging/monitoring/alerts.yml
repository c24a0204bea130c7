# Prometheus alert rules. They expect the scrape job to be named "nestgate".
groups:
  - name: nestgate
    rules:
      - alert: NestgateGatewayDown
        expr: up{job="nestgate"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      - alert: NestgateNoPolicy
        expr: nestgate_policy_version == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has no confirmed policy and carries nothing. Check the store."
      - alert: NestgatePolicyBehind
        expr: 0 < nestgate_policy_version < scalar(max(nestgate_policy_version))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} still applies policy version {{ $value }}."
      - alert: NestgatePaymentsReset
        expr: increase(nestgate_flows_reset_total{class="payment"}[5m]) > 5
        labels: { severity: critical }
        annotations:
          summary: "Payment flows at {{ $labels.instance }} end with resets. The flow log has the reasons."
      - alert: NestgateVoiceUndelivered
        expr: |
          sum without (outcome) (rate(nestgate_datagrams_total{class="voice", outcome!="delivered"}[5m]))
            / sum without (outcome) (rate(nestgate_datagrams_total{class="voice"}[5m])) > 0.01
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the voice from {{ $labels.instance }} is not delivered."
      # A hub that a shop has left without notice reports all of its uplinks as down. Hubs drop a shop
      # that is offline for 20 minutes, so the rule keeps its series while it is enrolled.
      - record: nestgate:shop_uplink_up:max
        expr: >-
          max by (shop, uplink, kind) (nestgate_shop_uplink_up)
            or (nestgate:shop_uplink_up:max == 0 and on (shop) nestgate_shop_enrolled unless on (shop) nestgate_shop_health)
      - alert: NestgatePathsDown
        expr: 1 - avg by (kind) (nestgate:shop_uplink_up:max) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the shops' {{ $labels.kind }} uplinks are down."
      - alert: NestgateHubWithoutConnector
        expr: nestgate_workers{role="hub"} unless on (instance) nestgate_paths{peer_role="connector", state="up"}
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no connector."
      - alert: NestgateProblem
        expr: nestgate_problem > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has a {{ $labels.subject }} problem; run `nestgate doctor` there."
      - alert: NestgateForgedPackets
        expr: rate(nestgate_dropped_packets_total{cause="forged"}[5m]) > 10
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} receives packets that fail authentication."
      - alert: NestgateBudgetNearlyUsed
        expr: max by (shop, uplink, kind) (nestgate_shop_uplink_month_bytes / nestgate_shop_uplink_budget_bytes and on (instance, shop) nestgate_shop_health < 3) >= 0.8
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} uplink of {{ $labels.shop }} sheds bulk to stay in its monthly budget."
      # A hub that a shop has left without notice keeps its last health for up to 150 s.
      - alert: NestgateShopFailing
        expr: >-
          min by (shop) (nestgate_shop_health unless (nestgate_shop_silence_seconds
            > on (shop) group_left () min by (shop) (nestgate_shop_silence_seconds))) == 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The payments or calls of {{ $labels.shop }} fail. `nestgate status --fleet` has the cause."
      - alert: NestgateShopOffline
        expr: max by (shop, group) (nestgate_shop_enrolled) unless on (shop) nestgate_shop_health < 3
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.shop }} reaches no hub."
