# Prometheus alert rules. They expect the scrape job to be named "nestgate".
groups:
  - name: nestgate
    rules:
      # One cause raises one alert. A service without connectors covers those and their sites, a
      # site covers its gateways, and each covers the alerts of the shops that follow from it.
      - record: nestgate:connector_up:max
        expr: max by (service, connector, site) (nestgate_service_connector_up)
      - record: nestgate:service_down
        expr: max by (service) (nestgate:connector_up:max) == 0
      # A gateway that does not answer keeps its name and its site.
      - record: nestgate:gateway_up
        expr: >-
          up{job="nestgate"} * on (instance) group_left (gateway, role, site) topk by (instance) (1,
            nestgate_gateway or on (instance) last_over_time(nestgate:gateway_up[1h]) * 0 + 1)
      - record: nestgate:site_down
        expr: >-
          max by (site) (nestgate:gateway_up{role="hub"} or nestgate:connector_up:max{site!=""}) == 0
            and on (site) count by (site) (nestgate:gateway_up{role="hub"}
              or max by (connector, site) (nestgate:connector_up:max)) > 1
      - alert: NestgateServiceDown
        expr: nestgate:service_down
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            The service {{ $labels.service }} is down. No hub reaches its connectors:
            {{- range printf "nestgate:connector_up:max{service=%q}" $labels.service | query }}
            {{ .Labels.connector }}{{ with .Labels.site }} ({{ . }}){{ end }}{{ end }}.
      - alert: NestgateSiteDown
        expr: >-
          nestgate:site_down
            unless on (site) (nestgate:connector_up:max and on (service) nestgate:service_down)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            No gateway of the site {{ $labels.site }} answers.
            {{- range printf "max by (service) (nestgate:connector_up:max{site=%q})" $labels.site | query }}
            The service {{ .Labels.service }} runs on other sites.{{ end }}
      - alert: NestgateConnectorDown
        expr: >-
          max by (connector, site) (nestgate:connector_up:max) == 0 unless on (site) nestgate:site_down
            unless on (connector) (nestgate:connector_up:max and on (service) nestgate:service_down)
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: >-
            No hub reaches {{ $labels.connector }}.
            {{- range printf "nestgate:connector_up:max{connector=%q}" $labels.connector | query }}
            The service {{ .Labels.service }} runs on other connectors.{{ end }}
      - alert: NestgateGatewayDown
        expr: >-
          up{job="nestgate"} == 0
            unless on (instance) (nestgate:gateway_up and on (site) nestgate:site_down)
            unless on (instance) (nestgate:gateway_up
              and on (gateway) label_replace(nestgate:connector_up:max == 0, "gateway", "$1", "connector", "(.*)"))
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
      # 1 for an uplink that is down or loses 5% of its packets, and otherwise 0.
      - record: nestgate:shop_uplink_faulty
        expr: >-
          max by (shop, uplink) (nestgate_shop_uplink_loss_ratio >= 0.05) * 0 + 1
            or 1 - max by (shop, uplink) (nestgate:shop_uplink_up:max)
      - record: nestgate:shop_uplink_carrier
        expr: >-
          topk by (shop, uplink) (1, group by (shop, uplink, carrier) (nestgate_shop_uplink_up{carrier!=""}))
            or (nestgate:shop_uplink_carrier and on (shop) nestgate_shop_enrolled unless on (shop) nestgate_shop_health)
      - record: nestgate:carrier_uplink_faulty
        expr: nestgate:shop_uplink_carrier * on (shop, uplink) group_left () nestgate:shop_uplink_faulty
      - record: nestgate:carrier_faulty_uplinks:sum
        expr: sum by (carrier) (nestgate:carrier_uplink_faulty)
      - record: nestgate:carrier_uplinks:count
        expr: count by (carrier) (nestgate:carrier_uplink_faulty)
      # Three shops are affected, or both of two. A failure of the power or of a hub affects all carriers
      # alike, so the carrier's share of faulty uplinks must also exceed that of the others by 10 points.
      - record: nestgate:carrier_down
        expr: >-
          count by (carrier) (group by (carrier, shop) (nestgate:carrier_uplink_faulty == 1))
            >= clamp(count by (carrier) (group by (carrier, shop) (nestgate:carrier_uplink_faulty)), 2, 3)
            and nestgate:carrier_faulty_uplinks:sum / nestgate:carrier_uplinks:count
              - (scalar(sum(nestgate:shop_uplink_faulty)) - nestgate:carrier_faulty_uplinks:sum)
              / clamp_min(scalar(count(nestgate:shop_uplink_faulty)) - nestgate:carrier_uplinks:count, 1) >= 0.1
      - record: nestgate:uplink_in_carrier_outage
        expr: nestgate:carrier_uplink_faulty == 1 and on (carrier) nestgate:carrier_down
      - alert: NestgateCarrierDown
        expr: nestgate:carrier_down
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            The uplinks of {{ $labels.carrier }} are down or lose packets in {{ $value }} shops, of which
            {{ printf "count(group by (shop) (nestgate:uplink_in_carrier_outage{carrier=%q}) unless on (shop) nestgate_shop_health < 2) or vector(0)" $labels.carrier | query | first | value }}
            are offline or failing.
      - alert: NestgatePathsDown
        expr: >-
          1 - avg by (kind) (nestgate:shop_uplink_up:max
            unless on (shop, uplink) nestgate:uplink_in_carrier_outage) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the shops' {{ $labels.kind }} uplinks are down."
      - alert: NestgateHubWithoutConnector
        expr: >-
          nestgate_workers{role="hub"} unless on (instance) nestgate_paths{peer_role="connector", state="up"}
            unless on () max(nestgate:connector_up:max) == 0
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
      # No shop reports which service a payment was for. If under 1% of the shops that lack a service
      # fail, they have causes of their own.
      - record: nestgate:service_fails_shops
        expr: >-
          count by (service) (nestgate_shop_missing_service and on (shop) nestgate_shop_health == 2)
            >= 0.01 * count by (service) (nestgate_shop_missing_service) and nestgate:service_down
      # A hub that a shop has left without notice keeps its last health for up to 150 s.
      - alert: NestgateShopFailing
        expr: >-
          min by (shop) (nestgate_shop_health unless (nestgate_shop_silence_seconds
            > on (shop) group_left () min by (shop) (nestgate_shop_silence_seconds))) == 2
            unless on (shop) ((nestgate:uplink_in_carrier_outage
              or nestgate_shop_missing_service and on (service) nestgate:service_fails_shops)
              unless on (shop) nestgate_shop_fault{fault=~"key_conflict|no_policy|host_error"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: >-
            {{ $labels.shop }} is failing:
            {{- range printf "max by (fault) (nestgate_shop_fault{shop=%q})" $labels.shop | query | sortByLabel "fault" }}
            {{ .Labels.fault }}{{ end }}.
      # A shop that reaches its standby may be active on a hub that does not answer scrapes.
      - alert: NestgateShopOffline
        expr: >-
          max by (shop, group) (nestgate_shop_enrolled) unless on (shop) nestgate_shop_health < 3
            unless on (shop) nestgate_shop_never_connected
            unless on (shop) nestgate:uplink_in_carrier_outage
            unless on (shop) (nestgate_shop_standby and on () nestgate:gateway_up{role="hub"} == 0)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.shop }} reaches no hub."
