//! A connector's tunnels to the workers of its hubs.

use std::ops::ControlFlow::{Break, Continue};
use std::time::Duration;

use nestgate_policy::HubEntry;
use nestgate_tunnel::Path;
use nestgate_wire::packet::Packet;
use nestgate_wire::{GatewayId, Role, Timestamp};
use rand::rngs::StdRng;
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::dialer::{Dialer, LocalIdentity};
use crate::leg_keepalive::set_keepalive;
use crate::message::Message;
use crate::overload::LegLimiter;
use crate::work_queue::WorkQueue;
use crate::{Transmit, select_worker};

/// The tunnel to one hub worker.
pub(super) struct Leg {
    pub(super) dialer: Dialer,
    pub(super) worker_index: u16,
    pub(super) worker_count: u16,
    pub(super) condition: LegCondition,
    pub(super) limiter: LegLimiter,
    /// The time between pings while no session sends through it; `None` otherwise.
    pub(super) unused_keepalive: Option<Duration>,
}

/// What a leg adds to the signals of its shops.
#[derive(Clone, Copy, Default)]
pub(super) struct LegCondition {
    pub(super) is_up: bool,
    /// Whether the leg is up and its feedback is not overdue.
    pub(super) is_responsive: bool,
    pub(super) base_rtt: f32,
    /// The sum of both directions.
    pub(super) queue_delay: f32,
}

impl Leg {
    /// Takes the latest measurements, and returns whether the leg has failed, become suspect or
    /// recovered.
    pub(super) fn update_condition(&mut self) -> bool {
        let previous = self.condition;
        self.condition = self.dialer.get_path_mut(0).map_or_else(LegCondition::default, |path| {
            set_keepalive(path, self.unused_keepalive);
            let (base_rtt, queue_delay) =
                (path.get_base_rtt().as_secs_f32(), path.get_congestion_delay().as_secs_f32());
            LegCondition {
                is_up: path.is_up(),
                is_responsive: !path.is_suspect(),
                base_rtt,
                queue_delay,
            }
        });
        self.condition.is_up != previous.is_up
            || self.condition.is_responsive != previous.is_responsive
    }
}

/// A turn of the event loop visits only the legs that have work.
#[derive(Default)]
pub(super) struct LegTable {
    pub(super) legs: Slab<Leg>,
    pub(super) work_queue: WorkQueue,
    /// The leg that last had each key index. Entries can be stale.
    recipients: FxHashMap<u32, usize>,
}

impl LegTable {
    /// Keeps one leg to each worker of `hubs`. Calls `handle_removal` with the index of every other.
    pub(super) fn set_hubs(
        &mut self,
        now: Timestamp,
        hubs: &[HubEntry],
        rng: &mut StdRng,
        mut handle_removal: impl FnMut(usize),
    ) {
        self.legs.retain(|index, leg| {
            let entry = hubs.iter().find(|hub| {
                hub.key.derive_id() == leg.dialer.hub && leg.worker_index < hub.workers
            });
            match entry {
                Some(hub) => {
                    leg.worker_count = hub.workers;
                    leg.dialer.update_entry(Role::Connector, hub, leg.worker_index);
                }
                None => handle_removal(index),
            }
            entry.is_some()
        });
        for hub in hubs {
            let id = hub.key.derive_id();
            let leg_count = self.legs.iter().filter(|(_, leg)| leg.dialer.hub == id).count();
            for worker_index in leg_count as u16..hub.workers {
                self.work_queue.mark_ready(self.legs.insert(Leg {
                    dialer: Dialer::new(now, Role::Connector, hub, worker_index, rng),
                    worker_index,
                    worker_count: hub.workers,
                    condition: LegCondition::default(),
                    limiter: LegLimiter::default(),
                    unused_keepalive: None,
                }));
            }
        }
    }

