//! Protects the sessions from a hub that is suspect or impaired: it starts their copies through the
//! standby, and tests a hub when they lose packets or stall.

use std::ops::Range;
use std::time::Duration;

use nestgate_proxy::HubProbe;
use nestgate_tunnel::{MAX_NORMAL_PAUSE, Path};
use nestgate_wire::frame::RelayHeader;
use nestgate_wire::{Attachment, Class, GatewayId, MAX_PATHS, Timestamp};
use rand::RngExt;

use super::hub_link::{HubLink, HubState, ImpairmentRecord};
use super::hub_probe::{PairedProbe, Verdict};
use super::hub_queue::{
    HubQueues, MAX_QUEUE_DELAY, compute_queue_delay, get_signal, has_longer_queue,
};
use super::{ConnectorView, Shop};
use crate::bare_probe::encode_probe;
use crate::edge::Peer;

/// The loss of a session from which the active hub is tested.
const MIN_TESTED_LOSS: f32 = 0.03;
/// After a test without a finding, the next one waits. The wait doubles within this range, unless
/// the loss rises to twice its level in that test plus `LOSS_RISE`.
const TEST_BACKOFF: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(256);
const LOSS_RISE: f32 = 0.05;
/// On a recently overloaded uplink, probes would add to the overload. Only this loss starts a test
/// there: twice what calls lose on a full upstream.
const MIN_OVERLOADED_LOSS: f32 = 0.4;
/// The same as `TEST_BACKOFF`, for the tests that an overdue confirmation starts.
const STALL_BACKOFF: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(32);
/// The same for the tests that a long path starts without any loss.
const EARLY_BACKOFF: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(256);
/// For this long after an outage, probes would fill the initial window of a new TCP connection, and
/// so delay the feedback that resumes the flows.
const TCP_START_TIME: Duration = Duration::from_secs(3);
/// An impaired hub is tested again after a random time in this range.
const RETEST_DELAY: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// A shop repeats its impairment report for this long, and that of another shop counts as long.
const REPORT_LIFETIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct HubHealth {
    running: Option<RunningTest>,
    loss_backoff: Backoff,
    stall_backoff: Backoff,
    early_backoff: Backoff,
    /// The greatest loss of a session during the latest test of the active hub.
    tested_loss: f32,
    /// Whether the latest test of the active hub has found loss that is not the hub's.
    has_lossy_uplink: bool,
    peer_report_expires_at: Timestamp,
    /// The reference of the latest test of the active hub, if that has lost probes too.
    lossy_reference: Option<GatewayId>,
    /// Whether the active hub has become suspect during a handshake, which measures no loss.
    has_disturbed_handshake: bool,
    /// The active hub at the latest [`Shop::update_standbys`].
    active_hub: Option<GatewayId>,
    /// Whether [`Self::plan_early_test`] has not run since the latest change of hub, and its result.
    is_hub_new: bool,
    needs_early_test: bool,
    queues: HubQueues,
}

/// An exponential backoff between tests.
#[derive(Default)]
struct Backoff {
    interval: Duration,
    ends_at: Timestamp,
}

impl Backoff {
    /// Starts the next interval. It is the shortest of `range` again after the longest without a test.
    fn start_interval(&mut self, now: Timestamp, range: Range<Duration>) {
        let interval =
            if now < self.ends_at + range.end { 2 * self.interval } else { Duration::ZERO };
        self.interval = interval.clamp(range.start, range.end);
        self.ends_at = now + self.interval;
    }
}

impl HubHealth {
    /// Records that another shop has found the active hub impaired.
    pub(super) fn record_impairment_report(&mut self, now: Timestamp) {
        self.peer_report_expires_at = now + REPORT_LIFETIME;
    }

    pub(super) fn handle_pause(&mut self, duration: Duration) {
        self.running.iter_mut().for_each(|running| running.test.extend_timeouts(duration));
    }

    pub(super) fn handle_bare_echo(&mut self, hub: GatewayId, number: u32) {
        if let Some(running) = &mut self.running {
            running.test.handle_echo(HubProbe { hub, number, is_large: false });
        }
    }

    /// On a long path, a test that began with the first loss would end too late. So one starts with
    /// each new active hub, and beside the handshakes of a session. It replaces a running test, which
    /// may have lost its probes at the connector.
    fn plan_early_test(&mut self, now: Timestamp, is_connected: bool) {
        let is_needed = std::mem::take(&mut self.is_hub_new) || !is_connected;
        if is_needed && now >= self.early_backoff.ends_at {
            self.early_backoff.start_interval(now, EARLY_BACKOFF);
            self.needs_early_test = true;
            self.running = None;
        }
    }

