//! Metrics against values that are computed in the comments. The best base RTT is 20 ms on fiber
//! and 60 ms on LTE.

use super::*;
use crate::report::CheckResult;

impl History {
    /// Evaluates one check, which has an upper limit unless `filters` has a lower one.
    fn measure(&self, metric: &str, filters: &str) -> CheckResult {
        let mut history = self.clone();
        let limit = if filters.contains("min =") { "" } else { "max = 100000" };
        history.add_check(&format!("metric = '{metric}'; {limit}; {filters}"));
        let options = CheckOptions { runner: Runner::Namespaces, ..create_options() };
        history.evaluate(options).checks.remove(0)
    }

    #[track_caller]
    fn assert_metric(&self, metric: &str, filters: &str, expected: f64) {
        let value = self.measure(metric, filters).value.unwrap();
        assert!(
            (value - expected).abs() < 1e-3,
            "{metric} with `{filters}` is {value}, not {expected}"
        );
    }

    fn add_payment(
        &mut self,
        flow: usize,
        arrival_s: f64,
        response_ms: Option<f64>,
        round_trip_count: u32,
    ) {
        let completion = response_ms.map(|ms| to_timestamp(arrival_s + ms / 1e3));
        let arrival = to_timestamp(arrival_s);
        let payment = PaymentRecord { arrival, completion, server_micros: 3000, round_trip_count };
        self.add_event(flow, UP, ApplicationEvent::Payment(payment));
    }

    /// Delivers `bytes` of an upload in each second.
    fn add_upload(&mut self, flow: usize, bytes: u32) {
        self.open_connection(flow, 0.0);
        for second in 0..10 {
            self.write(flow, f64::from(second) + 0.1, bytes);
            self.read(flow, f64::from(second) + 0.5, bytes);
        }
    }

    fn add_hub_traffic(&mut self, hub: usize, shop: usize, bytes: u64) {
        let bins = (0..40).map(|bin| HubTraffic { hub, shop, bin, bytes, packets: 1 });
        self.records.extend(bins.map(Record::HubTraffic));
    }
}

#[test]
fn voice_delay_is_the_p99_of_paired_delays_in_the_worst_shop() {
    let mut history = History::new();
    // The 495th of 500 samples is the p99, so five slow ones do not count and six do.
    for (flow, slow_count) in [(CALL, 5), (CALL + SECOND_SHOP, 6)] {
        history.add_datagrams(flow, UP, |_| Delivery::DelayMs(12.0));
        history.add_datagrams(flow, DOWN, |n| {
            Delivery::DelayMs(if n < slow_count { 25.0 } else { 11.0 })
        });
    }
    history.assert_metric("voice_added_rtt_p99_ms", "groups = ['first']", 12.0 + 11.0 - 20.0);
    history.assert_metric("voice_added_rtt_p99_ms", "", 12.0 + 25.0 - 20.0);
    history.assert_metric("voice_added_rtt_p99_ms", "window_s = [1, 10]", 3.0);
    history.assert_metric("voice_added_rtt_p99_ms", "over = 'pooled'", 17.0);
    assert_eq!(
        history.measure("voice_added_rtt_p99_ms", "").worst_shop.unwrap(),
        "shop-1 (second)"
    );
}

#[test]
fn voice_delay_fails_below_97_percent_delivery() {
    for (lost_count, expected) in [(30, true), (31, false)] {
        let mut history = History::new();
        history.add_datagrams(CALL, UP, |n| {
            if n < lost_count { Delivery::Refused } else { Delivery::DelayMs(10.0) }
        });
        history.add_datagrams(CALL, DOWN, |_| Delivery::DelayMs(10.0));
        assert_eq!(history.measure("voice_added_rtt_p99_ms", "").holds, expected);
    }
}

#[test]
fn best_base_rtt_ignores_a_blackholed_uplink() {
    let mut history = History::new();
    history
        .add_fault("at_s = 5; kind = 'uplink_blackhole'; link = 'fiber'; direction = 'down'", &[]);
    for direction in Direction::ALL {
        history.add_datagrams(CALL, direction, |n| {
            Delivery::DelayMs(if n < 250 { 10.5 } else { 32.0 })
        });
    }
    history.assert_metric("voice_added_rtt_p99_ms", "", 64.0 - 60.0);
}

