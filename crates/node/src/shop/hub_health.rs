//! Protects the sessions from a hub that is suspect or impaired: it starts their copies through the
//! standby, and tests a hub when they lose packets.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};
use rand::RngExt;

use super::Shop;
use super::hub_link::Finding;
use super::hub_test::{Evidence, HubTest, Verdict};

/// The loss of a session from which the active hub is tested.
const MIN_TESTED_LOSS: f32 = 0.03;
/// After a test without a finding, the next one waits. The wait doubles within this range, unless
/// the loss rises to twice its level in that test plus `LOSS_RISE`.
const TEST_BACKOFF: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(256);
const LOSS_RISE: f32 = 0.05;
/// A longer queue, in seconds, explains the loss, and probes would add to it.
const MAX_QUEUE_DELAY: f32 = 0.040;
/// An impaired hub is tested again after a random time in this range.
const RETEST_DELAY: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(20);
/// A shop repeats its complaint about a hub for this long, and that of another shop counts as long.
const COMPLAINT_LIFETIME: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub(super) struct HubHealth {
    running: Option<RunningTest>,
    backoff: Duration,
    next_test_at: Timestamp,
    /// The greatest loss of a session during the latest test of the active hub.
    tested_loss: f32,
    /// Whether the latest test of the active hub has found loss that is not the hub's.
    has_lossy_uplink: bool,
    complaint_expires_at: Timestamp,
}

impl HubHealth {
    /// Records that another shop has found the active hub impaired.
    pub(super) fn record_complaint(&mut self, now: Timestamp) {
        self.complaint_expires_at = now + COMPLAINT_LIFETIME;
    }

    pub(super) fn handle_pause(&mut self, duration: Duration) {
        self.running.iter_mut().for_each(|running| running.test.extend_timeouts(duration));
    }

    fn get_required_evidence(&self, now: Timestamp) -> Evidence {
        if now < self.complaint_expires_at && !self.has_lossy_uplink {
            Evidence::CONFIRMING
        } else {
            Evidence::INDEPENDENT
        }
    }

    /// Ends the test and the backoff of the previous active hub.
    pub(super) fn handle_hub_change(&mut self, now: Timestamp) {
        *self = Self {
            tested_loss: self.tested_loss,
            has_lossy_uplink: self.has_lossy_uplink,
            ..Self::default()
        };
        self.postpone_test(now);
    }

    /// Waits until the sessions have forgotten the packets that another hub has lost.
    fn postpone_test(&mut self, now: Timestamp) {
        self.next_test_at = self.next_test_at.max(now + TEST_BACKOFF.start);
    }
}

struct RunningTest {
    test: HubTest,
    connector: GatewayId,
    path: usize,
}

impl Shop {
    /// Tells each session its standby, and whether the active hub is suspect.
    pub(super) fn update_standbys(&mut self, now: Timestamp) {
        let Some(active) = self.get_active_hub().and_then(|hub| self.hubs.find_link(hub)) else {
            return;
        };
        let test = self.hub_health.running.as_ref().map(|running| &running.test);
        let is_lossy = active.finding.is_some()
            || test.is_some_and(|test| {
                test.get_tested_hub() == active.dialer.hub && test.is_loss_one_sided()
            });
        for index in self.sessions.list_indexes() {
            let peer = &self.sessions.peers[index];
            let standby = self.hubs.find_standby(active.dialer.hub, peer.id);
            let is_silent = self.failover.is_active_hub_suspect(now)
                && !peer.session.get_routes().is_overloaded;
            let is_suspect = standby.is_some()
                && peer.session.is_connected()
                && (is_silent || is_lossy || !active.can_reach(peer.id));
            if standby != peer.session.get_standby() || is_suspect != peer.state.is_hub_suspect {
                tracing::debug!(connector = peer.name, ?standby, is_suspect, "standby changed");
                self.sessions.update(index, |peer| {
                    peer.state.is_hub_suspect = is_suspect;
                    peer.session.set_standby(standby);
                    peer.session.set_hub_suspect(now, is_suspect);
                });
            }
        }
    }

    /// Whether [`test_hubs`](Self::test_hubs) would start a test of the active hub.
    pub(super) fn is_hub_test_due(&self, now: Timestamp) -> bool {
        self.hub_health.running.is_none() && self.plan_active_test(now).is_some()
    }