    fn can_confirm_report(&self, now: Timestamp) -> bool {
        now < self.peer_report_expires_at && !self.has_lossy_uplink
    }

    /// Ends the test and the backoff of the previous active hub.
    pub(super) fn handle_hub_change(&mut self, now: Timestamp) {
        *self = Self {
            tested_loss: self.tested_loss,
            has_lossy_uplink: self.has_lossy_uplink,
            active_hub: self.active_hub,
            is_hub_new: true,
            ..Self::default()
        };
        self.postpone_test(now);
    }

    /// Waits until the sessions have discarded the packets that another hub has lost.
    fn postpone_test(&mut self, now: Timestamp) {
        self.loss_backoff.ends_at = self.loss_backoff.ends_at.max(now + TEST_BACKOFF.start);
    }

    /// Whether `peer` gives a reason to test the active hub. `has_new_reference` tells whether the
    /// standby differs from a lossy reference.
    fn is_test_due(
        &self,
        now: Timestamp,
        peer: &Peer<ConnectorView>,
        has_new_reference: bool,
    ) -> bool {
        let session = &peer.session;
        // Heavy loss hides itself from the session for seconds, which a long path does not have.
        let is_urgent = peer.state.is_hub_suspect
            && session.has_long_rtt()
            && !session.is_idle(now)
            && !session.get_routes().is_overloaded;
        let mut min_loss = if self.has_disturbed_handshake || self.needs_early_test {
            0.0
        } else if now < self.loss_backoff.ends_at && !has_new_reference {
            2.0 * self.tested_loss + LOSS_RISE
        } else if now < self.peer_report_expires_at {
            0.0
        } else {
            MIN_TESTED_LOSS
        };
        if session.get_routes().is_overloaded {
            min_loss = min_loss.max(MIN_OVERLOADED_LOSS);
        }
        session.get_end_to_end_loss() >= min_loss
            || (now >= self.stall_backoff.ends_at
                && (is_urgent || session.is_confirmation_overdue(now)))
    }
}

struct RunningTest {
    test: PairedProbe,
    connector: GatewayId,
    path: usize,
}

