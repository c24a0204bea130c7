//! The threads that host shops without a process, a namespace or a kernel socket.
//!
//! A hosted shop is the simulator's: the real state machine with the checked workloads. Its packets
//! pass the emulator like any other, and reach the hubs as UDP from its own addresses.
//!
//! Each shop trails the reference clock by less than the delay of its fastest uplink, so its packets
//! still arrive on time. Its events keep their exact times, and one visit handles all that are due,
//! which amortizes the cache misses (see `journal/hosted-shops.md`).
//!
//! A shop that trails by more is paused for the missed time, like a process without a core. If it ran
//! through that time, no packet of it would get an answer, and its repairs would delay the thread more.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use nestgate_control::deployment::Deployment;
use nestgate_runtime::config::{ConfigFile, ShopConfig};
use nestgate_wire::{Role, Timestamp};
use tracing::Dispatch;

use crate::history::{GatewayIndex, HarnessRecord, Record};
use crate::namespace::emulator::{Emulator, Mailboxes};
use crate::namespace::generator::Activity;
use crate::namespace::machines::placement::Placement;
use crate::namespace::network::get_gateway_name;
use crate::namespace::os::clock::ReferenceClock;
use crate::namespace::os::netns::map_in_parallel;
use crate::namespace::os::scheduling::{CoreLayout, get_core_count};
use crate::namespace::shard_map::{BUCKET_COUNT, ShardMap};
use crate::namespace::{Options, RecordSender, lock};
use crate::noise::{Channel, HoldRecorder};
use crate::scenario::{Plan, convert_millis};
use crate::sim::{self, HostedShop, ShopAction};

/// A shop is visited this many times per upward delay of its fastest uplink. The rest of that delay
/// is the margin for a late thread.
const VISITS_PER_DELAY: u32 = 3;
const MIN_VISIT_INTERVAL: Duration = Duration::from_micros(100);
const MAX_VISIT_INTERVAL: Duration = Duration::from_millis(10);
/// A visit stops this far before the present, at most: the emulator's lateness in passing on packets.
const MAX_INPUT_MARGIN: Duration = Duration::from_millis(1);
/// A late shop runs through as much of the missed time as makes its packets at most this late.
const MAX_PACKET_LATENESS: Duration = Duration::from_millis(20);
/// The shortest sleep. Shops that become due during it share one wake-up.
const MIN_SLEEP: Duration = Duration::from_micros(300);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);

/// Controls the hosted shops of this machine. The default value has none.
#[derive(Clone, Default)]
pub(crate) struct HostedShops {
    threads: Vec<(Sender<Command>, Arc<ThreadState>)>,
}

#[derive(Default)]
struct ThreadState {
    is_ready: AtomicBool,
    activity: Mutex<Activity>,
}

#[derive(Clone)]
enum Command {
    StartRun(ReferenceClock, RecordSender),
    Apply { shop: usize, action: ShopAction },
    Finish(Sender<()>),
}

struct HostThread {
    plan: Arc<Plan>,
    slots: Vec<Slot>,
    mailboxes: Arc<Mailboxes>,
    state: Arc<ThreadState>,
    clock: ReferenceClock,
    /// `None` until the run starts.
    records: Option<RecordSender>,
    accuracy: HarnessRecord,
    /// How late the visits were. The machine's index and this thread's identify them.
    pauses: HoldRecorder,
    noise_channel: (usize, Channel),
}

struct Slot {
    shop: HostedShop,
    /// The least upward delay of its uplinks. A packet that waits longer is late.
    uplink_delay: Duration,
    visit_interval: Duration,
    next_visit: Timestamp,
    /// The shop has handled everything before this time.
    time: Timestamp,
}

