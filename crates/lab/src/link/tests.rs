use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use super::*;
use crate::scenario::{
    CutPeer, CutScope, Direction, FaultAction, HubTarget, Plan, QueueDiscipline, Scenario,
};

/// A 12 Mbit/s link, on which a 1,500-byte packet takes 1 ms.
fn create_plan(link_fields: &str, up_fields: &str, sections: &str) -> Plan {
    let text = format!(
        "schema = 1\nname = 't'\nrun.duration_s = 100\nhubs.count = 3\n\
         [link.a]\nkind = 'lte'\nbase_rtt_ms = 40\n{link_fields}\n\
         up = {{ rate_mbit = 12, buffer_ms = 10 {up_fields} }}\n\
         down = {{ rate_mbit = 12, buffer_ms = 10 }}\n\
         [upstream.isp]\nup_mbit = 12\ndown_mbit = 12\nbuffer_ms = 100\n\
         [[shops]]\ngroup = 'g'\ncount = 1\nuplinks = [{{ link = 'a', upstream = 'isp' }}]\n{sections}"
    );
    Plan::new(Scenario::parse(&text, Path::new("test.toml")).unwrap()).unwrap()
}

fn create_queue(link_fields: &str, up_fields: &str, sections: &str) -> UplinkQueue {
    UplinkQueue::new(&create_plan(link_fields, up_fields, sections), 0, Direction::Up)
}

fn at_ms(millis: u64) -> Timestamp {
    Timestamp::from_nanos(millis * 1_000_000)
}

fn offer_at(queue: &mut UplinkQueue, millis: u64) -> Result<Timestamp, DropCause> {
    queue.offer(at_ms(millis), 1500, 0).result.map(|arrival| arrival.time)
}

#[test]
fn burst_is_serialized_delayed_marked_and_tail_dropped() {
    let mut queue = create_queue("up_share = 0.75\necn = 'mark'", "", "");
    for index in 0..11 {
        let arrival = queue.offer(at_ms(0), 1500, 2).result.unwrap();
        assert_eq!((arrival.time, arrival.ecn), (at_ms(31 + index), 2 + u8::from(index > 5)));
    }
    assert_eq!(offer_at(&mut queue, 0), Err(DropCause::BufferFull));
    assert_eq!(queue.offer(at_ms(50), 1501, 0).result, Err(DropCause::TooBig));
}

#[test]
fn buffer_stays_fixed_in_bytes_when_the_rate_falls() {
    let mut queue = create_queue("change = [{ at_s = 1, up_mbit = 1.2 }]", "", "");
    let last_arrival = (0..20).filter_map(|_| offer_at(&mut queue, 1000).ok()).max();
    assert_eq!(last_arrival, Some(at_ms(1000 + 110 + 20)));
}

#[test]
fn order_is_kept_under_jitter_and_a_falling_rtt() {
    let mut queue = create_queue("change = [{ at_s = 1, base_rtt_ms = 2 }]", ", jitter_ms = 9", "");
    assert!((0..2000).map(|millis| offer_at(&mut queue, millis).unwrap()).is_sorted());
}

#[test]
fn loss_has_the_configured_mean_and_run_length() {
    let mut queue = create_queue("", ", loss_pct = 5, loss_burst = 4", "");
    let is_lost: Vec<_> = (0..400_000).map(|ms| offer_at(&mut queue, ms).is_err()).collect();
    let loss_count = is_lost.iter().filter(|&&lost| lost).count() as f64;
    let run_count = is_lost.windows(2).filter(|pair| !pair[0] && pair[1]).count() as f64;
    assert!((loss_count / 400_000.0 - 0.05).abs() < 0.003, "{loss_count}");
    assert!((loss_count / run_count - 4.0).abs() < 0.2, "{run_count}");
}

#[test]
fn duplication_and_reordering_have_the_configured_shares() {
    let mut queue = create_queue("", ", duplicate_pct = 3, reorder_pct = 2", "");
    let (mut duplicate_count, mut late_count) = (0, 0);
    for millis in 0..100_000 {
        let arrival = queue.offer(at_ms(millis), 1500, 0).result.unwrap();
        duplicate_count += i32::from(arrival.is_duplicated);
        late_count += i32::from(arrival.time == at_ms(millis + 31));
    }
    assert!((duplicate_count - 3000).abs() < 200 && (late_count - 2000).abs() < 200);
}

#[test]
fn saturated_throughput_equals_the_capacity_of_ramps_walks_and_traces() {
    let walk = "walk = { every_ms = 300, max_step_pct = 20, min_pct = 30, max_pct = 90 }";
    let ramp = "change = [{ at_s = 2, ramp_s = 4, up_mbit = 6 }]";
    let mut traced = create_plan("", "", "");
    traced.uplinks[0].trace_ms[0] = Some(Arc::from([0, 3, 3, 10]));
    for (plan, expected_mbit) in [
        (create_plan(walk, "", ""), 3.6..10.8),
        (create_plan(ramp, "", ""), 8.39..8.41),
        (traced, 4.79..4.81),
    ] {
        let mut queue = UplinkQueue::new(&plan, 0, Direction::Up);
        let services = (0..20_000).filter_map(|tick| queue.offer(at_ms(tick / 2), 1000, 0).service);
        let bytes = services.filter(|service| service.departure < at_ms(10_000)).count() * 1000;
        let capacity_bytes =
            Capacity::for_uplink(&plan, 0, Direction::Up).get_bytes(at_ms(0), at_ms(10_000));
        assert!((bytes as f64 / capacity_bytes - 1.0).abs() < 0.001, "{bytes} {capacity_bytes}");
        assert!(expected_mbit.contains(&(capacity_bytes * 8e-7)), "{capacity_bytes}");
    }
}

