//! Decides when each session has a turn. A turn runs at the start of the session's next visit by the
//! send stage, so that no packet leaves under an outdated decision.

use nestgate_proxy::InnerPacket;
use nestgate_wire::packet::Priority;
use nestgate_wire::{GatewayId, Timestamp};

use super::{Peer, SessionTable};

impl<State> SessionTable<State> {
    /// Like [`update`](Self::update), for packets, signals and confirmations of delivery. They give
    /// the session a turn only if it has to decide something.
    pub(crate) fn pass_input(
        &mut self,
        now: Timestamp,
        index: usize,
        handle_input: impl FnOnce(&mut Peer<State>),
    ) {
        let peer = &mut self.peers[index];
        peer.session.set_host_clock(self.host_clock);
        handle_input(peer);
        self.schedule_work(now, index);
    }

    /// Like [`pass_input`](Self::pass_input), for a signal. That causes no event and no report.
    pub(crate) fn pass_signal(
        &mut self,
        now: Timestamp,
        index: usize,
        handle_signal: impl FnOnce(&mut Peer<State>),
    ) {
        handle_signal(&mut self.peers[index]);
        self.schedule_decision(now, index);
        self.schedule_send(now, index, self.peers[index].session.get_send_time());
    }

    /// Sets the timers of a session that has had input, and handles its events.
    pub(super) fn schedule_work(&mut self, now: Timestamp, index: usize) {
        let peer = &mut self.peers[index];
        // A change of a path waits for the other signals of the iteration, which may show a common cause.
        if peer.needs_new_routes(now) && peer.routes_at != Timestamp::ZERO {
            peer.update_routes(now, &mut self.rng);
        }
        let turn_at = peer.session.get_turn_time();
        if turn_at <= now || peer.needs_new_routes(now) {
            return self.schedule_session(index);
        }
        let send_at = peer.session.get_send_time();
        self.turn_timers.set_timer(index, turn_at);
        self.schedule_send(now, index, send_at);
        self.handle_events(index);
    }

    /// The same after input that has moved no timer and caused no event. It reads two cache lines.
    pub(super) fn schedule_decision(&mut self, now: Timestamp, index: usize) {
        let peer = &self.peers[index];
        if peer.session.needs_turn() || peer.needs_new_routes(now) {
            self.schedule_work(now, index);
        }
    }

    /// Handles the events of a session that has changed, and gives it a turn in the next `advance`.
    pub(super) fn schedule_session(&mut self, index: usize) {
        self.peers[index].session.request_turn();
        self.schedule_send(Timestamp::ZERO, index, Timestamp::ZERO);
        self.handle_events(index);
    }

    /// Runs the sessions that have urgent data, and passes their packets to `emit`. With
    /// [`Priority::Elastic`], it then runs the timers and a bounded number of the other sessions.
    pub(crate) fn advance(
        &mut self,
        now: Timestamp,
        lowest_priority: Priority,
        mut emit: impl FnMut(GatewayId, &State, InnerPacket<'_>),
    ) {
        self.turn_timers.expire_timers(now);
        while let Some(index) = self.turn_timers.pop_ready() {
            if self.peers.contains(index) {
                self.schedule_session(index);
            }
        }
        self.run_call_stage(now, &mut emit);
        self.run_send_stage(now, lowest_priority, &mut emit);
        self.turn_timers.discard_stale_timers();
        if lowest_priority == Priority::Elastic {
            self.release_packets();
            self.calls.handle_timeout(now);
            self.refusals.advance(now);
            self.update_traffic(now);
            if now >= self.release_at {
                self.receive_stage.remove_expired(now);
                self.release_spare_capacity(now);
            }
        }
    }

    /// Call it before the session at `index` sends.
    pub(super) fn run_due_turn(&mut self, now: Timestamp, index: usize) {
        let peer = &mut self.peers[index];
        peer.session.set_host_clock(self.host_clock);
        if peer.needs_new_routes(now) {
            peer.update_routes(now, &mut self.rng);
        }
        if peer.session.needs_turn() {
            self.turn_timers.replace_timer(index, peer.session.run_turn(now, self.batch_time));
        }
    }

    pub(crate) fn poll_timeout(&self) -> Timestamp {
        let stage_at = self.call_stage.poll_timeout().min(self.send_stage.poll_timeout());
        stage_at.min(self.turn_timers.poll_timeout())
    }
}
