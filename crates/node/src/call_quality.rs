//! The measured quality of a call, and its record for the hub and the log.

use std::time::Duration;

use nestgate_wire::{FlowTuple, LinkKind};
use serde::{Deserialize, Serialize};

/// What one direction of a call got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CallQuality {
    /// The time from its first datagram to its last.
    pub duration_s: f32,
    /// The datagrams that the local application sent.
    pub datagram_count: u32,
    /// Of those, the share that was refused, expired or lost.
    pub loss_pct: f32,
    /// The mean round-trip time between shop and connector, queues included.
    pub mean_rtt_ms: f32,
    /// The greatest sample of that time.
    pub max_rtt_ms: f32,
    /// The kinds of uplink that carried it, in order of first use.
    pub uplinks: Vec<LinkKind>,
    /// The estimated mean opinion score, from 1 to 4.4.
    pub mos: f32,
    /// The same for its worst 5 s.
    pub min_mos: f32,
}

/// A call that has ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CallRecord {
    pub(crate) tuple: FlowTuple,
    /// The seconds from its last datagram until this record was logged or sent.
    pub(crate) age_s: u32,
    pub(crate) quality: CallQuality,
}

impl CallRecord {
    /// `direction` is `up` for datagrams from the shop, and `down` for those to it.
    /// `ago_ms` is the time that the record has waited for a hub.
    pub(crate) fn write_log_line(&self, shop: &str, direction: &str, ago_ms: Option<u64>) {
        let quality = &self.quality;
        let uplinks: Vec<_> = quality.uplinks.iter().map(|kind| kind.as_str()).collect();
        tracing::info!(
            shop,
            direction,
            source = %self.tuple.source,
            destination = %self.tuple.destination,
            ended_ago_s = self.age_s,
            duration_s = round_to_hundredths(quality.duration_s),
            loss_pct = round_to_hundredths(quality.loss_pct),
            mean_rtt_ms = round_to_hundredths(quality.mean_rtt_ms),
            max_rtt_ms = round_to_hundredths(quality.max_rtt_ms),
            uplinks = uplinks.join(","),
            mos = round_to_hundredths(quality.mos),
            min_mos = round_to_hundredths(quality.min_mos),
            ago_ms,
            "call ended"
        );
    }

    pub(crate) fn add_age(self, age: Duration) -> Self {
        Self { age_s: self.age_s.saturating_add(age.as_secs() as u32), ..self }
    }
}

fn round_to_hundredths(value: f32) -> f64 {
    (f64::from(value) * 100.0).round() / 100.0
}
