//! The table that follows a failed check: its worst flow beside the links, the hub and the machines.

use std::ops::Range;

use nestgate_wire::Role;
use serde::Serialize;

use super::table::format_number;
use crate::history::{GatewayIndex, HubTraffic};
use crate::metric::WorstInterval;
use crate::run_history::{ShopHistory, Window, find_datagrams};

/// The table starts this many seconds before the worst interval, and ends this many after it.
const LEAD_S: f64 = 2.0;
const TRAIL_S: f64 = 0.5;
/// A row covers as many bins of hub traffic as this limit requires.
const MAX_ROW_COUNT: f64 = 24.0;

/// The worst flow of a failed check over time.
#[derive(Debug, Serialize)]
pub struct FlowTimeline {
    /// The flow, its direction, and what made it the worst.
    pub title: String,
    /// The name of each column, with its unit.
    pub columns: Vec<String>,
    /// One value per column; `None` where there is no sample.
    pub rows: Vec<Vec<Option<f64>>>,
}

impl FlowTimeline {
    pub(crate) fn new(shop: &ShopHistory<'_>, worst: &WorstInterval) -> Self {
        let warmup_s = shop.run.plan.scenario.run.warmup_s;
        let bin_s = HubTraffic::BIN_NANOS as f64 / 1e9;
        let start = ((worst.interval.start - LEAD_S).max(0.0) / bin_s).floor() * bin_s;
        let length = worst.interval.end + TRAIL_S - start;
        let step = (length / bin_s / MAX_ROW_COUNT).ceil() * bin_s;
        let rows = (0..(length / step).ceil() as usize).map(|index| {
            list_cells(
                shop,
                worst,
                &(start + index as f64 * step..start + (index + 1) as f64 * step),
            )
        });
        let rows = Vec::from_iter(rows);
        Self {
            title: format!(
                "{}, {}: {} {} from {:.2} s",
                shop.describe_flow(worst.position),
                worst.direction.as_str(),
                format_number(worst.severity),
                worst.criterion,
                worst.interval.start - warmup_s
            ),
            columns: rows[0].iter().map(|(name, _)| name.clone()).collect(),
            rows: rows.iter().map(|row| row.iter().map(|&(_, value)| value).collect()).collect(),
        }
    }

    /// Returns the header and the rows as text.
    pub(super) fn format_cells(&self) -> Vec<Vec<String>> {
        let format_value = |value: &Option<f64>| value.map_or("-".to_owned(), |v| v.to_string());
        let rows = self.rows.iter().map(|row| row.iter().map(format_value).collect());
        [self.columns.clone()].into_iter().chain(rows).collect()
    }
}

/// Lists the name and the value of each column during `interval`.
fn list_cells(
    shop: &ShopHistory<'_>,
    worst: &WorstInterval,
    interval: &Range<f64>,
) -> Vec<(String, Option<f64>)> {
    let (run, direction) = (shop.run, worst.direction as usize);
    let to_kbit = |bytes: f64| bytes * 8e-3 / (interval.end - interval.start);
    let time_s = interval.start - run.plan.scenario.run.warmup_s;
    let mut cells = vec![("time_s".to_owned(), Some((time_s * 100.0).round() / 100.0))];
    let mut add_cell = |name: &str, value: Option<f64>| {
        cells.push((name.to_owned(), value.map(|value| value.round() + 0.0)))
    };
    let window = Window::new(interval.clone());
    let flow = &shop.flows[worst.position].1;
    add_cell("flow_kbit", Some(to_kbit(flow.sum_payload(direction, &window))));
    if !flow.datagrams[direction].is_empty() {
        let delays =
            find_datagrams(&flow.datagrams[direction], interval).iter().filter_map(|d| d.delay);
        add_cell("delay_ms", delays.reduce(f64::max).map(|delay| delay * 1e3));
    }
    let shop_bytes = shop.flows.iter().map(|(_, flow)| flow.sum_payload(direction, &window)).sum();
    add_cell("shop_kbit", Some(to_kbit(shop_bytes)));
    for (uplink, links) in &shop.uplinks {
        let (name, link) = (&uplink.profile_name, &links[direction]);
        let bytes = link.sum_interval(interval, |bin| bin.departed_bytes);
        add_cell(&format!("{name}_kbit"), Some(to_kbit(bytes)));
        add_cell("queue_ms", link.get_queue_p99_ms(interval));
    }
    let create_gateway = |role, index| GatewayIndex { role, index };
    let own = create_gateway(Role::Shop, shop.index);
    let hub = shop.find_busiest_hub(interval).map(|index| create_gateway(Role::Hub, index));
    let connector = shop.find_connector(interval.end).map(|i| create_gateway(Role::Connector, i));
    add_cell("hub", hub.map(|hub| hub.index as f64));
    add_cell("connector", connector.map(|connector| connector.index as f64));
    for (role, gateway) in [(Role::Shop, Some(own)), (Role::Hub, hub), (Role::Connector, connector)]
    {
        let pause_ms = gateway.map(|gateway| run.get_longest_pause_ms(gateway, interval));
        add_cell(&format!("{role}_pause_ms"), pause_ms);
    }
    for (name, peer) in [("access_delay_ms", Some(own)), ("leg_delay_ms", connector)] {
        add_cell(name, hub.zip(peer).map(|ends| run.get_longest_delay_ms(ends.into(), interval)));
    }
    cells
}
