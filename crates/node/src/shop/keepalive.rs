//! How often a shop queries and pings a hub (`journal/idle-shops.md`).

use std::time::Duration;

use nestgate_tunnel::{Path, Tunnel};
use nestgate_wire::{Class, GatewayId, MAX_PATHS, MAX_REALTIME_DELAY};

use super::hub_pool::HubPool;

/// The time between queries. It bounds the detection of a dead standby.
const QUERY_INTERVAL: Duration = Duration::from_secs(1);
/// The same for each of the two standbys of an idle shop on a long path, so that they cost as much as one.
const SHARED_QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// The time between pings on a path without other packets. The first bounds the detection of a dead
/// hub while a shop waits for a response.
const CONTROL_PATH_KEEPALIVE: Duration = Duration::from_millis(100);
const ACTIVE_KEEPALIVE: Duration = Duration::from_secs(1);
const STANDBY_KEEPALIVE: Duration = Duration::from_secs(8);
/// The same for a metered uplink beside a working unmetered one. They cost 0.6 MB a day.
const UNUSED_ACTIVE_KEEPALIVE: Duration = Duration::from_secs(72);
const UNUSED_STANDBY_KEEPALIVE: Duration = Duration::from_secs(300);
/// An idle shop with only metered uplinks is quiet. After a NAT rebinding or a crash of both hubs,
/// only its own ping starts the recovery. So it pings its active hub after the 3 s for which a flow
/// may stall, less that recovery: a fixed time and a number of base RTTs.
const MAX_STALL: Duration = Duration::from_secs(3);
const RECOVERY_TIME: Duration = Duration::from_millis(600);
/// On TCP, the recovery also needs new connections, and sometimes a second attempt.
const TCP_RECOVERY_TIME: Duration = Duration::from_millis(1300);
const RECOVERY_RTTS: u32 = 7;
/// Toward its standby, it only keeps the NAT mapping, which lasts 20 s or more.
const QUIET_STANDBY_KEEPALIVE: Duration = Duration::from_secs(18);
/// The active hub announces its changes, and the shop queries early to report its own.
const QUIET_QUERY_INTERVAL: Duration = Duration::from_secs(120);
/// The same for a standby that only an otherwise unused metered uplink reaches.
const METERED_STANDBY_QUERY_INTERVAL: Duration = Duration::from_secs(900);
/// It stays quiet during a shorter activity, such as one payment.
const MAX_QUIET_ACTIVITY: Duration = Duration::from_secs(3);

/// What a shop's sessions do.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    /// None has had payload recently. The next payload starts the detection of a failure by itself.
    Idle,
    /// They carry only routed packets.
    Routing,
    /// An open flow is in use.
    Busy,
}

/// The state of a shop that decides how much it sends to its hubs.
#[derive(Clone, Copy)]
pub(super) struct Schedule {
    activity: Activity,
    /// Whether the best working path to the active hub is metered.
    is_metered: Option<bool>,
    /// Whether the shop would take seconds to notice a dead hub. That is safe only with a standby,
    /// through which a connector can wake it.
    is_quiet: bool,
    /// Whether the shop keeps a second standby, because its fastest uplink has a long RTT.
    has_long_rtt: bool,
    /// For each uplink: the first class that it permits, and that no unmetered one can carry.
    dependent_classes: [Option<Class>; MAX_PATHS],
}

