//! Closed-loop tests of the controller and the pacer.

mod bottleneck;

use self::bottleneck::{Bottleneck, Statistics};

#[track_caller]
fn assert_full(statistics: &Statistics, max_queue_delay: f64) {
    assert!(statistics.loads.iter().sum::<f64>() > 0.93, "{statistics:?}");
    assert!(statistics.max_queue_delay < max_queue_delay, "{statistics:?}");
}

/// A link of 20 Mbit/s and 40 ms, which a sender with a call has filled.
fn create_full_link() -> Bottleneck {
    let mut link = Bottleneck::new(20.0, 0.04, true);
    link.run(10.0);
    link
}

#[test]
fn link_is_full_with_a_short_queue_after_3_s_and_10_rtts() {
    for (rate_mbit, base_rtt, has_call, max_queue_delay) in [
        (2.0, 0.02, true, 0.015),
        (20.0, 0.06, true, 0.004),
        (100.0, 0.12, true, 0.003),
        (300.0, 0.01, false, 0.012),
        (10.0, 0.6, false, 0.060),
    ] {
        let mut link = Bottleneck::new(rate_mbit, base_rtt, has_call);
        link.run(3.0 + 10.0 * base_rtt);
        assert_full(&link.run(10.0), max_queue_delay);
    }
}

#[test]
fn startup_beside_a_call_queues_under_50_ms() {
    for rate_mbit in [3.0, 10.0, 17.0, 50.0] {
        let statistics = Bottleneck::new(rate_mbit, 0.06, true).run(5.0);
        assert!(statistics.max_queue_delay < 0.050, "{rate_mbit} Mbit/s: {statistics:?}");
    }
}

#[test]
fn rate_follows_the_capacity_within_3_s() {
    let mut link = create_full_link();
    for rate_mbit in [8.0, 60.0, 3.0, 20.0] {
        link.rate_mbit = rate_mbit;
        link.run(3.0);
        assert_full(&link.run(4.0), 0.012);
    }
}

#[test]
fn queue_of_a_60_ms_gap_is_gone_after_120_ms() {
    let mut link = create_full_link();
    link.interrupt_service(0.06);
    link.run(0.12);
    let statistics = link.run(1.0);
    assert!(statistics.max_queue_delay < 0.015, "{statistics:?}");
    assert_full(&link.run(3.0), 0.012);
}

#[test]
fn pauses_of_the_host_cost_only_their_own_time() {
    let mut link = create_full_link();
    let measure_load = |_| {
        link.pause_senders(0.015);
        // The receiver's pause ends a little later, which its correction does not cover.
        link.interrupt_service(0.008);
        link.run(0.025).loads[0]
    };
    let mean_load = (0..100).map(measure_load).sum::<f64>() / 100.0;
    assert!(mean_load > 0.93, "{mean_load}");
}

#[test]
fn random_loss_does_not_lower_the_rate() {
    for random_loss in [0.01, 0.05] {
        let mut link = create_full_link();
        link.random_loss = random_loss;
        link.run(5.0);
        assert_full(&link.run(20.0), 0.020);
    }
}

#[test]
fn lost_reports_do_not_stop_the_sender() {
    let mut link = create_full_link();
    link.random_loss = 0.05;
    link.loses_reports = true;
    link.run(10.0);
    let statistics = link.run(30.0);
    assert!(statistics.loads[0] > 0.985, "{statistics:?}");
}

#[test]
fn buffer_under_the_target_overflows_rarely() {
    let mut link = Bottleneck::new(20.0, 0.04, false);
    link.buffer_time = 0.002;
    link.run(5.0);
    let statistics = link.run(20.0);
    assert!(statistics.loads[0] > 0.9 && statistics.overflow_loss < 0.01, "{statistics:?}");
}

#[test]
fn late_sender_gets_an_equal_share_with_or_without_a_call() {
    for has_call in [true, false] {
        let mut link = create_full_link();
        link.add_sender(has_call);
        link.run(15.0);
        let statistics = link.run(20.0);
        assert_full(&statistics, 0.020);
        assert!(statistics.loads.iter().all(|&load| load > 0.4), "{statistics:?}");
    }
}

#[test]
fn sender_competes_with_cross_traffic_and_recovers_after_it() {
    let mut link = create_full_link();
    link.cross_traffic_delay = 0.15;
    link.run(3.0);
    let statistics = link.run(20.0);
    assert!(statistics.loads[0] > 0.45, "{statistics:?}");
    link.cross_traffic_delay = 0.0;
    link.run(5.0);
    assert_full(&link.run(5.0), 0.020);
}

#[test]
fn longer_route_with_a_lower_capacity_builds_no_queue() {
    let mut link = create_full_link();
    (link.rate_mbit, link.cross_traffic_delay, link.return_delay) = (5.0, 0.06, 0.06);
    link.run(1.0);
    let statistics = link.run(8.0);
    assert!(statistics.max_queue_delay < 0.040, "{statistics:?}");
    assert_full(&link.run(10.0), 0.020);
}

#[test]
fn slightly_longer_route_does_not_starve_the_sender() {
    for cross_traffic_delay in [0.002, 0.005, 0.012] {
        let mut link = create_full_link();
        link.cross_traffic_delay = cross_traffic_delay;
        link.run(6.0);
        assert_full(&link.run(10.0), 0.020);
    }
}
