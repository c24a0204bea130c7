//! Decides which shops run in a window, and until when.
//!
//! A shop can be ahead of the hubs by its shortest downstream delay, and behind them by its
//! shortest upstream delay. So it runs about once per round trip, which matters in a fleet: each
//! run starts with none of the shop's state in the CPU's cache.

use std::ops::Range;
use std::time::Duration;

use nestgate_wire::Timestamp;

use crate::scenario::{Plan, UplinkPlan, convert_millis};

/// The bounds of a window. Packets on an uplink with a shorter delay arrive up to the lower bound
/// late; the store answers up to the upper bound late.
const MIN_WINDOW: Duration = Duration::from_micros(50);
pub(super) const MAX_WINDOW: Duration = Duration::from_millis(10);
/// The most time by which a shop is ahead or behind.
const MAX_LOOKAHEAD: Duration = Duration::from_millis(100);
/// A shop's run covers its round trip less one window. Above this number of shops, which exceeds
/// the cache, windows are shorter by `FLEET_WINDOW_DIVISOR`.
const FLEET_SHOP_COUNT: usize = 200;
const FLEET_WINDOW_DIVISOR: u32 = 4;

pub(super) struct ShopSchedule {
    /// The longest time for which hubs and connectors run without new packets from shops.
    pub(super) window: Duration,
    window_count: usize,
    shops: Vec<ShopProgress>,
}

struct ShopProgress {
    /// The shop has handled everything before this time.
    time: Timestamp,
    up_delay: Duration,
    down_delay: Duration,
    /// The number of windows between two runs.
    period: usize,
}

impl ShopSchedule {
    pub(super) fn new(plan: &Plan) -> Self {
        let find_delays = |uplinks: &[UplinkPlan]| {
            let find_delay = |get_share: fn(&UplinkPlan) -> f64| {
                let delays = uplinks
                    .iter()
                    .map(|uplink| uplink.base_rtt_ms.get_minimum() * get_share(uplink));
                convert_millis(delays.fold(1e3, f64::min)).clamp(MIN_WINDOW, MAX_LOOKAHEAD)
            };
            (
                find_delay(|uplink| uplink.up_share.get_minimum()),
                find_delay(|uplink| 1.0 - uplink.up_share.get_maximum()),
            )
        };
        let (up_delay, down_delay) = find_delays(&plan.uplinks);
        let divisor = if plan.shops.len() > FLEET_SHOP_COUNT { FLEET_WINDOW_DIVISOR } else { 1 };
        let window = (up_delay.min(down_delay) / divisor).clamp(MIN_WINDOW, MAX_WINDOW);
        let shops = plan.shops.iter().map(|shop| {
            let (up_delay, down_delay) = find_delays(&plan.uplinks[shop.uplinks.clone()]);
            let period = ((up_delay + down_delay).as_nanos() / window.as_nanos()) as usize - 1;
            ShopProgress { time: Timestamp::ZERO, up_delay, down_delay, period }
        });
        Self { window, window_count: 0, shops: shops.collect() }
    }

    /// Returns, for each shop that must run beside the hubs' `window`, its index and the end of
    /// its run. No shop passes `barrier`, and all reach it together with the hubs.
    pub(super) fn select_shops(
        &mut self,
        window: Range<Timestamp>,
        barrier: Timestamp,
    ) -> Vec<(usize, Timestamp)> {
        self.window_count += 1;
        let next_window_end = window.end + self.window;
        let shops = self.shops.iter_mut().enumerate();
        let due_shops = shops.filter_map(|(index, shop)| {
            let is_needed = window.end == barrier || shop.time + shop.up_delay < next_window_end;
            // The phase spreads the shops evenly over the windows.
            let is_due = is_needed || (self.window_count + index).is_multiple_of(shop.period);
            (is_due && shop.time < barrier).then(|| {
                shop.time = barrier.min(window.start + shop.down_delay);
                (index, shop.time)
            })
        });
        due_shops.collect()
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn shops_stay_within_their_delays_and_run_once_per_round_trip() {
        let text = include_str!("../../../../scenarios/fleet.toml");
        let plan = Plan::new(Scenario::parse(text, Path::new("test.toml")).unwrap()).unwrap();
        let mut schedule = ShopSchedule::new(&plan);
        let barrier = Timestamp::ZERO + Duration::from_millis(999);
        let (mut start, mut run_count) = (Timestamp::ZERO, 0);
        while start < barrier {
            let end = barrier.min(start + schedule.window);
            assert!(schedule.shops.iter().all(|shop| shop.time + shop.up_delay >= end));
            run_count += schedule.select_shops(start..end, barrier).len();
            assert!(schedule.shops.iter().all(|shop| shop.time <= start + shop.down_delay));
            start = end;
        }
        assert!(schedule.shops.iter().all(|shop| shop.time == barrier));
        // 3,000 shops with a round trip of 20 ms, and 1,200 with one of 60 ms.
        assert!(run_count < 3000 * 60 + 1200 * 20, "{run_count} runs");
    }
}
