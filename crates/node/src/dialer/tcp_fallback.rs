//! Selects UDP or TCP for each path of a shop (`journal/tcp-fallback.md`).
//!
//! A path uses one transport, and *probes* the other with a handshake initiation. A response proves
//! both directions, and does not move the path at the hub.

use std::net::SocketAddr;
use std::time::Duration;

use nestgate_tunnel::{Path, PathAddress, PathTransport};
use nestgate_wire::{MAX_PATHS, Timestamp};
use rand::rngs::StdRng;

use super::{Dialer, LocalIdentity};

/// The least time between two checks of a dialer's paths.
const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// A failed path probes after this long, less the base RTT that its failure took to show. It exceeds
/// a satellite's RTT, and a change of source port.
const PROBE_DELAY: Duration = Duration::from_millis(900);
/// A path that fails again within this time continues its outage. Some firewalls pass the first
/// packets from each source port.
const MIN_RECOVERY_TIME: Duration = Duration::from_secs(2);
/// After a response over TCP, a ping over UDP gets this long, so that the end of an outage of the
/// whole link leaves the path on UDP. On a slow link, the earlier pings, 250 ms apart, serve instead.
const UDP_ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// The time between probes is the age of the outage, or of the use of TCP, divided by this.
const AGE_DIVISOR: u32 = 4;
/// Its maximum on a failed path, on a working one, and on a metered one for which no traffic waits.
const MAX_FAILED_INTERVAL: Duration = Duration::from_secs(3);
const MAX_WORKING_INTERVAL: Duration = Duration::from_secs(30);
const MAX_METERED_INTERVAL: Duration = Duration::from_secs(120);
/// A working path stays on TCP for the hold-down. That grows by the factor whenever UDP fails
/// within `FLAP_WINDOW` of a return to it.
const MIN_HOLD_DOWN: Duration = Duration::from_secs(2);
const MAX_HOLD_DOWN: Duration = Duration::from_secs(2048);
const HOLD_DOWN_FACTOR: u32 = 4;
const FLAP_WINDOW: Duration = Duration::from_secs(30);
/// A probe's response is accepted for this long: three RTTs of a satellite, and two lost SYNs.
pub(super) const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// UDP counts as blocked after this many source ports in a row have each worked, but for less than
/// `MIN_PORT_LIFETIME` plus `PORT_LIFETIME_RTTS` base RTTs.
const MAX_SHORT_LIVED_PORTS: u8 = 2;
const MIN_PORT_LIFETIME: Duration = Duration::from_secs(2);
const PORT_LIFETIME_RTTS: u32 = 6;

/// The state of one dialer.
#[derive(Default)]
pub(super) struct TcpFallback {
    selectors: [TransportSelector; MAX_PATHS],
    check_at: Timestamp,
    /// Until then, a working tunnel keeps its pending handshake.
    pub(super) response_deadline: Timestamp,
    /// The latest valid response. Each probe with the same initiation gets a copy of it.
    pub(super) response: Vec<u8>,
}

/// The state of one path.
#[derive(Default)]
struct TransportSelector {
    uses_tcp: bool,
    switched_at: Option<Timestamp>,
    hold_down: Duration,
    /// The first and the latest time at which the path was down in its present outage.
    outage: Option<(Timestamp, Timestamp)>,
    /// The latest probe since the switch.
    probed_at: Option<Timestamp>,
    /// When the path moves to TCP unless it recovers, and the address that has answered.
    pending_switch: Option<(Timestamp, SocketAddr)>,
    /// When the uplink got its source port, and until when a change of it counts as early.
    port_times: Option<(Timestamp, Timestamp)>,
    short_lived_port_count: u8,
}

/// What decides how soon a path probes.
#[derive(Clone, Copy)]
struct PathConditions {
    is_up: bool,
    base_rtt: Duration,
    /// Whether another tunnel needs TCP on this uplink.
    is_udp_blocked: bool,
    /// Whether the uplink is metered, and no traffic waits for the hub.
    saves_bytes: bool,
}

impl TransportSelector {
    /// `progress_at` is when the hub last confirmed a packet, if it has stopped doing so.
    fn record_port_change(
        &mut self,
        now: Timestamp,
        progress_at: Option<Timestamp>,
        base_rtt: Duration,
    ) {
        let times = (now, now + MIN_PORT_LIFETIME + PORT_LIFETIME_RTTS * base_rtt);
        self.short_lived_port_count = match self.port_times.replace(times) {
            Some((opened_at, early_until)) if now < early_until => {
                self.short_lived_port_count.saturating_add((progress_at > Some(opened_at)).into())
            }
            _ => 0,
        };
    }

    /// Whether only the first packets from each source port pass, so that the path is mostly up.
    fn has_short_lived_ports(&self, now: Timestamp) -> bool {
        !self.uses_tcp
            && self.short_lived_port_count >= MAX_SHORT_LIVED_PORTS
            && self.port_times.is_some_and(|(_, early_until)| now < early_until)
    }

