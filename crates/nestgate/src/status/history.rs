//! `nestgate history`: the events of one shop, merged from all hubs.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use nestgate_control::config::{ConfigFile, OperatorConfig};
use nestgate_policy::HubAddress;
use nestgate_runtime::admin::{fetch_shop_history, read_token};
use nestgate_runtime::shop_history::HistoryEvent;
use serde::Serialize;
use serde_json::Value;

use super::load::{HubSample, encode_load, format_load, list_full_events};
use super::sampler::{Sampler, Target};
use crate::output::{format_table, join_items, print_line};

/// A shop repeats an event to its next hub if the receipt was lost. The two hubs' times of that
/// event differ by the transit times and by their clocks' offset.
const MAX_REPEAT_OFFSET_MS: u64 = 2000;
/// A hub finds a shop offline at most this long after the shop has left it without notice.
const MAX_OFFLINE_DELAY_MS: u64 = 200_000;

#[derive(clap::Args)]
pub(crate) struct HistoryArguments {
    /// The shop's name.
    shop: String,
    /// The operator's configuration file.
    #[arg(long, value_name = "FILE", default_value = "operator.toml")]
    config: PathBuf,
    /// The start: a time in UTC such as "2027-01-08 18:00", or an age such as 2h.
    #[arg(long, value_name = "TIME", default_value = "24h", value_parser = parse_time)]
    since: u64,
    /// The end, in the same forms. Default: now.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<u64>,
    /// Ask the hubs with these `metrics_address` values, and do not read the store.
    #[arg(long, value_name = "ADDRESS", num_args = 1..)]
    remote: Vec<HubAddress>,
    /// Show the uplinks' load and capacity, and the top talkers, instead of the events.
    #[arg(long)]
    load: bool,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

/// An event, and the hub that logged it.
#[derive(Serialize)]
pub(super) struct MergedEvent {
    pub(super) hub: String,
    #[serde(flatten)]
    pub(super) event: HistoryEvent,
}

#[derive(Default)]
pub(super) struct MergedHistory {
    /// Oldest first.
    pub(super) events: Vec<MergedEvent>,
    pub(super) samples: Vec<HubSample>,
    /// The hubs that lack samples of the period.
    pub(super) load_warnings: Vec<String>,
    /// The hubs that no longer have the whole period.
    pub(super) warnings: Vec<String>,
    /// The hubs that did not answer.
    pub(super) errors: Vec<anyhow::Error>,
}

pub(super) fn print_history(arguments: &HistoryArguments) -> anyhow::Result<ExitCode> {
    let period = arguments.since..=arguments.until.unwrap_or(u64::MAX);
    ensure!(!period.is_empty(), "--until is before --since");
    let config = OperatorConfig::load(&arguments.config)?;
    let (sampler, shop);
    if arguments.remote.is_empty() {
        sampler = Sampler::for_fleet(&config, None)?;
        shop = &sampler.fleet.find_inventory_shop(&arguments.shop)?.name;
    } else {
        let targets = arguments.remote.iter().cloned().map(Target::Remote).collect();
        let token = config.metrics_token_file.as_deref().map(read_token).transpose()?;
        (sampler, shop) = (Sampler { targets, token, ..Sampler::default() }, &arguments.shop);
    }
    let MergedHistory { events, samples, load_warnings, warnings, errors } =
        fetch_history(&sampler, shop, &period);
    let build_row = |MergedEvent { hub, event }: &MergedEvent| {
        [format_time(event.unix_ms), hub.clone(), event.message.clone(), format_fields(event)]
    };
    match arguments.json {
        true if arguments.load => print_line(encode_load(&samples))?,
        false if arguments.load => print_line(format_load(&samples))?,
        true => print_line(serde_json::to_string(&events)?)?,
        false => {
            let events = combine_moves(events);
            print_line(format_table("TIME (UTC)|HUB|EVENT|DETAILS", events.iter().map(build_row)))?
        }
    }
    let warnings = if arguments.load { load_warnings } else { warnings };
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    errors.iter().for_each(|error| eprintln!("error: {error:#}"));
    Ok(ExitCode::from(
        u8::from(!errors.is_empty()) + u8::from(errors.len() == sampler.targets.len()),
    ))
}

/// `period` is in Unix milliseconds.
pub(super) fn fetch_history(
    sampler: &Sampler,
    shop: &str,
    period: &RangeInclusive<u64>,
) -> MergedHistory {
    let mut merged = MergedHistory::default();
    let mut events = Vec::new();
    let extended = period.start().saturating_sub(MAX_OFFLINE_DELAY_MS)..=*period.end();
    for result in
        sampler.query_hubs(|address, token| fetch_shop_history(address, token, shop, &extended))
    {
        match result {
            Ok(history) => {
                let hub = history.hub;
                merged.warnings.extend(
                    history.complete_from_ms.filter(|time| time > period.start()).map(|time| {
                        format!("the events of {hub} are incomplete before {}", format_time(time))
                    }),
                );
                merged.load_warnings.extend(match &history.load {
                    None => Some(format!("{hub} records no load until it is upgraded")),
                    Some(load) => {
                        load.complete_from_ms.filter(|time| time > period.start()).map(|time| {
                            format!("the load at {hub} is incomplete before {}", format_time(time))
                        })
                    }
                });
                let samples = history.load.into_iter().flat_map(|load| load.samples);
                let samples = samples.filter(|it| it.get_end_ms() >= *period.start());
                merged.samples.extend(samples.map(|sample| (hub.clone(), sample)));
                let attach_hub = |event| MergedEvent { hub: hub.clone(), event };
                events.extend(history.events.into_iter().map(attach_hub));
            }
            Err(error) => merged.errors.push(error),
        }
    }
    let mut events = merge_events(events);
    remove_false_outages(&mut events);
    if !merged.errors.is_empty() {
        mark_unconfirmed_outages(&mut events);
    }
    events.iter_mut().for_each(|it| drop(it.event.fields.remove("attach_counter")));
    events.retain(|it| period.contains(&it.event.unix_ms));
    merged.samples.sort_by_key(|(_, sample)| sample.unix_ms);
    events.extend(list_full_events(&merged.samples).into_iter().filter(|it| {
        let duration_s = it.event.fields["duration_s"].as_u64().unwrap_or_default();
        it.event.unix_ms <= *period.end() && it.event.unix_ms + duration_s * 1000 >= *period.start()
    }));
    events.sort_by_key(|it| it.event.unix_ms);
    MergedHistory { events, ..merged }
}

/// A hub worker that a shop has left without notice logs it as offline. This drops such an event if
/// the shop has a later attachment. An upgrade raises the counter without an event, events can be
/// lost, and a restart resets the counter.
fn remove_false_outages(events: &mut Vec<MergedEvent>) {
    let (mut latest, mut restarted_ms) = (None, None);
    events.retain(|MergedEvent { hub, event }| {
        let Some(counter) = event.fields.get("attach_counter") else { return true };
        let counter = counter.as_u64();
        if let Some(hub) = event.fields.get("hub") {
            latest = Some((hub.clone(), counter));
            restarted_ms = (counter == Some(0)).then_some(event.unix_ms).or(restarted_ms);
            return true;
        }
        let has_restarted =
            restarted_ms.is_some_and(|it| event.unix_ms - it <= MAX_OFFLINE_DELAY_MS);
        let is_superseded =
            |(latest_hub, latest_counter): &(Value, _)| match latest_hub == hub.as_str() {
                true => counter < *latest_counter,
                false => counter <= *latest_counter || has_restarted,
            };
        !(is_offline(event) && latest.as_ref().is_some_and(is_superseded))
    });
}

/// The shop may have moved to a hub that did not answer. This makes each `offline` event `unknown`,
/// unless the counter of the shop's next event excludes an attachment in between.
fn mark_unconfirmed_outages(events: &mut [MergedEvent]) {
    let mut counter_before_next = None;
    for MergedEvent { event, .. } in events.iter_mut().rev() {
        let counter = event.fields.get("attach_counter").and_then(Value::as_u64);
        if !is_offline(event) {
            let step = u64::from(event.fields.contains_key("hub"));
            counter_before_next = counter.map_or(counter_before_next, |it| it.checked_sub(step));
        } else if counter.is_none() || counter != counter_before_next {
            let cause = "does not reach this hub, and may be on one that did not answer";
            event.fields.insert("health".into(), "unknown".into());
            event.fields.insert("cause".into(), cause.into());
        }
    }
}

fn is_offline(event: &HistoryEvent) -> bool {
    event.fields.get("health").is_some_and(|health| health == "offline")
}

/// Sorts `events` by time, and drops those that two hubs have logged.
fn merge_events(mut events: Vec<MergedEvent>) -> Vec<MergedEvent> {
    events.sort_by_key(|it| it.event.unix_ms);
    let mut merged: Vec<MergedEvent> = Vec::new();
    for next in events {
        let MergedEvent { hub, event } = &next;
        let is_recent =
            |it: &&MergedEvent| event.unix_ms - it.event.unix_ms <= MAX_REPEAT_OFFSET_MS;
        let is_repeated = merged.iter().rev().take_while(is_recent).any(|it| {
            it.hub != *hub
                && (&it.event.message, &it.event.fields) == (&event.message, &event.fields)
        });
        merged.extend((!is_repeated).then_some(next));
    }
    merged
}

/// A shop logs a move for each class and connector. This combines those that follow each other between
/// the same uplinks into the first, which then lists all their classes and connectors.
pub(super) fn combine_moves(events: Vec<MergedEvent>) -> Vec<MergedEvent> {
    let mut combined: Vec<MergedEvent> = Vec::new();
    for next in events {
        let HistoryEvent { unix_ms, message, fields } = &next.event;
        let recent = combined.iter_mut().rev().map(|it| &mut it.event);
        let mut recent = recent.take_while(|it| unix_ms - it.unix_ms <= MAX_REPEAT_OFFSET_MS);
        let first = recent.find(|it| message == "traffic moved" && it.message == *message);
        let first = first.filter(|it| {
            ["from", "to"].iter().all(|&name| it.fields.get(name) == fields.get(name))
        });
        let Some(first) = first else {
            combined.push(next);
            continue;
        };
        for name in ["class", "connector"] {
            if let (Some(Value::String(list)), Some(Value::String(item))) =
                (first.fields.get_mut(name), fields.get(name))
                && list.split(',').all(|known| known != item)
            {
                *list = format!("{list},{item}");
            }
        }
    }
    combined
}

/// Strings with spaces or control characters are quoted and escaped, since shops write some of them.
pub(super) fn format_fields(event: &HistoryEvent) -> String {
    let fields = event.fields.iter().filter(|(_, value)| value.as_str() != Some(""));
    let fields = fields.map(|(name, value)| match value {
        Value::String(text) if text.chars().all(|it| it.is_ascii_graphic()) => {
            format!("{name}={text}")
        }
        Value::String(text) => format!("{name}={text:?}"),
        value => format!("{name}={value}"),
    });
    join_items(fields, " ")
}

pub(super) fn format_time(unix_ms: u64) -> String {
    let time = humantime::format_rfc3339_millis(UNIX_EPOCH + Duration::from_millis(unix_ms));
    time.to_string().replace('T', " ").replace('Z', "")
}

/// Returns Unix milliseconds.
pub(super) fn parse_time(text: &str) -> anyhow::Result<u64> {
    let mut times = ["", ":00", " 00:00:00"].into_iter().map(|rest| format!("{text}{rest}"));
    let time = times.find_map(|text| humantime::parse_rfc3339_weak(&text).ok());
    let time =
        time.or_else(|| SystemTime::now().checked_sub(crate::duration::parse_duration(text).ok()?));
    let time =
        time.context("expected a time in UTC such as \"2027-01-08 18:00\", or an age such as 2h")?;
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_have_optional_parts_and_no_other_zone() {
        for text in ["1970-01-02", "1970-01-02 00:00", "1970-01-02T00:00:00Z"] {
            assert_eq!(parse_time(text).unwrap(), 86_400_000, "{text}");
        }
        assert!(parse_time("1970-01-02T00:00:00+01:00").is_err() && parse_time("18:00").is_err());
    }

    #[test]
    fn outage_is_dropped_only_after_a_later_attachment() {
        let is_kept = |latest_counter: u32, hub: &str, counter: u32| {
            let events = [
                serde_json::json!({ "hub": "a", "attach_counter": latest_counter }),
                serde_json::json!({ "health": "offline", "attach_counter": counter }),
            ];
            let mut events = Vec::from(events.map(|fields| {
                let fields = serde_json::from_value(fields).unwrap();
                let event = HistoryEvent { unix_ms: 0, message: String::new(), fields };
                MergedEvent { hub: hub.into(), event }
            }));
            remove_false_outages(&mut events);
            events.len() == 2
        };
        assert!(is_kept(3, "a", 3) && is_kept(0, "a", 1) && is_kept(3, "b", 4));
        assert!(!is_kept(3, "a", 1) && !is_kept(3, "b", 2) && !is_kept(0, "b", 5));
    }

    #[test]
    fn outage_is_unknown_unless_the_next_event_excludes_another_attachment() {
        for (next, expected) in [
            (serde_json::json!({}), "unknown"),
            (serde_json::json!({ "health": "healthy", "attach_counter": 3 }), "offline"),
            (serde_json::json!({ "health": "healthy", "attach_counter": 5 }), "unknown"),
            (serde_json::json!({ "hub": "a", "attach_counter": 4 }), "offline"),
            (serde_json::json!({ "hub": "a", "attach_counter": 5 }), "unknown"),
            (serde_json::json!({ "hub": "a", "attach_counter": 0 }), "unknown"),
        ] {
            let outage = serde_json::json!({ "health": "offline", "attach_counter": 3 });
            let mut events = [outage, next.clone()].map(|fields| {
                let fields = serde_json::from_value(fields).unwrap();
                let event = HistoryEvent { unix_ms: 0, message: String::new(), fields };
                MergedEvent { hub: "a".into(), event }
            });
            mark_unconfirmed_outages(&mut events);
            assert_eq!(events[0].event.fields["health"], expected, "next = {next}");
        }
    }

    #[test]
    fn one_change_of_uplink_is_one_line() {
        let mut events = Vec::new();
        for (unix_ms, from, to) in
            [(0, "fiber", "lte"), (144, "lte", "fiber"), (900, "fiber", "lte")]
        {
            for (connector, class) in
                [("a", "payment"), ("a", "voice"), ("b", "payment"), ("b", "voice")]
            {
                let fields = serde_json::json!({ "class": class, "connector": connector, "from": from, "to": to });
                let fields = serde_json::from_value(fields).unwrap();
                let event = HistoryEvent { unix_ms, message: "traffic moved".into(), fields };
                events.push(MergedEvent { hub: "hub".into(), event });
            }
        }
        let lines: Vec<_> =
            combine_moves(events).iter().map(|it| format_fields(&it.event)).collect();
        let expected = ["from=fiber to=lte", "from=lte to=fiber", "from=fiber to=lte"];
        assert_eq!(lines, expected.map(|it| format!("class=payment,voice connector=a,b {it}")));
    }

    #[test]
    fn only_repeats_at_another_hub_are_dropped() {
        let events = [("b", 9000), ("a", 1000), ("b", 1200), ("a", 1500)].map(|(hub, unix_ms)| {
            let event = HistoryEvent { unix_ms, message: "m".into(), fields: Default::default() };
            MergedEvent { hub: hub.into(), event }
        });
        let times: Vec<_> = merge_events(events.into()).iter().map(|it| it.event.unix_ms).collect();
        assert_eq!(times, [1000, 1500, 9000]);
    }
}
