//! The flows and the memory of one gateway process, and each owner's share of them.
//!
//! Shares are dynamic thresholds (Choudhury and Hahne): an owner may grow only while it holds less
//! than what is still free. However many owners try to take everything, some is left for a new one.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use nestgate_wire::Class;

/// The default of a gateway's memory limit, in bytes.
pub const DEFAULT_MEMORY_LIMIT: usize = 768_000_000;
/// Video and bulk leave this part of every limit to payments and voice.
const RESERVE_DIVISOR: usize = 8;

/// An amount of both resources.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Resources {
    /// Flows. Each can need a file descriptor.
    pub flow_count: usize,
    /// Bytes in the flows' buffers, in this process and in its sockets.
    pub memory: usize,
}

/// The limits that all workers of a shop or a connector share.
#[derive(Debug)]
pub struct ResourceBudget {
    limit: Resources,
    flow_count: AtomicUsize,
    memory: AtomicUsize,
    /// The part of `memory` that owners and shops hold beyond their shares.
    excess_memory: AtomicUsize,
    /// The part of `memory` that the flows of video and bulk hold.
    elastic_memory: AtomicUsize,
    /// The part of `memory` that causes no eviction: that of sessions in an outage, and of empty sockets.
    exempt_memory: AtomicUsize,
    /// What buffers have taken since the measurement of `memory`.
    expected_memory: AtomicUsize,
    /// What all sockets can take beyond `memory`.
    socket_memory: AtomicUsize,
    /// The part of `socket_memory` of the sessions in an outage.
    outage_socket_memory: AtomicUsize,
    /// The memory of the largest owner of each session that is large enough to lose flows.
    evictable_memories: Mutex<Vec<usize>>,
}

/// The gateway's memory between two measurements, in bytes.
pub(crate) struct Projection {
    pub(crate) current: usize,
    /// If all sockets of the sessions in an outage filled.
    pub(crate) in_outage: usize,
    /// If all sockets filled.
    pub(crate) with_full_sockets: usize,
    /// The part of each that owners and shops hold beyond their shares.
    pub(crate) excess: usize,
}

/// The limit that refuses a flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// Its opener or its shop has its share of the flows.
    Flows,
    /// Its opener or its shop has its share of the memory.
    Memory,
    /// The peer has not received too many earlier openings.
    ControlBacklog,
}

/// What one session holds of a budget. Dropping it releases that.
#[derive(Default)]
pub(crate) struct Reservation {
    pub(crate) budget: Arc<ResourceBudget>,
    usage: Resources,
    /// Its part of [`ResourceBudget::excess_memory`].
    excess_memory: usize,
    /// Its part of [`ResourceBudget::elastic_memory`].
    elastic_memory: usize,
    /// Its part of [`ResourceBudget::exempt_memory`].
    exempt_memory: usize,
    /// Its part of [`ResourceBudget::expected_memory`].
    expected_memory: usize,
    /// Its part of [`ResourceBudget::socket_memory`].
    socket_memory: usize,
    /// Its part of [`ResourceBudget::outage_socket_memory`].
    outage_socket_memory: usize,
    /// Its element of [`ResourceBudget::evictable_memories`].
    evictable_memory: Option<usize>,
}

impl ResourceBudget {
    /// Creates a budget of which nothing is used.
    pub fn new(limit: Resources) -> Self {
        Self {
            limit,
            flow_count: AtomicUsize::new(0),
            memory: AtomicUsize::new(0),
            excess_memory: AtomicUsize::new(0),
            elastic_memory: AtomicUsize::new(0),
            exempt_memory: AtomicUsize::new(0),
            expected_memory: AtomicUsize::new(0),
            socket_memory: AtomicUsize::new(0),
            outage_socket_memory: AtomicUsize::new(0),
            evictable_memories: Mutex::default(),
        }
    }

    /// What all sessions hold.
    pub fn get_usage(&self) -> Resources {
        Resources {
            flow_count: self.flow_count.load(Ordering::Relaxed),
            memory: self.memory.load(Ordering::Relaxed),
        }
    }

    pub(crate) fn get_limit(&self) -> Resources {
        self.limit
    }

    fn lock_evictable_memories(&self) -> MutexGuard<'_, Vec<usize>> {
        self.evictable_memories.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Default for ResourceBudget {
    fn default() -> Self {
        Self::new(Resources { flow_count: 1 << 20, memory: DEFAULT_MEMORY_LIMIT })
    }
}

impl Reservation {
    pub(crate) fn new(budget: Arc<ResourceBudget>) -> Self {
        Self {
            budget,
            usage: Resources::default(),
            excess_memory: 0,
            elastic_memory: 0,
            exempt_memory: 0,
            expected_memory: 0,
            socket_memory: 0,
            outage_socket_memory: 0,
            evictable_memory: None,
        }
    }

    pub(crate) fn get_usage(&self) -> Resources {
        self.usage
    }

