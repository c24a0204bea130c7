//! Gives the lab's threads and processes their cores and priorities.
//!
//! Real gateways have a machine each. Real-time priority approximates that: a thread that wakes
//! gets any core that runs no other real-time thread, whereas the normal scheduler stops looking
//! for an idle core on a busy machine (see `journal/link-emulator.md`). Without `CAP_SYS_NICE` the
//! priorities stay as they are.
//!
//! With many shops, the cores are partitioned. Each shop is pinned to one core, together with its
//! generator and its emulator shard, so its wake-ups need no inter-processor interrupt and its
//! data stays in one cache (see `journal/lab-cost.md`).
//!
//! On several machines, only the lab's pinned threads are real-time. The others use nice values,
//! because real-time threads delay those that carry a virtual machine's network (see
//! `journal/fleet.md`).

use std::sync::LazyLock;
use std::time::Duration;

use nestgate_wire::Role;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::personality::{self, Persona};
use nix::sys::prctl;
use nix::sys::time::TimeSpec;
use nix::time::{ClockId, ClockNanosleepFlags, clock_nanosleep};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use super::clock::read_monotonic_time_ns;
use super::system;
use crate::history::GatewayIndex;
use crate::namespace::machines::placement::Placement;
use crate::namespace::shard_map::{ShardMap, estimate_load};
use crate::scenario::{Direction, Plan};

/// The emulator gets one shard for this many cores if shops are not pinned. With fewer cores,
/// none is reserved.
const CORES_PER_SHARD: usize = 4;
/// If shops are pinned, it gets one for each shop core and one for this many other cores.
const CORES_PER_DATACENTER_SHARD: usize = 3;
/// Priorities. A hub or a connector must not queue behind a thousand shops.
const HOST_PRIORITY: i32 = 1;
const SHOP_PRIORITY: i32 = 2;
const DATACENTER_PRIORITY: i32 = 3;
const GENERATOR_PRIORITY: i32 = 4;
const EMULATOR_PRIORITY: i32 = 5;
/// Hosted shops get one thread for this many cores.
const CORES_PER_HOST_THREAD: usize = 2;
/// Without real-time scheduling, each priority below a generator's adds this to the nice value.
const NICE_STEP: i32 = 3;
/// With fewer shops per core, the load of pinned shops is too uneven.
const MIN_PINNED_SHOPS_PER_CORE: usize = 4;
/// Shops are pinned above this [`estimate_load`] per core, at which unpinned ones take about 80% of
/// the machine. Pinning saves a third of that, and its ticks add 0.8 ms to a call's round trip.
const MIN_PINNED_LOAD_PER_CORE: f64 = 40.0;
/// The share of the cores for pinned shops. Hubs, connectors and their part of the lab get the rest.
const SHOP_CORE_SHARE: f64 = 0.625;
/// The tick periods. On one machine, the shards beside hubs and connectors have the short one,
/// because a packet passes them three times. The generators beside connectors have the long one.
const TICK_PERIOD: Duration = Duration::from_micros(500);
const SHORT_TICK_PERIOD: Duration = Duration::from_micros(300);
const LONG_TICK_PERIOD: Duration = Duration::from_micros(700);
const CALLING_THREAD: Pid = Pid::from_raw(0);

/// The cores that the lab may use.
static CORES: LazyLock<Vec<usize>> = LazyLock::new(|| {
    let set = sched_getaffinity(CALLING_THREAD).unwrap_or_default();
    (0..CpuSet::count()).filter(|&core| set.is_set(core) == Ok(true)).collect()
});

/// How one machine's cores are divided.
#[derive(Clone, Debug)]
pub(crate) struct CoreLayout {
    is_single_machine: bool,
    /// Whether threads poll at fixed instants, and do not wake for each event.
    has_ticks: bool,
    /// The core of each shop shard, with its shops and generators. Empty if shops are not pinned.
    shop_cores: Vec<usize>,
    /// One core for each shard, if those are reserved.
    emulator_cores: Vec<usize>,
    /// The cores of hubs and connectors, if those are reserved. There they need no real-time priority,
    /// with which the kernel suspends a saturated worker for 50 ms in every second.
    datacenter_cores: Vec<usize>,
    /// The cores of everything else.
    shared_cores: Vec<usize>,
    pub(crate) shard_map: ShardMap,
}

/// How one thread is scheduled. The threads and processes that it starts inherit that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ThreadPolicy {
    cores: Vec<usize>,
    priority: i32,
    is_realtime: bool,
    /// `None` if the thread wakes for each event.
    pub(crate) tick: Option<Tick>,
}

