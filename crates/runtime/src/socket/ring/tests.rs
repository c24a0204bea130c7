//! These tests need `CAP_BPF`.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::time::Duration;

use mio::{Events, Interest, Poll, Token};
use socket2::Type;

use super::*;
use crate::event_source::register_source;
use crate::socket::{Message, ReceiveBatch, create_socket, send_messages, to_ip_address};

const RING_SIZE: usize = RING_SIZES[Priority::Elastic as usize];

struct Fixture {
    sender: Socket,
    receiver: Socket,
    ring: ReceiveRing,
    poll: Poll,
}

impl Fixture {
    fn new(address: IpAddr) -> Self {
        let [sender, receiver] = [(); 2].map(|()| {
            let socket = create_socket(address, Type::DGRAM, None, None).unwrap();
            socket.bind(&SocketAddr::new(address, 0).into()).unwrap();
            socket
        });
        set_option(&receiver, libc::SOL_UDP, libc::UDP_GRO, 1).unwrap();
        let (ring, poll) =
            (ReceiveRing::new(address, Priority::Elastic).unwrap(), Poll::new().unwrap());
        ring.attach_socket(&receiver).unwrap();
        register_source(poll.registry(), &ring, Token(0), Interest::READABLE).unwrap();
        Self { sender, receiver, ring, poll }
    }

    fn send_message(&self, payload: &[u8], segment_size: usize) {
        let destination = get_address(&self.receiver);
        let message = Message { source: None, destination, hop_limit: None, payload, segment_size };
        assert_eq!(send_messages(&self.sender, [message].into_iter()).unwrap(), 1);
    }

    /// Returns whether the ring has a record, or signals one before the timeout.
    fn wait_for_record(&mut self) -> bool {
        self.ring.request_signal();
        self.ring.has_records() || self.has_event(Duration::from_secs(10))
    }

    fn has_event(&mut self, timeout: Duration) -> bool {
        let mut events = Events::with_capacity(2);
        self.poll.poll(&mut events, Some(timeout)).unwrap();
        !events.is_empty()
    }

    /// Waits for at least `count` datagrams, and returns all that have arrived.
    fn receive_datagrams(&mut self, count: usize) -> Vec<Vec<u8>> {
        let (sender, mut datagrams) = (get_address(&self.sender), Vec::new());
        while datagrams.len() < count {
            assert!(self.wait_for_record(), "{} of {count} datagrams arrived", datagrams.len());
            for (record, payload) in self.ring.take_records() {
                let received = record.get_metadata(sender.is_ipv6(), 0);
                assert_eq!(received.remote, sender);
                datagrams.extend(payload.chunks(received.segment_size).map(<[u8]>::to_vec));
            }
        }
        self.ring.request_signal();
        datagrams
    }
}

fn get_address(socket: &Socket) -> SocketAddr {
    to_ip_address(&socket.local_addr().unwrap()).unwrap()
}

#[test]
fn datagrams_and_batches_keep_their_order_across_the_end_of_the_ring() {
    let mut fixture = Fixture::new(Ipv4Addr::LOCALHOST.into());
    let shapes = [(1, 1), (1472, 1472), (3000, 1400), (1473, 1473), (250, 100), (64_768, 1472)];
    for _ in 0..2 * RING_SIZE / MAX_RECORD_SIZE {
        let mut expected = Vec::new();
        for (length, segment_size) in shapes {
            let payload: Vec<u8> = rand::random_iter().take(length).collect();
            fixture.send_message(&payload, segment_size);
            expected.extend(payload.chunks(segment_size).map(<[u8]>::to_vec));
        }
        assert_eq!(fixture.receive_datagrams(expected.len()), expected);
    }
}

#[test]
fn record_has_both_addresses_and_the_arrival_time() {
    for address in [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()] {
        let (mut fixture, mut batch) = (Fixture::new(address), ReceiveBatch::new(1));
        let sent_at = crate::clock::read_clock(nix::time::ClockId::CLOCK_REALTIME);
        fixture.send_message(b"datagram", 8);
        assert!(fixture.wait_for_record());
        assert!(!batch.receive(&fixture.receiver, 1), "the socket has kept the datagram");
        let (record, payload) = fixture.ring.take_records().next().unwrap();
        let received = record.get_metadata(address.is_ipv6(), crate::clock::measure_tai_offset());
        assert_eq!(payload, b"datagram");
        assert_eq!(received.remote, get_address(&fixture.sender));
        assert_eq!(received.local, Some(get_address(&fixture.receiver)));
        assert!(received.wall_nanos.unwrap().abs_diff(sent_at) < 10_000_000_000);
    }
}

#[test]
fn ring_signals_only_after_a_request() {
    let mut fixture = Fixture::new(Ipv4Addr::LOCALHOST.into());
    for is_requested in [true, false, false, true] {
        if is_requested {
            fixture.ring.request_signal();
        }
        fixture.send_message(b"datagram", 8);
        let timeout = if is_requested { Duration::from_secs(10) } else { Duration::ZERO };
        assert_eq!(fixture.has_event(timeout), is_requested);
        while !fixture.ring.has_records() {}
        assert_eq!([(); 2].map(|()| fixture.ring.take_records().count()), [1, 0]);
    }
}

#[test]
fn full_ring_drops_the_newest_datagrams_and_recovers() {
    let (mut fixture, capacity) =
        (Fixture::new(Ipv4Addr::LOCALHOST.into()), RING_SIZE / RECORD_SIZES[0]);
    let datagrams: Vec<_> = (0..capacity + 100).map(usize::to_be_bytes).collect();
    datagrams.iter().for_each(|datagram| fixture.send_message(datagram, datagram.len()));
    let filtered_count = crate::socket::count_dropped_messages(&fixture.receiver);
    assert_eq!(filtered_count - fixture.ring.count_records(), 100);
    assert_eq!(fixture.receive_datagrams(capacity), datagrams[..capacity]);
    fixture.send_message(b"next", 4);
    assert_eq!(fixture.receive_datagrams(1), [b"next"]);
}

#[test]
fn concurrent_sender_is_not_reordered_and_always_wakes_the_reader() {
    let mut fixture = Fixture::new(Ipv4Addr::LOCALHOST.into());
    let (sender, destination) =
        (fixture.sender.try_clone().unwrap(), get_address(&fixture.receiver));
    let expected: Vec<_> = (0..6000u32).map(|index| index.to_be_bytes().repeat(250)).collect();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for payload in expected.chunks(3).flat_map(|it| [it[..2].concat(), it[2].clone()]) {
                let message = Message {
                    source: None,
                    destination,
                    hop_limit: None,
                    payload: &payload,
                    segment_size: 1000,
                };
                send_messages(&sender, [message].into_iter()).unwrap();
            }
        });
        assert!(fixture.receive_datagrams(expected.len()) == expected);
    });
}
