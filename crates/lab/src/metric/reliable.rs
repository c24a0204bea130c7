//! Metrics of payments and byte streams.

use std::ops::Range;

use nestgate_wire::Class;

use super::{Measurement, Selection};
use crate::history::PaymentRecord;
use crate::run_history::{FlowHistory, StreamHistory};
use crate::scenario::{FlowPlan, Service};
use crate::workload::get_data_direction;

pub(super) fn measure_payment_delay(selection: &Selection<'_>) -> Option<Measurement> {
    list_payments(selection).next()?;
    let delays = list_payments(selection).filter_map(|payment| {
        let mut response_time = (payment.completion? - payment.arrival).as_secs_f64();
        if selection.check.settled {
            // A payment that began before the pause cannot be answered during it. The recovery counts.
            let interval = payment.arrival.as_secs_f64()..payment.completion?.as_secs_f64();
            response_time -= selection.shop.get_connector_pause_time(interval);
        }
        let base_rtt = selection.shop.get_best_rtt(Class::Payment, payment.arrival.as_secs_f64());
        let unavoidable =
            f64::from(payment.server_micros) / 1e6 + f64::from(payment.round_trip_count) * base_rtt;
        Some(((response_time - unavoidable) * 1e3) as f32)
    });
    Some(Measurement::PaymentDelays(delays.collect()))
}

pub(super) fn measure_failed_payments(selection: &Selection<'_>) -> Option<Measurement> {
    list_payments(selection).next()?;
    let failed = list_payments(selection).filter(|payment| payment.completion.is_none());
    Some(Measurement::Sum(failed.count() as f64))
}

pub(super) fn measure_resets(selection: &Selection<'_>) -> Option<Measurement> {
    let mut connections =
        selection.list_flows().flat_map(|(_, flow)| flow.connections.values()).peekable();
    connections.peek()?;
    let failure_times = connections.filter_map(|connection| connection.get_failure_time());
    Some(Measurement::Sum(
        failure_times.filter(|&time| selection.window.contains(time)).count() as f64
    ))
}

/// The mean time from `connect` until the receiver has read the end of a bulk file.
pub(super) fn measure_completion_time(selection: &Selection<'_>) -> Option<Measurement> {
    let mut total_time = 0.0;
    let mut file_count = 0;
    for (plan, flow) in selection.list_flows().filter(|(plan, _)| plan.class == Class::Bulk) {
        let direction = get_data_direction(plan)? as usize;
        let is_selected = selection.list_directions().any(|selected| selected == direction);
        for connection in flow.connections.values().filter(|_| is_selected) {
            let opened_at = connection.streams.iter().find_map(|stream| stream.opened_at);
            let Some(opened_at) = opened_at.filter(|&time| selection.window.contains(time)) else {
                continue;
            };
            let stream = &connection.streams[direction];
            total_time += if stream.is_read_finished {
                stream.read_finished_at - opened_at
            } else {
                f64::INFINITY
            };
            file_count += 1;
        }
    }
    (file_count > 0).then(|| Measurement::Ratio(total_time * 1e3, f64::from(file_count)))
}

pub(super) fn measure_backlog(selection: &Selection<'_>) -> Option<Measurement> {
    let flows = selection.list_flows().filter(|(plan, _)| plan.service == Service::Reliable);
    let streams =
        flows.flat_map(|(_, flow)| selection.list_directions().flat_map(|d| flow.list_streams(d)));
    let backlogs = streams.map(|stream| {
        let window_starts = selection.window.get_intervals().iter().map(|interval| interval.start);
        let write_ends = stream.written.0.iter().map(|(calls, _)| calls.end);
        let times = write_ends.filter(|&time| selection.window.contains(time)).chain(window_starts);
        times.map(|time| get_backlog(stream, time) / 1e3).fold(0.0, f64::max)
    });
    backlogs.reduce(f64::max).map(Measurement::Max)
}

/// The bytes that were accepted and not delivered at `time`. An error ends the backlog.
pub(super) fn get_backlog(stream: &StreamHistory, time: f64) -> f64 {
    if stream.get_failure_time().is_some_and(|failure_time| failure_time < time) {
        return 0.0;
    }
    (stream.written.get_total_at(time) - stream.read.get_total_at(time)).max(0.0)
}

/// Reports each time that bytes were outstanding and the receiver read nothing.
pub(super) fn find_stalls(
    plan: &FlowPlan,
    flow: &FlowHistory,
    direction: usize,
    add_stall: &mut impl FnMut(Range<f64>),
) {
    // A camera or a file source still has data after an error, so its stall continues on the next
    // connection. An error ends a payment, and so its stall.
    let survives_errors = get_data_direction(plan).is_some_and(|d| d as usize == direction);
    let mut stall_start = None;
    for stream in flow.list_streams(direction) {
        stall_start = stall_start.or(stream.opened_at);
        let (mut previous_end, mut offset) = (0.0_f64, 0);
        let get_start = |offset, previous_end: f64| {
            stream.written.find_time_after(offset).map(|time| time.max(previous_end))
        };
        for (calls, total) in &stream.read.0 {
            if let Some(start) = stall_start.take().or(get_start(offset, previous_end)) {
                add_stall(start..calls.start);
            }
            previous_end = calls.end;
            offset = *total;
        }
        stall_start = stall_start.or(get_start(offset, previous_end));
        match stream.get_failure_time() {
            Some(time) if survives_errors => stall_start = stall_start.or(Some(time)),
            failure_time => {
                let stall =
                    stall_start.take().map(|start| start..failure_time.unwrap_or(f64::INFINITY));
                stall.into_iter().for_each(&mut *add_stall);
            }
        }
    }
    if let Some(start) = stall_start.filter(|_| plan.traffic.once_kb.is_none()) {
        add_stall(start..plan.stop.as_secs_f64());
    }
}

fn list_payments<'a>(selection: &'a Selection<'_>) -> impl Iterator<Item = &'a PaymentRecord> {
    let payments = selection.list_flows().flat_map(|(_, flow)| &flow.payments);
    payments.filter(|payment| selection.window.contains(payment.arrival.as_secs_f64()))
}
