//! The events and packets that a gateway has queued for its driver.

use std::collections::VecDeque;
use std::net::SocketAddr;

use nestgate_node::{Event, Transmit};

use crate::frame::Frame;

#[derive(Default)]
pub(crate) struct Output {
    pub(crate) events: VecDeque<Event>,
    packets: VecDeque<(usize, SocketAddr, Vec<u8>)>,
}

impl Output {
    pub(crate) fn send_frame(&mut self, socket: usize, destination: SocketAddr, frame: Frame) {
        self.packets.push_back((socket, destination, frame.encode()));
    }

    pub(crate) fn poll_transmit(&mut self, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let (socket, destination, packet) = self.packets.pop_front()?;
        buffer.extend_from_slice(&packet);
        Some(Transmit {
            socket,
            destination,
            transport: nestgate_node::PathTransport::Udp,
            length: packet.len(),
            segment_size: packet.len(),
        })
    }
}
