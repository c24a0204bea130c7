//! Invariants 1 and 2: reliable flows.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use nestgate_wire::{FlowTuple, Role, Transport};

use super::Findings;
use crate::check::{ShopHistory, StreamHistory};
use crate::history::Host;
use crate::scenario::Direction;
use crate::workload::encode_stream_identity;

/// An end of stream may still be in flight at the drain's deadline if its flow was active within this
/// many seconds before. It covers several round trips over a satellite.
const END_OF_STREAM_TIMEOUT_S: f64 = 3.0;

/// Compares the two ends of every connection.
pub(super) fn check_streams(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let deadline = shop.run.plan.get_drain_deadline().as_secs_f64();
    for (position, (plan, flow)) in shop.flows.iter().enumerate() {
        for (number, connection) in &flow.connections {
            let describe = || format!("{} connection {number}", shop.describe_flow(position));
            findings.connection_count += connection.accept_count as u64;
            if connection.accept_count > 1 {
                let time = connection.streams.iter().find_map(|s| s.opened_at).unwrap_or(0.0);
                let detail =
                    format!("{} was accepted {} times", describe(), connection.accept_count);
                findings.add_violation(1, time, detail);
                continue;
            }
            let series = connection.streams.iter().flat_map(|s| [&s.written, &s.read]);
            let call_ends = series.filter_map(|series| Some(series.0.last()?.0.end));
            let active_until = call_ends.fold(plan.stop.as_secs_f64(), f64::max);
            let is_end_due = active_until + END_OF_STREAM_TIMEOUT_S <= deadline;
            for direction in Direction::ALL {
                let stream = &connection.streams[direction as usize];
                let reverse = &connection.streams[direction.reverse() as usize];
                if let Some((invariant, cause)) = find_violation(stream, reverse, is_end_due) {
                    let last_call = stream.read.0.last().or(stream.written.0.last());
                    let time = last_call.map_or(0.0, |(interval, _)| interval.end);
                    let detail = format!("{} {}: {cause}", describe(), direction.as_str());
                    findings.add_violation(invariant, time, detail);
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

/// Returns the number of an invariant that `stream` violates, and the cause.
fn find_violation(
    stream: &StreamHistory,
    reverse: &StreamHistory,
    is_end_due: bool,
) -> Option<(usize, String)> {
    let (written, read) = (stream.written.get_total(), stream.read.get_total());
    // A sender that has closed its socket cannot get an error, so the receiver's error counts.
    let has_sender_closed = stream.is_write_finished && reverse.is_read_finished;
    let has_error = stream.sender_failed_at.is_some()
        || (has_sender_closed && stream.receiver_failed_at.is_some());
    let is_receiver_waiting = !stream.is_read_finished && stream.get_failure_time().is_none();
    if let Some(offset) = stream.corrupted_offset {
        Some((1, format!("the byte at offset {offset} differs from the sent byte")))
    } else if read > written {
        Some((1, format!("{read} bytes were read, but only {written} were written")))
    } else if stream.is_read_finished && (read < written || !stream.is_write_finished) {
        let state = if stream.is_write_finished { "finished" } else { "unfinished" };
        Some((1, format!("end of stream after {read} bytes of a {state} stream of {written}")))
    } else if read < written && !has_error {
        Some((2, format!("{read} of {written} accepted bytes were delivered, with no error")))
    } else if is_end_due && stream.is_write_finished && is_receiver_waiting {
        Some((2, format!("neither the end of stream nor an error followed {read} bytes")))
    } else {
        None
    }
}

/// Compares the offsets that gateways acknowledged with what applications read. Connections that
/// reused a port are compared in sum.
pub(super) fn check_flow_log(shop: &ShopHistory<'_>, findings: &mut Findings) {
    let mut read_bytes = BTreeMap::<_, u64>::new();
    for connection in shop.flows.iter().flat_map(|(_, flow)| flow.connections.values()) {
        let Some(tuple) = connection.tuple else { continue };
        for direction in Direction::ALL {
            let total = connection.streams[direction as usize].read.get_total();
            *read_bytes.entry((get_key(&tuple), direction)).or_default() += total;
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
        if acknowledged > read {
            let time = flows.values().map(|&(_, time)| time).fold(0.0, f64::max);
            let detail = format!(
                "{} port {} to {}, {}: the {role}'s flow log has {acknowledged} bytes \
                 acknowledged, but the application received {read}",
                shop.plan.name,
                key.0,
                key.1,
                direction.as_str()
            );
            findings.add_violation(2, time, detail);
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
