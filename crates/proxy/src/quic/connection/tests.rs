//! One test for each assumption about quinn-proto.

use nestgate_wire::SecretKey;

use super::config::MAX_LARGE_PACKET;
use super::*;
use crate::side::Side;

struct Pair {
    now: Timestamp,
    client: QuicConnection,
    server: QuicConnection,
}

fn take_packets(now: Timestamp, connection: &mut QuicConnection) -> Vec<BytesMut> {
    let mut buffer = Vec::new();
    std::iter::from_fn(|| connection.poll_packet(now, &mut buffer).then(|| buffer[..].into()))
        .collect()
}

/// Returns the number of packets.
fn transfer_packets(now: Timestamp, from: &mut QuicConnection, to: &mut QuicConnection) -> usize {
    take_packets(now, from).into_iter().map(|packet| assert!(to.handle_packet(now, packet))).count()
}

impl Pair {
    /// The server has received the client's Initial.
    fn start_handshake(kind: ConnectionKind) -> Self {
        let keys = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let public_keys = keys.each_ref().map(SecretKey::derive_public_key);
        let credentials =
            [Credentials::new(Side::Shop, &keys[0]), Credentials::new(Side::Connector, &keys[1])];
        let [client_settings, server_settings] = [0, 1].map(|end| ConnectionSettings {
            credentials: &credentials[end],
            peer_key: &public_keys[1 - end],
            kind,
            rtt: Duration::from_millis(20),
            seed: [end as u8; 32],
        });
        let now = Timestamp::ZERO;
        let mut client = QuicConnection::connect(now, &client_settings).unwrap();
        let [initial] = &take_packets(now, &mut client)[..] else { panic!("expected one Initial") };
        assert_eq!(initial.len(), MAX_QUIC_PACKET);
        let server = QuicConnection::accept(now, &server_settings, initial).unwrap();
        Self { now, client, server }
    }

    /// Both ends are connected, and have nothing to send or acknowledge.
    fn connect(kind: ConnectionKind) -> Self {
        let mut pair = Self::start_handshake(kind);
        pair.exchange_packets(100);
        assert!(pair.client.is_handshake_confirmed());
        pair
    }

    /// Runs both ends for `step_count` steps of 10 ms.
    fn exchange_packets(&mut self, step_count: usize) {
        for _ in 0..step_count {
            self.now += Duration::from_millis(10);
            self.client.handle_timeout(self.now);
            self.server.handle_timeout(self.now);
            transfer_packets(self.now, &mut self.server, &mut self.client);
            transfer_packets(self.now, &mut self.client, &mut self.server);
        }
    }

    /// Returns the client's one packet with a datagram of `length` bytes.
    fn seal_datagram(&mut self, length: usize) -> BytesMut {
        self.client.send_datagram(self.now, vec![0; length].into());
        let [packet] = take_packets(self.now, &mut self.client).try_into().unwrap();
        packet
    }
}

#[test]
fn stream_capacity_fits_one_packet() {
    let mut pair = Pair::connect(ConnectionKind::Priority);
    assert!(pair.client.open_stream());
    pair.seal_datagram(1);
    for _ in 0..1000 {
        let capacity = pair.client.get_stream_capacity(MAX_QUIC_PACKET);
        assert!(pair.client.write_stream(vec![0; capacity].into()));
        let [packet] = take_packets(pair.now, &mut pair.client).try_into().unwrap();
        assert!(packet.len() >= MAX_QUIC_PACKET - 16, "{} bytes", packet.len());
    }
}

#[test]
fn datagram_overhead_is_exact_and_quinn_does_not_pace() {
    let mut pair = Pair::connect(ConnectionKind::Elastic);
    let lengths = (0..5000).map(|_| pair.seal_datagram(1400).len());
    assert_eq!(lengths.skip(1).max(), Some(1400 + DATAGRAM_OVERHEAD));
}

#[test]
fn large_datagram_travels_in_one_packet_also_after_large_ones_were_lost() {
    let mut pair = Pair::connect(ConnectionKind::Elastic);
    for _ in 0..50 {
        pair.seal_datagram(20_000);
        let packet = pair.seal_datagram(10);
        pair.server.handle_packet(pair.now, packet);
        pair.server.poll_datagram().unwrap();
        pair.exchange_packets(10);
    }
    assert!(pair.client.quinn.connection.stats().path.black_holes_detected > 0);
    let packet = pair.seal_datagram(MAX_LARGE_PACKET - 100);
    pair.server.handle_packet(pair.now, packet);
    assert_eq!(pair.server.poll_datagram().unwrap().len(), MAX_LARGE_PACKET - 100);
}

#[test]
fn packet_is_discarded_once_129_later_ones_have_overtaken_it() {
    let mut pair = Pair::connect(ConnectionKind::Elastic);
    let packets: Vec<_> = (0..300).map(|_| pair.seal_datagram(10)).collect();
    for packet in packets.into_iter().rev() {
        pair.server.handle_packet(pair.now, packet);
    }
    // quinn skips a packet number now and then.
    let accepted_count = std::iter::from_fn(|| pair.server.poll_datagram()).count();
    assert!((128..=129).contains(&accepted_count), "{accepted_count} packets");
}

#[test]
fn elastic_connection_acknowledges_a_gap_only_when_its_timers_run() {
    let mut pair = Pair::connect(ConnectionKind::Elastic);
    for index in 0..100 {
        let packet = pair.seal_datagram(10);
        if index != 3 {
            pair.server.handle_packet(pair.now, packet);
        }
    }
    let later = pair.now + Duration::from_secs(1);
    assert_eq!(take_packets(later, &mut pair.server).len(), 0);
    pair.server.handle_timeout(later);
    assert_eq!(take_packets(later, &mut pair.server).len(), 1);
}

/// The first assertion fails when quinn has fixed the fault, and `ack_repair_at` can be removed.
#[test]
fn handshake_ack_stops_the_ack_timer_until_the_repair_ping() {
    let Pair { now, mut client, mut server } = Pair::start_handshake(ConnectionKind::Priority);
    // The server's first flight ends with a 1-RTT packet, which starts the client's ACK timer.
    transfer_packets(now + Duration::from_millis(100), &mut server, &mut client);
    let now = now + Duration::from_millis(100);
    take_packets(now, &mut client);
    assert!(client.timer_at > now + MAX_ACK_DELAY);
    let repair_at = client.poll_timeout();
    assert_eq!(repair_at, client.ack_repair_at);
    let ack_count = client.quinn.connection.stats().frame_tx.acks;
    client.handle_timeout(repair_at);
    take_packets(repair_at, &mut client);
    assert_eq!(client.quinn.connection.stats().frame_tx.acks, ack_count + 1);
}