impl Schedule {
    /// `active_time` is the time since the shop was last idle. `permitted_classes` is indexed by uplink
    /// and class.
    pub(super) fn new(
        activity: Activity,
        active_time: Duration,
        pool: &HubPool,
        active: Option<GatewayId>,
        permitted_classes: &[[bool; 4]; MAX_PATHS],
    ) -> Self {
        let tunnel = active.and_then(|hub| pool.find_link(hub)?.dialer.tunnel.as_ref());
        let is_metered = tunnel.and_then(is_control_path_metered);
        let has_standby =
            pool.links.iter().any(|link| Some(link.dialer.hub) != active && link.is_healthy());
        let is_quiet = active_time < MAX_QUIET_ACTIVITY && is_metered == Some(true) && has_standby;
        let can_carry = |class: Class, index: usize, path: &Path| {
            let is_fast = path.get_base_rtt().as_secs_f32() < 2.0 * MAX_REALTIME_DELAY;
            permitted_classes[index][class as usize] && (is_fast || class != Class::Voice)
        };
        let dependent_classes = std::array::from_fn(|index| {
            let (tunnel, path) = (tunnel?, tunnel?.get_path(index)?);
            Class::ALL.into_iter().find(|&class| {
                let mut unmetered =
                    tunnel.iter_paths().filter(|(_, it)| it.is_up() && !it.is_metered);
                can_carry(class, index, path)
                    && !unmetered.any(|(other, path)| can_carry(class, other, path))
            })
        });
        Self { activity, is_metered, is_quiet, has_long_rtt: pool.has_long_rtt, dependent_classes }
    }

    pub(super) fn is_quiet(self) -> bool {
        self.is_quiet
    }

    /// Sets the keepalives of a tunnel to the active hub or to another.
    pub(super) fn set_keepalives(self, tunnel: &mut Tunnel, is_active: bool) {
        let control = tunnel.find_control_path();
        let has_unmetered = is_control_path_metered(tunnel).or(self.is_metered) == Some(false)
            || self.is_metered_standby(tunnel, is_active);
        for (index, path) in tunnel.iter_paths_mut() {
            let (is_quiet, is_unused) =
                (path.is_metered && self.is_quiet, path.is_metered && has_unmetered);
            let is_control = !path.is_metered && control.is_none_or(|control| control == index);
            let is_awaited = self.dependent_classes[index].is_some_and(|class| {
                class == Class::Payment || (!path.is_up() && self.activity != Activity::Idle)
            });
            path.set_keepalive(match is_active {
                // Payments depend on it as on an only uplink, and other traffic may wait for its
                // return. Otherwise a dependent class needs only the NAT mapping.
                true if is_unused && is_awaited => compute_quiet_keepalive(path),
                _ if is_unused && self.dependent_classes[index].is_some() => {
                    QUIET_STANDBY_KEEPALIVE
                }
                true if is_unused => UNUSED_ACTIVE_KEEPALIVE,
                false if is_unused => UNUSED_STANDBY_KEEPALIVE,
                true if is_quiet => compute_quiet_keepalive(path),
                false if is_quiet => QUIET_STANDBY_KEEPALIVE,
                true if is_control && self.activity == Activity::Busy => CONTROL_PATH_KEEPALIVE,
                false if control.is_some() => STANDBY_KEEPALIVE,
                true | false => ACTIVE_KEEPALIVE,
            });
        }
    }

    /// The time between answered queries. `has_report` says whether a change waits for the next one.
    pub(super) fn get_query_interval(
        self,
        tunnel: &Tunnel,
        is_active: bool,
        has_report: bool,
    ) -> Duration {
        if self.is_metered_standby(tunnel, is_active) {
            METERED_STANDBY_QUERY_INTERVAL
        } else if self.is_quiet && !has_report {
            QUIET_QUERY_INTERVAL
        } else if self.has_long_rtt && !is_active && self.activity == Activity::Idle {
            SHARED_QUERY_INTERVAL
        } else {
            QUERY_INTERVAL
        }
    }

    /// Whether only a metered uplink reaches a standby, while an unmetered one reaches the active hub.
    fn is_metered_standby(self, tunnel: &Tunnel, is_active: bool) -> bool {
        !is_active
            && self.is_metered == Some(false)
            && is_control_path_metered(tunnel) == Some(true)
    }
}

fn compute_quiet_keepalive(path: &Path) -> Duration {
    let time = if path.get_address().is_tcp() { TCP_RECOVERY_TIME } else { RECOVERY_TIME };
    MAX_STALL.saturating_sub(time + RECOVERY_RTTS * path.get_base_rtt()).max(ACTIVE_KEEPALIVE)
}

fn is_control_path_metered(tunnel: &Tunnel) -> Option<bool> {
    Some(tunnel.get_path(tunnel.find_control_path()?)?.is_metered)
}
