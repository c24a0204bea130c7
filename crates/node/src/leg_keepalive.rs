//! How often the ends of a leg ping it (`journal/sites-and-cells.md`).
//!
//! Only the legs of a cell carry traffic, and only those are pinged often. The others keep their keys.
//! An end pings them all at once when any leg fails, because hosts and sites fail as a whole. The
//! tunnels between connectors count as unused legs.

use std::ops::Range;
use std::time::Duration;

use nestgate_policy::Policy;
use nestgate_tunnel::Path;

/// The time between pings while a shop depends on the leg. A cut shows within 120 ms.
pub(crate) const USED_KEEPALIVE: Duration = Duration::from_millis(30);
/// The same for another leg. It grows with the number of hubs or connectors, so that a worker sends
/// the same number of pings in a deployment of any size, and stays under a firewall's timeout.
pub(crate) const UNUSED_KEEPALIVE: Range<Duration> =
    Duration::from_millis(500)..Duration::from_secs(10);

/// The time between pings on an unused leg that works. Both ends compute the same.
pub(crate) fn compute_unused_keepalive(policy: Option<&Policy>) -> Duration {
    let host_count = policy.map_or(0, |it| it.hubs().len().max(it.connectors().len()));
    (UNUSED_KEEPALIVE.start * host_count as u32 / 2)
        .clamp(UNUSED_KEEPALIVE.start, UNUSED_KEEPALIVE.end)
}

/// `unused_keepalive` is `None` while the leg is used.
pub(crate) fn set_keepalive(path: &mut Path, unused_keepalive: Option<Duration>) {
    // A longer keepalive would also delay the pings that find a failed leg's return.
    let limit = if path.is_up() { UNUSED_KEEPALIVE.end } else { UNUSED_KEEPALIVE.start };
    path.set_keepalive(unused_keepalive.map_or(USED_KEEPALIVE, |interval| interval.min(limit)));
}
