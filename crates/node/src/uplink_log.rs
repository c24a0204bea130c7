//! Logs the failures and recoveries of a shop's uplinks. Both the shop and its active hub do.

use nestgate_tunnel::Tunnel;
use nestgate_wire::{MAX_PATHS, PathState, Timestamp};

use crate::message::Uplink;

#[derive(Default)]
pub(crate) struct UplinkLog {
    failed_at: [Option<Timestamp>; MAX_PATHS],
}

impl UplinkLog {
    /// Logs each uplink whose state in `tunnel` has changed since the last call.
    pub(crate) fn log_changes(
        &mut self,
        now: Timestamp,
        shop: &str,
        tunnel: &Tunnel,
        uplinks: &[Option<Uplink>; MAX_PATHS],
    ) {
        for (uplink, path) in tunnel.iter_paths() {
            let Some(kind) = uplinks[uplink].map(|uplink| uplink.kind.as_str()) else { continue };
            let failed_at = &mut self.failed_at[uplink];
            if let Some(time) = failed_at.take_if(|_| path.is_up()) {
                tracing::info!(
                    shop,
                    uplink,
                    kind,
                    down_s = (now - time).as_secs(),
                    "uplink recovered"
                );
            } else if !path.is_up() && failed_at.is_none() {
                let cause = match path.get_signal(now).state {
                    PathState::Up | PathState::Connecting => continue,
                    PathState::SendFailed => "packets arrive, but the peer receives none",
                    PathState::Silent if tunnel.iter_paths().any(|(_, path)| path.is_up()) => {
                        "nothing arrives on this uplink"
                    }
                    PathState::Silent => "nothing arrives from the peer on any uplink",
                };
                *failed_at = Some(now);
                tracing::info!(shop, uplink, kind, cause, "uplink failed");
            }
        }
    }
}