#[test]
fn datagram_shares_and_stalls() {
    let mut history = History::new();
    let get_outcome = |sequence| match sequence {
        100..120 => Delivery::Refused,
        120..126 => Delivery::Dropped,
        _ => Delivery::DelayMs(10.0),
    };
    history.add_datagrams(CALL, UP, get_outcome);
    history.add_datagrams(CALL, DOWN, |_| Delivery::DelayMs(10.0));
    history.add_datagrams(CAMERA, UP, get_outcome);
    history.assert_metric("voice_delivered_pct", "", 97.4);
    history.assert_metric("voice_delivered_pct", "direction = 'up'", 94.8);
    history.assert_metric("voice_unaccounted_pct", "", 0.6);
    // Datagrams 100 to 125 are in frames 20 to 25.
    history.assert_metric("video_frames_pct", "", 94.0);
    // Datagram 100 is sent at 2 s, and datagram 126 arrives at 2.53 s.
    history.assert_metric("stall_max_ms", "classes = ['voice']", 530.0);
    history.assert_metric("stall_max_ms", "window_s = [2.2, 10]", 330.0);
}

#[test]
fn settled_and_bystanders_depend_on_the_serving_hub() {
    let mut history = History::new();
    history.add_fault("at_s = 2; kind = 'hub_pause'; hub = 'busiest'; for_s = 3", &[1]);
    for (hub, shop, bytes) in [(1, 0, 900), (0, 0, 10), (0, 1, 900), (1, 1, 10)] {
        history.add_hub_traffic(hub, shop, bytes);
    }
    for (flow, refused) in [(CALL, 100..225), (CALL + SECOND_SHOP, 100..105)] {
        history.add_datagrams(flow, UP, |n| {
            if refused.contains(&n) { Delivery::Refused } else { Delivery::DelayMs(10.0) }
        });
    }
    // Shop 0 omits 2 to 4 s and 5 to 7 s: 300 datagrams remain, and 25 of them are refused.
    history.assert_metric("voice_delivered_pct", "min = 0; settled = true", 100.0 * 275.0 / 300.0);
    history.assert_metric(
        "voice_delivered_pct",
        "min = 0; settled = true; groups = ['second']",
        99.0,
    );
    history.assert_metric("voice_delivered_pct", "min = 0; shops = 'bystanders'", 99.0);
    history.assert_metric(
        "voice_delivered_pct",
        "min = 0; shops = 'bystanders'; window_s = [3, 5]",
        25.0,
    );
    // Hub 1 is not live; hub 0 has all bytes of the other two.
    history.assert_metric("hub_peak_to_mean", "", 2.0);
    history.assert_metric("hub_peak_to_mean", "window_s = [6, 10]", 1.5);
}

#[test]
fn path_reversals_count_moves_against_the_previous_one() {
    let mut history = History::new();
    // The moves are +20, +16, -36 and +20; the changes of 14 ms are none.
    let delays_ms = [10.0, 30.0, 46.0, 10.0, 24.0, 10.0, 30.0, 30.0, 30.0, 30.0];
    history
        .add_datagrams(CALL, UP, |sequence| Delivery::DelayMs(delays_ms[sequence as usize / 50]));
    history.assert_metric("path_reversals", "", 2.0);
    history.assert_metric("path_reversals", "window_s = [0, 5]", 1.0);
}

#[test]
fn payment_metrics() {
    let mut history = History::new();
    history.add_payment(TILL, 1.0, Some(30.0), 1);
    history.add_payment(TILL, 2.0, Some(75.0), 3);
    history.add_payment(TILL, 3.0, None, 1);
    history.add_payment(TILL + SECOND_SHOP, 3.0, None, 1);
    history.assert_metric("payment_added_p99_ms", "groups = ['first']", 75.0 - 3.0 - 3.0 * 20.0);
    history.assert_metric("payment_added_p99_ms", "window_s = [0, 2]", 30.0 - 3.0 - 20.0);
    assert!(!history.measure("payment_added_p99_ms", "groups = ['second']").holds);
    history.assert_metric("payments_failed", "", 1.0);
    history.assert_metric("payments_failed", "over = 'pooled'", 2.0);
}

