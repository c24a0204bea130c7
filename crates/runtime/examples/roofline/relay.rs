//! The bare relay: it receives, decrypts, copies once, encrypts and sends.

use std::net::{SocketAddr, UdpSocket};

use crate::packet::{Input, Key, Output, VOICE_FLOW, open_packet};

pub(crate) struct Relay {
    socket: UdpSocket,
    /// One per shop, and last that of the sinks.
    keys: Vec<Key>,
    /// Shop `i` has the address and the sink with index `i` modulo their number.
    shop_addresses: Vec<SocketAddr>,
    sink_addresses: Vec<SocketAddr>,
    input: Input,
    to_shops: Output,
    /// Per sink: voice, which is packed densely, and full packets.
    to_sinks: Vec<[Output; 2]>,
}

impl Relay {
    pub(crate) fn new(
        socket: UdpSocket,
        shop_count: usize,
        shop_addresses: Vec<SocketAddr>,
        sink_addresses: Vec<SocketAddr>,
    ) -> Self {
        Self {
            socket,
            keys: (0..=shop_count).map(Key::new).collect(),
            input: Input::new(),
            to_shops: Output::default(),
            to_sinks: sink_addresses.iter().map(|_| Default::default()).collect(),
            shop_addresses,
            sink_addresses,
        }
    }

    pub(crate) fn run_cycle(&mut self) {
        let (keys, sink_key) = (&self.keys, self.keys.len() - 1);
        self.input.receive(&self.socket, |packet| {
            let (key, frames) = open_packet(keys, packet);
            for frame in frames {
                let index = frame.shop % self.to_sinks.len();
                if key == sink_key {
                    self.to_shops.push_frame(keys, frame.shop, self.shop_addresses[index], frame);
                } else {
                    let output = &mut self.to_sinks[index][usize::from(frame.flow != VOICE_FLOW)];
                    output.push_frame(keys, sink_key, self.sink_addresses[index], frame);
                }
            }
        });
        for output in self.to_sinks.iter_mut().flatten().chain([&mut self.to_shops]) {
            output.flush(keys, &self.socket);
        }
    }
}