/// The instants at which a thread polls. Threads of one core share them, and so share one timer
/// interrupt. Cores differ in phase, so that a hub's input is not synchronized.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub(crate) period: Duration,
    phase: Duration,
}

impl CoreLayout {
    pub(crate) fn new(plan: &Plan, placement: &Placement, datacenter_worker_count: usize) -> Self {
        let shops = placement.list_local(Role::Shop);
        let gateways = placement.list_local_gateways();
        let is_single_machine = placement.machine_count == 1;
        let core_count = get_core_count();
        let process_count = gateways.iter().filter(|gateway| gateway.role == Role::Shop).count();
        let can_pin = core_count >= CORES_PER_SHARD
            && process_count >= MIN_PINNED_SHOPS_PER_CORE * core_count;
        let load: f64 = shops.iter().map(|&shop| estimate_load(plan, shop)).sum();
        let is_overloaded = load >= MIN_PINNED_LOAD_PER_CORE * core_count as f64;
        let (mut shared_cores, mut shop_cores, mut emulator_cores) =
            (CORES.clone(), vec![], vec![]);
        let mut shard_count = core_count.div_ceil(CORES_PER_SHARD).min(plan.shops.len() + 1);
        let mut datacenter_shard_count = 0;
        let mut datacenter_cores = Vec::new();
        if can_pin && is_overloaded {
            shard_count = (core_count as f64 * SHOP_CORE_SHARE) as usize;
            shop_cores = shared_cores.split_off(core_count - shard_count);
            datacenter_shard_count = shared_cores.len().div_ceil(CORES_PER_DATACENTER_SHARD);
        } else if is_single_machine && core_count >= CORES_PER_SHARD {
            emulator_cores = shared_cores.split_off(core_count - shard_count);
        }
        let is_heavy = !shop_cores.is_empty() || process_count < shops.len();
        if is_heavy && datacenter_worker_count <= shared_cores.len() / 2 {
            datacenter_cores = shared_cores.split_off(shared_cores.len() - datacenter_worker_count);
        }
        Self {
            is_single_machine,
            has_ticks: !is_single_machine
                || (is_overloaded && (can_pin || process_count < shops.len())),
            shop_cores,
            emulator_cores,
            datacenter_cores,
            shared_cores,
            shard_map: ShardMap::new(plan, &shops, shard_count, datacenter_shard_count),
        }
    }

    /// Returns the number of cores to which shops are pinned; 0 if they are not.
    pub(crate) fn get_shop_core_count(&self) -> usize {
        self.shop_cores.len()
    }

    pub(crate) fn get_shared_core_count(&self) -> usize {
        self.shared_cores.len().max(1)
    }

    /// Keeps the threads of this process, and those that they start, off the reserved cores. The
    /// kernel would suspend the real-time threads of a saturated core to run them, 50 ms at a time.
    pub(crate) fn confine_own_threads(&self) {
        for thread in system::list_threads(system::get_own_host_pid()) {
            set_cores(thread, &self.shared_cores);
        }
    }

    pub(crate) fn get_gateway_policy(&self, gateway: GatewayIndex) -> ThreadPolicy {
        match gateway.role {
            Role::Shop => {
                self.create_policy(SHOP_PRIORITY, Some(self.get_shop_shard(gateway.index)))
            }
            _ if self.datacenter_cores.is_empty() => self.create_policy(DATACENTER_PRIORITY, None),
            Role::Hub | Role::Connector => ThreadPolicy {
                cores: self.datacenter_cores.clone(),
                is_realtime: false,
                ..self.create_policy(DATACENTER_PRIORITY, None)
            },
        }
    }

    /// Returns the policy of a generator whose first host is the LAN of `shop`, or a connector.
    pub(crate) fn get_generator_policy(&self, shop: Option<usize>) -> ThreadPolicy {
        self.create_policy(GENERATOR_PRIORITY, shop.map(|shop| self.get_shop_shard(shop)))
    }

    pub(crate) fn count_host_threads(&self) -> usize {
        get_core_count().div_ceil(CORES_PER_HOST_THREAD)
    }

    /// Host threads have the lowest priority, so they may use what is left of the lab's cores.
    pub(crate) fn get_host_policy(&self) -> ThreadPolicy {
        let cores = CORES.iter().copied().filter(|core| !self.datacenter_cores.contains(core));
        ThreadPolicy { cores: cores.collect(), ..self.create_policy(HOST_PRIORITY, None) }
    }

