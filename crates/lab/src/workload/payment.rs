//! Payments: request and response, one outstanding per flow.
//!
//! Payments are numbered in the order in which they start, and all sizes derive from the number.

use std::time::Duration;

use nestgate_wire::Timestamp;
use rand::rngs::Xoshiro256PlusPlus;

use super::connection::Connection;
use super::payload::StreamHeader;
use super::schedule::{RandomStream, create_rng, draw_payment_gap};
use super::{Context, Step};
use crate::history::{ApplicationEvent, PaymentRecord};
use crate::scenario::{ConnectionMode, FlowPlan, Plan, Range};

/// A waiting payment fails instead of starting this close to the drain's deadline, where its bytes
/// in flight would count as lost. It covers several round trips over a satellite.
const DRAIN_MARGIN: Duration = Duration::from_secs(3);

/// The till. It keeps its connection after a timeout, because only an error allows a new one.
pub(super) struct PaymentClient {
    pub(super) connection: Option<Connection>,
    /// The header of the next connection; its position is the number of the next payment.
    header: StreamHeader,
    exchange: Exchange,
    arrivals: Xoshiro256PlusPlus,
    /// The arrival of the first payment that has not started.
    next_arrival: Timestamp,
    outstanding: Option<PaymentRecord>,
    /// Whether the connection takes no further payment.
    is_closing: bool,
}

/// The server's end of one connection.
pub(super) struct PaymentServer {
    pub(super) connection: Connection,
    exchange: Option<Exchange>,
    /// When the response to a complete request is due.
    response_time: Option<Timestamp>,
}

/// One request and its response. A connection starts with its handshake exchanges.
#[derive(Clone, Copy, Default)]
struct Exchange {
    /// The exchange's index within its connection.
    index: usize,
    /// The payment's number; `None` for a handshake exchange.
    payment: Option<u64>,
    /// The stream offsets at which the request and the response end.
    request_end: u64,
    response_end: u64,
    server_time: Duration,
}

impl Exchange {
    /// Returns what precedes the first exchange. A persistent connection sends its stream header long
    /// before a request, so the server answers it with one byte: a shop would count it as a failed payment.
    fn create_opening(flow: &FlowPlan) -> Self {
        Self { response_end: is_persistent(flow).into(), ..Self::default() }
    }

    /// Returns the exchange with `index`, which follows `self`, of a connection with `header`.
    fn derive(&self, flow: &FlowPlan, header: &StreamHeader, index: usize) -> Self {
        let handshake = flow.traffic.handshake_bytes.as_deref().unwrap_or_default();
        let payment =
            index.checked_sub(handshake.len()).map(|count| header.position + count as u64);
        let mut rng = create_rng(flow.seed, RandomStream::Payment, payment.unwrap_or(0));
        let mut draw = |range: Option<Range>| range.map_or(0.0, |r| r.draw_uniform(&mut rng));
        let ([request_bytes, response_bytes], server_ms) = match handshake.get(index) {
            Some(sizes) => (sizes.map(f64::from), 0.0),
            None => (
                [draw(flow.traffic.request_bytes), draw(flow.traffic.response_bytes)],
                draw(flow.traffic.server_ms),
            ),
        };
        Self {
            index,
            payment,
            request_end: self.request_end + (request_bytes.round() as u64).max(1),
            response_end: self.response_end + (response_bytes.round() as u64).max(1),
            server_time: Duration::from_secs_f64(server_ms / 1e3),
        }
    }

    /// Returns the exchange after `self`, or the first if `self` is the opening.
    fn derive_next(&self, flow: &FlowPlan, header: &StreamHeader) -> Self {
        self.derive(flow, header, if self.request_end == 0 { 0 } else { self.index + 1 })
    }
}

impl PaymentClient {
    pub(super) fn new(plan: &Plan, flow: usize) -> Self {
        let mut arrivals = create_rng(plan.flows[flow].seed, RandomStream::Arrivals, 0);
        Self {
            connection: None,
            header: StreamHeader { flow, connection_number: 0, position: 0 },
            exchange: Exchange::default(),
            next_arrival: plan.flows[flow].start
                + draw_payment_gap(&plan.flows[flow], &mut arrivals),
            arrivals,
            outstanding: None,
            is_closing: false,
        }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) -> Step {
        let plan = context.state.plan.clone();
        let flow = &plan.flows[self.header.flow];
        if self.header.connection_number == 0 && is_persistent(flow) {
            self.open_connection(context);
        }
        loop {
            self.run_connection(context, flow);
            let now = context.get_time();
            let has_arrivals = self.next_arrival < flow.stop;
            let is_idle = self.outstanding.is_none() && !self.is_closing;
            if is_idle && has_arrivals && self.next_arrival <= now {
                self.start_payment(context, flow);
            } else if is_idle && !has_arrivals && now >= flow.stop {
                if self.connection.is_none() {
                    return Step::Done;
                }
                self.is_closing = true;
            } else {
                let timeout =
                    if is_idle { self.next_arrival.min(flow.stop) } else { Timestamp::MAX };
                let connection_timeout = self.connection.as_ref().map(|c| c.get_timeout(context));
                return Step::Wait(connection_timeout.map_or(timeout, |time| time.min(timeout)));
            }
        }
    }

