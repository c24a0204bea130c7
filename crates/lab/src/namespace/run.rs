//! One run of a scenario, from set-up to the last record.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use nestgate_wire::{Role, Timestamp};
use tracing::debug;

use super::fault::FaultInjector;
use super::gateways::monitor::{Monitor, collect_flow_logs, copy_flow_logs};
use super::gateways::testbed::Testbed;
use super::generator::{Generators, Request};
use super::machines::cluster::Cluster;
use super::noise::NoiseThreads;
use super::os::clock::{ReferenceClock, read_monotonic_time_ns};
use super::os::cpu_shortage::CpuShortageDetector;
use super::os::system;
use super::progress::Progress;
use super::{Options, RecordSender, Sandbox};
use crate::history::{HarnessRecord, Record};
use crate::scenario::{FaultKind, Plan};

/// The time for every emulator and generator to prepare for the start of warm-up.
const START_DELAY: Duration = Duration::from_millis(300);
/// How often the machines add their byte counts.
const STEP_INTERVAL: Duration = Duration::from_millis(100);
/// The drain ends when all applications have been idle for this long. It exceeds the interval at
/// which gateways log open flows, and the delay of a connection that is still being forwarded.
const IDLE_TIME: Duration = Duration::from_millis(1200);

/// Runs a scenario on this machine alone, and passes every record to `handle_record`.
pub fn run_scenario(
    sandbox: &Sandbox,
    plan: Arc<Plan>,
    options: Options,
    handle_record: impl FnMut(&Record) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    run_on_cluster(sandbox, plan, options, Cluster::default(), handle_record)
}

/// Runs this machine's part of a scenario, and passes every record to `handle_record`.
pub(super) fn run_on_cluster(
    sandbox: &Sandbox,
    plan: Arc<Plan>,
    options: Options,
    cluster: Cluster,
    mut handle_record: impl FnMut(&Record) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    anyhow::ensure!(
        !plan.has_routed_flows(),
        "traffic with the key `routed` runs only in `lab sim`"
    );
    let (sender, receiver) = mpsc::channel::<Vec<Record>>();
    thread::scope(|scope| {
        let runner = scope.spawn(move || run_testbed(sandbox, plan, options, cluster, &sender));
        // After an error, other threads can still hold senders, so the channel stays open.
        loop {
            let is_last_pass = runner.is_finished();
            receiver.try_iter().flatten().try_for_each(|record| handle_record(&record))?;
            if is_last_pass {
                return runner.join().expect("the runner does not panic");
            }
            thread::sleep(STEP_INTERVAL / 5);
        }
    })
}

fn run_testbed(
    sandbox: &Sandbox,
    plan: Arc<Plan>,
    options: Options,
    cluster: Cluster,
    records: &RecordSender,
) -> anyhow::Result<()> {
    let setup_start = Instant::now();
    eprintln!(
        "{}: {} shops, {} hubs, {} connectors, {} flows",
        plan.scenario.name,
        plan.shops.len(),
        plan.hub_count,
        plan.connector_count,
        plan.flows.len()
    );
    let mut testbed = Testbed::start(sandbox, plan, options, cluster)?;
    let result = run_traffic(&mut testbed, setup_start, records);
    // The sandbox's files end with the process, and the logs matter most after a failure.
    let log_directory = testbed.options.log_directory.as_deref();
    let copy_result = log_directory.map_or(Ok(()), |path| copy_flow_logs(&testbed.gateways, path));
    result.and(copy_result)
}

fn run_traffic(
    testbed: &mut Testbed,
    setup_start: Instant,
    records: &RecordSender,
) -> anyhow::Result<()> {
    let plan = testbed.plan.clone();
    let mut generators = Generators::start(testbed, records)?;
    let clock = agree_on_start(testbed)?;
    generators.send_request(&Request::Start(clock))?;
    testbed.emulator.start_run(plan.clone(), clock, records);
    testbed.hosted_shops.start_run(clock, records);
    let monitor = Monitor::start(testbed, generators.list_host_pids()?, clock, records.clone())?;
    let noise_threads = NoiseThreads::start(testbed, clock, records);
    let (machine, duration) = (testbed.placement.machine, testbed.shop_start_duration);
    _ = records.send(vec![Record::ShopsStarted { machine, duration }]);
    eprintln!(
        "the gateways are ready after {:.1} s; the shops started in {:.1} s",
        setup_start.elapsed().as_secs_f64(),
        duration.as_secs_f64()
    );

    run_schedule(testbed, &mut generators, clock, records)?;

    drop(noise_threads);
    monitor.finish()?;
    // A frozen gateway acknowledges nothing that the applications no longer read, and resets no
    // connection.
    testbed.gateways.values().for_each(|gateway| gateway.process.set_paused(true));
    testbed.hosted_shops.finish()?;
    testbed.cluster.synchronize()?;
    testbed.emulator.stop();
    generators.finish()?;
    collect_flow_logs(&testbed.gateways, clock, records)?;
    _ = records.send(vec![measure_clock_error(testbed)?]);
    if testbed.placement.machine == 0 {
        _ = records.send(list_unapplied_fields(&plan));
    }
    Ok(())
}

