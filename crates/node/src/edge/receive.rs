//! The receive stage of a worker: from segments to whole packets of a session.

use nestgate_proxy::SegmentJoiner;
use nestgate_wire::Timestamp;
use nestgate_wire::frame::RelayHeader;

use super::SessionTable;

/// The incomplete packets of all sessions.
#[derive(Default)]
pub(super) struct ReceiveStage {
    /// By session index.
    joiners: Vec<SegmentJoiner>,
}

impl ReceiveStage {
    /// Discards the state at `index`, where a session has begun or ended.
    pub(super) fn reset_session(&mut self, index: usize) {
        self.joiners.resize_with(self.joiners.len().max(index + 1), SegmentJoiner::default);
        self.joiners[index] = SegmentJoiner::default();
    }
}

impl<State> SessionTable<State> {
    /// Takes an inner packet or a segment.
    pub(crate) fn receive_packet(
        &mut self,
        now: Timestamp,
        index: usize,
        header: RelayHeader,
        payload: &[u8],
    ) {
        self.realtime_packet_count += u64::from(header.realtime);
        let RelayHeader { path, class, .. } = header;
        let joiner = &mut self.receive_stage.joiners[index];
        let Some(packet) = joiner.insert(now, path, payload) else { return };
        self.pass_input(now, index, |peer| peer.session.handle_packet(now, path, class, packet));
    }
}
