//! One tunnel: its keys and paths.

use std::time::Duration;

use nestgate_wire::frame::{Frame, RELAY_OVERHEAD, RelayHeader, split_relay};
use nestgate_wire::packet::{DataHeader, Priority};
use nestgate_wire::{DropCause, MAX_PATHS, PathSignal, Role, Timestamp};

use crate::address::PathAddress;
use crate::arrival::Arrival;
use crate::handshake::{HandshakeParameters, SessionKeys};
use crate::kind::TunnelKind;
use crate::liveness::State;
use crate::path::{Batch, Path};
use crate::replay::expand_counter;

/// The time between two calls of [`Tunnel::announce_saturation`].
pub const SATURATION_NOTICE_INTERVAL: Duration = Duration::from_millis(400);
/// A notice counts for this long, so that one can be lost.
const SATURATION_NOTICE_LIFETIME: Duration = Duration::from_secs(1);

/// What a packet held for the layer above.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Received<'a> {
    /// An inner packet.
    Relay(RelayHeader, &'a [u8]),
    /// A message from the other end of the tunnel.
    Message(&'a [u8]),
    /// New measurements of the packet's path.
    Signal(PathSignal),
}

/// An authenticated packet whose frames have not been handled.
#[derive(Clone, Copy)]
pub struct OpenedPacket<'a> {
    path: usize,
    frames: &'a [u8],
    sent_micros: u32,
    arrived_at: Timestamp,
    delay: u32,
}

impl OpenedPacket<'_> {
    /// The headers of its relay frames, for prefetching.
    #[inline]
    pub fn iter_relay_headers(&self) -> impl Iterator<Item = RelayHeader> {
        let mut bytes = self.frames;
        let frames = std::iter::from_fn(move || Frame::parse(&mut bytes).ok()?);
        frames.filter_map(
            |frame| if let Frame::Relay(header, _) = frame { Some(header) } else { None },
        )
    }
}

/// An encrypted, unreliable tunnel over up to [`MAX_PATHS`] paths.
///
/// After input or queueing, and at [`poll_timeout`](Self::poll_timeout), call
/// [`handle_timeout`](Self::handle_timeout) and drain [`poll_transmit`](Self::poll_transmit).
pub struct Tunnel {
    kind: TunnelKind,
    keys: SessionKeys,
    /// Still opens the packets that were in flight during a rekey.
    previous_keys: Option<Box<SessionKeys>>,
    paths: [Option<Box<Path>>; MAX_PATHS],
    /// When each path next has work, so that a busy path's packets do not touch the idle ones. It is
    /// `None` from a change of that path until it has nothing more to send.
    timeouts: [Option<Timestamp>; MAX_PATHS],
    /// The timestamp of the peer's newest feedback.
    peer_micros: Option<u32>,
    /// Present while the hub is saturated: when its latest notice expires.
    saturated_until: Option<Timestamp>,
}

impl Tunnel {
    /// Creates a tunnel without paths.
    pub fn new(kind: TunnelKind, keys: SessionKeys) -> Self {
        let (paths, timeouts) = Default::default();
        Self {
            kind,
            keys,
            previous_keys: None,
            paths,
            timeouts,
            peer_micros: None,
            saturated_until: None,
        }
    }

    /// What each side said in the latest handshake: the local and the remote parameters.
    pub fn get_handshake_parameters(&self) -> (&HandshakeParameters, &HandshakeParameters) {
        (&self.keys.local, &self.keys.remote)
    }

    /// Whether `keys` come from a handshake between the same two tunnel ends.
    pub fn is_rekey(&self, keys: &SessionKeys) -> bool {
        (keys.local.tunnel_id, keys.remote.tunnel_id)
            == (self.keys.local.tunnel_id, self.keys.remote.tunnel_id)
    }

    /// Sends with `keys` from now on, and returns the key index that is no longer accepted.
    pub fn rekey(&mut self, keys: SessionKeys) -> Option<u32> {
        let retired = self.previous_keys.replace(Box::new(std::mem::replace(&mut self.keys, keys)));
        retired.map(|keys| keys.local.key_index)
    }

    /// The key indexes that incoming packets may carry.
    pub fn get_key_indexes(&self) -> impl Iterator<Item = u32> {
        std::iter::once(&self.keys)
            .chain(self.previous_keys.as_deref())
            .map(|keys| keys.local.key_index)
    }

    /// The packets that both ends have sent, under all keys.
    pub fn count_packets(&self) -> u64 {
        self.iter_paths().map(|(_, path)| path.sent_sequence + path.get_highest_received()).sum()
    }