    /// Returns whether to probe the other transport now.
    fn poll_probe(&mut self, now: Timestamp, conditions: PathConditions) -> bool {
        let (since, delay, min_interval, max_interval) = if conditions.is_up {
            self.pending_switch = None;
            self.outage.take_if(|(_, down_at)| now - *down_at >= MIN_RECOVERY_TIME);
            let Some(since) = self.switched_at.filter(|_| self.uses_tcp) else { return false };
            (since, self.hold_down, MIN_HOLD_DOWN, MAX_WORKING_INTERVAL)
        } else {
            let since = self.outage.map_or(now, |(since, _)| since);
            self.outage = Some((since, now));
            let is_expected = conditions.is_udp_blocked && !self.uses_tcp;
            let delay = if is_expected {
                Duration::ZERO
            } else if self.uses_tcp {
                PROBE_DELAY
            } else {
                PROBE_DELAY.saturating_sub(conditions.base_rtt)
            };
            (since, delay, PROBE_DELAY, MAX_FAILED_INTERVAL)
        };
        let max_interval = if conditions.saves_bytes { MAX_METERED_INTERVAL } else { max_interval };
        let is_due = now >= since + delay
            && self.probed_at.is_none_or(|probed_at| {
                let interval = (probed_at - since) / AGE_DIVISOR;
                now >= probed_at + interval.clamp(min_interval, max_interval)
            });
        if is_due {
            self.probed_at = Some(now);
        }
        is_due
    }

    fn switch_transport(&mut self, now: Timestamp) {
        let is_flapping = self.switched_at.is_some_and(|at| now - at < FLAP_WINDOW);
        let hold_down = match self.uses_tcp {
            true => self.hold_down,
            false if is_flapping => (self.hold_down * HOLD_DOWN_FACTOR).min(MAX_HOLD_DOWN),
            false => MIN_HOLD_DOWN,
        };
        *self =
            Self { uses_tcp: !self.uses_tcp, switched_at: Some(now), hold_down, ..Self::default() };
    }
}

impl Dialer {
    /// The address of `remote` with the transport that the path on `socket` uses.
    pub(super) fn make_address(&self, socket: usize, remote: SocketAddr) -> PathAddress {
        let transport = self.make_transport(self.tcp_fallback.selectors[socket].uses_tcp);
        PathAddress { socket, remote, transport }
    }

    /// Queues the probes that are due, and moves the paths whose UDP has stayed silent.
    pub(super) fn update_transports(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        rng: &mut StdRng,
    ) {
        if !identity.has_tcp_fallback || now < self.tcp_fallback.check_at {
            return;
        }
        self.tcp_fallback.check_at = now + CHECK_INTERVAL;
        for (socket, &is_metered) in identity.metered_sockets.iter().enumerate() {
            if self.tunnel.is_none() && !self.list_initiation_sockets(identity).contains(&socket) {
                continue;
            }
            let conditions = PathConditions {
                is_up: self.is_transport_working(now, socket),
                base_rtt: self.get_path(socket).map(Path::get_base_rtt).unwrap_or_default(),
                is_udp_blocked: identity.udp_blocked_sockets[socket],
                saves_bytes: is_metered && !self.is_urgent,
            };
            let selector = &mut self.tcp_fallback.selectors[socket];
            let is_probe_due = selector.poll_probe(now, conditions);
            let probes_tcp = !selector.uses_tcp;
            if let Some((_, remote)) = selector.pending_switch.filter(|(at, _)| now >= *at) {
                self.switch_transport(now, socket, remote);
            } else if is_probe_due {
                self.renew_handshake(now, identity, rng);
                self.tcp_fallback.response_deadline = now + RESPONSE_TIMEOUT;
                let transport = self.make_transport(probes_tcp);
                let probes =
                    self.addresses.iter().map(|&remote| PathAddress { socket, remote, transport });
                self.unsent_initiations.extend(probes);
            }
        }
    }

    /// Takes the `source` of a valid response.
    pub(super) fn handle_probe_response(&mut self, now: Timestamp, source: PathAddress) {
        let PathAddress { socket, remote, .. } = source;
        let is_up = self.is_transport_working(now, socket);
        let Some(selector) = self.tcp_fallback.selectors.get_mut(socket) else { return };
        if source.is_tcp() == selector.uses_tcp
            || selector.probed_at.is_none()
            || !self.addresses.contains(&remote)
        {
            return;
        }
        if selector.uses_tcp || self.tunnel.is_none() {
            self.switch_transport(now, socket, remote);
        } else if !is_up {
            selector.pending_switch.get_or_insert((now + UDP_ANSWER_TIMEOUT, remote));
            self.get_path_mut(socket).into_iter().for_each(Path::send_ping);
        }
    }

