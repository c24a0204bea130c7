//! Decides whether a hub pauses so much more than another that calls gain by a move.
//!
//! A call suffers the pauses of the shop as well, and shared hosts pause in bursts. So a hub's present
//! count is compared with the recent peaks of the shop and of the other hub (`journal/fleet-tail.md`).

use std::time::Duration;

use nestgate_wire::Timestamp;

use super::hub_link::HubLink;
use crate::message::MIN_STALL_COUNT;
use crate::stall_counter::StallCounter;

/// A hub is impaired if it reports this many times those peaks, until half of that remains.
const STALL_RATIO: u8 = 4;
/// The time constant with which a peak decays.
const PEAK_DECAY_TIME: Duration = Duration::from_secs(60);

/// The greatest recent count of a [`StallCounter`].
#[derive(Clone, Copy, Default)]
struct PeakCount {
    count: f32,
    recorded_at: Timestamp,
}

impl PeakCount {
    fn record_count(&mut self, now: Timestamp, count: u8) {
        let decay = (-(now - self.recorded_at).div_duration_f32(PEAK_DECAY_TIME)).exp();
        *self = Self { count: f32::from(count).max(self.count * decay), recorded_at: now };
    }
}

/// The pauses of the shop itself.
#[derive(Default)]
pub(super) struct ShopStalls {
    pub(super) counter: StallCounter,
    peak: PeakCount,
}

/// The result for one hub.
#[derive(Default)]
pub(super) struct StallComparison {
    pub(super) stalls_more: bool,
    /// Since when the hub reports enough stalls for a comparison.
    stalling_since: Option<Timestamp>,
    peak: PeakCount,
}

/// Updates [`HubLink::stalls`]. The other hub's answer must be the newer one, because hubs with a
/// common cause begin to pause together.
pub(super) fn compare_stalls(now: Timestamp, links: &mut [HubLink], shop: &mut ShopStalls) {
    let get_count = |link: &HubLink| link.answer.as_ref().map_or(0, |answer| answer.stall_count);
    shop.peak.record_count(now, shop.counter.get_count(now));
    links.iter_mut().for_each(|link| link.stalls.peak.record_count(now, get_count(link)));
    for index in 0..links.len() {
        let (count, stalls) = (get_count(&links[index]), &mut links[index].stalls);
        let (min_count, ratio) =
            if stalls.stalls_more { (1, STALL_RATIO / 2) } else { (MIN_STALL_COUNT, STALL_RATIO) };
        let max_other_count = f32::from(count) / f32::from(ratio) - shop.peak.count;
        let is_stalling = count >= min_count && max_other_count >= 0.0;
        let previous = stalls.stalling_since;
        stalls.stalling_since = is_stalling.then(|| previous.unwrap_or(now));
        let since = stalls.stalling_since.unwrap_or(Timestamp::MAX);
        if previous.is_none() && is_stalling {
            links.iter_mut().for_each(|link| link.needs_query = true);
        }
        links[index].stalls.stalls_more = links.iter().any(|other| {
            other.is_healthy()
                && other.answered_at > since
                && other.stalls.peak.count <= max_other_count
        });
    }
}