    /// Adds the path with `index`, or changes its address.
    pub fn set_path_address(
        &mut self,
        now: Timestamp,
        index: usize,
        address: PathAddress,
    ) -> &mut Path {
        self.timeouts[index] = None;
        let path = self.paths[index]
            .get_or_insert_with(|| Box::new(Path::new(now, index, self.kind, address)));
        path.set_address(address);
        path
    }

    /// Moves the path with `index` to the `source` of its newest packet. A hub validates a shop's.
    fn follow_source(&mut self, now: Timestamp, index: usize, source: PathAddress) {
        let previous = self.get_path(index).map(Path::get_address);
        if previous == Some(source) {
            return;
        }
        let needs_validation = self.kind == TunnelKind::Uplinks
            && self.keys.local.role == Role::Hub
            && previous.is_none_or(|previous| previous.remote != source.remote);
        let path = self.set_path_address(now, index, source);
        if needs_validation {
            path.start_validation(previous);
        }
    }

    /// The path with `index`.
    pub fn get_path(&self, index: usize) -> Option<&Path> {
        self.paths.get(index)?.as_deref()
    }

    /// The path with `index`, for sending.
    #[inline]
    pub fn get_path_mut(&mut self, index: usize) -> Option<&mut Path> {
        *self.timeouts.get_mut(index)? = None;
        self.paths[index].as_deref_mut()
    }

    /// Every path with its index.
    pub fn iter_paths(&self) -> impl Iterator<Item = (usize, &Path)> {
        self.paths.iter().enumerate().filter_map(|(index, path)| Some((index, path.as_deref()?)))
    }

    /// Every path with its index, for sending.
    pub fn iter_paths_mut(&mut self) -> impl Iterator<Item = (usize, &mut Path)> {
        self.timeouts = Default::default();
        self.paths
            .iter_mut()
            .enumerate()
            .filter_map(|(index, path)| Some((index, path.as_deref_mut()?)))
    }

    /// The validated addresses of the paths that use TCP.
    pub fn iter_tcp_addresses(&self) -> impl Iterator<Item = PathAddress> {
        let validated = self.iter_paths().filter(|(_, path)| path.is_validated());
        validated.map(|(_, path)| path.get_address()).filter(PathAddress::is_tcp)
    }

    /// The index of the working path with the least base RTT, unmetered if there is one.
    pub fn find_control_path(&self) -> Option<usize> {
        let working = self.iter_paths().filter(|(_, path)| path.is_up());
        working
            .min_by_key(|(_, path)| (path.is_metered, path.get_base_rtt()))
            .map(|(index, _)| index)
    }

    /// The index of the working path with the least base RTT, metered or not.
    pub fn find_fastest_path(&self) -> Option<usize> {
        let working = self.iter_paths().filter(|(_, path)| path.is_up());
        working.min_by_key(|(_, path)| path.get_base_rtt()).map(|(index, _)| index)
    }

    /// Whether `packet` is the first proof that the peer holds `keys`. It leaves `packet` intact.
    ///
    /// `continued` is the tunnel whose sequence numbers the peer continues after a rekey.
    pub fn is_authentic(
        keys: &SessionKeys,
        continued: Option<&Self>,
        header: DataHeader,
        packet: &[u8],
    ) -> bool {
        let path = continued.and_then(|tunnel| tunnel.get_path(header.path));
        let sequence =
            expand_counter(path.map_or(0, |path| path.get_highest_received()), header.sequence);
        keys.receive.open(header, sequence, &mut packet.to_vec()).is_ok()
    }

    /// Prefetches what [`handle_packet`](Self::handle_packet) needs for `header`, beyond `self`.
    pub fn prefetch_receive_state(&self, header: DataHeader) {
        self.keys.receive.prefetch_state();
        self.get_path(header.path).inspect(|path| path.prefetch_receive_state(header.priority));
    }

    /// Prefetches what sending on the path with `index` needs, beyond `self`.
    pub fn prefetch_send_state(&self, index: usize) {
        self.get_path(index).inspect(|path| path.prefetch_send_state());
        self.keys.send.prefetch_state();
    }

