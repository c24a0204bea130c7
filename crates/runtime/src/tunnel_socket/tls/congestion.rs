//! Selects the kernel's congestion controller for video and bulk, so that it limits the rate as rarely
//! as possible. Cubic adds no pacing and no probes, but random loss shrinks its window. BBR keeps its
//! rate under loss, and costs 6% of a loss-free link (`journal/tcp-fallback.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

/// The controller of a connection without recent loss, and of payments and voice.
pub(super) const DEFAULT_ALGORITHM: &str = "cubic";
const LOSSY_ALGORITHM: &str = "bbr";
/// A loss is recent for this long. It is under the 10 s after which BBR first drains its pipe.
const LOSS_MEMORY: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct AlgorithmSelector {
    loss_count: u32,
    lost_at: Option<Timestamp>,
}

impl AlgorithmSelector {
    /// Takes the connection's total of lost segments, and returns the algorithm if it changes.
    pub(super) fn record_losses(
        &mut self,
        now: Timestamp,
        loss_count: u32,
    ) -> Option<&'static str> {
        if loss_count > std::mem::replace(&mut self.loss_count, loss_count) {
            self.lost_at.replace(now).is_none().then_some(LOSSY_ALGORITHM)
        } else {
            self.lost_at.take_if(|at| now - *at >= LOSS_MEMORY).map(|_| DEFAULT_ALGORITHM)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bbr_applies_only_while_losses_are_recent() {
        let mut selector = AlgorithmSelector::default();
        let changes =
            [(0, 0), (1, 2), (5, 3), (12, 3), (13, 3), (30, 3)].map(|(seconds, count)| {
                selector.record_losses(Timestamp::ZERO + Duration::from_secs(seconds), count)
            });
        assert_eq!(changes, [None, Some("bbr"), None, None, Some("cubic"), None]);
    }
}