    /// The leg that `packet` belongs to, scheduled for sending.
    pub(super) fn find_recipient(&mut self, packet: &Packet<'_>) -> Option<(usize, &mut Leg)> {
        let key_index = if let Packet::Data(header) = packet { header.key_index } else { 0 };
        let is_recipient = |leg: &Leg| leg.dialer.is_recipient(packet);
        let index = match self.recipients.get(&key_index) {
            Some(&index) if self.legs.get(index).is_some_and(is_recipient) => index,
            _ => {
                let (index, _) = self.legs.iter().find(|(_, leg)| is_recipient(leg))?;
                // A leg has two key indexes at most, and each rekey leaves a stale one.
                if self.recipients.len() > 4 * self.legs.len() {
                    self.recipients.clear();
                }
                self.recipients.insert(key_index, index);
                index
            }
        };
        self.work_queue.mark_ready(index);
        Some((index, &mut self.legs[index]))
    }

    /// The index of the leg to the worker of `hub` that serves `shop`. A shop whose worker does not
    /// answer uses worker 0.
    pub(super) fn find_leg(&self, hub: GatewayId, shop: GatewayId) -> Option<usize> {
        let mut legs = self.legs.iter().filter(|(_, leg)| leg.dialer.hub == hub);
        let (index, selected) = legs
            .clone()
            .find(|(_, leg)| leg.worker_index == select_worker(shop, leg.worker_count))?;
        if selected.condition.is_up {
            return Some(index);
        }
        let first = legs.find(|(_, leg)| leg.worker_index == 0 && leg.condition.is_up);
        Some(first.map_or(index, |(index, _)| index))
    }

    /// Takes the index of each session's leg.
    pub(super) fn mark_unused_legs(
        &mut self,
        keepalive: Duration,
        used_indexes: impl Iterator<Item = usize>,
    ) {
        self.legs.iter_mut().for_each(|(_, leg)| leg.unused_keepalive = Some(keepalive));
        for index in used_indexes {
            self.legs.get_mut(index).into_iter().for_each(|leg| leg.unused_keepalive = None);
        }
    }

    /// Pings the unused legs that seem to work.
    pub(super) fn ping_unused_legs(&mut self) {
        for (index, leg) in &mut self.legs {
            if leg.unused_keepalive.is_some() && leg.condition.is_up {
                leg.dialer.get_path_mut(0).into_iter().for_each(Path::send_ping);
                self.work_queue.mark_ready(index);
            }
        }
    }

    /// The path of the leg at `index`, scheduled for sending.
    pub(super) fn schedule_path(&mut self, index: usize) -> Option<&mut Path> {
        self.work_queue.mark_ready(index);
        self.legs.get_mut(index)?.dialer.get_path_mut(0)
    }

    /// Queues `message` on the selected legs that work.
    pub(super) fn send_message(&mut self, message: &Message, is_selected: impl Fn(&Leg) -> bool) {
        for (index, leg) in self.legs.iter_mut().filter(|(_, leg)| is_selected(leg)) {
            if let Some(path) = leg.dialer.get_path_mut(0).filter(|path| path.is_up()) {
                message.send_on(path);
                self.work_queue.mark_ready(index);
            }
        }
    }

    /// Runs the timers, and returns the legs that have just failed or become suspect.
    pub(super) fn handle_timeouts(
        &mut self,
        now: Timestamp,
        identity: &LocalIdentity,
        rng: &mut StdRng,
    ) -> Vec<usize> {
        self.work_queue.select_ready(now, |index| {
            self.legs
                .get_mut(index)
                .is_some_and(|leg| leg.dialer.handle_timeout(now, identity, rng))
        })
    }

    pub(super) fn poll_urgent_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        (0..).map_while(|position| self.work_queue.get_ready(position)).find_map(|index| {
            let tunnel = self.legs.get_mut(index)?.dialer.tunnel.as_mut()?;
            tunnel.poll_urgent_transmit(now, buffer).map(Transmit::from)
        })
    }

    pub(super) fn poll_transmit(
        &mut self,
        now: Timestamp,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.work_queue.poll_output(|index| {
            let Some(Leg { dialer, .. }) = self.legs.get_mut(index) else {
                return Continue(Timestamp::MAX);
            };
            dialer.poll_transmit(now, buffer).map_or_else(|| Continue(dialer.poll_timeout()), Break)
        })
    }
}