    /// Decrypts a data packet in place, and passes its contents to `deliver`.
    ///
    /// The passive end gives the packet's `source`: the path is created, or follows a NAT rebinding.
    pub fn handle_packet(
        &mut self,
        now: Timestamp,
        arrival: Arrival,
        header: DataHeader,
        source: Option<PathAddress>,
        packet: &mut [u8],
        deliver: impl FnMut(Received<'_>),
    ) -> Result<(), DropCause> {
        let packet = self.open_packet(now, arrival, header, source, packet)?;
        self.handle_frames(now, packet, deliver)
    }

    /// The first stage of [`handle_packet`](Self::handle_packet). All packets of a batch may pass it
    /// before the first passes [`handle_frames`](Self::handle_frames).
    pub fn open_packet<'a>(
        &mut self,
        now: Timestamp,
        arrival: Arrival,
        header: DataHeader,
        source: Option<PathAddress>,
        packet: &'a mut [u8],
    ) -> Result<OpenedPacket<'a>, DropCause> {
        let keys = std::iter::once(&self.keys)
            .chain(self.previous_keys.as_deref())
            .find(|keys| keys.local.key_index == header.key_index)
            .ok_or(DropCause::UnknownPeer)?;
        let path = self.get_path(header.path);
        let highest = path.map_or(0, Path::get_highest_received);
        let sequence = expand_counter(highest, header.sequence);
        if path.is_some_and(|path| !path.replay[header.priority as usize].is_new(sequence)) {
            return Err(DropCause::Replayed);
        }
        let size = packet.len();
        let plaintext = keys.receive.open(header, sequence, packet)?;
        let (timestamp, frames) = plaintext.split_first_chunk().ok_or(DropCause::Malformed)?;
        let sent_micros = u32::from_be_bytes(*timestamp);
        if let Some(source) = source.filter(|_| sequence > highest) {
            self.follow_source(now, header.path, source);
        }
        let path = self.get_path_mut(header.path).ok_or(DropCause::NoRoute)?;
        path.record_source(now, source, size);
        let (arrived_at, delay) =
            path.record_packet(now, arrival, (header.priority, sequence), sent_micros, size);
        Ok(OpenedPacket { path: header.path, frames, sent_micros, arrived_at, delay })
    }

    /// The second stage of [`handle_packet`](Self::handle_packet).
    pub fn handle_frames(
        &mut self,
        now: Timestamp,
        packet: OpenedPacket<'_>,
        mut deliver: impl FnMut(Received<'_>),
    ) -> Result<(), DropCause> {
        let OpenedPacket { path, frames, sent_micros, arrived_at, delay } = packet;
        let path = self.get_path_mut(path).ok_or(DropCause::NoRoute)?;
        let mut has_feedback = false;
        let result = handle_frames(now, arrived_at, path, delay, frames, &mut |item| {
            has_feedback |= matches!(item, Received::Signal(_));
            deliver(item)
        });
        if result == Ok(true) && self.keys.remote.role == Role::Hub {
            self.set_saturation(Some(now + SATURATION_NOTICE_LIFETIME));
        }
        if has_feedback
            && self.peer_micros.is_none_or(|newest| sent_micros.wrapping_sub(newest) as i32 > 0)
        {
            self.peer_micros = Some(sent_micros);
        }
        result.map(drop)
    }

    /// At a hub that drops packets for lack of CPU time: makes both ends ping rarely,
    /// and wait longer for feedback.
    pub fn announce_saturation(&mut self, now: Timestamp) {
        self.set_saturation(Some(now + SATURATION_NOTICE_LIFETIME));
        let control = self.find_control_path();
        for (index, path) in self.iter_paths_mut() {
            if control.is_none_or(|control| control == index) {
                path.push_signalling(&Frame::Saturated);
            }
        }
    }

    /// Whether the hub has recently called [`announce_saturation`](Self::announce_saturation).
    pub fn is_hub_saturated(&self) -> bool {
        self.saturated_until.is_some()
    }

    fn set_saturation(&mut self, until: Option<Timestamp>) {
        self.saturated_until = until;
        self.iter_paths_mut().for_each(|(_, path)| path.set_throttled(until.is_some()));
    }

    /// Takes a pause of this gateway that has lasted `duration` and ended at `now`.
    pub fn handle_pause(&mut self, now: Timestamp, duration: Duration) {
        self.iter_paths_mut().for_each(|(_, path)| path.handle_pause(now, duration));
    }

    /// Runs the timers, and returns whether a path has just failed or become suspect.
    pub fn handle_timeout(&mut self, now: Timestamp) -> bool {
        if self.saturated_until.is_some_and(|until| now >= until) {
            self.set_saturation(None);
        }
        let new_states =
            iter_due_paths(now, &mut self.paths, &mut self.timeouts).filter_map(|(path, _)| {
                path.handle_timeout(now, self.peer_micros).then(|| path.get_liveness_state())
            });
        let Some(worst_state) = new_states.max() else { return false };
        // An answer on another path is the evidence for a failure. A metered one is asked last.
        for (_, path) in self.iter_paths_mut().filter(|(_, path)| !path.is_suspect()) {
            if worst_state == State::Silent || (worst_state == State::Overdue && !path.is_metered) {
                path.send_ping();
            }
        }
        true
    }

    /// Appends the next batch to `buffer`.
    pub fn poll_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Batch> {
        iter_due_paths(now, &mut self.paths, &mut self.timeouts).find_map(|(path, timeout)| {
            let batch = path
                .poll_transmit(now, Priority::Urgent, &self.keys, buffer)
                .or_else(|| path.poll_transmit(now, Priority::Elastic, &self.keys, buffer));
            *timeout = batch.is_none().then(|| path.poll_timeout());
            batch
        })
    }

    /// Like [`poll_transmit`](Self::poll_transmit), and leaves elastic frames to a later call.
    pub fn poll_urgent_transmit(&mut self, now: Timestamp, buffer: &mut Vec<u8>) -> Option<Batch> {
        iter_due_paths(now, &mut self.paths, &mut self.timeouts)
            .find_map(|(path, _)| path.poll_transmit(now, Priority::Urgent, &self.keys, buffer))
    }

    /// When the next timer expires.
    pub fn poll_timeout(&self) -> Timestamp {
        let paths = self.iter_paths();
        let timeouts =
            paths.map(|(index, path)| self.timeouts[index].unwrap_or_else(|| path.poll_timeout()));
        timeouts.min().unwrap_or(Timestamp::MAX)
    }
}

