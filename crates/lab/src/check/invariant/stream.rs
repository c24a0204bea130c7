//! Invariants 1 and 2: reliable flows.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nestgate_wire::{FlowTuple, Role, Timestamp, Transport};

use super::Findings;
use crate::history::Host;
use crate::run_history::{ShopHistory, StreamHistory, to_timestamp};
use crate::scenario::Direction;
use crate::workload::encode_stream_identity;

/// An end of stream may still be in flight at the drain's deadline if its flow was active within this
/// many seconds before. It covers several round trips over a satellite.
const END_OF_STREAM_TIMEOUT_S: f64 = 3.0;

/// The names of the two ways in which invariant 2 fails: data never arrives, or arrives after `drain_s`.
pub(super) const LOST_BYTES: &str = "lost_bytes";
pub(super) const LATE_BYTES: &str = "late_bytes";

enum Failure {
    /// The received bytes are no prefix of the sent ones.
    Corrupted,
    /// Data had not arrived when the run ended.
    Undelivered,
    /// Data, or the error that excuses it, arrived after the drain's deadline.
    Late,
}

/// Compares the two ends of every connection.
pub(super) fn check_streams(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let deadline = shop.run.plan.get_drain_deadline().as_secs_f64();
    let undelivered_name = if was_interrupted(shop) { LATE_BYTES } else { LOST_BYTES };
    for (position, (plan, flow)) in shop.flows.iter().enumerate() {
        for (number, connection) in &flow.connections {
            let describe = || format!("{} connection {number}", shop.describe_flow(position));
            if plan.traffic.routed.is_none() {
                findings.connection_count += connection.accept_count as u64;
            }
            if connection.accept_count > 1 {
                let time = connection.streams.iter().find_map(|s| s.opened_at).unwrap_or(0.0);
                let detail =
                    format!("{} was accepted {} times", describe(), connection.accept_count);
                findings.add_violation(1, time, detail);
                continue;
            }
            let series = connection.streams.iter().flat_map(|s| [&s.written, &s.read]);
            let call_ends = series.filter_map(|series| {
                Some(series.0.iter().rfind(|(calls, _)| calls.start <= deadline)?.0.end)
            });
            let active_until = call_ends.fold(plan.stop.as_secs_f64(), f64::max);
            let is_end_due = active_until + END_OF_STREAM_TIMEOUT_S <= deadline;
            for direction in Direction::ALL {
                let stream = &connection.streams[direction as usize];
                let reverse = &connection.streams[direction.reverse() as usize];
                if let Some((failure, cause)) =
                    find_violation(stream, reverse, deadline, is_end_due)
                {
                    let last_call = stream.read.0.last().or(stream.written.0.last());
                    let time = last_call.map_or(0.0, |(interval, _)| interval.end);
                    let detail = format!("{} {}: {cause}", describe(), direction.as_str());
                    match failure {
                        Failure::Corrupted => findings.add_violation(1, time, detail),
                        Failure::Undelivered => {
                            findings.add_named_violation(2, undelivered_name, time, &detail)
                        }
                        Failure::Late => findings.add_named_violation(2, LATE_BYTES, time, &detail),
                    }
                }
            }
        }
        let mut seen_payments = flow.seen_payments.clone();
        seen_payments.sort_unstable();
        for pair in seen_payments.windows(2).filter(|pair| pair[0] == pair[1]) {
            let detail =
                format!("{}: payment {} was seen twice", shop.describe_flow(position), pair[0]);
            let payment = flow.payments.get(pair[0] as usize);
            findings.add_violation(1, payment.map_or(0.0, |p| p.arrival.as_secs_f64()), detail);
        }
    }
}

/// Whether the shop's bytes were still arriving, or CPU time was still short, when the run reached its
/// longest extension.
fn was_interrupted(shop: &ShopHistory<'_>) -> bool {
    let connections = shop.flows.iter().flat_map(|(_, flow)| flow.connections.values());
    let streams = connections.flat_map(|connection| &connection.streams);
    let last_read_time =
        streams.filter_map(|stream| Some(stream.read.0.last()?.0.end)).fold(0.0, f64::max);
    let plan = &shop.run.plan;
    let last_active_time = last_read_time.max(shop.run.cpu_shortage_at);
    plan.get_run_end(to_timestamp(last_active_time)) == plan.get_run_end(Timestamp::MAX)
}