#[test]
fn blackhole_drops_one_direction_for_its_duration() {
    let fault = "[[fault]]\nat_s = 1\nkind = 'uplink_blackhole'\ndirection = 'up'\nfor_s = 1";
    let plan = create_plan("", "", fault);
    let [mut up, mut down] = Direction::ALL.map(|direction| UplinkQueue::new(&plan, 0, direction));
    let is_delivered = [990, 1000, 1999, 2000].map(|millis| offer_at(&mut up, millis).is_ok());
    assert_eq!(is_delivered, [true, false, false, true]);
    assert!(offer_at(&mut down, 1500).is_ok());
}

#[test]
fn cubic_cross_traffic_fills_the_upstream_and_its_buffer() {
    let source = "[[cross_traffic]]\nupstream = 'isp'\ndirection = 'up'\nkind = 'cubic'\n\
                  flows = 4\nstop_s = 20";
    let mut queue = SharedQueue::for_upstream(&create_plan("", "", source), 0, Direction::Up);
    let mut get_wait = |millis| queue.offer(at_ms(millis), 0, 40, 0).service.map(|s| s.wait);
    let waits: Vec<_> = (50..200).filter_map(|tick| get_wait(tick * 100)).collect();
    let mean_wait = waits.iter().sum::<Duration>() / waits.len() as u32;
    assert!((60..100).contains(&mean_wait.as_millis()), "{mean_wait:?}");
    assert_eq!(get_wait(21_000), Some(Duration::ZERO));
    assert!((29_000_000..30_300_000).contains(&queue.get_cross_traffic_bytes()));
}

#[test]
fn constant_cross_traffic_has_its_rate() {
    let source =
        "[[cross_traffic]]\nupstream = 'isp'\ndirection = 'up'\nkind = 'constant'\nrate_mbit = 6";
    let mut queue = SharedQueue::for_upstream(&create_plan("", "", source), 0, Direction::Up);
    queue.advance(at_ms(9999));
    assert_eq!(queue.get_cross_traffic_bytes(), 7_500_000);
}

#[test]
fn nat_filters_expires_and_rebinds() {
    let fault = "[[fault]]\nat_s = 50\nkind = 'nat_rebind'\nnew = 'address'";
    let mut nat = Nat::new(&create_plan("nat_idle_s = 30", "", fault), 0).unwrap();
    let [local, hub, other]: [SocketAddr; 3] =
        ["100.64.0.2:9", "198.18.0.1:4500", "198.18.0.1:4501"].map(|text| text.parse().unwrap());
    let first = nat.translate_outbound(at_ms(0), local, hub);
    assert_ne!(nat.translate_outbound(at_ms(0), local, other), first);
    assert_eq!(nat.translate_inbound(at_ms(1), other, first), None);
    assert_eq!(nat.translate_inbound(at_ms(29_999), hub, first), Some(local));
    assert_eq!(nat.translate_inbound(at_ms(30_000), hub, first), None);
    let second = nat.translate_outbound(at_ms(40_000), local, hub);
    assert!(second.ip() == first.ip() && second.port() != first.port());
    assert_eq!(nat.translate_inbound(at_ms(50_000), hub, second), None);
    assert_ne!(nat.translate_outbound(at_ms(50_000), local, hub).ip(), second.ip());
}

#[test]
fn hubs_that_are_cut_together_reach_each_other() {
    let peers = vec![CutPeer::Peers, CutPeer::Apps];
    let action = FaultAction::HubCut {
        hub: HubTarget::All,
        peers,
        scope: CutScope::default(),
        inbound: true,
        outbound: false,
        degradation: None,
        rejects: false,
    };
    let mut cuts = HubCuts::default();
    cuts.start(7, &action, &[0, 1]);
    assert!(cuts.is_blocked(Endpoint::Hub(2), Endpoint::Hub(0)));
    assert!(cuts.is_blocked(Endpoint::Application, Endpoint::Hub(1)));
    assert!(!cuts.is_blocked(Endpoint::Hub(0), Endpoint::Hub(2)));
    assert!(!cuts.is_blocked(Endpoint::Hub(1), Endpoint::Hub(0)));
    assert!(!cuts.is_blocked(Endpoint::Uplink { shop: 0, socket: 0 }, Endpoint::Hub(0)));
    cuts.stop(7);
    assert!(!cuts.is_blocked(Endpoint::Hub(2), Endpoint::Hub(0)));
}

