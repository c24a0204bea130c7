//! Holds the SYN of each intercepted connection until its destination has answered.
//!
//! The kernel answers a SYN as soon as a listener gets it. SYNs therefore go to the TUN device first,
//! and reach the TPROXY listener only when the far gateway has connected.

use std::net::IpAddr;
use std::time::Duration;

use nestgate_flow::{IcmpError, Syn, build_reset};
use nestgate_wire::{FlowTuple, ResetReason, SpareCapacity, Timestamp, Transport};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Edge, FlowHandle, FlowPresence, FlowRequest, OpenRetry, Refusal};

/// An entry expires this long after the next retransmission of its SYN was due. It exceeds the
/// initial timeout of old TCP stacks, 3 s, and the listener's second retransmission of its SYN-ACK.
const EXPIRY_MARGIN: Duration = Duration::from_secs(4);
/// The most SYNs that wait for the first policy. Their senders retransmit further ones.
const MAX_WAITING_SYNS: usize = 4096;

/// The held SYNs of one worker.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct SynTable {
    entries: FxHashMap<FlowTuple, Entry>,
    /// The entries whose state has a flow.
    tuples: FxHashMap<FlowHandle, FlowTuple>,
    /// The driver sends them in each iteration.
    #[serde(skip)]
    pub answers: Vec<SynAnswer>,
}

/// What ends the wait of a SYN's sender.
#[derive(Clone)]
#[expect(missing_docs)]
pub enum SynAnswer {
    /// This SYN goes to the listener, which answers with `dscp`.
    Accept {
        syn: Vec<u8>,
        dscp: u8,
    },
    /// This reset goes to the sender.
    Reset(Vec<u8>),
    Icmp {
        sender: IpAddr,
        syn: Vec<u8>,
        error: IcmpError,
    },
}

/// What is known about a connection that a listener has accepted.
#[expect(missing_docs)]
pub enum Handshake {
    Connected {
        flow: FlowHandle,
        dscp: u8,
        /// That of its SYN.
        sequence_number: u32,
    },
    FlowClosed,
    /// It belongs to a static port forward, or the host has no TUN device.
    NotHeld,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    syn: Syn,
    packet: Vec<u8>,
    state: State,
    /// The DSCP of the answer, once the destination of a flow that is `Connecting` has accepted it.
    #[serde(default)]
    prepared_dscp: Option<u8>,
    retry: OpenRetry,
    created_at: Timestamp,
    expires_at: Timestamp,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum State {
    AwaitingPolicy,
    /// The far gateway is connecting.
    Connecting(FlowHandle),
    /// The listener has the SYN.
    Released {
        flow: FlowHandle,
        dscp: u8,
    },
    /// The flow has its socket or has ended. The entry remains so that neither a delayed copy of
    /// the SYN nor a late handshake opens a second flow.
    Done,
}

impl SynTable {
    /// Takes a SYN, and opens a flow unless it is a retransmission.
    pub(super) fn hold_syn(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        tuple: FlowTuple,
        syn: Syn,
        packet: &[u8],
    ) {
        if let Some(entry) = self.entries.get_mut(&tuple)
            && entry.syn.sequence_number == syn.sequence_number
        {
            // It is a delayed copy, or else a new connection, whose SYN comes again after the expiry.
            if entry.state == State::Done {
                return;
            }
            // With exponential backoff, the next interval is about the sum of the earlier ones.
            entry.expires_at = now + (now - entry.created_at) + EXPIRY_MARGIN;
            packet.clone_into(&mut entry.packet);
            match entry.state {
                State::Connecting(flow) => edge.check_pending_stream(now, flow),
                State::Released { dscp, .. } => {
                    self.answers.push(SynAnswer::Accept { syn: packet.to_vec(), dscp })
                }
                State::AwaitingPolicy | State::Done => {}
            }
            return;
        }
        self.remove_entry(edge, now, tuple);
        let entry = Entry {
            syn,
            packet: packet.to_vec(),
            state: State::AwaitingPolicy,
            prepared_dscp: None,
            retry: OpenRetry::default(),
            created_at: now,
            expires_at: now + EXPIRY_MARGIN,
        };
        self.open_flow(edge, now, tuple, entry);
    }

    pub(super) fn get_presence(&self, tuple: FlowTuple) -> FlowPresence {
        match self.entries.get(&tuple).map(|entry| (entry.state, entry.prepared_dscp)) {
            None => FlowPresence::Absent,
            Some((State::Connecting(_), Some(_))) => FlowPresence::Answering,
            Some((State::AwaitingPolicy | State::Connecting(_), _)) => FlowPresence::Held,
            Some((State::Released { .. }, _)) => FlowPresence::Open,
            Some((State::Done, _)) => FlowPresence::Closed,
        }
    }

    /// Records that the destination has accepted `flow`, and returns the tuple of its SYN.
    pub(super) fn prepare_answer(&mut self, flow: FlowHandle, dscp: u8) -> Option<FlowTuple> {
        let tuple = *self.tuples.get(&flow)?;
        self.entries.get_mut(&tuple)?.prepared_dscp = Some(dscp);
        Some(tuple)
    }

    /// The SYNs that wait for [`release_syn`](Self::release_syn) or [`cancel_answer`](Self::cancel_answer).
    pub(super) fn list_prepared(&self) -> Vec<FlowTuple> {
        let prepared = self.entries.iter().filter(|(_, entry)| entry.prepared_dscp.is_some());
        prepared.map(|(tuple, _)| *tuple).collect()
    }

    /// Resets the flow of a SYN whose answer is prepared, and leaves its sender alone.
    pub(super) fn cancel_answer(&mut self, edge: &mut dyn Edge, now: Timestamp, tuple: FlowTuple) {
        if self.get_presence(tuple) == FlowPresence::Answering {
            self.remove_entry(edge, now, tuple);
        }
    }

