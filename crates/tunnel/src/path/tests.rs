use super::*;
use crate::address::PathTransport;

#[test]
fn outages_are_left_out_of_the_loss() {
    const FIRST_TCP_SEQUENCE: u64 = 1100;
    let address = PathAddress::for_udp(0, "192.0.2.1:1".parse().unwrap());
    let mut now = Timestamp::ZERO;
    let mut path = Path::new(now, 0, TunnelKind::Uplinks, address);
    for (description, silence_ms, sequence, expected_lost_count) in [
        ("packets before the path works", 0, 10, 0),
        ("a lost keepalive", 2000, 12, 1),
        ("a burst of loss", 400, 113, 101),
        ("an outage", 600, 1000, 101),
        ("a late packet of the outage", 1, 999, 101),
        ("a loss after the outage", 1, 1002, 102),
        ("a gap on TCP", 1, FIRST_TCP_SEQUENCE, 102),
        ("the expiry of that gap", 10, FIRST_TCP_SEQUENCE + 1, 102),
        ("a late packet of that gap", 1, FIRST_TCP_SEQUENCE - 1, 102),
    ] {
        now += Duration::from_millis(silence_ms);
        let mut arrival = Arrival::from(now);
        if sequence == FIRST_TCP_SEQUENCE {
            path.address.transport = PathTransport::Tls { worker_index: 0 };
            arrival.complete_until = Timestamp::ZERO;
        }
        path.record_packet(now, arrival, (Priority::Urgent, sequence), 0, 100);
        path.liveness.record_progress(now, 0, 0.02, 0.0);
        let (sent_count, received_count) = path.get_incoming_packet_counts();
        assert_eq!(sent_count - received_count, expected_lost_count, "{description}");
    }
}

#[test]
fn large_gap_is_no_loss_of_the_packets_that_follow_it() {
    let address = PathAddress::for_udp(0, "192.0.2.1:1".parse().unwrap());
    let mut now = Timestamp::ZERO;
    let [mut sender, mut receiver] =
        [(); 2].map(|()| Path::new(now, 0, TunnelKind::Uplinks, address));
    // Each report covers 20 large packets. The eleventh covers 5,000 lost ones, and an urgent packet.
    let lost_counts = Vec::from_iter((0..300).map(|index| {
        now += Duration::from_millis(10);
        let (mut arrival, micros) = (Arrival::from(now), now.as_micros() as u32);
        let (priority, size, packet_count) =
            if index == 10 { (Priority::Urgent, 100, 1) } else { (Priority::Elastic, 1400, 20) };
        if index == 10 {
            sender.sent_sequence += 5000;
            arrival.complete_until = Timestamp::ZERO;
        }
        for _ in 0..packet_count {
            sender.sent_sequence += 1;
            receiver.record_packet(now, arrival, (priority, sender.sent_sequence), micros, size);
        }
        receiver.liveness.record_progress(now, 0, 0.02, 0.0);
        let feedback = receiver.collector.take_feedback(now, receiver.gaps.count_missing_packets());
        assert!(sender.handle_feedback(now, feedback, 0));
        sender.get_sampled_signal(now).sample_packets.lost
    }));
    assert_eq!(lost_counts[10..13], [0, 20, 20]);
    assert_eq!(lost_counts[13..].iter().max(), Some(&0));
    let (sent_count, received_count) = sender.get_outgoing_packet_counts();
    assert_eq!(sent_count - received_count, 5000);
}