    pub(crate) fn set_usage(&mut self, usage: Resources) {
        let previous = std::mem::replace(&mut self.usage, usage);
        if previous != usage {
            let ResourceBudget { flow_count, memory, .. } = &*self.budget;
            flow_count
                .fetch_add(usage.flow_count.wrapping_sub(previous.flow_count), Ordering::Relaxed);
            memory.fetch_add(usage.memory.wrapping_sub(previous.memory), Ordering::Relaxed);
        }
    }

    pub(crate) fn set_excess_memory(&mut self, memory: usize) {
        set_part(&self.budget.excess_memory, &mut self.excess_memory, memory);
    }

    pub(crate) fn set_elastic_memory(&mut self, memory: usize) {
        set_part(&self.budget.elastic_memory, &mut self.elastic_memory, memory);
    }

    pub(crate) fn set_expected_memory(&mut self, memory: usize) {
        set_part(&self.budget.expected_memory, &mut self.expected_memory, memory);
    }

    pub(crate) fn add_expected_memory(&mut self, length: usize) {
        self.set_expected_memory(self.expected_memory + length);
    }

    /// Sets the bytes that the session's sockets can take beyond its usage.
    pub(crate) fn set_socket_memory(&mut self, memory: usize, is_in_outage: bool) {
        set_part(&self.budget.socket_memory, &mut self.socket_memory, memory);
        let outage_memory = if is_in_outage { memory } else { 0 };
        set_part(&self.budget.outage_socket_memory, &mut self.outage_socket_memory, outage_memory);
    }

    pub(crate) fn add_socket_memory(&mut self, length: usize) {
        let memory = self.socket_memory + length;
        set_part(&self.budget.socket_memory, &mut self.socket_memory, memory);
    }

    pub(crate) fn set_exempt_memory(&mut self, memory: usize) {
        set_part(&self.budget.exempt_memory, &mut self.exempt_memory, memory);
    }

    pub(crate) fn get_projection(&self) -> Projection {
        let ResourceBudget { memory, expected_memory, outage_socket_memory, excess_memory, .. } =
            &*self.budget;
        let current = memory.load(Ordering::Relaxed) + expected_memory.load(Ordering::Relaxed);
        Projection {
            current,
            in_outage: current + outage_socket_memory.load(Ordering::Relaxed),
            with_full_sockets: current + self.budget.socket_memory.load(Ordering::Relaxed),
            excess: excess_memory.load(Ordering::Relaxed),
        }
    }

    /// The bytes that an eviction must free.
    pub(crate) fn get_memory_over_limit(&self) -> usize {
        let exempt_memory = self.budget.exempt_memory.load(Ordering::Relaxed);
        self.budget.get_usage().memory.saturating_sub(self.budget.limit.memory + exempt_memory)
    }

    /// The memory of this session and of the gateway that no flow of video or bulk holds.
    pub(crate) fn get_urgent_memories(&self) -> [usize; 2] {
        let total_elastic = self.budget.elastic_memory.load(Ordering::Relaxed);
        [
            self.usage.memory.saturating_sub(self.elastic_memory),
            self.budget.get_usage().memory.saturating_sub(total_elastic),
        ]
    }

    /// The usage of this session and of the gateway, without the memory beyond a share. That does not
    /// count against other owners, because an eviction frees it when they need it.
    pub(crate) fn get_usages_within_shares(&self) -> [Resources; 2] {
        let total_excess = self.budget.excess_memory.load(Ordering::Relaxed);
        [(self.usage, self.excess_memory), (self.budget.get_usage(), total_excess)].map(
            |(usage, excess)| Resources { memory: usage.memory.saturating_sub(excess), ..usage },
        )
    }

    /// Publishes the memory of the session's largest owner, or `None` if the session loses no flows.
    pub(crate) fn set_evictable_memory(&mut self, memory: Option<usize>) {
        let previous = std::mem::replace(&mut self.evictable_memory, memory);
        if previous != memory {
            let mut memories = self.budget.lock_evictable_memories();
            if let Some(index) = memories.iter().position(|it| Some(*it) == previous) {
                memories.swap_remove(index);
            }
            memories.extend(memory);
        }
    }

    /// Whether this session has the largest evictable owner of the gateway.
    pub(crate) fn has_largest_owner(&self) -> bool {
        self.evictable_memory
            .is_some_and(|own| self.budget.lock_evictable_memories().iter().all(|it| *it <= own))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.set_usage(Resources::default());
        self.set_excess_memory(0);
        self.set_elastic_memory(0);
        self.set_exempt_memory(0);
        self.set_expected_memory(0);
        self.set_socket_memory(0, false);
        self.set_evictable_memory(None);
    }
}

/// Changes a session's `part` of `total` to `value`.
fn set_part(total: &AtomicUsize, part: &mut usize, value: usize) {
    let previous = std::mem::replace(part, value);
    if previous != value {
        total.fetch_add(value.wrapping_sub(previous), Ordering::Relaxed);
    }
}

/// The part of `limit` up to which flows of `class` may fill it.
pub(crate) fn get_class_limit(limit: usize, class: Class) -> usize {
    match class {
        Class::Payment | Class::Voice => limit,
        Class::Video | Class::Bulk => limit - limit / RESERVE_DIVISOR,
    }
}