    /// Starts or continues a test, and returns when to call again.
    pub(super) fn test_hubs(&mut self, now: Timestamp) -> Timestamp {
        let running = self.hub_health.running.take().or_else(|| {
            let planned = self.plan_active_test(now);
            if planned.is_some() {
                self.hub_health.tested_loss = 0.0;
            }
            planned.or_else(|| self.plan_retest(now))
        });
        let Some(RunningTest { mut test, connector, path }) = running else {
            return Timestamp::MAX;
        };
        let Some(index) = self.sessions.find_index(connector) else { return Timestamp::MAX };
        let loss = self.sessions.update(index, |peer| {
            while let Some(echo) = peer.session.poll_echo() {
                test.handle_echo(echo);
            }
            let signal = peer.session.get_signal(path);
            let rtt = Duration::from_secs_f32(signal.base_rtt + 2.0 * signal.jitter);
            for probe in test.poll_pair(now, rtt).into_iter().flatten() {
                peer.session.send_probe(path, probe);
            }
            peer.session.get_end_to_end_loss()
        });
        self.hub_health.tested_loss = self.hub_health.tested_loss.max(loss);
        if let Some(verdict) = test.poll_verdict(now, self.hub_health.get_required_evidence(now)) {
            self.record_verdict(now, test.get_tested_hub(), verdict);
            return Timestamp::MAX;
        }
        self.hub_health.running.insert(RunningTest { test, connector, path }).test.poll_timeout()
    }

    fn plan_active_test(&self, now: Timestamp) -> Option<RunningTest> {
        let health = &self.hub_health;
        let min_loss = if now < health.next_test_at {
            2.0 * health.tested_loss + LOSS_RISE
        } else if now < health.complaint_expires_at {
            0.0
        } else {
            MIN_TESTED_LOSS
        };
        let active = self.get_active_hub()?;
        let peers = self.sessions.peers.iter().map(|(_, peer)| peer);
        peers.filter(|peer| peer.session.get_end_to_end_loss() >= min_loss).find_map(|peer| {
            self.plan_test(now, peer.id, active, self.hubs.find_standby(active, peer.id)?)
        })
    }

    fn plan_retest(&self, now: Timestamp) -> Option<RunningTest> {
        let active = self.get_active_hub()?;
        let link = self.hubs.links.iter().find(|link| {
            link.is_healthy() && link.finding.is_some_and(|finding| now >= finding.retest_at)
        })?;
        let tested = link.dialer.hub;
        let connectors = self.sessions.peers.iter().map(|(_, peer)| peer.id);
        connectors.filter(|&connector| link.can_reach(connector)).find_map(|connector| {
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
        let session = &self.sessions.peers[self.sessions.find_index(connector)?].session;
        let routes = session.get_routes();
        let path = routes.control.filter(|_| !routes.is_overloaded && session.is_connected())?;
        let signal = session.get_signal(path);
        let queue_delay = signal.queue_delay.max(signal.return_queue_delay) - signal.jitter;
        (queue_delay < MAX_QUEUE_DELAY).then(|| {
            let test = HubTest::new(tested, reference, (now.as_micros() / 1000) as u32);
            RunningTest { test, connector, path }
        })
    }

    fn record_verdict(&mut self, now: Timestamp, hub: GatewayId, verdict: Verdict) {
        if self.get_active_hub() == Some(hub) {
            let health = &mut self.hub_health;
            let is_repeated = now < health.next_test_at + TEST_BACKOFF.end;
            let backoff = if is_repeated { 2 * health.backoff } else { Duration::ZERO };
            health.backoff = backoff.clamp(TEST_BACKOFF.start, TEST_BACKOFF.end);
            health.next_test_at = now + health.backoff;
            health.has_lossy_uplink =
                verdict == Verdict::Equal && health.tested_loss >= MIN_TESTED_LOSS;
        }
        self.hub_health.postpone_test(now);
        let Some(link) = self.hubs.find_link_mut(hub) else { return };
        tracing::debug!(hub = link.dialer.name, ?verdict, "tested a hub");
        link.finding = match verdict {
            Verdict::Equal => None,
            Verdict::Impaired(impairment) => {
                if link.finding.is_none() {
                    tracing::warn!(hub = link.dialer.name, %impairment, "the hub is impaired");
                    link.needs_query = true;
                    link.complains_until = now + COMPLAINT_LIFETIME;
                }
                Some(Finding { impairment, retest_at: now + self.rng.random_range(RETEST_DELAY) })
            }
        };
    }
}
