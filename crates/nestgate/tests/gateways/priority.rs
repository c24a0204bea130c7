//! Anybody can mark a packet as urgent, because the mark is read before decryption.

use std::io::Read;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use nestgate_wire::packet::{DataHeader, Packet, Priority};
use nix::sys::socket::{setsockopt, sockopt};
use socket2::{Domain, Protocol, Socket, Type};

use crate::cluster::*;
use crate::network::*;

const PACKET_LENGTH: usize = 1200;

#[test]
fn flood_of_forged_urgent_packets_stops_neither_payments_nor_bulk() {
    let mut network = Network::start(PoolRoute::Ecmp);
    network.kill_gateway("hub-2");
    // The two shops have different workers.
    let streams = [1, 2].map(|shop| {
        let payment = crate::isolation::open_streams(&network, shop, PAYMENT_PORT, 1).remove(0);
        [(payment, 300), (network.open_stream(shop, 0), 3_000_000)]
    });
    let count_forged_packets =
        || network.fetch_statuses("hub-1").iter().map(|status| status.drops.forged).min().unwrap();
    let forgeries = [7000, 7001].map(|port| forge_batch(&network.hubs[0], port));
    let is_stopped = AtomicBool::new(false);
    thread::scope(|scope| {
        for (destination, batch) in &forgeries {
            let (socket, is_stopped) = (network.internet.bind_udp("0.0.0.0", 0), &is_stopped);
            setsockopt(&socket, sockopt::UdpGsoSegment, &(PACKET_LENGTH as i32)).unwrap();
            scope.spawn(move || {
                while !is_stopped.load(Ordering::Relaxed) {
                    socket.send_to(batch, destination).unwrap();
                }
            });
        }
        let exchanges = scope.spawn(|| {
            wait_until("both workers decrypt forged packets", || count_forged_packets() > 100_000);
            for ((client, server), length) in streams.iter().flatten() {
                exchange_bytes(client, server, *length);
            }
        });
        let result = exchanges.join();
        is_stopped.store(true, Ordering::Relaxed);
        result.unwrap();
    });
}

/// Returns an address of `hub`, and packets with the key index of a real urgent packet to it.
fn forge_batch(hub: &Namespace, port: u16) -> (SocketAddr, Vec<u8>) {
    let mut capture =
        hub.enter(|| Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::UDP))).unwrap();
    capture.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut bytes = [0; 2000];
    loop {
        let length = capture.read(&mut bytes).unwrap();
        // The offsets are those of IPv4 without options, and of UDP.
        if bytes[22..24] == port.to_be_bytes()
            && let Ok(Packet::Data(header)) = Packet::parse(&bytes[28..length])
            && header.priority == Priority::Urgent
        {
            let mut packet = Vec::new();
            let sequence = header.sequence + 1_000_000;
            Packet::Data(DataHeader { sequence, ..header }).encode(&mut packet);
            packet.resize(PACKET_LENGTH, 0);
            let address: [u8; 4] = bytes[16..20].try_into().unwrap();
            return ((address, port).into(), packet.repeat(50));
        }
    }
}
