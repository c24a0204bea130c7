//! The TCP connections of a worker, as a new process receives them.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use nestgate_node::FlowHandle;
use nestgate_wire::Class;
use serde::{Deserialize, Serialize};

use super::{State, Streams, TransitEnd};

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
    /// The first of its [`OutOfBandOffsets`](super::OutOfBandOffsets).
    #[serde(rename = "urgent_offset", skip_serializing_if = "Option::is_none")]
    out_of_band_offset: Option<u64>,
    written: u64,
    confirmed: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    transit: Option<TransitEnd>,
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
            out_of_band_offset: self
                .out_of_band_offsets
                .get(&stream.flow)
                .and_then(|it| it.front().copied()),
            written: stream.written,
            confirmed: stream.confirmed,
            transit: stream.transit.as_ref().map(|transit| transit.end),
        });
        states.collect()
    }

    /// Takes one of `sockets` for each state. epoll reports their readiness and errors again.
    pub(in crate::edge) fn import_state(
        &mut self,
        states: Vec<StreamState>,
        sockets: impl Iterator<Item = OwnedFd>,
    ) -> io::Result<()> {
        for (state, socket) in states.into_iter().zip(sockets) {
            self.insert(state.flow, socket.into(), state.state != State::Connecting)?;
            let stream = &mut self.streams[self.indexes[&state.flow]];
            stream.class = state.class;
            stream.is_readable = false;
            stream.state = state.state;
            stream.has_read_end = state.has_read_end;
            stream.has_read_fin = state.has_read_fin;
            stream.has_written_end = state.has_written_end;
            if let Some(offset) = state.out_of_band_offset {
                self.out_of_band_offsets.entry(state.flow).or_insert([offset].into());
            }
            stream.written = state.written;
            stream.confirmed = state.confirmed;
            stream.transit = match state.transit {
                Some(end) => Some(self.transits.insert_stream(state.flow, end)),
                None if state.state == State::Connecting => None,
                None => self.transits.add_stream(state.flow, &stream.socket, None),
            };
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use socket2::{Domain, Socket, Type};

    use super::*;

    #[test]
    fn closed_stream_has_no_events_while_a_successor_holds_its_socket() {
        let mut poll = mio::Poll::new().unwrap();
        let mut streams = Streams::new(poll.registry().try_clone().unwrap());
        let (socket, application) = Socket::pair(Domain::UNIX, Type::STREAM, None).unwrap();
        let _exported_socket = socket.try_clone().unwrap();
        streams.insert(FlowHandle(1), socket, true).unwrap();
        streams.close(FlowHandle(1), None);
        drop(application);
        let mut events = mio::Events::with_capacity(1);
        poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
        assert!(events.is_empty(), "{events:?}");
    }
}
