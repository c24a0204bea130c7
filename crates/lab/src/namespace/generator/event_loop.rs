//! The event loop of one generator process.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, bail};
use mio::{Events, Poll};
use nestgate_wire::Timestamp;

use super::sockets::SocketTable;
use super::{Activity, HostJob, Job, Request, Response};
use crate::history::{HarnessRecord, Host, Record};
use crate::namespace::machines::channel::{read_message, write_message};
use crate::namespace::os::scheduling::Tick;
use crate::namespace::os::system;
use crate::scenario::{Plan, Scenario};
use crate::workload::Application;

/// The longest wait, which bounds the reaction to a request.
const MAX_WAIT: Duration = Duration::from_millis(10);
/// While sockets or timers are busy, the loop runs at this period and sockets do not wake it. A
/// wake-up costs more than a datagram, and the gateway that writes would pay for it. Datagram delays
/// are unaffected, because they run from the call to the kernel's receive timestamp.
const BUSY_PERIOD: Duration = Duration::from_micros(300);
const REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The most socket events that are handled before the timers run again.
const MAX_EVENT_COUNT: usize = 32;

/// Runs the generator that a lab has started, until the lab kills it.
pub fn run_generator() -> anyhow::Result<()> {
    let job: Job = read_message(&mut io::stdin())?;
    let plan = Arc::new(Plan::new(Scenario::parse(&job.scenario_text, &job.scenario_path)?)?);
    let poll = Poll::new()?;
    let mut sockets = SocketTable::new(plan.clone(), &job.hosts, poll.registry().try_clone()?)?;
    let applications: Vec<_> = job.hosts.iter().map(|job| create_application(&plan, job)).collect();
    write_message(&mut io::stdout(), &Response::Listening)?;
    let Request::Start(clock) = read_message(&mut io::stdin())? else { bail!("expected a start") };
    sockets.clock = clock;

    let (request_sender, requests) = mpsc::channel();
    let reader = thread::spawn(move || {
        while let Ok(request) = read_message(&mut io::stdin()) {
            _ = request_sender.send(request);
        }
    });
    let (responses, response_receiver) = mpsc::channel::<Response>();
    thread::spawn(move || {
        let mut output = io::stdout().lock();
        response_receiver.iter().try_for_each(|response| write_message(&mut output, &response))
    });
    job.policy.apply();
    thread::sleep(clock.get_delay(Timestamp::ZERO));
    let timeouts = applications.iter().map(Application::poll_timeout).collect();
    let mut generator = Generator { poll, sockets, applications, timeouts, responses };
    generator.run(&requests, job.policy.tick)?;
    generator.finish();
    reader.join().ok().context("the request reader panicked")
}

struct Generator {
    poll: Poll,
    sockets: SocketTable,
    /// One per host, like `timeouts`.
    applications: Vec<Application>,
    timeouts: Vec<Timestamp>,
    responses: Sender<Response>,
}

impl Generator {
    fn run(&mut self, requests: &Receiver<Request>, tick: Option<Tick>) -> anyhow::Result<()> {
        let clock = self.sockets.clock;
        let mut events = Events::with_capacity(MAX_EVENT_COUNT);
        let (mut next_report, mut pass_start) = (Timestamp::ZERO, Timestamp::ZERO);
        loop {
            match requests.try_recv() {
                Ok(Request::Finish) => return Ok(()),
                Ok(Request::SetReading { flows, is_enabled }) => {
                    for host in 0..self.applications.len() {
                        self.run_host(host, |application, sockets| {
                            application.set_reading(sockets, &flows, is_enabled);
                        });
                    }
                }
                Ok(Request::Start(_)) | Err(_) => {}
            }
            let now = clock.get_time();
            for host in 0..self.timeouts.len() {
                if self.timeouts[host] <= now {
                    self.run_host(host, |application, sockets| application.advance(sockets));
                }
            }
            if now >= next_report {
                next_report = now + REPORT_INTERVAL;
                self.report(None);
            }
            if events.iter().count() < MAX_EVENT_COUNT {
                match tick {
                    Some(tick) => tick.wait(),
                    None => self.wait_for_work(pass_start, !events.is_empty()),
                }
            }
            pass_start = clock.get_time();
            self.poll.poll(&mut events, Some(Duration::ZERO))?;
            for event in &events {
                if let Some(host) = self.sockets.find_host(event.token()) {
                    self.run_host(host, |application, sockets| {
                        sockets.dispatch(event, application)
                    });
                }
            }
        }
    }

    fn wait_for_work(&self, pass_start: Timestamp, had_events: bool) {
        let clock = self.sockets.clock;
        let timeout = self.timeouts.iter().copied().min().unwrap_or(Timestamp::MAX);
        let delay = clock.get_delay(timeout).min(MAX_WAIT);
        if had_events || delay < BUSY_PERIOD {
            thread::sleep(clock.get_delay(pass_start + BUSY_PERIOD));
        } else {
            system::wait_for_input([self.poll.registry().as_fd()], delay);
        }
    }

    fn finish(&mut self) {
        let mut accuracy = HarnessRecord::default();
        for host in 0..self.applications.len() {
            self.run_host(host, |application, sockets| application.finish(sockets));
            accuracy.lateness.merge(&self.applications[host].take_lateness());
        }
        (accuracy.packet_count, accuracy.dropped_packet_count) = self.sockets.count_datagrams();
        accuracy.log_summary();
        self.report(Some(Record::Harness(Box::new(accuracy))));
        _ = self.responses.send(Response::Finished);
    }

    fn run_host(&mut self, host: usize, function: impl FnOnce(&mut Application, &mut SocketTable)) {
        self.sockets.current_host = host;
        function(&mut self.applications[host], &mut self.sockets);
        self.timeouts[host] = self.applications[host].poll_timeout();
    }

    fn report(&mut self, extra_record: Option<Record>) {
        let activity = Activity::measure(self.applications.iter());
        let records = self.applications.iter_mut().flat_map(Application::drain_records);
        let records = records.chain(extra_record).chain(self.sockets.take_failure()).collect();
        _ = self.responses.send(Response::Records { records, activity });
    }
}

fn create_application(plan: &Arc<Plan>, job: &HostJob) -> Application {
    match job.host {
        Host::Shop(shop) => Application::new_shop(plan.clone(), shop),
        // Connectors on different machines can have different numbers of shards, and this
        // numbering partitions the shops for any of them.
        Host::Connector(connector) => {
            let (index, count) = job.shard;
            let stride = plan.connector_count;
            Application::new_datacenter(
                plan.clone(),
                connector,
                index * stride + connector,
                count * stride,
            )
        }
    }
}
