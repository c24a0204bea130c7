//! Presents the samples of a shop's load: when a link was full, its rates, and the top talkers.

use std::collections::BTreeMap;

use nestgate_node::{DirectedLoad, Talker, UplinkLoad, rank_talkers};
use nestgate_runtime::shop_history::HistoryEvent;
use nestgate_runtime::shop_history::load::StoredSample;
use serde_json::{Value, json};

use super::history::{MergedEvent, format_time};
use super::render::format_option;
use crate::output::format_table;

pub(super) const DIRECTION_NAMES: [&str; 2] = ["up", "down"];
/// The talkers that are shown for a period.
const TALKER_COUNT: usize = 10;
/// A link that is full again within this time has been so throughout.
const MAX_FULL_GAP_MS: u64 = 15_000;

/// A sample, and the hub that has taken it.
pub(super) type HubSample = (String, StoredSample);

pub(super) fn list_directions(uplink: &UplinkLoad) -> [&DirectedLoad; 2] {
    [&uplink.up, &uplink.down]
}

pub(super) fn compute_mean_mbit(load: &DirectedLoad, stored: &StoredSample) -> f64 {
    load.byte_count as f64 / 125.0 / f64::from(stored.sample.duration_ms.max(1))
}

/// One `uplink was full` event for each run of `samples`, which has the oldest first.
pub(super) fn list_full_events(samples: &[HubSample]) -> Vec<MergedEvent> {
    // By uplink and direction, each run's start and end, and its samples.
    let mut runs = BTreeMap::<_, Vec<(u64, u64, Vec<_>)>>::new();
    for (hub, stored) in samples {
        for uplink in &stored.sample.uplinks {
            for (direction, load) in
                list_directions(uplink).into_iter().enumerate().filter(|it| it.1.full_ms > 0)
            {
                let runs = runs.entry((uplink.index, uplink.kind.as_str(), direction)).or_default();
                let start_ms = stored.unix_ms + u64::from(load.full_after_ms);
                let run = match runs.last_mut() {
                    Some(run) if start_ms <= run.1 + MAX_FULL_GAP_MS => run,
                    _ => runs.push_mut((start_ms, 0, Vec::new())),
                };
                run.1 = start_ms + u64::from(load.full_ms);
                run.2.push((hub, stored, load));
            }
        }
    }
    let runs = runs.iter().flat_map(|(link, runs)| runs.iter().map(move |run| (*link, run)));
    let events = runs.map(|((uplink, kind, direction), (unix_ms, _, parts))| {
        let full_ms: f64 = parts.iter().map(|it| f64::from(it.2.full_ms)).sum();
        let bits: f64 = parts
            .iter()
            .map(|it| f64::from(it.2.full_ms) * f64::from(it.2.capacity_kbit.unwrap_or(0)))
            .sum();
        let count_bytes = |talker: &Talker| [talker.up_bytes, talker.down_bytes][direction];
        let talkers =
            rank_talkers(parts.iter().flat_map(|it| &it.1.sample.talkers).copied(), usize::MAX);
        let talker = talkers.iter().max_by_key(|it| count_bytes(it)).map(|talker| {
            let [device, remote, protocol, ..] = list_talker_cells(talker);
            format!(
                "{device} with {remote} {protocol}, {} MB",
                format_megabytes(count_bytes(talker))
            )
        });
        let fields = [
            ("uplink", json!(uplink)),
            ("kind", json!(kind)),
            ("direction", json!(DIRECTION_NAMES[direction])),
            ("duration_s", json!((full_ms / 1e3).round() as u64)),
            ("capacity_mbit", json!((bits / full_ms / 1e2).round() / 10.0)),
            ("top_talker", json!(talker)),
        ];
        let fields = fields
            .into_iter()
            .filter(|it| !it.1.is_null())
            .map(|(name, value)| (name.to_owned(), value));
        let event = HistoryEvent {
            unix_ms: *unix_ms,
            message: "uplink was full".to_owned(),
            fields: fields.collect(),
        };
        MergedEvent { hub: parts[0].0.clone(), event }
    });
    events.collect()
}

pub(super) fn list_top_talkers(samples: &[HubSample]) -> Vec<Talker> {
    rank_talkers(samples.iter().flat_map(|(_, it)| &it.sample.talkers).copied(), TALKER_COUNT)
}

/// The device, the remote address, the protocol with its port, and the MB up and down.
pub(super) fn list_talker_cells(
    Talker { conversation, up_bytes, down_bytes }: &Talker,
) -> [String; 5] {
    let protocol = match conversation.protocol {
        6 => format!("tcp/{}", conversation.port),
        17 => format!("udp/{}", conversation.port),
        number => format!("protocol {number}"),
    };
    let [up, down] = [*up_bytes, *down_bytes].map(format_megabytes);
    [conversation.device.to_string(), conversation.remote.to_string(), protocol, up, down]
}

/// The tables of `history --load`. An uplink has no row for a sample in which it was idle.
pub(super) fn format_load(samples: &[HubSample]) -> String {
    let rows = samples.iter().flat_map(|(hub, stored)| {
        let is_used = move |uplink: &&UplinkLoad| {
            list_directions(uplink).iter().any(|it| it.full_ms > 0 || it.peak_kbit >= 10)
        };
        stored.sample.uplinks.iter().filter(is_used).map(move |uplink| {
            let format_pair = |format: &dyn Fn(&DirectedLoad) -> String| {
                list_directions(uplink).map(format).join("/")
            };
            let format_kbit = |kbit: u32| format!("{:.2}", f64::from(kbit) / 1e3);
            [
                format_time(stored.unix_ms)[..19].to_owned(),
                (stored.sample.duration_ms / 1000).to_string(),
                hub.clone(),
                format!("{} {}", uplink.index, uplink.kind),
                format_pair(&|it| format!("{:.2}", compute_mean_mbit(it, stored))),
                format_pair(&|it| format_kbit(it.peak_kbit)),
                format_pair(&|it| format_option(it.capacity_kbit.map(format_kbit))),
                format_pair(&|it| (it.full_ms / 1000).to_string()),
            ]
        })
    });
    let talkers = list_top_talkers(samples);
    let tables = [
        format_table(
            "FROM (UTC)|SECONDS|HUB|UPLINK|MEAN Mbit/s UP/DOWN|PEAK|CAPACITY|FULL s",
            rows,
        ),
        match talkers.is_empty() {
            true => NO_TALKERS_TEXT.to_owned(),
            false => format_table(
                "DEVICE|REMOTE|PORT|MB UP|MB DOWN",
                talkers.iter().map(list_talker_cells),
            ),
        },
    ];
    tables.join("\n\n")
}

pub(super) const NO_TALKERS_TEXT: &str =
    "No top talkers: the shop had little traffic, or runs release 0.2.1.";

pub(super) fn encode_load(samples: &[HubSample]) -> Value {
    let entries = samples.iter().map(|(hub, StoredSample { unix_ms, sample })| {
        json!({
            "hub": hub, "unix_ms": unix_ms, "duration_ms": sample.duration_ms,
            "uplinks": sample.uplinks, "talkers": sample.talkers,
        })
    });
    entries.collect()
}

fn format_megabytes(byte_count: u64) -> String {
    format!("{:.1}", byte_count as f64 / 1e6)
}
