//! Decides whether a hub pauses so much more than another that calls gain by a move.

use nestgate_wire::Timestamp;

use super::hub_link::HubLink;
use crate::message::MIN_STALL_COUNT;
use crate::stall_counter::{STALL_RATIO, StallCounter};

/// The result for one hub.
#[derive(Default)]
pub(super) struct StallComparison {
    pub(super) stalls_more: bool,
    /// Since when the hub reports enough stalls for a comparison.
    stalling_since: Option<Timestamp>,
}

/// Updates [`HubLink::stalls`]. The other hub's answer must be the newer one, because hubs with a
/// common cause begin to pause together.
pub(super) fn compare_stalls(now: Timestamp, links: &mut [HubLink], shop: &StallCounter) {
    let get_count = |link: &HubLink| link.answer.as_ref().map_or(0, |answer| answer.stall_count);
    for index in 0..links.len() {
        let (count, stalls) = (get_count(&links[index]), &mut links[index].stalls);
        let (min_count, ratio) = if stalls.stalls_more {
            (1, STALL_RATIO / 2.0)
        } else {
            (MIN_STALL_COUNT, STALL_RATIO)
        };
        let max_other_count = f32::from(count) / ratio - shop.compute_decayed_count(now);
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
                && f32::from(get_count(other)) <= max_other_count
        });
    }
}
