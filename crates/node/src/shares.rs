//! Divides the measurements of a shop's paths among its sessions: the uplinks at the shop, and the
//! downlinks at the hub.

use std::time::Duration;

use nestgate_wire::frame::RELAY_OVERHEAD;
use nestgate_wire::{Class, GatewayId, MAX_PATHS, PathSignal, Timestamp};
use smallvec::SmallVec;

/// A session claims a share of a path for this long after it sent video or bulk on it.
const CLAIM_DURATION: Duration = Duration::from_secs(1);

/// The connectors that have a session with one shop.
#[derive(Default)]
pub(crate) struct PathShares(SmallVec<[Share; 1]>);

struct Share {
    connector: GatewayId,
    /// Per path: the recently sent bytes, which decay over one round trip.
    bytes: [f32; MAX_PATHS],
    claimed_until: [Timestamp; MAX_PATHS],
}

impl PathShares {
    pub(crate) fn set_connectors(&mut self, connectors: impl Iterator<Item = GatewayId> + Clone) {
        self.0.retain(|share| connectors.clone().any(|connector| connector == share.connector));
        for connector in connectors {
            if self.0.iter().all(|share| share.connector != connector) {
                self.0.push(Share {
                    connector,
                    bytes: [0.0; MAX_PATHS],
                    claimed_until: Default::default(),
                });
            }
        }
    }

    pub(crate) fn record_packet(
        &mut self,
        now: Timestamp,
        connector: GatewayId,
        path: usize,
        class: Class,
        length: usize,
    ) {
        if let Some(share) = self.0.iter_mut().find(|share| share.connector == connector) {
            share.bytes[path] += (length + RELAY_OVERHEAD) as f32;
            if matches!(class, Class::Video | Class::Bulk) {
                share.claimed_until[path] = now + CLAIM_DURATION;
            }
        }
    }

    /// Whether any session has recently sent video or bulk, on any path.
    pub(crate) fn has_claims(&self, now: Timestamp) -> bool {
        self.0.iter().flat_map(|share| share.claimed_until).any(|until| now < until)
    }

    /// Each connector with its own delivery rate and weight.
    pub(crate) fn divide_signal(
        &mut self,
        now: Timestamp,
        path: usize,
        signal: PathSignal,
    ) -> impl Iterator<Item = (GatewayId, PathSignal)> {
        let total_bytes: f32 = self.0.iter().map(|share| share.bytes[path]).sum();
        let claim_count = self.0.iter().filter(|share| now < share.claimed_until[path]).count();
        let decay = 1.0 - (signal.sample_interval / (signal.get_rtt() + 0.02)).min(0.5);
        self.0.iter_mut().map(move |share| {
            let fraction = share.bytes[path] / total_bytes.max(1.0);
            share.bytes[path] *= decay;
            let weight = 1.0 / (claim_count + usize::from(now >= share.claimed_until[path])) as f32;
            (
                share.connector,
                PathSignal { delivery_rate: signal.delivery_rate * fraction, weight, ..signal },
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_follow_the_bytes_and_weights_sum_to_one() {
        let (mut shares, now) = (PathShares::default(), Timestamp::ZERO);
        shares.set_connectors([GatewayId(1), GatewayId(2)].into_iter());
        shares.record_packet(now, GatewayId(1), 0, Class::Bulk, 3000 - RELAY_OVERHEAD);
        shares.record_packet(now, GatewayId(2), 0, Class::Video, 1000 - RELAY_OVERHEAD);
        let signal = PathSignal { delivery_rate: 100.0, ..PathSignal::default() };
        let parts: Vec<_> = shares
            .divide_signal(now, 0, signal)
            .map(|(_, part)| (part.delivery_rate, part.weight))
            .collect();
        assert_eq!(parts, [(75.0, 0.5), (25.0, 0.5)]);
    }
}