    pub(super) fn record_port_change(&mut self, now: Timestamp, socket: usize) {
        let path = self.get_path(socket);
        // The port also changes for the sake of another hub, which says nothing about UDP.
        let progress_at = path.filter(|path| path.is_suspect()).and_then(Path::get_progress_time);
        let base_rtt = path.map(Path::get_base_rtt);
        let selector = &mut self.tcp_fallback.selectors[socket];
        selector.record_port_change(now, progress_at, base_rtt.unwrap_or_default());
    }

    fn is_transport_working(&self, now: Timestamp, socket: usize) -> bool {
        self.get_path(socket).is_some_and(Path::is_up)
            && !self.tcp_fallback.selectors[socket].has_short_lived_ports(now)
    }

    /// Starts the path on `socket` on UDP, because it may belong to another uplink now.
    pub(super) fn reset_transport(&mut self, socket: usize) {
        self.tcp_fallback.selectors[socket] = TransportSelector::default();
    }

    /// Gives each path of a new tunnel the time for its first feedback.
    pub(super) fn clear_outages(&mut self) {
        self.tcp_fallback.selectors.iter_mut().for_each(|selector| selector.outage = None);
    }

    fn switch_transport(&mut self, now: Timestamp, socket: usize, remote: SocketAddr) {
        self.tcp_fallback.selectors[socket].switch_transport(now);
        self.set_path_remote(now, socket, remote).into_iter().for_each(Path::send_ping);
    }

    fn make_transport(&self, is_tcp: bool) -> PathTransport {
        if is_tcp {
            PathTransport::Tls { worker_index: self.worker_index }
        } else {
            PathTransport::Udp
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    const DOWN: PathConditions = PathConditions {
        is_up: false,
        base_rtt: Duration::ZERO,
        is_udp_blocked: false,
        saves_bytes: false,
    };
    const UP: PathConditions = PathConditions { is_up: true, ..DOWN };

    fn make_time(millis: u64) -> Timestamp {
        Timestamp::ZERO + Duration::from_millis(millis)
    }

    /// Returns the times of the probes, in milliseconds.
    fn list_probes(
        selector: &mut TransportSelector,
        millis: Range<u64>,
        get_conditions: impl Fn(u64) -> PathConditions,
    ) -> Vec<u64> {
        let is_due = |&at: &u64| selector.poll_probe(make_time(at), get_conditions(at));
        millis.step_by(100).filter(is_due).collect()
    }

    #[test]
    fn udp_path_probes_only_in_a_lasting_or_recurring_outage() {
        let list = |get_conditions: fn(u64) -> PathConditions| {
            list_probes(&mut TransportSelector::default(), 0..4000, get_conditions)
        };
        assert_eq!(list(|_| UP), [0; 0]);
        assert_eq!(list(|at| if at % 3000 < 800 { DOWN } else { UP }), [0; 0]);
        assert_eq!(
            list(|_| PathConditions { base_rtt: Duration::from_millis(600), ..DOWN })[0],
            300
        );
        assert_eq!(list(|_| DOWN), [900, 1800, 2700, 3600]);
        assert_eq!(list(|at| if at % 1000 < 300 { DOWN } else { UP }), [1000, 2000, 3000]);
        assert_eq!(list(|_| PathConditions { is_udp_blocked: true, ..DOWN })[0], 0);
    }

    #[test]
    fn udp_counts_as_blocked_only_if_successive_ports_work_briefly() {
        for (lifetime_ms, has_progress, expected) in
            [(600, true, true), (600, false, false), (5000, true, false)]
        {
            let mut selector = TransportSelector::default();
            let states = [0, 1, 2].map(|number| {
                let now = make_time(1000 + number * lifetime_ms);
                let progress_at =
                    if has_progress { now - Duration::from_millis(200) } else { make_time(0) };
                selector.record_port_change(now, Some(progress_at), Duration::from_millis(20));
                selector.has_short_lived_ports(now)
            });
            assert_eq!(states, [false, false, expected]);
            assert!(!selector.has_short_lived_ports(make_time(4000 + 2 * lifetime_ms)));
        }
    }

    #[test]
    fn probe_interval_grows_to_its_maximum() {
        for (conditions, expected_millis) in
            [(DOWN, 3000), (UP, 30_000), (PathConditions { saves_bytes: true, ..UP }, 120_000)]
        {
            let mut selector = TransportSelector::default();
            selector.switch_transport(make_time(0));
            let times = list_probes(&mut selector, 0..1_000_000, |_| conditions);
            assert_eq!(times.windows(2).map(|it| it[1] - it[0]).max(), Some(expected_millis));
        }
    }

    #[test]
    fn hold_down_grows_while_udp_fails_soon_after_each_return() {
        let (mut selector, mut millis) = (TransportSelector::default(), 0);
        let hold_downs = [0, 2000, 2000, 40_000].map(|udp_millis| {
            let start = millis + udp_millis;
            selector.switch_transport(make_time(start));
            millis = list_probes(&mut selector, start..start + 100_000, |_| UP)[0];
            selector.switch_transport(make_time(millis));
            millis - start
        });
        assert_eq!(hold_downs, [2000, 8000, 32_000, 2000]);
    }
}