impl HostedShops {
    /// Starts the shops from the files of `deployment`.
    pub(crate) fn start(
        plan: &Arc<Plan>,
        options: &Options,
        deployment: &Deployment,
        placement: &Placement,
        cores: &CoreLayout,
        emulator: &Emulator,
    ) -> anyhow::Result<Self> {
        let indices = placement.list_hosted_shops();
        if indices.is_empty() {
            return Ok(Self::default());
        }
        let stack = sim::Stack::find(options.stack.get_name())
            .context("--shop-processes needs a stack that the simulator has")?;
        let configs = map_in_parallel(&indices, |&index| {
            let name = get_gateway_name(GatewayIndex { role: Role::Shop, index });
            Ok((index, ShopConfig::load(&deployment.get_config_path(&name))?))
        })?;
        let thread_count = cores.count_host_threads().min(indices.len());
        let thread_map = ShardMap::new(plan, &indices, thread_count, 0);
        let mut groups = Vec::from_iter((0..thread_count).map(|_| Vec::new()));
        for shop in HostedShop::start_all(plan.clone(), stack, &configs)? {
            groups[thread_map.buckets[shop.get_index() % BUCKET_COUNT]].push(Slot::new(plan, shop));
        }
        let log = create_log(options)?;
        let mut threads = Vec::new();
        for (index, slots) in groups.into_iter().enumerate() {
            let host = HostThread {
                plan: plan.clone(),
                slots,
                mailboxes: emulator.mailboxes.clone(),
                state: Arc::default(),
                clock: ReferenceClock::start(),
                records: None,
                accuracy: HarnessRecord::default(),
                pauses: HoldRecorder::default(),
                // The probes of the cores have the lower indices.
                noise_channel: (placement.machine, Channel::Thread(get_core_count() + index)),
            };
            let (sender, commands) = mpsc::channel();
            threads.push((sender, host.state.clone()));
            let policy = cores.get_host_policy();
            let log = log.clone();
            thread::Builder::new().name(format!("host-{index}")).spawn(move || {
                policy.apply();
                tracing::dispatcher::with_default(&log, || host.run(&commands));
            })?;
        }
        Ok(Self { threads })
    }

    /// Whether every shop has applied a policy.
    pub(crate) fn is_ready(&self) -> bool {
        self.threads.iter().all(|(_, state)| state.is_ready.load(Ordering::Relaxed))
    }

    /// Iterates over the activity of each thread's applications.
    pub(crate) fn list_activities(&self) -> impl Iterator<Item = Activity> {
        self.threads.iter().map(|(_, state)| *lock(&state.activity))
    }

    /// Starts the applications at the origin of `clock`.
    pub(crate) fn start_run(&self, clock: ReferenceClock, records: &RecordSender) {
        self.send_command(&Command::StartRun(clock, records.clone()));
    }

    /// Applies `action` if `gateway` is a shop that this machine hosts.
    pub(crate) fn apply_action(&self, gateway: GatewayIndex, action: ShopAction) {
        if gateway.role == Role::Shop {
            self.send_command(&Command::Apply { shop: gateway.index, action });
        }
    }

    /// Stops the threads, and waits until they have sent their last records.
    pub(crate) fn finish(&self) -> anyhow::Result<()> {
        let (sender, replies) = mpsc::channel();
        self.send_command(&Command::Finish(sender));
        anyhow::ensure!(replies.iter().count() == self.threads.len(), "a host thread panicked");
        Ok(())
    }

    fn send_command(&self, command: &Command) {
        self.threads.iter().for_each(|(sender, _)| _ = sender.send(command.clone()));
    }
}

impl Slot {
    fn new(plan: &Plan, shop: HostedShop) -> Self {
        let visit_interval = get_visit_interval(plan, shop.get_index());
        // The phase spreads the visits evenly.
        let next_visit = Timestamp::ZERO + visit_interval.mul_f64(rand::random());
        Self {
            uplink_delay: get_uplink_delay(plan, shop.get_index()),
            shop,
            visit_interval,
            next_visit,
            time: Timestamp::ZERO,
        }
    }
}

impl HostThread {
    fn run(mut self, commands: &Receiver<Command>) {
        let mut next_run = None;
        let mut next_report = Timestamp::ZERO;
        loop {
            match commands.try_recv() {
                Ok(Command::StartRun(clock, records)) => next_run = Some((clock, records)),
                Ok(Command::Apply { shop, action }) => {
                    let mut slots = self.slots.iter_mut();
                    if let Some(slot) = slots.find(|slot| slot.shop.get_index() == shop) {
                        slot.shop.apply_action(slot.time, action);
                    }
                    continue;
                }
                Ok(Command::Finish(reply)) => {
                    self.finish();
                    _ = reply.send(());
                    return;
                }
                Err(TryRecvError::Disconnected) => return,
                Err(TryRecvError::Empty) => {}
            }
            if let Some((clock, records)) =
                next_run.take_if(|(clock, _)| clock.get_time() > Timestamp::ZERO)
            {
                self.start_run(clock, records);
                next_report = Timestamp::ZERO;
            }
            let now = self.clock.get_time();
            for index in 0..self.slots.len() {
                if self.slots[index].next_visit <= now {
                    self.visit_shop(index);
                }
            }
            if now >= next_report {
                next_report = now + REPORT_INTERVAL;
                self.report(Vec::new());
            }
            let next_visit = self.slots.iter().map(|slot| slot.next_visit).min();
            thread::sleep(
                self.clock.get_delay(next_visit.unwrap_or(next_report).max(now + MIN_SLEEP)),
            );
        }
    }

