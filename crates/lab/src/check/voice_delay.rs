//! Sets voice delay beside the control stream's and the time inside the gateways.

use nestgate_wire::{Class, Role};

use crate::history::{GatewayIndex, Histogram};
use crate::metric::list_added_rtts;
use crate::report::{ControlExcess, DelayQuantiles, VoiceDelay};
use crate::run_history::{RunHistory, ShopHistory};
use crate::scenario::convert_millis;

/// Round trips above the base RTT, from the end of warm-up to the end of traffic.
#[derive(Default)]
pub(super) struct VoiceDelayTotals {
    voice: DelayTotal,
    control: DelayTotal,
    /// Each shop's voice above its control stream, with the shop's index.
    excesses_ms: Vec<(f64, usize)>,
}

#[derive(Default)]
struct DelayTotal {
    pooled: Histogram,
    worst_p99_ms: f64,
}

impl VoiceDelayTotals {
    pub(super) fn from_shop(shop: &ShopHistory<'_>) -> Self {
        let interval = shop.run.get_default_interval();
        let mut voice = Histogram::default();
        for (_, call) in shop.flows.iter().filter(|(plan, _)| plan.class == Class::Voice) {
            for (_, added_ms) in
                list_added_rtts(shop, call).filter(|(time, _)| interval.contains(time))
            {
                voice.record(convert_millis(added_ms.max(0.0).into()));
            }
        }
        let control = shop.get_control_delays();
        let quantiles = voice.get_quantile_ms(0.99).zip(control.get_quantile_ms(0.99));
        let [voice, control] = [voice, control].map(|pooled| DelayTotal {
            worst_p99_ms: pooled.get_quantile_ms(0.99).unwrap_or(0.0),
            pooled,
        });
        let excess_ms = quantiles.map(|(voice, control)| (voice - control, shop.index));
        Self { voice, control, excesses_ms: Vec::from_iter(excess_ms) }
    }

    pub(super) fn merge(&mut self, other: &Self) {
        for (own, other) in [(&mut self.voice, &other.voice), (&mut self.control, &other.control)] {
            own.pooled.merge(&other.pooled);
            own.worst_p99_ms = own.worst_p99_ms.max(other.worst_p99_ms);
        }
        self.excesses_ms.extend(&other.excesses_ms);
    }

    pub(super) fn to_figures(&self, run: &RunHistory) -> VoiceDelay {
        let [voice, control] = [&self.voice, &self.control].map(|total| {
            let pooled_p99_ms = total.pooled.get_quantile_ms(0.99)?;
            Some(DelayQuantiles { pooled_p99_ms, worst_shop_p99_ms: total.worst_p99_ms })
        });
        let get_residence = |role: Role| {
            Some((role, run.harness.voice_residence[role as usize].get_quantile_ms(0.99)?))
        };
        let mut excesses_ms = self.excesses_ms.clone();
        excesses_ms.sort_by(|first, second| first.0.total_cmp(&second.0));
        let get_percentile =
            |percent: usize| excesses_ms[(excesses_ms.len() * percent).div_ceil(100) - 1].0;
        let above_control = excesses_ms.last().map(|&(_, index)| {
            let shop = GatewayIndex { role: Role::Shop, index };
            ControlExcess {
                median_shop_ms: get_percentile(50),
                p99_shop_ms: get_percentile(99),
                worst_shop: run.plan.shops[index].name.clone(),
                longest_pause_ms: run.get_longest_pause_ms(shop, &run.get_default_interval()),
                paused_pct: run.get_paused_pct(shop),
            }
        });
        VoiceDelay {
            voice,
            control,
            worst_above_control_ms: excesses_ms.last().map(|&(ms, _)| ms),
            above_control,
            residence_p99_ms: Role::ALL.into_iter().filter_map(get_residence).collect(),
        }
    }
}
