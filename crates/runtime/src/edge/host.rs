//! The kernel as the [`Dispatcher`] uses it.

use std::net::IpAddr;

use nestgate_flow::{IcmpError, SynAck};
use nestgate_node::FlowPresence;
use nestgate_node::dispatch::{Dispatcher, Host};
use nestgate_wire::packet::Priority;
use nestgate_wire::{FlowTuple, Timestamp};

use super::EdgeSockets;
use super::neighbor::Neighbors;
use super::raw::RawSockets;
use super::socket_lookup::SocketLookup;
use super::stream::Streams;

pub(super) struct Kernel<'a> {
    raw: &'a RawSockets,
    socket_lookup: Option<&'a SocketLookup>,
    neighbors: &'a mut Neighbors,
    streams: &'a mut Streams,
}

impl EdgeSockets {
    pub(super) fn get_dispatcher(&mut self) -> (&mut Dispatcher, Kernel<'_>) {
        let kernel = Kernel {
            raw: &self.raw,
            socket_lookup: self.socket_lookup.as_ref(),
            neighbors: &mut self.datagrams.neighbors,
            streams: &mut self.tcp.streams,
        };
        (&mut self.dispatcher, kernel)
    }
}

impl Host for Kernel<'_> {
    fn get_time(&self) -> Timestamp {
        crate::clock::get_time()
    }

    fn find_connection(&mut self, tuple: FlowTuple) -> FlowPresence {
        self.socket_lookup.map(|it| it.find_connection(tuple)).unwrap_or_default()
    }

    fn end_time_wait(&mut self, tuple: FlowTuple) -> bool {
        self.socket_lookup.is_some_and(|it| it.end_time_wait(tuple))
    }

    fn is_local_address(&mut self, address: IpAddr) -> bool {
        self.neighbors.is_local(address)
    }

    fn deliver_segment(&mut self, packet: &[u8], syn_ack: Option<(FlowTuple, SynAck)>) {
        if let Some((tuple, syn_ack)) = syn_ack {
            self.streams.record_syn_ack(tuple, syn_ack);
        }
        self.raw.inject_packet(packet);
    }

    fn report_packet(&mut self, sender: IpAddr, quote: &[u8], error: IcmpError) {
        self.raw.report_packet(sender, quote, error);
    }

    fn intercept_datagrams(&mut self, tuple: FlowTuple) {
        self.raw.record_realtime_flow(tuple, Priority::Urgent);
    }
}
