//! Transfers the flows of one worker, with their sockets, to a new process.

use nestgate_node::dispatch::SynTable;
use nestgate_node::{Edge, EdgeState};
use serde::{Deserialize, Serialize};

use super::EdgeSockets;
use super::datagram::DatagramFlowState;
use super::port_shares::PortSpace;
use super::stream::{ClosedTransit, OutOfBandOffsets, StreamState};
use crate::clock::get_time;
use crate::handover::Channel;

/// Its descriptors are the sockets of `streams`, followed by those of `datagram_flows`.
#[derive(Serialize, Deserialize)]
struct WorkerState {
    edge: EdgeState,
    streams: Vec<StreamState>,
    #[serde(default, rename = "urgent_offsets")]
    out_of_band_offsets: OutOfBandOffsets,
    #[serde(default)]
    closed_transits: Vec<ClosedTransit>,
    syns: SynTable,
    datagram_flows: Vec<DatagramFlowState>,
}

impl EdgeSockets {
    pub(super) fn send_worker_state(
        &mut self,
        edge: &mut impl Edge,
        channel: &Channel,
    ) -> anyhow::Result<()> {
        self.drain_tun_device(edge);
        if let Some(tun) = &mut self.tun {
            self.tcp.answer_syns(&mut self.dispatcher.syns, &self.raw, tun);
            tun.flush_writes();
        }
        self.tcp.start_pending_connections(edge);
        // A successor of another release may not read them, and keeps the kernel's rules at first.
        self.datagrams.enable_video_sockets(false);
        self.datagrams.refuse_queued_video(&self.raw);
        let mut sockets = Vec::new();
        let state = WorkerState {
            edge: edge.export_state()?,
            streams: self.tcp.streams.export_state(&mut sockets),
            out_of_band_offsets: self.tcp.streams.out_of_band_offsets.clone(),
            closed_transits: self.tcp.streams.transits.list_closed(),
            syns: self.dispatcher.syns.clone(),
            datagram_flows: self.datagrams.export_state(&self.dispatcher.datagrams, &mut sockets),
        };
        channel.send_message(&state, &sockets)
    }

    pub(super) fn receive_worker_state(
        &mut self,
        edge: &mut impl Edge,
        channel: &Channel,
    ) -> anyhow::Result<()> {
        let (mut state, sockets) = channel.receive_message::<WorkerState>()?;
        // Release 0.2.1 leaves them queued.
        self.datagrams.refuse_queued_video(&self.raw);
        let mut sockets = sockets.into_iter();
        state.edge.roster.clone_from(&self.dispatcher.roster);
        edge.import_state(get_time(), state.edge)?;
        self.dispatcher.syns = state.syns;
        for closed in state.closed_transits {
            self.tcp.streams.transits.record_closed(get_time(), closed);
        }
        self.tcp.streams.out_of_band_offsets = state.out_of_band_offsets;
        self.tcp.streams.import_state(state.streams, &mut sockets)?;
        for flow in state.datagram_flows.iter().filter_map(DatagramFlowState::get_connected_flow) {
            self.udp_ports.add_flow(edge, flow, PortSpace::Udp);
        }
        Ok(self.datagrams.import_state(
            &mut self.dispatcher.datagrams,
            &self.registry,
            state.datagram_flows,
            sockets,
        )?)
    }
}