impl Shop {
    /// Tells each session its standby, and whether the active hub is suspect.
    pub(super) fn update_standbys(&mut self, now: Timestamp) {
        self.demote_failed_hub();
        let Some(active) = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub)) else {
            return;
        };
        let test = self.hub_health.running.as_ref().map(|running| &running.test);
        let is_lossy = active.impairment_record.is_some()
            || test.is_some_and(|test| {
                test.get_tested_hub() == active.dialer.hub && test.is_loss_one_sided()
            });
        for index in self.sessions.list_indexes() {
            let peer = &mut self.sessions.peers[index];
            peer.session.set_hub_saturated(active.is_saturated() && peer.state.secondary.is_none());
            if peer.state.secondary.is_some() {
                continue;
            }
            let standby = self.hubs.find_standby(active.dialer.hub, peer.id);
            let is_silent = self.failover.is_active_hub_suspect(now)
                && !peer.session.get_routes().is_overloaded;
            let has_lost_connector =
                active.find_report(peer.id).is_some() && !active.can_reach(peer.id);
            self.hub_health.has_disturbed_handshake |= standby.is_some()
                && !peer.session.is_connected()
                && (is_silent || has_lost_connector);
            if peer.session.has_long_rtt() {
                self.hub_health.plan_early_test(now, peer.session.is_connected());
            }
            let is_suspect = standby.is_some()
                && peer.session.is_connected()
                && (is_silent || is_lossy || !active.can_reach(peer.id));
            if standby != peer.session.get_standby() || is_suspect != peer.state.is_hub_suspect {
                tracing::debug!(connector = peer.name, ?standby, is_suspect, "standby changed");
                self.sessions.update(index, |peer| {
                    peer.state.is_hub_suspect = is_suspect;
                    peer.session.set_standby(now, standby);
                    peer.session.set_hub_suspect(now, is_suspect);
                });
            }
        }
    }

    /// Marks a hub that has just failed. On a long path, it must not be the reference in the early test
    /// of its successor, because a second test would end too late.
    fn demote_failed_hub(&mut self) {
        let Some(Attachment { hub, graceful, .. }) = self.attachment else { return };
        let previous = self.hub_health.active_hub.replace(hub);
        let failed = previous.filter(|&it| it != hub && !graceful);
        let has_long_rtt = self.hubs.has_long_rtt;
        if let Some(link) = self.hubs.find_link_mut(hub).filter(|_| failed.is_some()) {
            // The early test replaces an older finding, which would send the shop back at once.
            link.impairment_record.take_if(|_| has_long_rtt);
        }
        if let Some(link) = failed.and_then(|hub| self.hubs.find_link_mut(hub)) {
            link.is_lossy_reference |= has_long_rtt;
            link.is_untested_since_failure = true;
        }
    }

    /// Whether [`test_hubs`](Self::test_hubs) would start a test of the active hub.
    pub(super) fn is_hub_test_due(&self, now: Timestamp) -> bool {
        self.hub_health.running.is_none() && self.plan_active_test(now).is_some()
    }

    /// Starts or continues a test, and returns when to call again.
    pub(super) fn test_hubs(&mut self, now: Timestamp) -> Timestamp {
        self.expire_untestable_records(now);
        self.record_queues(now);
        // A test ends with its reference, and the retest of another hub gives way to the active one's.
        let running = self.hub_health.running.take().filter(|RunningTest { test, .. }| {
            self.hubs.find_link(test.get_reference_hub()).is_some_and(HubLink::is_healthy)
                && (self.get_active_hub() == Some(test.get_tested_hub())
                    || self.plan_active_test(now).is_none())
        });
        let running = running.or_else(|| {
            let planned = self.plan_active_test(now);
            if planned.is_some() {
                tracing::debug!("testing the active hub");
                self.hub_health.tested_loss = 0.0;
            }
            planned.or_else(|| self.plan_retest(now))
        });
        let Some(RunningTest { mut test, connector, path }) = running else {
            return Timestamp::MAX;
        };
        let Some(index) = self.sessions.find_index(connector) else { return Timestamp::MAX };
        self.hubs.links.iter_mut().for_each(HubLink::confirm_lacking_connector);
        test.is_confirming = self.hub_health.can_confirm_report(now);
        let mut bare_probes = Vec::new();
        let loss = self.sessions.update(index, |peer| {
            while let Some(echo) = peer.session.poll_echo() {
                test.handle_echo(echo);
            }
            let signal = peer.session.get_signal(path);
            let rtt = Duration::from_secs_f32(signal.base_rtt + 2.0 * signal.jitter);
            for probe in test.poll_pair(now, rtt).into_iter().flatten() {
                if !peer.session.send_probe(path, probe) {
                    bare_probes.push(probe);
                }
            }
            peer.session.get_end_to_end_loss()
        });
        for probe in bare_probes {
            self.send_bare_probe(now, connector, path, probe);
        }
        self.hub_health.tested_loss = self.hub_health.tested_loss.max(loss);
        if let Some(verdict) = test.poll_verdict(now) {
            if self.is_explained_by_leg(now, &test, connector)
                || self.is_explained_by_path(&test, path)
            {
                self.hub_health.stall_backoff.start_interval(now, STALL_BACKOFF);
                return Timestamp::MAX;
            }
            self.record_reference(&test, verdict);
            self.record_verdict(now, test.get_tested_hub(), verdict);
            return Timestamp::MAX;
        }
        self.hub_health.running.insert(RunningTest { test, connector, path }).test.poll_timeout()
    }

    fn record_queues(&mut self, now: Timestamp) {
        let link = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub));
        // The shops of a full hub leave it gradually.
        let link = link.filter(|link| link.get_state() != HubState::Full && !link.is_saturated());
        for uplink in 0..MAX_PATHS {
            let signal = link.map(|link| get_signal(now, link, uplink)).unwrap_or_default();
            self.hub_health.queues.record_signal(now, uplink, &signal);
        }
    }

    /// Whether the path on `uplink` to the active hub has a standing queue, and that to `reference` none.
    fn has_hub_queue(&self, now: Timestamp, uplink: usize, reference: GatewayId) -> bool {
        self.hubs.find_link(reference).is_some_and(|link| {
            self.hub_health.queues.is_queue_at_hub(now, uplink, &get_signal(now, link, uplink))
        })
    }

    /// A retest needs an uplink that reaches both hubs. Without one, a finding would last for good.
    fn expire_untestable_records(&mut self, now: Timestamp) {
        let Some(active) = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub)) else {
            return;
        };
        let active_paths: [bool; MAX_PATHS] = std::array::from_fn(|it| active.is_path_up(it));
        if !active_paths.contains(&true) {
            return;
        }
        for link in self.hubs.links.iter_mut().filter(|link| link.is_healthy()) {
            if !(0..MAX_PATHS).any(|uplink| active_paths[uplink] && link.is_path_up(uplink)) {
                link.impairment_record.take_if(|record| now >= record.retest_at);
            }
        }
    }

    /// Whether the tested hub has only lost its leg to `connector`. That is no impairment: the hub
    /// reports it, and carries other sessions. But heavy loss also fails a leg for moments, and it has
    /// disturbed the failover if that has not left an active hub for a reference that reaches more.
    fn is_explained_by_leg(
        &mut self,
        now: Timestamp,
        test: &PairedProbe,
        connector: GatewayId,
    ) -> bool {
        let hubs @ [tested, _] = [test.get_tested_hub(), test.get_reference_hub()];
        let connectors = self.list_session_connectors(now);
        let [reach, reference_reach] =
            hubs.map(|hub| self.hubs.find_link(hub).map(|link| link.count_reached(&connectors)));
        let is_failover_late = self.get_active_hub() == Some(tested) && reference_reach > reach;
        !(self.can_test_hub(tested, connector) || test.has_scattered_losses() || is_failover_late)
    }

    /// Whether the tested hub has only lost its path on the test's uplink, and answers on another.
    fn is_explained_by_path(&self, test: &PairedProbe, path: usize) -> bool {
        let link = self.hubs.find_link(test.get_tested_hub());
        link.is_some_and(|link| link.dialer.is_working() && !link.is_path_up(path))
            && !test.has_scattered_losses()
    }

    fn send_bare_probe(&mut self, now: Timestamp, peer: GatewayId, path: usize, probe: HubProbe) {
        let header =
            RelayHeader { peer, path, class: Class::Payment, realtime: false, deferrable: false };
        let link = self.hubs.find_link_mut(probe.hub);
        if let Some(path) = link.and_then(|link| link.dialer.get_path_mut(path))
            && let Err(cause) = path.send_relay(now, header, &encode_probe(probe.number))
        {
            self.drops.record(cause);
        }
    }

    fn can_test_hub(&self, hub: GatewayId, connector: GatewayId) -> bool {
        self.hubs.find_link(hub).is_some_and(|link| link.can_reach(connector))
    }

    fn plan_active_test(&self, now: Timestamp) -> Option<RunningTest> {
        let (health, active) = (&self.hub_health, self.get_active_hub()?);
        self.sessions.peers.iter().find_map(|(_, peer)| {
            let find_standby = || self.hubs.find_standby(active, peer.id);
            let has_new_reference =
                health.lossy_reference.is_some_and(|hub| find_standby() != Some(hub));
            // Only the control path counts, because the test and the retest run there.
            let has_hub_queue = || {
                health.queues.has_queue()
                    && now >= health.loss_backoff.ends_at.max(health.stall_backoff.ends_at)
                    && (peer.session.get_routes().control.zip(find_standby()))
                        .is_some_and(|(uplink, hub)| self.has_hub_queue(now, uplink, hub))
            };
            let is_due = health.is_test_due(now, peer, has_new_reference) || has_hub_queue();
            is_due.then(|| self.plan_test(now, peer.id, active, find_standby()?))?
        })
    }

    fn plan_retest(&self, now: Timestamp) -> Option<RunningTest> {
        let active = self.get_active_hub()?;
        let active_link = self.hubs.find_link(active)?;
        let link = self.hubs.links.iter().find(|link| {
            let is_due = match link.impairment_record {
                Some(record) => now >= record.retest_at,
                // The failover is about to return to this hub, and loss or delay may have caused its
                // failure.
                None => {
                    link.is_untested_since_failure
                        && (link.has_uplink_missing_at(active_link)
                            || has_longer_queue(now, link, active_link))
                }
            };
            link.is_healthy() && is_due
        })?;
        let tested = link.dialer.hub;
        self.sessions.peers.iter().map(|(_, peer)| peer.id).find_map(|connector| {
            let reference =
                if tested == active { self.hubs.find_standby(active, connector)? } else { active };
            self.plan_test(now, connector, tested, reference)
        })
    }

    fn plan_test(
        &self,
        now: Timestamp,
        connector: GatewayId,
        tested: GatewayId,
        reference: GatewayId,
    ) -> Option<RunningTest> {
        let peer = &self.sessions.peers[self.sessions.find_index(connector)?];
        let session = &peer.session;
        // On a long path, the leg's recovery is known too late to wait for it.
        let has_leg = self.can_test_hub(tested, connector);
        let is_recovery_expected = session.has_long_rtt()
            && self.get_active_hub() == Some(tested)
            && now >= self.hub_health.stall_backoff.ends_at;
        if peer.state.secondary.is_some()
            || !(has_leg || is_recovery_expected)
            || !self.can_test_hub(reference, connector)
        {
            return None;
        }
        let control = session.get_routes().control?;
        let reaches_both = |&path: &usize| {
            [tested, reference].into_iter().all(|hub| {
                let link = self.hubs.find_link(hub);
                link.and_then(|link| link.dialer.get_path(path)).is_some_and(Path::is_up)
            })
        };
        let path = std::iter::once(control).chain(0..MAX_PATHS).find(reaches_both)?;
        let has_hub_queue =
            self.get_active_hub() == Some(tested) && self.has_hub_queue(now, path, reference);
        let signal = session.get_signal(path);
        let is_uplink_full = !has_hub_queue && compute_queue_delay(signal) >= MAX_QUEUE_DELAY;
        let link = self.hubs.find_link(tested)?;
        let is_starting = signal.is_reliable && now < link.get_change_time() + TCP_START_TIME;
        let max_pause = link.dialer.get_path(path)?.get_max_pause();
        (!is_uplink_full && !is_starting).then(|| {
            let mut test = PairedProbe::new(tested, reference, (now.as_micros() / 1000) as u32);
            // A standing queue shows only as late echoes.
            if !has_hub_queue {
                test.pause_margin = max_pause - MAX_NORMAL_PAUSE;
            }
            RunningTest { test, connector, path }
        })
    }

    /// A test whose reference has lost probes is repeated as soon as there is another standby, but
    /// only once within the backoff.
    fn record_reference(&mut self, test: &PairedProbe, verdict: Verdict) {
        let (health, reference) = (&mut self.hub_health, test.get_reference_hub());
        health.has_disturbed_handshake = false;
        health.needs_early_test = false;
        let is_repetition = health.lossy_reference.is_some_and(|previous| previous != reference);
        let is_inconclusive = verdict == Verdict::Equal && test.has_lossy_reference();
        let is_active = self.attachment.is_some_and(|it| it.hub == test.get_tested_hub());
        health.lossy_reference =
            (is_active && is_inconclusive && !is_repetition).then_some(reference);
        if verdict == Verdict::Equal {
            let replaced = health.lossy_reference.filter(|_| test.has_heavy_loss());
            for link in &mut self.hubs.links {
                link.is_lossy_reference = replaced == Some(link.dialer.hub);
            }
        } else if let Some(link) = self.hubs.find_link_mut(reference) {
            // Otherwise the shop would stay on the tested hub until the retest of the reference.
            link.impairment_record.take_if(|record| test.has_reference_passed(record.impairment));
        }
    }

    fn record_verdict(&mut self, now: Timestamp, hub: GatewayId, verdict: Verdict) {
        if self.get_active_hub() == Some(hub) {
            let health = &mut self.hub_health;
            health.loss_backoff.start_interval(now, TEST_BACKOFF);
            health.stall_backoff.start_interval(now, STALL_BACKOFF);
            health.has_lossy_uplink =
                verdict == Verdict::Equal && health.tested_loss >= MIN_TESTED_LOSS;
        }
        self.hub_health.postpone_test(now);
        let Some(link) = self.hubs.find_link_mut(hub) else { return };
        tracing::debug!(hub = link.dialer.name, ?verdict, "tested a hub");
        link.is_untested_since_failure = false;
        link.impairment_record = match verdict {
            Verdict::Equal => None,
            Verdict::Impaired(impairment) => {
                if link.impairment_record.is_none() {
                    tracing::warn!(hub = link.dialer.name, %impairment, "the hub is impaired");
                    link.needs_query = true;
                    link.reports_impairment_until = now + REPORT_LIFETIME;
                }
                Some(ImpairmentRecord {
                    impairment,
                    retest_at: now + self.rng.random_range(RETEST_DELAY),
                })
            }
        };
    }
}