/// The paths that may have work at `now`, each with its entry of [`Tunnel::timeouts`], which is cleared.
fn iter_due_paths<'a>(
    now: Timestamp,
    paths: &'a mut [Option<Box<Path>>],
    timeouts: &'a mut [Option<Timestamp>],
) -> impl Iterator<Item = (&'a mut Path, &'a mut Option<Timestamp>)> {
    paths.iter_mut().zip(timeouts).filter_map(move |(path, timeout)| {
        timeout.take_if(|timeout| *timeout <= now);
        path.as_deref_mut().filter(|_| timeout.is_none()).map(|path| (path, timeout))
    })
}

/// Returns whether one of `frames` is [`Frame::Saturated`].
fn handle_frames(
    now: Timestamp,
    arrived_at: Timestamp,
    path: &mut Path,
    delay: u32,
    mut frames: &[u8],
    deliver: &mut impl FnMut(Received<'_>),
) -> Result<bool, DropCause> {
    let mut has_saturation_notice = false;
    loop {
        while let Some((header, packet, rest)) = split_relay(frames) {
            frames = rest;
            deliver(record_relay(arrived_at, path, header, packet));
        }
        let Some(frame) = Frame::parse(&mut frames)? else { break };
        match frame {
            Frame::Ping => path.handle_ping(now),
            Frame::Feedback(feedback) => {
                if path.handle_feedback(now, feedback, delay) {
                    deliver(Received::Signal(path.get_sampled_signal(now)));
                }
            }
            Frame::Challenge(token) => path.push_signalling(&Frame::ChallengeResponse(token)),
            Frame::ChallengeResponse(token) => path.handle_challenge_response(token),
            Frame::Saturated => has_saturation_notice = true,
            Frame::Fragment(header, payload) => {
                path.collector.record_frame(arrived_at, 0);
                if let Some(whole) = path.fragments.insert(header, payload) {
                    let frame = Frame::parse(&mut &whole[..])?.ok_or(DropCause::Malformed)?;
                    deliver_payload(arrived_at, path, frame, deliver)?;
                }
            }
            Frame::Message(_) | Frame::Relay(..) | Frame::Unknown { .. } => {
                deliver_payload(arrived_at, path, frame, deliver)?
            }
        }
    }
    Ok(has_saturation_notice)
}

#[inline]
fn record_relay<'a>(
    arrived_at: Timestamp,
    path: &mut Path,
    header: RelayHeader,
    packet: &'a [u8],
) -> Received<'a> {
    path.collector.record_frame(arrived_at, packet.len() + RELAY_OVERHEAD);
    path.record_relay(arrived_at, header);
    Received::Relay(header, packet)
}

fn deliver_payload(
    arrived_at: Timestamp,
    path: &mut Path,
    frame: Frame<'_>,
    deliver: &mut impl FnMut(Received<'_>),
) -> Result<(), DropCause> {
    match frame {
        Frame::Message(message) => {
            path.collector.record_frame(arrived_at, 0);
            deliver(Received::Message(message));
        }
        Frame::Relay(header, packet) => deliver(record_relay(arrived_at, path, header, packet)),
        Frame::Unknown { .. } => path.collector.record_frame(arrived_at, 0),
        Frame::Ping
        | Frame::Saturated
        | Frame::Feedback(_)
        | Frame::Fragment(..)
        | Frame::Challenge(_)
        | Frame::ChallengeResponse(_) => return Err(DropCause::Malformed),
    }
    Ok(())
}
