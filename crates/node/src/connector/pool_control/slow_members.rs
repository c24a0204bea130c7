//! The other connectors that hubs find too slow for calls. Routes should not lead through them.

use std::time::Duration;

use nestgate_wire::{GatewayId, Timestamp};
use rustc_hash::FxHashMap;

/// Hubs answer in turn, once a second. So several must agree, and one slow leg moves no route.
const CONFIRMATION_COUNT: u32 = 4;
const CONFIRMATION_TIME: Duration = Duration::from_secs(3);
/// A connector stays slow for as long as shops avoid it.
const RECOVERY_TIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SlowMembers {
    /// Per worker: the first of the consecutive reports that call it slow, and their number.
    slow_since: FxHashMap<(GatewayId, u16), (Timestamp, u32)>,
    slow_until: FxHashMap<GatewayId, Timestamp>,
}

impl SlowMembers {
    pub(super) fn record_report(
        &mut self,
        now: Timestamp,
        worker: (GatewayId, u16),
        is_slow: bool,
    ) {
        if !is_slow {
            self.slow_since.remove(&worker);
            return;
        }
        let (since, count) = self.slow_since.entry(worker).or_insert((now, 0));
        *count = count.saturating_add(1);
        if *count >= CONFIRMATION_COUNT && now - *since >= CONFIRMATION_TIME {
            self.slow_until.insert(worker.0, now + RECOVERY_TIME);
        }
    }

    pub(super) fn is_slow(&self, now: Timestamp, connector: GatewayId) -> bool {
        self.slow_until.get(&connector).is_some_and(|until| now < *until)
    }

    pub(super) fn retain_connectors(&mut self, is_retained: impl Fn(GatewayId) -> bool) {
        self.slow_since.retain(|(connector, _), _| is_retained(*connector));
        self.slow_until.retain(|connector, _| is_retained(*connector));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connector_is_slow_only_if_consecutive_hubs_agree() {
        let (mut members, id) = (SlowMembers::default(), GatewayId(1));
        let reports = [
            (0, true),
            (2, false),
            (3, true),
            (4, true),
            (6, true),
            (6, true),
            (65, false),
            (66, false),
        ];
        let states = reports.map(|(seconds, is_slow)| {
            let now = Timestamp::ZERO + Duration::from_secs(seconds);
            members.record_report(now, (id, 0), is_slow);
            members.is_slow(now, id)
        });
        assert_eq!(states, [false, false, false, false, false, true, true, false]);
    }
}
