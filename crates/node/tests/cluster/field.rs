//! The field cases that need a special link or a view of memory. See `journal/field-cases.md`.

use nestgate_wire::{FlowEnd, Transport, VersionRange};

use crate::handshake::send_initiation;
use crate::network::{CONNECTORS, HUB, Network, SHOP, UNENROLLED_SHOP};
use crate::{create_ip_packet, measure_goodput, start_upload};

/// Sends voice from the shop for `seconds`, and calls `add_load` every 2 ms.
/// Returns the share of the datagrams that arrived.
pub(crate) fn run_call(
    network: &mut Network,
    seconds: u32,
    add_load: impl Fn(&mut Network),
) -> f64 {
    let call = network.open_flow(SHOP, Transport::Udp, "10.0.3.9:4000", "172.16.1.9:5004").unwrap();
    let count_datagrams =
        |network: &Network| network.sum_flows(CONNECTORS[0], |flow| flow.datagram_count as u64);
    let start_count = count_datagrams(network);
    for tick in 0..seconds * 500 {
        if tick % 10 == 0 {
            let now = network.now;
            // A refused datagram counts as one that did not arrive.
            let _ = network.get_edge(SHOP).send_datagram(now, call, now, 0, &[0; 172]);
        }
        add_load(network);
        network.run_for(0.002);
    }
    (count_datagrams(network) - start_count) as f64 / f64::from(seconds * 50)
}

/// Case 15.
#[test]
fn rate_follows_a_link_on_which_small_packets_bypass_the_queue() {
    let mut network = Network::new();
    network.link_bytes_per_s = 30e6 / 8.0;
    network.max_priority_length = 400;
    network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    run_call(&mut network, 5, |_| ());
    network.link_bytes_per_s = 5e6 / 8.0;
    run_call(&mut network, 2, |_| ());
    network.max_queue_delay = Default::default();
    assert!(run_call(&mut network, 10, |_| ()) > 0.99);
    assert!(network.max_queue_delay.as_millis() < 30, "{:?}", network.max_queue_delay);
    assert!(measure_goodput(&mut network, CONNECTORS[0], 1.0) > 0.7);
}

/// Case 16.
#[test]
fn routed_flow_that_ignores_congestion_builds_no_queue() {
    let mut network = start_upload();
    // 22 Mbit/s, on a link of 10.
    let packet = create_ip_packet([10, 0, 3, 9], [172, 16, 1, 9], &[0; 1350]);
    let send_packets = |network: &mut Network| {
        let now = network.now;
        (0..4).for_each(|_| _ = network.get_edge(SHOP).send_ip_packet(now, &packet));
    };
    run_call(&mut network, 2, send_packets);
    (network.max_queue_delay, network.routed_packets) = Default::default();
    let start_bytes = network.sum_flows(CONNECTORS[0], |flow| flow.read_bytes);
    assert!(run_call(&mut network, 10, send_packets) > 0.99);
    assert!(network.max_queue_delay.as_millis() < 30, "{:?}", network.max_queue_delay);
    let stream_bytes = network.sum_flows(CONNECTORS[0], |flow| flow.read_bytes) - start_bytes;
    let shares = [stream_bytes as f64, network.routed_packets.len() as f64 * 1350.0]
        .map(|bytes| bytes / 10.0 / network.link_bytes_per_s);
    assert!(shares[0] > 0.25 && shares[0] + shares[1] > 0.75, "{shares:?}");
}

/// Returns the bytes that this thread has allocated and not freed during `operation`.
fn measure_heap_growth(operation: impl FnOnce()) -> i64 {
    allocation_counter::measure(operation).bytes_current
}

fn send_short_stream(network: &mut Network) {
    let flow = network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4000", "172.16.1.9:80").unwrap();
    let (now, state) = (network.now, network.flows.get_mut(&(SHOP, flow)).unwrap());
    state.is_greedy = false;
    state.is_finished = true;
    network.get_edge(SHOP).write_stream(now, flow, &[0, 1, 2]);
    network.get_edge(SHOP).finish_stream(now, flow);
}

/// Case 22. One leaked byte per flow would exceed the limit.
#[test]
fn million_short_flows_leave_no_memory_behind() {
    let mut network = Network::new();
    network.link_bytes_per_s = 1e8;
    let mut run_flows = |round_count: usize| {
        for _ in 0..round_count {
            (0..500).for_each(|_| send_short_stream(&mut network));
            network.run_for(0.1);
            network.flows.retain(|_, flow| flow.end != Some(FlowEnd::Finished));
        }
        network.run_for(5.0);
        network.flows.retain(|_, flow| flow.end != Some(FlowEnd::Finished));
        assert_eq!(network.flows.len(), 0);
    };
    run_flows(100);
    let growth = measure_heap_growth(|| run_flows(2000));
    assert!(growth < 1_000_000, "{growth} bytes");
}

/// Case 22.
#[test]
fn abandoned_handshakes_leave_no_memory_behind() {
    let mut network = start_upload();
    let mut abandon_handshakes = |seeds: std::ops::Range<u32>| {
        for seed in seeds {
            send_initiation(&mut network, UNENROLLED_SHOP, seed, VersionRange::SUPPORTED);
            network.run_for(0.002);
        }
        assert!(measure_goodput(&mut network, CONNECTORS[0], 20.0) > 0.8);
        assert_eq!(network.get_drops(HUB).queue_full, 0);
    };
    // The first round grows the hash tables, which keep their capacity.
    let first_growth = measure_heap_growth(|| abandon_handshakes(0..10_000));
    let second_growth = measure_heap_growth(|| abandon_handshakes(10_000..20_000));
    assert!(first_growth < 16_000_000 && second_growth < 500_000, "{first_growth} {second_growth}");
}

#[test]
fn simultaneous_calls_of_one_shop_are_queued_without_an_allocation() {
    let mut network = Network::new();
    let flows = [1, 2, 3].map(|port| {
        network
            .open_flow(SHOP, Transport::Udp, &format!("10.0.3.9:{port}"), "172.16.1.9:5004")
            .unwrap()
    });
    let allocation_counts = Vec::from_iter((0..50).map(|_| {
        network.run_for(0.02);
        let (now, edge) = (network.now, network.get_edge(SHOP));
        let send_datagram = |flow| edge.send_datagram(now, flow, now, 0, &[0; 172]).unwrap();
        allocation_counter::measure(|| flows.into_iter().for_each(send_datagram)).count_total
    }));
    assert_eq!(allocation_counts[30..], [0; 20]);
}