#[test]
fn scoped_cut_affects_only_its_uplink_and_connector() {
    let action = FaultAction::HubCut {
        hub: HubTarget::All,
        peers: vec![CutPeer::Shops, CutPeer::Apps],
        scope: CutScope { uplinks: Some([(0, 1)].into()), connector: Some(1) },
        inbound: true,
        outbound: true,
        degradation: None,
        rejects: false,
    };
    let mut cuts = HubCuts::default();
    cuts.start(0, &action, &[0]);
    let uplinks = [0, 1].map(|socket| Endpoint::Uplink { shop: 0, socket });
    for peers in [uplinks, [0, 1].map(Endpoint::Connector)] {
        assert_eq!(peers.map(|peer| cuts.is_blocked(peer, Endpoint::Hub(0))), [false, true]);
        assert_eq!(peers.map(|peer| cuts.is_blocked(peer, Endpoint::Hub(1))), [false, false]);
    }
}

#[test]
fn packet_limit_drops_small_packets_too() {
    let mut queue = create_queue("", ", buffer_packets = 3", "");
    assert_eq!((0..8).filter(|_| offer_at(&mut queue, 0).is_ok()).count(), 4);
    assert_eq!(queue.offer(at_ms(0), 60, 0).result, Err(DropCause::BufferFull));
}

#[test]
fn policer_passes_its_burst_and_its_rate_without_delay() {
    let mut queue = create_queue("", ", policer = { rate_mbit = 3, burst_kb = 15 }", "");
    let delays: Vec<_> = (0..1000)
        .filter_map(|millis| Some(offer_at(&mut queue, millis).ok()? - at_ms(millis)))
        .collect();
    assert_eq!(delays, [Duration::from_millis(21); 259]);
    assert_eq!(queue.get_capacity().get_bytes(at_ms(0), at_ms(1000)), 375e3);
}

#[test]
fn grants_aggregate_packets_and_only_the_first_needs_a_request() {
    let mut queue = create_queue("", ", grant = { every_ms = 5, request_ms = 7 }", "");
    let arrivals = [100, 101, 102, 103, 113].map(|millis| offer_at(&mut queue, millis).unwrap());
    assert_eq!(arrivals, [130, 130, 130, 135, 135].map(at_ms));
}

#[test]
fn retransmission_delays_the_configured_share_of_blocks() {
    let mut queue = create_queue("", ", retransmission = { error_pct = 10, delay_ms = 8 }", "");
    let delayed = (0..10_000)
        .map(|index| index * 30)
        .filter(|&millis| offer_at(&mut queue, millis).unwrap() == at_ms(millis + 21 + 8));
    assert!((800..1000).contains(&delayed.count()));
}

#[test]
fn idle_radio_delays_the_next_packet() {
    let mut queue = create_queue("", ", wakeup = { idle_ms = 200, delay_ms = 50 }", "");
    let arrivals = [100, 300, 600].map(|millis| offer_at(&mut queue, millis).unwrap());
    assert_eq!(arrivals, [121, 321, 671].map(at_ms));
}

#[test]
fn handover_interrupts_the_link_and_changes_its_delay() {
    let mut queue =
        create_queue("handover = { every_s = 15, gap_ms = 80, extra_rtt_ms = 20 }", "", "");
    let [first, before, during, after] = [1000, 14_000, 15_010, 16_000]
        .map(|millis| offer_at(&mut queue, millis).unwrap() - at_ms(millis));
    assert_eq!(first, before);
    assert_ne!(before, after);
    assert_eq!(during, after + Duration::from_millis(70));
}

#[test]
fn cubic_flow_fills_a_clean_link_but_not_a_lossy_one() {
    let [clean_rate, lossy_rate] = ["", ", loss_pct = 2"].map(|up_fields| {
        let plan = create_plan("", up_fields, "");
        measure_cubic_rate(&plan, 0, Direction::Up, at_ms(0), at_ms(5000)..at_ms(25_000))
    });
    assert!((10.5e6..11.6e6).contains(&clean_rate), "{clean_rate}");
    // The formula of Mathis et al. (1997) gives 2.4 Mbit/s.
    assert!((1.8e6..3.2e6).contains(&lossy_rate), "{lossy_rate}");
}

#[test]
fn per_flow_queue_isolates_a_shop_from_cross_traffic() {
    let source = "[[cross_traffic]]\nupstream = 'isp'\ndirection = 'up'\nkind = 'cubic'\nflows = 2";
    let mut plan = create_plan("", "", source);
    plan.upstreams[0].spec.queue = QueueDiscipline::PerFlow;
    let mut queue = SharedQueue::for_upstream(&plan, 0, Direction::Up);
    let mut get_wait =
        |millis| queue.offer(at_ms(millis), 0, 1500, 0).service.map(|service| service.wait);
    assert!((0..500).all(|tick| get_wait(tick * 10) == Some(Duration::ZERO)));
    let accepted_count = (5000..14_000).filter_map(get_wait).count();
    assert!((2950..3200).contains(&accepted_count), "{accepted_count}");
}
