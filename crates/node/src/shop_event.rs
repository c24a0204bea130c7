//! The events of a shop. It logs them, and repeats them to its active hub until that has logged
//! them too. The hubs' logs therefore have the shop's own view, whatever hub it used meanwhile.

use std::collections::VecDeque;
use std::time::Duration;

use nestgate_tunnel::MAX_LOSS_BURST;
use nestgate_wire::{
    Class, LinkKind, PolicyVersion, Timestamp, Transport, decode_record_body, encode_message,
};
use serde::{Deserialize, Serialize};

use crate::call_quality::CallRecord;

/// The most events that wait for a hub. Beyond it, the oldest is dropped.
const MAX_PENDING_EVENTS: usize = 256;
/// The most bytes of events in one message, so that it shares a query's packet on any path.
const MAX_BATCH_BYTES: usize = 600;

/// The body of a [record](nestgate_wire::encode_record): new variants and fields go last.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ShopEvent {
    UplinkFailed {
        uplink: usize,
        kind: LinkKind,
        cause: String,
    },
    UplinkRecovered {
        uplink: usize,
        kind: LinkKind,
        down_ms: u64,
    },
    TrafficMoved {
        class: Class,
        connector: String,
        from: Option<LinkKind>,
        to: Option<LinkKind>,
        cause: String,
        previous_queue_ms: u32,
        previous_loss_pct: u32,
    },
    HubChanged {
        hub: String,
        graceful: bool,
        cause: String,
        attach_counter: u32,
    },
    BudgetChanged {
        uplink: usize,
        kind: LinkKind,
        lowest_class: Class,
    },
    CallEnded(CallRecord),
    DiagnosisStarted {
        operation: String,
        user: String,
    },
    UplinkConfigured {
        uplink: usize,
        kind: LinkKind,
        metered: bool,
        enabled: bool,
        name: String,
    },
    UplinksRetained {
        version: PolicyVersion,
        cause: String,
    },
    TransportChanged {
        uplink: usize,
        kind: LinkKind,
        transport: Transport,
    },
    /// It belongs to the history of the load, and is not logged.
    Talkers(Vec<crate::Talker>),
}

impl ShopEvent {
    /// `ago_ms` is the time since the event, if another gateway has logged it first.
    pub(crate) fn write_log_line(&self, shop: &str, ago_ms: Option<u64>) {
        match self {
            Self::UplinkFailed { uplink, kind, cause } => {
                tracing::info!(shop, uplink, kind = kind.as_str(), cause, ago_ms, "uplink failed")
            }
            Self::UplinkRecovered { uplink, kind, down_ms } => {
                let kind = kind.as_str();
                tracing::info!(shop, uplink, kind, down_ms, ago_ms, "uplink recovered")
            }
            Self::TrafficMoved {
                class,
                connector,
                from,
                to,
                cause,
                previous_queue_ms,
                previous_loss_pct,
            } => {
                let [from, to] = [from, to].map(|kind| kind.map(LinkKind::as_str));
                tracing::info!(
                    shop, %class, connector, from, to, cause, previous_queue_ms, previous_loss_pct,
                    ago_ms, "traffic moved"
                )
            }
            Self::HubChanged { hub, graceful, cause, attach_counter } => {
                tracing::info!(
                    shop,
                    hub,
                    graceful,
                    cause,
                    attach_counter,
                    ago_ms,
                    "active hub changed"
                )
            }
            Self::BudgetChanged { uplink, kind, lowest_class } => tracing::info!(
                shop, uplink, kind = kind.as_str(), %lowest_class, ago_ms,
                "the monthly budget changed the permitted classes"
            ),
            Self::UplinkConfigured { uplink, kind, metered, enabled, name } => {
                let kind = kind.as_str();
                tracing::info!(
                    shop,
                    uplink,
                    name,
                    kind,
                    metered,
                    enabled,
                    ago_ms,
                    "uplink configured"
                )
            }
            Self::UplinksRetained { version, cause } => {
                tracing::warn!(shop, %version, cause, ago_ms, "kept the previous uplinks")
            }
            Self::TransportChanged { uplink, kind, transport } => {
                let kind = kind.as_str();
                tracing::info!(shop, uplink, kind, %transport, ago_ms, "uplink changed its transport")
            }
            Self::Talkers(_) => {}
            Self::CallEnded(call) => call.write_log_line(shop, "up", ago_ms),
            Self::DiagnosisStarted { operation, user } => {
                tracing::info!(shop, operation, user, ago_ms, "diagnosis started")
            }
        }
    }
}

/// Consecutive events of one run of a shop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct EventBatch {
    first_number: u64,
    /// The age of each event in milliseconds, and its body. A hub skips a body that it cannot read.
    events: Vec<(u64, Vec<u8>)>,
}

impl EventBatch {
    pub(crate) fn add_age(mut self, age: Duration) -> Self {
        for (age_ms, _) in &mut self.events {
            *age_ms = age_ms.saturating_add(age.as_millis() as u64);
        }
        self
    }