    /// Passes a SYN whose answer is prepared to the listener.
    pub(super) fn release_syn(&mut self, now: Timestamp, tuple: FlowTuple) {
        if let Some(entry) = self.entries.get_mut(&tuple)
            && let (State::Connecting(flow), Some(dscp)) = (entry.state, entry.prepared_dscp.take())
        {
            entry.set_state(now, State::Released { flow, dscp });
            self.answers.push(SynAnswer::Accept { syn: std::mem::take(&mut entry.packet), dscp });
        }
    }

    /// Takes a connection with `tuple` that a listener has accepted.
    pub fn complete_handshake(&mut self, now: Timestamp, tuple: FlowTuple) -> Handshake {
        let Some(entry) = self.entries.get_mut(&tuple) else { return Handshake::NotHeld };
        let State::Released { flow, dscp } = entry.state else { return Handshake::FlowClosed };
        entry.set_state(now, State::Done);
        self.tuples.remove(&flow);
        Handshake::Connected { flow, dscp, sequence_number: entry.syn.sequence_number }
    }

    /// Gives the sender of a held SYN the error that the far gateway got, or tries another gateway.
    pub(super) fn handle_reset(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        flow: FlowHandle,
        reason: ResetReason,
    ) {
        let Some(tuple) = self.tuples.remove(&flow) else { return };
        let Some(mut entry) = self.entries.remove(&tuple) else { return };
        if let State::Released { .. } = entry.state {
            entry.set_state(now, State::Done);
            self.entries.insert(tuple, entry);
            return;
        }
        let error = match reason {
            _ if entry.retry.record_reset(reason) => {
                return self.open_flow(edge, now, tuple, entry);
            }
            // The sender's own timeout applies, and its next retransmission opens a new flow.
            ResetReason::ConnectTimeout | ResetReason::PeerTimeout => return,
            ResetReason::HostUnreachable => IcmpError::HostUnreachable,
            ResetReason::NetworkUnreachable => IcmpError::NetworkUnreachable,
            ResetReason::Prohibited => IcmpError::Prohibited,
            _ => return self.refuse_syn(tuple, entry.syn),
        };
        self.answers.push(SynAnswer::Icmp { sender: tuple.source.ip(), syn: entry.packet, error });
    }

    /// Whether the far gateway's flow with `tuple` may connect. If its destination is connecting to
    /// its source too, both gateways keep the flow with the lower source address. That flow's socket
    /// then completes a simultaneous open with the application, if it `keeps_source_port`.
    pub fn resolve_simultaneous_open(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        tuple: FlowTuple,
        keeps_source_port: bool,
    ) -> bool {
        let reverse = FlowTuple { source: tuple.destination, destination: tuple.source };
        let Some(entry) = self.entries.get_mut(&reverse) else { return true };
        match entry.state {
            State::AwaitingPolicy | State::Done => true,
            State::Connecting(flow) if tuple.source < tuple.destination => {
                entry.set_state(now, State::Done);
                if !keeps_source_port {
                    // The application's next SYN opens a connection of its own.
                    self.entries.remove(&reverse);
                }
                self.tuples.remove(&flow);
                edge.reset_flow(now, flow, ResetReason::ConnectTimeout);
                true
            }
            State::Connecting(_) | State::Released { .. } => false,
        }
    }

    pub(super) fn resume_openings(&mut self, edge: &mut dyn Edge, now: Timestamp) {
        let waiting = self.entries.extract_if(|_, entry| entry.state == State::AwaitingPolicy);
        for (tuple, entry) in waiting.collect::<Vec<_>>() {
            self.open_flow(edge, now, tuple, entry);
        }
    }

    /// Resets the flows of senders that have stopped waiting. Those send no reset themselves.
    pub(super) fn remove_expired(&mut self, edge: &mut dyn Edge, now: Timestamp) {
        let expired = self.entries.iter().filter(|(_, entry)| entry.expires_at <= now);
        for tuple in expired.map(|(tuple, _)| *tuple).collect::<Vec<_>>() {
            self.remove_entry(edge, now, tuple);
        }
        self.entries.release_spare_capacity();
        self.tuples.release_spare_capacity();
    }

    fn open_flow(
        &mut self,
        edge: &mut dyn Edge,
        now: Timestamp,
        tuple: FlowTuple,
        mut entry: Entry,
    ) {
        let request = FlowRequest { transport: Transport::Tcp, tuple, dscp: entry.syn.dscp };
        entry.prepared_dscp = None;
        entry.state = match edge.open_flow(now, request) {
            Ok(flow) => {
                self.tuples.insert(flow, tuple);
                State::Connecting(flow)
            }
            Err(Refusal::NotReady) if self.entries.len() >= MAX_WAITING_SYNS => return,
            Err(Refusal::NotReady) => State::AwaitingPolicy,
            Err(_) => return self.refuse_syn(tuple, entry.syn),
        };
        self.entries.insert(tuple, entry);
    }

    fn refuse_syn(&mut self, tuple: FlowTuple, syn: Syn) {
        self.answers.extend(build_reset(tuple, syn).map(SynAnswer::Reset));
    }

    fn remove_entry(&mut self, edge: &mut dyn Edge, now: Timestamp, tuple: FlowTuple) {
        let state = self.entries.remove(&tuple).map(|entry| entry.state);
        if let Some(State::Connecting(flow) | State::Released { flow, .. }) = state {
            self.tuples.remove(&flow);
            edge.reset_flow(now, flow, ResetReason::ConnectTimeout);
        }
    }
}

impl Entry {
    fn set_state(&mut self, now: Timestamp, state: State) {
        self.state = state;
        self.expires_at = now + EXPIRY_MARGIN;
    }
}