    /// Returns the policy of each thread that measures pauses: a hub's priority, on each core. On one
    /// machine a single thread does, so that no core of a measured gateway gets more wake-ups.
    pub(crate) fn list_probe_policies(&self) -> Vec<ThreadPolicy> {
        let policy = self.create_policy(DATACENTER_PRIORITY, None);
        if self.is_single_machine {
            return vec![policy];
        }
        CORES.iter().map(|&core| ThreadPolicy { cores: vec![core], ..policy.clone() }).collect()
    }

    pub(crate) fn get_shard_policy(&self, shard: usize) -> ThreadPolicy {
        let mut policy = self.create_policy(EMULATOR_PRIORITY, Some(shard));
        if let Some(&core) = self.emulator_cores.get(shard) {
            policy.cores = vec![core];
        }
        policy
    }

    pub(crate) fn get_shop_shard(&self, shop: usize) -> usize {
        self.shard_map.get_shard(shop, Direction::Down)
    }

    fn create_policy(&self, priority: i32, shard: Option<usize>) -> ThreadPolicy {
        let core = shard.and_then(|shard| self.shop_cores.get(shard));
        let period = match priority {
            _ if core.is_some() => TICK_PERIOD,
            GENERATOR_PRIORITY => LONG_TICK_PERIOD,
            _ if self.is_single_machine => SHORT_TICK_PERIOD,
            _ => TICK_PERIOD,
        };
        let phase = match shard.filter(|_| core.is_some()) {
            Some(index) => period * index as u32 / self.shop_cores.len() as u32,
            None => period.mul_f64(rand::random()),
        };
        ThreadPolicy {
            cores: core.map_or_else(|| self.shared_cores.clone(), |&core| vec![core]),
            priority,
            is_realtime: self.is_single_machine
                || (core.is_some() && priority >= GENERATOR_PRIORITY),
            tick: self.has_ticks.then_some(Tick { period, phase }),
        }
    }
}

impl ThreadPolicy {
    pub(crate) fn is_single_core(&self) -> bool {
        self.cores.len() == 1
    }

    pub(crate) fn set_affinity(&self, thread: Pid) {
        set_cores(thread, &self.cores);
    }

    /// Applies the policy to the calling thread, as far as the process is permitted to.
    pub(crate) fn apply(&self) {
        self.set_affinity(CALLING_THREAD);
        if self.priority == SHOP_PRIORITY {
            // Shops with equal code addresses share the entries of a core's branch predictor.
            _ = personality::get()
                .and_then(|flags| personality::set(flags | Persona::ADDR_NO_RANDOMIZE));
        }
        if self.priority >= GENERATOR_PRIORITY {
            _ = prctl::set_timerslack(1);
        }
        let parameters = libc::sched_param { sched_priority: self.priority };
        // On one core, an expired time slice would suspend a shop until all others have run, also
        // between a datagram's age check and its write.
        let class = if self.is_single_core() { libc::SCHED_FIFO } else { libc::SCHED_RR };
        let nice_value = (GENERATOR_PRIORITY - self.priority) * NICE_STEP;
        #[expect(unsafe_code)]
        // SAFETY: the calls only read their arguments. On Linux they affect only the calling thread.
        unsafe {
            if self.is_realtime {
                libc::sched_setscheduler(0, class, &parameters);
            } else {
                libc::setpriority(libc::PRIO_PROCESS, 0, nice_value);
            }
        }
    }
}

impl Tick {
    /// Sleeps until the next instant.
    pub(crate) fn wait(self) {
        let (period, phase) = (self.period.as_nanos() as u64, self.phase.as_nanos() as u64);
        let now = read_monotonic_time_ns() as u64;
        let deadline = Duration::from_nanos((now - phase + 1).next_multiple_of(period) + phase);
        let flags = ClockNanosleepFlags::TIMER_ABSTIME;
        let sleep = || clock_nanosleep(ClockId::CLOCK_MONOTONIC, flags, &TimeSpec::from(deadline));
        while sleep() == Err(nix::errno::Errno::EINTR) {}
    }
}

/// Lets the calling thread run on every core of the lab.
pub(crate) fn use_all_cores() {
    set_cores(CALLING_THREAD, &CORES);
}

fn set_cores(thread: Pid, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| _ = set.set(core));
    _ = sched_setaffinity(thread, &set);
}

/// Returns the cores that the lab may use.
pub(super) fn list_cores() -> &'static [usize] {
    &CORES
}

/// Returns the number of cores that the lab may use.
pub(crate) fn get_core_count() -> usize {
    CORES.len().max(1)
}
