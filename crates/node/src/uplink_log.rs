//! Finds the failures and recoveries of a shop's uplinks.

use std::time::Duration;

use nestgate_tunnel::Tunnel;
use nestgate_wire::{MAX_PATHS, PathState, Timestamp, Transport};

use crate::message::Uplink;
use crate::shop_event::ShopEvent;

/// A new tunnel has this long, several satellite round trips, before its faults are logged.
pub(crate) const START_DELAY: Duration = Duration::from_secs(5);

/// A shorter outage is logged, but does not change the health.
pub(crate) const MIN_OUTAGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct UplinkLog {
    /// When each uplink was first seen. The policy can add one later.
    started_at: [Option<Timestamp>; MAX_PATHS],
    has_worked: [bool; MAX_PATHS],
    transports: [Transport; MAX_PATHS],
    failed_at: [Option<Timestamp>; MAX_PATHS],
}

impl UplinkLog {
    /// For each uplink: whether it has been down for [`MIN_OUTAGE`].
    pub(crate) fn list_outages(&self, now: Timestamp) -> [bool; MAX_PATHS] {
        self.failed_at.map(|failed_at| failed_at.is_some_and(|time| now - time >= MIN_OUTAGE))
    }

    /// Returns an event for each uplink whose state in `tunnel` has changed since the last call.
    pub(crate) fn list_changes(
        &mut self,
        now: Timestamp,
        tunnel: &Tunnel,
        uplinks: &[Option<Uplink>; MAX_PATHS],
    ) -> Vec<ShopEvent> {
        let mut events = Vec::new();
        for (uplink, failed_at) in self.failed_at.iter_mut().enumerate() {
            let Some(kind) = uplinks[uplink].map(|uplink| uplink.kind) else {
                (self.started_at[uplink], self.has_worked[uplink], *failed_at) =
                    (None, false, None);
                continue;
            };
            let is_starting = now - *self.started_at[uplink].get_or_insert(now) < START_DELAY;
            let path = tunnel.get_path(uplink);
            let is_up = path.is_some_and(|path| path.is_up());
            self.has_worked[uplink] |= is_up;
            if let Some(transport) = path.map(|path| path.get_address().get_protocol())
                && is_up
                && std::mem::replace(&mut self.transports[uplink], transport) != transport
            {
                events.push(ShopEvent::TransportChanged { uplink, kind, transport });
            }
            if let Some(time) = failed_at.take_if(|_| is_up) {
                let down_ms = (now - time).as_millis() as u64;
                events.push(ShopEvent::UplinkRecovered { uplink, kind, down_ms });
            } else if !is_up && failed_at.is_none() {
                let cause = match path.map_or(PathState::Connecting, |it| it.get_signal(now).state)
                {
                    // A new uplink can have the path of a removed one.
                    PathState::Silent if is_starting && !self.has_worked[uplink] => continue,
                    PathState::Connecting if !is_starting => {
                        "it has not worked since the tunnel was set up"
                    }
                    PathState::Up | PathState::Connecting => continue,
                    PathState::SendFailed => "packets arrive, but the peer receives none",
                    PathState::Silent if tunnel.iter_paths().any(|(_, path)| path.is_up()) => {
                        "nothing arrives on this uplink"
                    }
                    PathState::Silent => "nothing arrives from the peer on any uplink",
                };
                *failed_at = Some(now);
                events.push(ShopEvent::UplinkFailed { uplink, kind, cause: cause.to_owned() });
            }
        }
        events
    }
}