/// Returns this machine's view of the reference clock, whose origin machine 0 chooses.
fn agree_on_start(testbed: &Testbed) -> anyhow::Result<ReferenceClock> {
    testbed.cluster.synchronize()?;
    let origin_ns = read_monotonic_time_ns() as u64 + START_DELAY.as_nanos() as u64;
    let proposal = if testbed.placement.machine == 0 { origin_ns } else { 0 };
    let origin_ns = testbed.cluster.sum(vec![proposal])?[0] as i64;
    Ok(ReferenceClock { origin_ns: origin_ns + testbed.clock_offset.offset_ns })
}

/// Injects the faults until the drain ends. The sequence of steps depends only on the plan and on
/// sums over all machines, so it is the same on each.
fn run_schedule(
    testbed: &mut Testbed,
    generators: &mut Generators,
    clock: ReferenceClock,
    records: &RecordSender,
) -> anyhow::Result<()> {
    let plan = testbed.plan.clone();
    let mut injector = FaultInjector::new(&plan, clock, records.clone());
    let mut progress = Progress::new(&plan);
    let mut last_activity = plan.get_stop_time();
    let mut shortage_detector = CpuShortageDetector::default();
    let mut cpu_shortage_at = Timestamp::ZERO;
    let mut time = Timestamp::ZERO;
    while time < last_activity + IDLE_TIME {
        time += STEP_INTERVAL;
        while injector.poll_timeout() <= time {
            thread::sleep(clock.get_delay(injector.poll_timeout()));
            if let Some((index, gateways)) = injector.run_step(testbed, generators)? {
                progress.print_fault(index, &gateways);
            }
        }
        thread::sleep(clock.get_delay(time));
        let activity = generators.get_activity();
        // Only a silence in which every thread could run shows that the missing bytes are lost.
        if time > plan.get_stop_time().max(activity.last_read_time + IDLE_TIME) {
            let gateways = testbed.gateways.values().filter_map(|it| it.process.get_host_pid());
            if shortage_detector.poll_shortage(gateways.chain([system::get_own_host_pid()])) {
                cpu_shortage_at = time;
                _ = records.send(vec![Record::CpuShortage(time)]);
            }
        }
        let is_before_end = time < plan.get_run_end(activity.last_read_time.max(cpu_shortage_at));
        let counts = [
            vec![u64::from(activity.has_open_flows), u64::from(is_before_end)],
            testbed.emulator.get_byte_counts(Role::Hub),
            testbed.emulator.get_byte_counts(Role::Connector),
        ];
        let sums = testbed.cluster.sum(counts.concat())?;
        let (hub_bytes, connector_bytes) = sums[2..].split_at(plan.hub_count);
        injector.record_traffic(time, hub_bytes, connector_bytes);
        progress.print_status(time, hub_bytes);
        if sums[0] > 0 {
            last_activity = last_activity.max(time);
        }
        if sums[1] == 0 {
            break;
        }
    }
    progress.clear_line();
    Ok(())
}

/// Bounds the error of the clock offset over the run: that of the first measurement, or that of a
/// second one plus the drift between the two.
fn measure_clock_error(testbed: &Testbed) -> anyhow::Result<Record> {
    testbed.cluster.synchronize()?;
    let (first, last) = (testbed.clock_offset, testbed.cluster.measure_clock_offset()?);
    let error_ns = first.error_ns.max((last.offset_ns - first.offset_ns).abs() + last.error_ns);
    debug!(?first, ?last, "measured the clock offset");
    let clock_error_micros = (error_ns as u64).div_ceil(1000);
    Ok(Record::Harness(Box::new(HarnessRecord { clock_error_micros, ..HarnessRecord::default() })))
}

/// Namespaces cannot give a process its own wall clock or a slower core.
fn list_unapplied_fields(plan: &Plan) -> Vec<Record> {
    let has_clock = plan.scenario.shops.iter().any(|group| group.clock.is_some());
    let has_step = plan.faults.iter().any(|fault| fault.kind == FaultKind::ClockStep);
    let has_cpu_speed = plan.scenario.hubs.cpu_speed.is_some()
        || plan.scenario.connectors.is_some_and(|connectors| connectors.cpu_speed.is_some());
    let fields =
        [("cpu_speed", has_cpu_speed), ("clock", has_clock), ("clock_step", has_step)].into_iter();
    fields
        .filter(|(_, is_used)| *is_used)
        .map(|(name, _)| Record::NotApplied(name.to_owned()))
        .collect()
}