#[test]
fn settled_subtracts_only_the_pause_of_its_connector_from_an_earlier_payment() {
    for (connector, filter, expected_ms) in [
        (0, "settled = true", 2300.0),
        (0, "window_s = [0, 2]", 3300.0),
        (1, "settled = true", 3300.0),
    ] {
        let mut history = History::new();
        history.add_fault("at_s = 2; kind = 'connector_pause'; for_s = 1", &[connector]);
        history.open_connection(TILL, 1.0);
        history.add_payment(TILL, 1.9, Some(3300.0), 1);
        let filters = format!("groups = ['first']; {filter}");
        history.assert_metric("payment_added_p99_ms", &filters, expected_ms - 3.0 - 20.0);
    }
}

#[test]
fn stream_stall_backlog_and_resets() {
    let mut history = History::new();
    history.open_connection(UPLOAD, 1.0);
    history.write(UPLOAD, 1.0, 5000);
    history.read(UPLOAD, 1.1, 2000);
    history.write(UPLOAD, 1.2, 4000);
    history.read(UPLOAD, 1.5, 7000);
    // The idle time until 6 s is no stall.
    history.write(UPLOAD, 6.0, 1000);
    history.read(UPLOAD, 6.3, 1000);
    history.assert_metric("stall_max_ms", "", 400.0);
    history.assert_metric("backlog_max_kb", "", 7.0);
    history.assert_metric("backlog_max_kb", "window_s = [2, 10]", 1.0);
    history.assert_metric("flow_resets", "", 0.0);

    // After the error the source still has data, and no connection delivers it.
    history.write(UPLOAD, 8.0, 1000);
    for direction in Direction::ALL {
        history.add_connection_event(UPLOAD, direction, ConnectionEvent::Failed(to_timestamp(8.5)));
    }
    history.assert_metric("stall_max_ms", "", 2000.0);
    history.assert_metric("flow_resets", "", 1.0);
    history.assert_metric("flow_resets", "window_s = [0, 8]", 0.0);
}

#[test]
fn link_metrics() {
    let mut history = History::new();
    history.add_upload(UPLOAD, 500_000);
    history.add_link(get_uplink(0), 8, |recorder, time_s| {
        let time = to_timestamp(time_s);
        let is_busy = (3.0..4.0).contains(&time_s);
        recorder.record_offer(time, if is_busy { 160_000 } else { 60_000 });
        recorder.record_departure(
            time,
            60_000,
            Duration::from_micros(if is_busy { 800 } else { 160 }),
        );
    });
    history.add_link(get_uplink(1), 4, |_, _| {});
    history.assert_metric("link_load_pct", "link_kind = 'fiber'", 60.0);
    history.assert_metric("link_load_pct", "", 40.0);
    history.assert_metric("link_mean_kbit", "", 5600.0);
    history.assert_metric("link_peak_kbit", "", 12_800.0);
    history.assert_metric("link_queue_p99_ms", "", 0.8);
    history.assert_metric("link_queue_p99_ms", "window_s = [4, 10]", 0.16);
    history.assert_metric("wire_per_payload", "direction = 'up'", 7.0 / 5.0);
}

#[test]
fn goodput_is_limited_by_working_permitted_and_shared_capacity() {
    let mut history = History::new();
    history.add_upload(UPLOAD, 750_000);
    history.add_upload(UPLOAD + SECOND_SHOP, 1_500_000);
    for (uplink, capacity_mbit) in [8, 4, 8, 4].into_iter().enumerate() {
        history.add_link(get_uplink(uplink), capacity_mbit, |_, _| {});
    }
    history.add_link(LinkId::Upstream { index: 0, direction: UP }, 12, |_, _| {});
    let filters = "min = 0; direction = 'up'; classes = ['bulk']";
    history.assert_metric("goodput_pct", filters, 100.0 * 6.0 / 12.0);
    // The two fibers share 12 Mbit/s.
    history.assert_metric(
        "goodput_pct",
        &format!("{filters}; over = 'pooled'"),
        100.0 * 18.0 / 20.0,
    );
    history.assert_metric("payload_min_kbit", filters, 6000.0);
    history.assert_metric("payload_total_gbit", "", 0.018);
    history.assert_metric("fairness_index", "", 18.0 * 18.0 / (2.0 * (36.0 + 144.0)));
    // Version 2 denies LTE for half of the time.
    history.add_fault("at_s = 5; kind = 'policy_push'; version = 2", &[]);
    history.assert_metric("goodput_pct", filters, 100.0 * 6.0 / 10.0);
}

