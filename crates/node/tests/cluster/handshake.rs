//! Handshakes under a flood, and between releases.

use nestgate_tunnel::{HandshakeParameters, Initiator};
use nestgate_wire::packet::Packet as WirePacket;
use nestgate_wire::{Role, Transport, VersionRange, hash_with_label};

use crate::network::{
    CONNECTORS, HUB, NEIGHBOR, Network, Packet, SHOP, UNENROLLED_SHOP, create_key, get_address,
};

/// Sends a valid initiation of the shop from the address of `source`.
pub(crate) fn send_initiation(
    network: &mut Network,
    source: usize,
    seed: u32,
    versions: VersionRange,
) -> Initiator {
    let parameters = HandshakeParameters {
        versions,
        role: Role::Shop,
        run_id: seed.into(),
        tunnel_id: seed.into(),
        key_index: seed,
        worker_index: 0,
        worker_count: 1,
        has_aes: true,
    };
    let hub_key = create_key(HUB).derive_public_key().exchange;
    let initiator = Initiator::new(&create_key(SHOP), &hub_key, parameters).unwrap();
    let mut bytes = Vec::new();
    initiator.get_packet(&[0; 16]).encode(&mut bytes);
    network.deliver_packet(Packet { source, destination: HUB, uplink: 0, bytes });
    initiator
}

#[test]
fn hub_names_its_versions_to_a_shop_without_a_common_one() {
    let mut network = Network::new();
    let mut initiator =
        send_initiation(&mut network, UNENROLLED_SHOP, 1, VersionRange { min: 200, max: 201 });
    network.run_for(0.1);
    let Ok(WirePacket::Response { message, .. }) =
        WirePacket::parse(&network.last_packets[&(HUB, UNENROLLED_SHOP)].bytes)
    else {
        panic!("expected a response");
    };
    assert_eq!(
        initiator.handle_response(message).unwrap().remote.versions,
        VersionRange::SUPPORTED
    );
}

/// The flood has 20,000 initiations a second: from forged addresses, or from one that has a cookie.
#[test]
fn shop_connects_within_a_second_during_a_flood_of_initiations() {
    let hub_key = create_key(HUB).derive_public_key().exchange;
    for is_spoofed in [true, false] {
        let mut network = Network::new();
        let mut cookie = [0; 16];
        for index in 0..60_000u32 {
            let message = &index.to_be_bytes().repeat(40);
            let checksum = &hash_with_label(&hub_key, message).as_chunks().0[0].clone();
            let mut bytes = Vec::new();
            WirePacket::Initiation { checksum, cookie: &cookie, message }.encode(&mut bytes);
            let mut remote = get_address(NEIGHBOR);
            if is_spoofed {
                remote.set_ip(index.to_be_bytes().into());
            }
            let now = network.now;
            network
                .get_gateway(HUB)
                .handle_packet(now, nestgate_node::ReceivedPacket::new(now, 0, remote, &mut bytes));
            if index % 20 == 0 {
                network.run_for(0.001);
                if let Ok(WirePacket::Cookie { cookie: received, .. }) =
                    WirePacket::parse(&network.last_packets[&(HUB, NEIGHBOR)].bytes)
                {
                    cookie = *received;
                }
            }
            if index == 40_000 {
                network.set_roster(HUB, &[(UNENROLLED_SHOP, UNENROLLED_SHOP)]);
            }
        }
        assert_ne!(cookie, [0; 16]);
        let result =
            network.open_flow(UNENROLLED_SHOP, Transport::Tcp, "10.0.5.9:4000", "172.16.1.9:80");
        assert!(result.is_ok(), "{result:?} with is_spoofed = {is_spoofed}");
    }
}

#[test]
fn forged_source_address_neither_diverts_a_download_nor_amplifies_packets() {
    let mut network = Network::new();
    network.open_flow(CONNECTORS[0], Transport::Tcp, "172.16.1.1:80", "10.0.3.1:80").unwrap();
    network.run_for(2.0);
    let count_read_bytes = |network: &Network| network.sum_flows(SHOP, |flow| flow.read_bytes);
    let initial_bytes = count_read_bytes(&network);
    network.sent_bytes.clear();
    network.shop_source = UNENROLLED_SHOP;
    network.run_for(2.0);
    let [received, sent] =
        [(SHOP, HUB), (HUB, UNENROLLED_SHOP)].map(|route| network.sent_bytes[&route]);
    assert!(sent <= 3 * received, "{sent} bytes for {received}");
    assert!(count_read_bytes(&network) - initial_bytes > 2_000_000);
}
