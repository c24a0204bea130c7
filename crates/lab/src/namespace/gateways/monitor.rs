//! Records what the gateways report, and what they use.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use nestgate_runtime::admin::fetch_status;
use nestgate_runtime::event_log::{LogEvent, LogLine};
use nestgate_wire::{Role, Timestamp};
use serde_json::json;

use super::stack::{ADMIN_SOCKET_NAME, FLOW_LOG_NAME};
use super::testbed::{Gateway, Gateways, Testbed};
use crate::history::{
    GatewayEvent, GatewayIndex, HarnessRecord, Histogram, Program, Record, list_session_records,
};
use crate::namespace::RecordSender;
use crate::namespace::network::get_gateway_name;
use crate::namespace::os::clock::ReferenceClock;
use crate::namespace::os::cpu_usage::UsageSampler;
use crate::namespace::os::netns::map_in_parallel;
use crate::namespace::os::system;
use crate::scenario::Plan;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Up to this many shops, `status.jsonl` has every sample. Above it, only those at the end of
/// warm-up and of traffic, because a snapshot stalls a large hub.
const MAX_SHOPS_FOR_STATUS_SERIES: usize = 100;
/// The machine's usage takes a file for each thread, so each sample of it is followed by one second
/// without for this many gateway processes.
const PROCESSES_PER_SKIPPED_SAMPLE: usize = 50;

/// A thread that samples the gateways of this machine.
pub(crate) struct Monitor {
    stop_sender: Sender<()>,
    thread: JoinHandle<anyhow::Result<()>>,
}

struct Sampler {
    plan: Arc<Plan>,
    gateways: Arc<Gateways>,
    clock: ReferenceClock,
    records: RecordSender,
    status_log: Option<BufWriter<File>>,
    /// The residence times in each gateway's previous status.
    residence_totals: BTreeMap<GatewayIndex, Histogram>,
    machine: usize,
    /// The lab's own process and its generators.
    lab_host_pids: Vec<u32>,
    usage: UsageSampler,
}

impl Monitor {
    pub(crate) fn start(
        testbed: &Testbed,
        generator_host_pids: Vec<u32>,
        clock: ReferenceClock,
        records: RecordSender,
    ) -> anyhow::Result<Self> {
        let status_path =
            testbed.options.log_directory.as_ref().map(|path| path.join("status.jsonl"));
        let mut sampler = Sampler {
            plan: testbed.plan.clone(),
            gateways: testbed.gateways.clone(),
            clock,
            records,
            residence_totals: BTreeMap::new(),
            machine: testbed.placement.machine,
            lab_host_pids: [generator_host_pids, vec![system::get_own_host_pid()]].concat(),
            usage: UsageSampler::default(),
            status_log: status_path.map(File::create).transpose()?.map(BufWriter::new),
        };
        let (stop_sender, stop_receiver) = mpsc::channel();
        let thread = thread::spawn(move || {
            let usage_step = 1 + sampler.gateways.len() / PROCESSES_PER_SKIPPED_SAMPLE;
            for (index, (time, needs_status)) in sampler.list_sample_times().into_iter().enumerate()
            {
                if stop_receiver.recv_timeout(clock.get_delay(time))
                    != Err(RecvTimeoutError::Timeout)
                {
                    break;
                }
                sampler.sample_processes();
                if index.is_multiple_of(usage_step) {
                    sampler.sample_machine();
                }
                if needs_status {
                    sampler.sample_status(time)?;
                }
            }
            sampler.sample_processes();
            sampler.sample_machine();
            Ok(sampler.status_log.map_or(Ok(()), |mut log| log.flush())?)
        });
        Ok(Self { stop_sender, thread })
    }

    /// Takes the last sample.
    pub(crate) fn finish(self) -> anyhow::Result<()> {
        drop(self.stop_sender);
        self.thread.join().expect("the monitor does not panic")
    }
}

impl Sampler {
    /// Lists the times of the samples, and whether each includes the gateways' status.
    fn list_sample_times(&self) -> BTreeMap<Timestamp, bool> {
        let has_series =
            self.status_log.is_some() && self.plan.shops.len() <= MAX_SHOPS_FOR_STATUS_SERIES;
        (0..)
            .map(|count| (Timestamp::ZERO + SAMPLE_INTERVAL * count, has_series))
            .take_while(|(time, _)| *time <= self.plan.get_run_end(Timestamp::MAX))
            .chain([(self.plan.to_timestamp(0.0), true), (self.plan.get_stop_time(), true)])
            .collect()
    }

    fn sample_processes(&self) {
        let records = self.gateways.iter().filter_map(|(&gateway, Gateway { process, .. })| {
            let read_usage = || {
                let host_pid = process.get_host_pid()?;
                Some(GatewayEvent::Usage {
                    cpu_micros: system::read_user_and_kernel_micros(host_pid)?.iter().sum(),
                    peak_rss_bytes: system::read_peak_memory(host_pid)?,
                })
            };
            let event = process
                .poll_unexpected_exit()
                .map(GatewayEvent::UnexpectedExit)
                .or_else(read_usage)?;
            Some(Record::Gateway { time: self.clock.get_time(), gateway, event })
        });
        _ = self.records.send(records.collect());
    }