    /// Records every payment that is still open as failed.
    pub(super) fn finish(&mut self, context: &mut Context<'_>) {
        let plan = context.state.plan.clone();
        let flow = &plan.flows[self.header.flow];
        self.end_payment(context, None);
        while self.next_arrival < flow.stop.min(context.get_time()) {
            self.take_arrival(flow);
            self.end_payment(context, None);
        }
    }

    fn start_payment(&mut self, context: &mut Context<'_>, flow: &FlowPlan) {
        let arrival = self.take_arrival(flow);
        let (now, plan) = (context.get_time(), &context.state.plan);
        let margin = DRAIN_MARGIN.min(Duration::from_secs_f64(plan.scenario.run.drain_s / 2.0));
        if now - arrival >= get_timeout(flow) || now + margin > plan.get_drain_deadline() {
            return self.end_payment(context, None);
        }
        let is_new_connection = self.connection.is_none();
        if is_new_connection {
            self.open_connection(context);
        }
        let (Some(connection), Some(payment)) = (&self.connection, &mut self.outstanding) else {
            return self.end_payment(context, None);
        };
        payment.round_trip_count = 1 + u32::from(is_new_connection);
        self.exchange = self.exchange.derive_next(flow, &connection.header);
        self.header.position += 1;
    }

    fn take_arrival(&mut self, flow: &FlowPlan) -> Timestamp {
        let arrival = self.next_arrival;
        self.next_arrival += draw_payment_gap(flow, &mut self.arrivals);
        self.outstanding = Some(PaymentRecord {
            arrival,
            completion: None,
            server_micros: 0,
            round_trip_count: 0,
        });
        arrival
    }

    fn open_connection(&mut self, context: &mut Context<'_>) {
        self.connection = Connection::open(context, self.header);
        self.header.connection_number += 1;
        self.exchange = Exchange::create_opening(&context.state.plan.flows[self.header.flow]);
    }

    fn run_connection(&mut self, context: &mut Context<'_>, flow: &FlowPlan) {
        let Some(mut connection) = self.connection.take() else { return };
        connection.read(context);
        if let Some(payment) = &mut self.outstanding
            && connection.get_read_bytes() >= self.exchange.response_end
        {
            if self.exchange.payment.is_none() {
                payment.round_trip_count += 1;
                self.exchange = self.exchange.derive_next(flow, &connection.header);
            } else {
                let now = context.get_time();
                let is_in_time = now - payment.arrival <= get_timeout(flow);
                self.end_payment(context, is_in_time.then_some(now));
                self.is_closing = !is_persistent(flow);
            }
        }
        connection.write(context, self.exchange.request_end);
        // Half-closing behind a single request lets the server's end of stream follow its response,
        // so the next payment does not wait for another round trip.
        let is_single_request_sent = !is_persistent(flow)
            && self.exchange.payment.is_some()
            && connection.get_written_bytes() == self.exchange.request_end;
        if self.is_closing || is_single_request_sent {
            connection.finish_write(context);
        }
        if connection.has_failed() || connection.is_read_finished() {
            connection.close(context);
            self.end_payment(context, None);
            self.is_closing = false;
        } else {
            self.connection = Some(connection);
        }
    }

    fn end_payment(&mut self, context: &mut Context<'_>, completion: Option<Timestamp>) {
        if let Some(payment) = self.outstanding.take() {
            let server_micros = self.exchange.server_time.as_micros() as u32;
            let payment = PaymentRecord { completion, server_micros, ..payment };
            context.state.record(self.header.flow, ApplicationEvent::Payment(payment));
        }
    }
}

impl PaymentServer {
    pub(super) fn new(connection: Connection) -> Self {
        Self { connection, exchange: None, response_time: None }
    }

    pub(super) fn advance(&mut self, context: &mut Context<'_>) -> Step {
        let plan = context.state.plan.clone();
        let connection = &mut self.connection;
        let flow = &plan.flows[connection.flow];
        connection.read(context);
        let opening = Exchange::create_opening(flow);
        connection.write(context, opening.response_end);
        let exchange =
            self.exchange.get_or_insert_with(|| opening.derive_next(flow, &connection.header));
        let mut timeout = Timestamp::MAX;
        while connection.get_read_bytes() >= exchange.request_end {
            let now = context.get_time();
            let response_time = *self.response_time.get_or_insert_with(|| {
                if let Some(number) = exchange.payment {
                    context.state.record(connection.flow, ApplicationEvent::PaymentSeen(number));
                }
                now + exchange.server_time
            });
            if now < response_time {
                timeout = response_time;
                break;
            }
            connection.write(context, exchange.response_end);
            if connection.get_written_bytes() < exchange.response_end {
                break;
            }
            self.response_time = None;
            *exchange = exchange.derive_next(flow, &connection.header);
        }
        if connection.is_read_finished() && self.response_time.is_none() {
            connection.finish_write(context);
        }
        if connection.has_failed() || connection.is_write_finished() {
            connection.close(context);
            return Step::Done;
        }
        Step::Wait(timeout.min(connection.get_timeout(context)))
    }
}

fn is_persistent(flow: &FlowPlan) -> bool {
    flow.traffic.connection != Some(ConnectionMode::PerRequest)
}

fn get_timeout(flow: &FlowPlan) -> Duration {
    flow.traffic.timeout_s.map_or(Duration::MAX, Duration::from_secs_f64)
}
