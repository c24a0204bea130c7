//! The TCP connections of a worker, as a new process receives them.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use mio::Registry;
use nestgate_node::FlowHandle;
use nestgate_wire::Class;
use serde::{Deserialize, Serialize};

use super::{State, Streams};

#[derive(Serialize, Deserialize)]
pub(in crate::edge) struct StreamState {
    flow: FlowHandle,
    class: Option<Class>,
    state: State,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_read_end: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_read_fin: bool,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    has_written_end: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    urgent_offset: Option<u64>,
    written: u64,
    confirmed: u64,
}

impl Streams {
    /// Appends each stream's socket to `sockets`.
    pub(in crate::edge) fn export_state<'a>(
        &'a self,
        sockets: &mut Vec<BorrowedFd<'a>>,
    ) -> Vec<StreamState> {
        sockets.extend(self.streams.iter().map(|(_, stream)| stream.socket.as_fd()));
        let states = self.streams.iter().map(|(_, stream)| StreamState {
            flow: stream.flow,
            class: stream.class,
            state: stream.state,
            has_read_end: stream.has_read_end,
            has_read_fin: stream.has_read_fin,
            has_written_end: stream.has_written_end,
            urgent_offset: stream.urgent_offset,
            written: stream.written,
            confirmed: stream.confirmed,
        });
        states.collect()
    }

    /// Takes one of `sockets` for each state. epoll reports their readiness and errors again.
    pub(in crate::edge) fn import_state(
        &mut self,
        registry: &Registry,
        states: Vec<StreamState>,
        sockets: impl Iterator<Item = OwnedFd>,
    ) -> io::Result<()> {
        for (state, socket) in states.into_iter().zip(sockets) {
            self.insert(registry, state.flow, socket.into(), state.state != State::Connecting)?;
            let stream = &mut self.streams[self.indexes[&state.flow]];
            stream.class = state.class;
            stream.is_readable = false;
            stream.state = state.state;
            stream.has_read_end = state.has_read_end;
            stream.has_read_fin = state.has_read_fin;
            stream.has_written_end = state.has_written_end;
            stream.urgent_offset = state.urgent_offset;
            stream.written = state.written;
            stream.confirmed = state.confirmed;
        }
        Ok(())
    }
}