    fn sample_machine(&mut self) {
        let gateways = self.gateways.iter().flat_map(|(index, gateway)| {
            let member = gateway.store_member.as_ref().map(|it| (Program::Store, &it.process));
            [(index.role.into(), &gateway.process)].into_iter().chain(member)
        });
        let processes = gateways
            .filter_map(|(program, process)| Some((program, process.get_host_pid()?)))
            .chain(self.lab_host_pids.iter().map(|&host_pid| (Program::Lab, host_pid)));
        let usage = self.usage.sample_usage(self.machine, self.clock.get_time(), processes);
        _ = self.records.send(vec![Record::MachineUsage(Box::new(usage))]);
    }

    fn sample_status(&mut self, scheduled_time: Timestamp) -> anyhow::Result<()> {
        for (&index, gateway) in
            self.gateways.iter().filter(|(_, gateway)| gateway.process.is_responsive())
        {
            // A fault can stop the gateway at any moment.
            let Ok(workers) = fetch_status(&gateway.directory.join(ADMIN_SOCKET_NAME)) else {
                continue;
            };
            let time = self.clock.get_time();
            if let Some(log) = &mut self.status_log {
                let time_s = self.plan.scenario.run.to_seconds(time);
                writeln!(log, "{}", json!({ "time_s": time_s, "workers": workers }))?;
            }
            let records =
                workers.iter().flat_map(|status| list_session_records(time, index, status));
            let mut records = Vec::from_iter(records);
            let mut total = Histogram::default();
            workers.iter().for_each(|status| total.merge(&status.realtime_residence));
            let previous = self.residence_totals.insert(index, total.clone()).unwrap_or_default();
            if self.plan.to_timestamp(0.0) < scheduled_time
                && scheduled_time <= self.plan.get_stop_time()
            {
                let mut record = Box::<HarnessRecord>::default();
                // After a restart, the counts begin at 0 again.
                record.voice_residence[index.role as usize] =
                    total.checked_sub(&previous).unwrap_or(total);
                records.push(Record::Harness(record));
            }
            _ = self.records.send(records);
        }
        Ok(())
    }
}

/// Converts the flow logs of stopped gateways to records.
pub(crate) fn collect_flow_logs(
    gateways: &Gateways,
    clock: ReferenceClock,
    records: &RecordSender,
) -> anyhow::Result<()> {
    map_in_parallel(&Vec::from_iter(gateways), |&(&index, gateway)| {
        _ = records.send(convert_flow_log(index, gateway, clock));
        Ok(())
    })
    .map(drop)
}

/// Copies the flow logs to `directory`.
pub(crate) fn copy_flow_logs(gateways: &Gateways, directory: &Path) -> anyhow::Result<()> {
    for (&index, gateway) in gateways {
        let path = gateway.directory.join(FLOW_LOG_NAME);
        if path.exists() {
            fs::copy(path, directory.join(format!("{}-{FLOW_LOG_NAME}", get_gateway_name(index))))?;
        }
    }
    Ok(())
}

/// Iterates over a gateway's flow log, without a line that a kill has truncated.
pub(crate) fn read_flow_log(gateway: &Gateway) -> impl Iterator<Item = LogLine> {
    let file = File::open(gateway.directory.join(FLOW_LOG_NAME));
    let lines =
        file.into_iter().flat_map(|file| BufReader::new(file).lines().map_while(Result::ok));
    lines.filter_map(|line| serde_json::from_str(&line).ok())
}

/// Returns the policy events and hub changes, and the last line of each flow.
fn convert_flow_log(index: GatewayIndex, gateway: &Gateway, clock: ReferenceClock) -> Vec<Record> {
    let mut records = Vec::new();
    let mut flows = BTreeMap::new();
    for LogLine { monotonic_ns, event, .. } in read_flow_log(gateway) {
        let time = clock.convert_monotonic_time(monotonic_ns as i64);
        let create_record = |event| Record::Gateway { time, gateway: index, event };
        match event {
            LogEvent::Started => records.extend(std::mem::take(&mut flows).into_values()),
            LogEvent::PolicyApplied { version } => {
                records.push(create_record(GatewayEvent::PolicyApplied(version)));
            }
            LogEvent::PolicyAcknowledged { version } => {
                records.push(create_record(GatewayEvent::PolicyAcknowledged(version)));
            }
            LogEvent::HubChanged { cause } => {
                records.push(create_record(GatewayEvent::HubChanged { cause }));
            }
            LogEvent::Flow { worker, record } => {
                let peer_index = record.peer.rsplit('-').next().and_then(|text| text.parse().ok());
                let shop = if index.role == Role::Shop { Some(index.index) } else { peer_index };
                let Some(shop) = shop else { continue };
                let key = (worker, record.flow);
                flows.insert(
                    key,
                    create_record(GatewayEvent::Flow { shop, record: Box::new(record) }),
                );
            }
        }
    }
    records.extend(flows.into_values());
    records
}