    /// Passes at most `max_count` events from `next_number`, which it advances, to `handle_event`
    /// with their ages in milliseconds. Returns their count.
    pub(crate) fn read_events(
        &self,
        next_number: &mut u64,
        max_count: usize,
        mut handle_event: impl FnMut(ShopEvent, u64),
    ) -> usize {
        *next_number = self.first_number.max(*next_number);
        let logged_count = usize::try_from(*next_number - self.first_number).unwrap_or(usize::MAX);
        let events = self.events.iter().skip(logged_count).take(max_count);
        let count = events.len();
        for (age_ms, body) in events {
            if let Some(event) = decode_record_body::<ShopEvent>(body) {
                handle_event(event, *age_ms);
            }
        }
        *next_number = next_number.saturating_add(count as u64);
        count
    }
}

/// The events that no hub has confirmed.
#[derive(Default)]
pub(crate) struct EventQueue {
    first_number: u64,
    events: VecDeque<(Timestamp, ShopEvent)>,
}

impl EventQueue {
    /// Logs `event`, and queues it.
    pub(crate) fn record_event(&mut self, now: Timestamp, shop: &str, event: ShopEvent) {
        event.write_log_line(shop, None);
        self.push_event(now, event);
    }

    pub(crate) fn push_event(&mut self, now: Timestamp, event: ShopEvent) {
        if let ShopEvent::UplinkRecovered { uplink, .. } = event
            && let Some(index) =
                self.events.iter().position(|it| find_new_failure(now, it) == Some(uplink))
        {
            self.events.remove(index);
            return;
        }
        if self.events.len() == MAX_PENDING_EVENTS {
            self.handle_receipt(self.first_number + 1);
        }
        self.events.push_back((now, event));
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.events.is_empty()
    }

    /// Removes the events before `next_number`.
    pub(crate) fn handle_receipt(&mut self, next_number: u64) {
        while self.first_number < next_number && self.events.pop_front().is_some() {
            self.first_number += 1;
        }
    }

    pub(crate) fn build_batch(&self, now: Timestamp) -> Option<EventBatch> {
        let (mut events, mut byte_count) = (Vec::new(), 0);
        // An event that has been sent keeps its number, so none may pass one that can be withdrawn.
        for (time, event) in self.events.iter().take_while(|it| find_new_failure(now, it).is_none())
        {
            let mut body = Vec::new();
            encode_message(event, &mut body);
            byte_count += body.len() + size_of::<u32>();
            if byte_count > MAX_BATCH_BYTES && !events.is_empty() {
                break;
            }
            events.push(((now - *time).as_millis() as u64, body));
        }
        (!events.is_empty()).then_some(EventBatch { first_number: self.first_number, events })
    }
}

/// The uplink of a failure that may still be a burst of loss.
fn find_new_failure(now: Timestamp, (time, event): &(Timestamp, ShopEvent)) -> Option<usize> {
    match event {
        ShopEvent::UplinkFailed { uplink, .. } if now - *time < MAX_LOSS_BURST => Some(*uplink),
        _ => None,
    }
}

#[test]
fn only_a_failure_that_outlasts_a_burst_of_loss_reaches_the_hub() {
    for (down_ms, expected_count) in [(499, 0), (500, 2)] {
        let (mut queue, uplink, kind) = (EventQueue::default(), 1, LinkKind::Lte);
        queue.push_event(
            Timestamp::ZERO,
            ShopEvent::UplinkFailed { uplink, kind, cause: "".into() },
        );
        let now = Timestamp::ZERO + Duration::from_millis(down_ms);
        assert_eq!(queue.build_batch(now).is_some(), expected_count > 0);
        queue.push_event(now, ShopEvent::UplinkRecovered { uplink, kind, down_ms });
        assert_eq!(queue.build_batch(now).map_or(0, |batch| batch.events.len()), expected_count);
    }
}

#[test]
fn each_event_is_logged_once_despite_repeats_limits_and_overflow() {
    let (now, mut queue) = (Timestamp::ZERO, EventQueue::default());
    for down_ms in 0..MAX_PENDING_EVENTS as u64 + 10 {
        queue.push_event(
            now,
            ShopEvent::UplinkRecovered { uplink: 0, kind: LinkKind::Lte, down_ms },
        );
    }
    let (mut next_number, mut logged_count) = (0, 0);
    while let Some(batch) = queue.build_batch(now) {
        // The receipt of the first copy is lost.
        logged_count += batch.read_events(&mut next_number, 50, |_, _| {});
        logged_count += batch.read_events(&mut next_number, 50, |_, _| {});
        queue.handle_receipt(next_number);
    }
    assert_eq!(logged_count, MAX_PENDING_EVENTS);
}

#[test]
fn wait_in_the_socket_adds_to_the_age_of_events() {
    let build_batch = |age_ms| EventBatch { first_number: 0, events: vec![(age_ms, Vec::new())] };
    assert_eq!(build_batch(500).add_age(Duration::from_secs(4)), build_batch(4500));
}