#[test]
fn goodput_of_a_paced_source_counts_its_backlog() {
    let mut history = History::new();
    history.scenario = history.scenario.replace("greedy = true", "rate_mbit = 4");
    history.add_upload(UPLOAD, 250_000);
    history.add_link(get_uplink(1), 100, |_, _| {});
    let filters = "direction = 'up'; groups = ['first']; classes = ['bulk']";
    history.assert_metric("goodput_pct", filters, 50.0);
    // At 5.75 s, 2,875 kB are produced and 1,500 kB delivered. 2,000 kB more are produced.
    let expected = 100.0 * 1000.0 / (2875.0 - 1500.0 + 2000.0);
    history.assert_metric("goodput_pct", &format!("{filters}; window_s = [5.75, 9.75]"), expected);
}

#[test]
fn upstream_swing_depends_on_the_bin_width() {
    let mut history = History::new();
    history.add_link(LinkId::Upstream { index: 0, direction: UP }, 12, |recorder, time_s| {
        recorder.record_offer(to_timestamp(time_s), if time_s.fract() < 0.5 { 1200 } else { 800 });
    });
    history.assert_metric("upstream_swing_pct", "upstream = 'isp'", 0.0);
    history.assert_metric("upstream_swing_pct", "upstream = 'isp'; bin_ms = 500", 40.0);
}

#[test]
fn policy_acknowledgement_waits_for_running_shops_only() {
    let mut history = History::new();
    history.add_fault("at_s = 1; kind = 'policy_push'; version = 2", &[]);
    history.adopt_policy(0, 1.25, 3);
    assert_eq!(history.measure("policy_ack_max_ms", "version = 2").value, Some(f64::INFINITY));
    history.add_fault("at_s = 1; kind = 'shop_pause'; groups = ['second']; for_s = 20", &[]);
    history.assert_metric("policy_ack_max_ms", "version = 2", 250.0);
}

#[test]
fn process_metrics_survive_a_restart() {
    let mut history = History::new();
    for (role, index, time_s, cpu_s, rss_mb) in [
        (Role::Hub, 0, 4.0, 4, 30),
        (Role::Hub, 0, 10.0, 3, 20),
        (Role::Hub, 1, 10.0, 5, 25),
        (Role::Connector, 0, 10.0, 6, 1),
        (Role::Connector, 1, 10.0, 9, 1),
        (Role::Shop, 1, 10.0, 1, 12),
    ] {
        let usage = GatewayEvent::Usage {
            cpu_micros: cpu_s * 1_000_000,
            peak_rss_bytes: rss_mb * 1_000_000,
        };
        history.add_gateway_event(role, index, time_s, usage);
    }
    history.assert_metric("hub_cores", "", 0.7);
    history.assert_metric("hub_cores", "window_s = [0, 2]", 1.0);
    history.assert_metric("connector_cores", "", 1.5);
    history.assert_metric("hub_rss_mb", "", 30.0);
    history.assert_metric("shop_rss_mb", "", 12.0);
}

#[test]
fn spurious_retransmits_are_counted_per_shop_at_both_ends() {
    let mut history = History::new();
    for (role, shop, delivered_bytes, duplicated_bytes) in
        [(Role::Connector, 0, 9000, 10), (Role::Shop, 0, 1000, 40), (Role::Connector, 1, 40_000, 0)]
    {
        let counters = SessionCounters { shop, connector: 0, delivered_bytes, duplicated_bytes };
        history.add_gateway_event(role, 0, 10.0, GatewayEvent::Session(counters));
    }
    history.assert_metric("spurious_retransmit_pct", "", 0.5);
    history.assert_metric("spurious_retransmit_pct", "direction = 'down'", 4.0);
    history.assert_metric("spurious_retransmit_pct", "over = 'pooled'", 0.1);
}

#[test]
fn completion_time_runs_from_connect_to_the_end_of_the_file() {
    let mut history = History::new();
    history.open_connection(UPLOAD, 1.0);
    history.open_connection(UPLOAD + SECOND_SHOP, 4.0);
    let finish_at = |time_s| ConnectionEvent::ReadFinished(to_timestamp(time_s));
    history.add_connection_event(UPLOAD, DOWN, finish_at(1.2));
    history.assert_metric("completion_mean_ms", "window_s = [0, 2]", 200.0);
    assert!(!history.measure("completion_mean_ms", "").holds);
    history.add_connection_event(UPLOAD + SECOND_SHOP, DOWN, finish_at(4.6));
    history.assert_metric("completion_mean_ms", "over = 'pooled'", 400.0);
}