    fn start_run(&mut self, clock: ReferenceClock, records: RecordSender) {
        let origin = self.clock.convert_monotonic_time(clock.origin_ns);
        for index in 0..self.slots.len() {
            self.run_shop(index, origin);
            let slot = &mut self.slots[index];
            // A thread that was preempted between two visits has run the later shops past `origin`.
            slot.time = slot.shop.start_run(origin, slot.time);
            slot.next_visit = Timestamp::ZERO + (slot.next_visit - origin);
        }
        self.clock = clock;
        self.records = Some(records);
        self.accuracy = HarnessRecord::default();
        self.pauses = HoldRecorder::default();
    }

    fn visit_shop(&mut self, index: usize) {
        let now = self.clock.get_time();
        let slot = &mut self.slots[index];
        self.pauses.record_hold(slot.next_visit..now);
        slot.next_visit = (slot.next_visit + slot.visit_interval).max(now);
        let end = now - slot.visit_interval.min(MAX_INPUT_MARGIN);
        self.run_shop(index, end);
    }

    fn run_shop(&mut self, index: usize, end: Timestamp) {
        let slot = &mut self.slots[index];
        let shop = slot.shop.get_index();
        self.mailboxes.receive_at_shop(shop, self.clock, |time, socket, packet| {
            self.accuracy.lateness.record(slot.shop.push_packet(time, socket, packet));
        });
        let interval = slot.time..end;
        let pause = (end - slot.time).saturating_sub(slot.uplink_delay + MAX_PACKET_LATENESS);
        if !pause.is_zero() {
            slot.shop.pause_during(slot.time..slot.time + pause);
            // A paused shop sends no packets that could be late, so each missed visit counts.
            let missed_count = pause.div_duration_f64(slot.visit_interval).ceil() as u64;
            self.accuracy.lateness.record_many(pause + MAX_PACKET_LATENESS, missed_count);
        }
        slot.time = slot.time.max(end);
        for wait in self.mailboxes.send_from_shop(shop, self.clock, slot.shop.run_until(end)) {
            self.accuracy.lateness.record(wait.saturating_sub(slot.uplink_delay));
        }
        let sample_times = [self.plan.to_timestamp(0.0), self.plan.get_stop_time()];
        if self.records.is_some() && sample_times.iter().any(|time| interval.contains(time)) {
            slot.shop.record_counters(end);
        }
    }

    fn report(&mut self, extra_records: Vec<Record>) {
        let Some(sender) = &self.records else {
            let is_ready = self.slots.iter().all(|slot| slot.shop.is_ready());
            return self.state.is_ready.store(is_ready, Ordering::Relaxed);
        };
        let applications = self.slots.iter().filter_map(|slot| slot.shop.get_application());
        *lock(&self.state.activity) = Activity::measure(applications);
        let records = self.slots.iter_mut().flat_map(|slot| slot.shop.drain_records());
        _ = sender.send(records.chain(extra_records).collect());
    }

    fn finish(&mut self) {
        self.slots.iter_mut().for_each(|slot| slot.shop.finish(slot.time));
        let accuracy = std::mem::take(&mut self.accuracy);
        accuracy.log_summary();
        let (machine, channel) = self.noise_channel;
        let pauses = Record::Noise(std::mem::take(&mut self.pauses).into_record(machine, channel));
        self.report(vec![Record::Harness(Box::new(accuracy)), pauses]);
    }
}

/// Creates the log that all hosted shops share.
fn create_log(options: &Options) -> anyhow::Result<Dispatch> {
    let Some(directory) = &options.log_directory else { return Ok(Dispatch::none()) };
    sim::create_dispatch(&sim::SimOptions {
        log_filter: Some(std::env::var("NESTGATE_LOG").unwrap_or_else(|_| "info".to_owned())),
        log_path: Some(directory.join("hosted-shops.log")),
        ..sim::SimOptions::new(sim::Stack::find(options.stack.get_name())?)
    })
}

/// Returns the time between two visits of a hosted shop.
pub(crate) fn get_visit_interval(plan: &Plan, shop: usize) -> Duration {
    (get_uplink_delay(plan, shop) / VISITS_PER_DELAY).clamp(MIN_VISIT_INTERVAL, MAX_VISIT_INTERVAL)
}

fn get_uplink_delay(plan: &Plan, shop: usize) -> Duration {
    let delay_ms = (plan.uplinks[plan.shops[shop].uplinks.clone()].iter())
        .map(|uplink| uplink.base_rtt_ms.get_minimum() * uplink.up_share.get_minimum())
        .reduce(f64::min);
    convert_millis(delay_ms.unwrap_or(0.0))
}
