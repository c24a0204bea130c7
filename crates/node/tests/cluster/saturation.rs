//! A hub that drops its video and bulk unread.

use std::time::Duration;

use nestgate_node::{Arrival, ReceivedPacket};
use nestgate_wire::Transport;

use crate::field::run_call;
use crate::network::{HUB, NEIGHBOR, Network, SHOP, UNENROLLED_SHOP, get_address};
use crate::start_upload;

/// Hands the hub an elastic packet that has waited for 1 s in its socket.
fn deliver_stale_packet(network: &mut Network) {
    let (now, mut bytes) = (network.now, [0; 1200]);
    let time = now - Duration::from_secs(1);
    let packet = ReceivedPacket::new(now, 0, get_address(NEIGHBOR), &mut bytes);
    let arrival = Arrival { time, complete_until: time };
    network.get_gateway(HUB).handle_packet(now, ReceivedPacket { arrival, ..packet });
}

#[test]
fn saturation_notice_limits_a_shop_whose_bulk_the_hub_has_not_read() {
    // The bytes that the shop sends in the first RTT of an upload, before any answer to it.
    let [unlimited_bytes, limited_bytes] =
        [|_: &mut Network| (), deliver_stale_packet].map(|add_load| {
            let mut network = start_upload();
            // The repeated handshakes of an unenrolled shop would end the standing queue.
            let roster = [SHOP, NEIGHBOR, UNENROLLED_SHOP].map(|shop| (shop, shop));
            (0..SHOP).for_each(|gateway| network.set_roster(gateway, &roster));
            network.flows.values_mut().for_each(|flow| flow.is_greedy = false);
            run_call(&mut network, 10, |_| ());
            run_call(&mut network, 4, add_load);
            network.sent_bytes.clear();
            network.open_flow(SHOP, Transport::Tcp, "10.0.3.9:4001", "172.16.1.9:80").unwrap();
            network.run_for(0.02);
            network.sent_bytes[&(SHOP, HUB)]
        });
    assert!(4 * limited_bytes < unlimited_bytes, "{limited_bytes} of {unlimited_bytes} bytes");
}