/// Returns how `stream` violates an invariant, and the cause. An error excuses missing bytes only if
/// it came by the drain's `deadline`.
fn find_violation(
    stream: &StreamHistory,
    reverse: &StreamHistory,
    deadline: f64,
    is_end_due: bool,
) -> Option<(Failure, String)> {
    let (written, read) = (stream.written.get_total(), stream.read.get_total());
    // A sender that has closed its socket cannot get an error, so the receiver's error counts.
    let has_sender_closed = stream.is_write_finished && reverse.is_read_finished;
    let error_times =
        [stream.sender_failed_at, stream.receiver_failed_at.filter(|_| has_sender_closed)];
    let error_time = error_times.into_iter().flatten().reduce(f64::min);
    let has_timely_error = error_time.is_some_and(|time| time <= deadline);
    let timely_bytes = stream.read.get_total_at(deadline) as u64;
    let end_times = [
        stream.is_read_finished.then_some(stream.read_finished_at),
        stream.sender_failed_at,
        stream.receiver_failed_at,
    ];
    let end_time = end_times.into_iter().flatten().reduce(f64::min);
    let needs_end = is_end_due && stream.is_write_finished;
    Some(if let Some(offset) = stream.corrupted_offset {
        (Failure::Corrupted, format!("the byte at offset {offset} differs from the sent byte"))
    } else if read > written {
        (Failure::Corrupted, format!("{read} bytes were read, but only {written} were written"))
    } else if stream.is_read_finished && (read < written || !stream.is_write_finished) {
        let state = if stream.is_write_finished { "finished" } else { "unfinished" };
        (
            Failure::Corrupted,
            format!("end of stream after {read} bytes of a {state} stream of {written}"),
        )
    } else if read < written && error_time.is_none() {
        (
            Failure::Undelivered,
            format!("{read} of {written} accepted bytes were delivered, with no error"),
        )
    } else if needs_end && end_time.is_none() {
        (
            Failure::Undelivered,
            format!("neither the end of stream nor an error followed {read} bytes"),
        )
    } else if timely_bytes < written && !has_timely_error {
        (
            Failure::Late,
            format!(
                "{timely_bytes} of {written} accepted bytes were delivered within drain_s, and {read} in all"
            ),
        )
    } else if needs_end && end_time.is_some_and(|time| time > deadline) {
        (
            Failure::Late,
            format!("the end of stream or an error followed {read} bytes only after drain_s"),
        )
    } else {
        return None;
    })
}

/// Compares the offsets that gateways acknowledged with what applications read. Connections that
/// reused a port are compared in sum.
pub(super) fn check_flow_log(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let deadline = shop.run.plan.get_drain_deadline().as_secs_f64();
    let mut read_bytes = BTreeMap::<_, u64>::new();
    // An error excuses late accepted bytes, but not late acknowledged ones.
    let mut excused_late_bytes = BTreeMap::<_, u64>::new();
    for connection in shop.flows.iter().flat_map(|(_, flow)| flow.connections.values()) {
        let Some(tuple) = connection.tuple else { continue };
        for direction in Direction::ALL {
            let total = connection.streams[direction as usize].read.get_total();
            *read_bytes.entry((get_key(&tuple), direction)).or_default() += total;
            if connection.get_failure_time().is_some_and(|time| time <= deadline) {
                let timely =
                    connection.streams[direction as usize].read.get_total_at(deadline) as u64;
                *excused_late_bytes.entry((get_key(&tuple), direction)).or_default() +=
                    total - timely;
            }
        }
    }

    let mut claims = BTreeMap::<_, BTreeMap<_, (u64, f64)>>::new();
    for (time, gateway, record) in &shop.flow_log {
        if record.transport != Transport::Tcp {
            continue;
        }
        findings.flow_log_line_count += 1;
        let outbound = if gateway.role == Role::Shop { Direction::Up } else { Direction::Down };
        for (direction, bytes) in
            [(outbound, record.acknowledged_bytes), (outbound.reverse(), record.delivered_bytes)]
        {
            let flows =
                claims.entry((get_key(&record.tuple), direction, gateway.role)).or_default();
            let claim = flows.entry((gateway.index, record.flow)).or_default();
            if bytes > claim.0 {
                *claim = (bytes, *time);
            }
        }
    }

    add_incomplete_headers(shop, &mut read_bytes);
    for ((key, direction, role), flows) in claims {
        let acknowledged: u64 = flows.values().map(|&(bytes, _)| bytes).sum();
        let read = read_bytes.get(&(key, direction)).copied().unwrap_or(0);
        let timely = read - excused_late_bytes.get(&(key, direction)).unwrap_or(&0);
        if acknowledged > timely {
            let time = flows.values().map(|&(_, time)| time).fold(0.0, f64::max);
            let detail = format!(
                "{} port {} to {}, {}: the {role}'s flow log has {acknowledged} bytes \
                 acknowledged, but the application received {read}, {timely} of them within drain_s",
                shop.plan.name,
                key.0,
                key.1,
                direction.as_str()
            );
            let name = if acknowledged > read { LOST_BYTES } else { LATE_BYTES };
            findings.add_named_violation(2, name, time, &detail);
        }
    }
}

/// Credits each connection that was never identified with the longest incomplete header that its
/// accepting side read, if those bytes are the start of its own header.
fn add_incomplete_headers(
    shop: &ShopHistory<'_>,
    read_bytes: &mut BTreeMap<((u16, SocketAddr), Direction), u64>,
) {
    for (flow_index, (_, flow)) in shop.plan.flows.clone().zip(&shop.flows) {
        for (&number, connection) in &flow.connections {
            let Some(tuple) = connection.tuple.filter(|_| connection.accept_count == 0) else {
                continue;
            };
            let identity = encode_stream_identity(flow_index, number);
            for (direction, stream) in Direction::ALL.into_iter().zip(&connection.streams) {
                let matching = shop.run.incomplete_headers.iter().filter(|(host, bytes)| {
                    let is_receiver = match *host {
                        Host::Shop(index) => direction == Direction::Down && index == shop.index,
                        Host::Connector(_) => direction == Direction::Up,
                    };
                    is_receiver && bytes.iter().zip(&identity).all(|(a, b)| a == b)
                });
                let length = matching.map(|(_, bytes)| bytes.len() as u64).max().unwrap_or(0);
                *read_bytes.entry((get_key(&tuple), direction)).or_default() +=
                    length.min(stream.written.get_total());
            }
        }
    }
}

/// Omits the source IP address, which a static port forward does not pass on.
fn get_key(tuple: &FlowTuple) -> (u16, SocketAddr) {
    (tuple.source.port(), tuple.destination)
}
