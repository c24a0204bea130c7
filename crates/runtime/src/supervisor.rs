//! The main thread of a gateway: it starts the workers, and does the work that can block.

mod memory;
mod monitor;
mod queue;
mod rules;
mod upgrade;
mod versions;

use std::io::{self, Write};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;
use nestgate_node::{Event, Gateway, GatewaySettings, UplinkChange};
use nestgate_policy::Roster;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use tracing::{info, warn};

use self::monitor::Monitor;
use self::queue::NotificationQueue;
use self::upgrade::Upgrade;
use self::versions::VersionLog;
use crate::admin::{AdminRequest, AdminSocket, SnapshotSource, send_request, start_http_server};
use crate::breakout::BreakoutService;
use crate::config::{GatewayConfig, StoreConfig, generate_seed};
use crate::diagnostics::start_diagnostic_server;
use crate::event_log::{EventLog, LogEvent};
use crate::handover::{Handover, Start, Successor, SuccessorEnd, WatcherProcess};
use crate::health::Health;
use crate::intercept::{Interception, watch_table_deletions};
use crate::request_gate::RequestGate;
use crate::reverse_path::ReversePathFilter;
use crate::rollback::{find_program_path, hand_over_rules};
use crate::service_manager::notify_service_manager;
use crate::standard_error;
use crate::uplinks::ShopUplinks;
use crate::worker::{Applications, Command, EventLoop, WorkerEvent, WorkerHandle};
use nestgate_control::store::{Waker, load_stored_policy, start_store_client};

/// The longest time between two checks of the host's routes and nftables.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The time after `drain_timeout_s` in which workers tell their peers about the flows that they reset.
const RESET_DELIVERY_TIME: Duration = Duration::from_secs(1);

/// The default action of each would end the process. A log that exceeds `RLIMIT_FSIZE` raises the last.
const HANDLED_SIGNALS: [Signal; 4] =
    [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGXFSZ];

/// A message to the main thread.
pub(crate) enum Notification {
    RosterChanged(Arc<Roster>),
    /// An event on which the interception rules depend.
    RuleEvent(Event),
    UplinksChanged(Box<UplinkChange>),
    Admin(AdminRequest),
    SuccessorReady(Handover),
    SuccessorEnded(SuccessorEnd),
    /// Another program may have removed nftables rules.
    TableDamaged,
    Interrupted,
    WorkerDrained(usize),
    WorkerFailed(io::Error),
}

impl From<AdminRequest> for Notification {
    fn from(request: AdminRequest) -> Self {
        Self::Admin(request)
    }
}

/// What a gateway process has before its workers start.
pub(crate) struct Supervisor<'a> {
    pub(crate) config: &'a GatewayConfig,
    store: Option<&'a StoreConfig>,
    pub(crate) settings: GatewaySettings,
    pub(crate) log: EventLog,
    pub(crate) health: Health,
    pub(crate) interception: Option<Interception>,
    /// It is saved once this process has taken over, so that a refused reload does not change the guard.
    pub(crate) guard_config: Option<crate::intercept::GuardConfig>,
    reverse_path_filter: ReversePathFilter,
    /// The whole configuration of a shop or a connector, for the rollback of an upgrade.
    pub(crate) role_config: serde_json::Value,
    pub(crate) uplinks: Option<ShopUplinks>,
    breakout: BreakoutService,
    admin_socket: AdminSocket,
    request_gate: RequestGate,
    sender: Sender<Notification>,
    notifications: NotificationQueue,
    pub(crate) roster: Option<Arc<Roster>>,
    /// Present until this process has taken over from a running one.
    successor: Option<Successor>,
    /// The executable's path at the start, where a package installs the next release.
    program: Option<PathBuf>,
    upgrade: Option<Upgrade>,
    watcher: Option<Arc<WatcherProcess>>,
}

impl<'a> Supervisor<'a> {
    /// Call this before any thread starts, because threads inherit the signal mask.
    pub(crate) fn new(
        config: &'a GatewayConfig,
        store: Option<&'a StoreConfig>,
        start: Start,
    ) -> anyhow::Result<Self> {
        let (sender, notifications) = mpsc::channel();
        let signals = SigSet::from_iter(HANDLED_SIGNALS);
        signals.thread_block()?;
        standard_error::start_writer_thread()?;
        let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
        let settings = GatewaySettings {
            name: config.name.clone(),
            key: config.read_key()?,
            policy_key: config.policy_key,
            stored_policy: load_stored_policy(config),
            seed: [0; 32],
        };
        if let Err(error) = std::fs::create_dir_all(&config.state_directory) {
            warn!(%error, "cannot create state_directory {}", config.state_directory.display());
        }
        let successor = (start == Start::TakeOver).then(|| {
            let stream = send_request(&config.get_admin_socket(), "handover")?;
            Successor::receive_offer(stream, settings.key.derive_public_key())
        });
        let successor = successor.transpose().context("cannot take over the running gateway")?;
        let admin_socket = AdminSocket::bind(config.get_admin_socket(), successor.is_some())?;
        let log = config.flow_log.clone().map(EventLog::start).transpose()?.unwrap_or_default();
        let request_gate = RequestGate::default();
        start_signal_thread(signals, request_gate.clone(), sender.clone(), log.clone())?;
        memory::start_memory_thread()?;
        crate::cpu_quota::start_quota_thread()?;
        Ok(Self {
            config,
            store,
            settings,
            log,
            health: Health::default(),
            interception: None,
            guard_config: None,
            reverse_path_filter: ReversePathFilter::default(),
            role_config: serde_json::Value::Null,
            uplinks: None,
            breakout: BreakoutService::default(),
            admin_socket,
            request_gate,
            sender,
            notifications: NotificationQueue::new(notifications),
            roster: successor.as_ref().and_then(|successor| successor.roster.clone()),
            watcher: successor.as_ref().and_then(|successor| successor.watcher.clone()),
            successor,
            program: find_program_path(),
            upgrade: None,
        })
    }

    /// The number of workers of the process that this one replaces.
    pub(crate) fn get_inherited_worker_count(&self) -> Option<u16> {
        self.successor.as_ref()?.get_worker_count().try_into().ok()
    }

    /// Runs one state machine per worker until the gateway has drained or failed.
    pub(crate) fn run<G: Gateway, A: Applications<G> + Send>(
        mut self,
        workers: Vec<(EventLoop, A)>,
        create_gateway: impl Fn(GatewaySettings, u16) -> G + Sync,
    ) -> anyhow::Result<()> {
        let result = self.run_workers(workers, &create_gateway);
        if self.admin_socket.is_shared {
            // The rules and the state directory belong to the other process.
            self.log.flush();
            let Some(Upgrade { client, rollback: Some(rollback), .. }) = self.upgrade else {
                if result.is_ok() && self.interception.is_some() {
                    hand_over_rules(&self.config.get_admin_socket());
                }
                return result;
            };
            _ = standard_error::StandardError.flush();
            return Err(rollback.execute_watcher(client));
        }
        self.flush_usage();
        let removal = self.interception.map_or(Ok(()), Interception::remove_rules);
        self.log.flush();
        info!("stopped");
        result.and(removal)
    }

    fn run_workers<G: Gateway, A: Applications<G> + Send>(
        &mut self,
        workers: Vec<(EventLoop, A)>,
        create_gateway: &(impl Fn(GatewaySettings, u16) -> G + Sync),
    ) -> anyhow::Result<()> {
        let mut successor = self.successor.take();
        let imports = successor.as_mut().map(|successor| successor.create_imports(workers.len()));
        let mut imports = imports.transpose()?.into_iter().flatten();
        successor.as_ref().map_or(Ok(()), |_| self.check_interfaces())?;
        match (&mut self.interception, &successor) {
            (Some(rules), Some(successor)) => rules.inherit_rules(successor)?,
            (Some(rules), None) => rules.install_first_rules()?,
            (None, _) => {}
        }
        let handles: Vec<_> =
            workers.iter().map(|(event_loop, _)| event_loop.get_handle()).collect();
        if let Some(uplinks) = &mut self.uplinks {
            // An exhausted budget applies from the first packet.
            uplinks.report_usage(&handles[0]);
        }
        let create_waker = |handle: WorkerHandle| Box::new(move || handle.wake()) as Waker;
        let wakers = handles.iter().cloned().map(create_waker).collect();
        let stores = start_store_client(self.config, self.store, wakers)?;
        let source = SnapshotSource {
            workers: handles.clone(),
            usage: self.uplinks.as_ref().map(|it| it.usage.clone()).unwrap_or_default(),
            breakout: self.breakout.clone(),
            health: self.health.clone(),
            log: self.log.clone(),
            connected_shops: crate::admin::ConnectedShops::open(self.store, self.config)?,
            audit: crate::admin::AuditService::open(self.store, self.config)?,
            listings: Arc::new(crate::admin::ListingCache::new(self.config)),
        };
        if let Some(address) = self.config.metrics_address {
            start_http_server(
                address,
                self.config.metrics_token_file.as_deref(),
                &source,
                self.request_gate.clone(),
            )?;
        }
        let diagnostics = (self.config.role == nestgate_wire::Role::Shop)
            .then(|| start_diagnostic_server(self.settings.key.clone(), source.clone()));
        let diagnostics = &diagnostics.transpose()?;
        let versions = &Arc::new(VersionLog::new(self.log.clone(), handles.len()));
        self.gate_acknowledgements(&handles, versions);
        if successor.is_none() {
            self.log.record_events([LogEvent::Started]);
        }
        thread::scope(|scope| {
            let mut workers = workers.into_iter().zip(stores).enumerate();
            let started =
                workers.try_for_each(|(index, ((event_loop, mut applications), store))| {
                    let settings =
                        GatewaySettings { seed: generate_seed(), ..self.settings.clone() };
                    let sender = self.sender.clone();
                    let import = imports.next();
                    let builder = thread::Builder::new().name(format!("worker-{index}"));
                    let run_worker = move || {
                        let notify = |notice| match (notice, diagnostics) {
                            (WorkerEvent::Event(Event::Diagnostic(request)), Some(server)) => {
                                _ = server.try_send(request)
                            }
                            (notice, _) => versions.forward_notice(index, notice, &sender),
                        };
                        let result = catch_unwind(AssertUnwindSafe(|| {
                            let mut gateway = create_gateway(settings, index as u16);
                            if let Some(import) = import
                                && !import.import_state(|channel| {
                                    applications.receive_state(&mut gateway, channel)
                                })
                            {
                                return Ok(());
                            }
                            event_loop.run(&mut gateway, &mut applications, &store, notify)
                        }));
                        if let Err(error) = result.unwrap_or(Err(io::Error::other("it panicked"))) {
                            let _ = sender.send(Notification::WorkerFailed(error));
                        }
                    };
                    builder.spawn_scoped(scope, run_worker).map(drop)
                });
            let result = started.map_err(Into::into).and_then(|()| {
                successor.map_or(Ok(()), Successor::take_over)?;
                self.admin_socket.is_shared = false;
                self.guard_config.iter().for_each(|config| config.save_copy());
                let gate = self.request_gate.clone();
                self.admin_socket.start_serving(source.clone(), gate, self.sender.clone())?;
                let GatewayConfig { role, name, .. } = self.config;
                info!(%role, name, workers = handles.len(), "started");
                Monitor::start(self.config, source.clone(), versions.clone())?;
                self.supervise_workers(&source, versions)
            });
            self.withdraw_routes();
            handles.iter().for_each(|handle| handle.send_command(Command::Stop));
            result
        })
    }

    fn supervise_workers(
        &mut self,
        source: &SnapshotSource,
        versions: &VersionLog,
    ) -> anyhow::Result<()> {
        let workers = &source.workers[..];
        if self.interception.is_some() {
            let sender = self.sender.clone();
            watch_table_deletions(move || _ = sender.send(Notification::TableDamaged))?;
        }
        let request_gate = self.request_gate.clone();
        let mut closed_gate = None;
        let mut drain_deadline = None;
        let mut is_drained = vec![false; workers.len()];
        let mut update_rules_at = Some(Instant::now());
        while is_drained.contains(&false) {
            let now = Instant::now();
            if drain_deadline.is_some_and(|deadline| deadline <= now) {
                warn!(drain_timeout_s = self.config.drain_timeout_s, "the drain timed out");
                break;
            }
            if !self.notifications.has_rule_input() {
                update_rules_at = self.maintain_rules(update_rules_at, workers, versions);
            }
            if let Some(uplinks) = &mut self.uplinks {
                uplinks.report_usage(&workers[0]);
            }
            let deadline = [drain_deadline, update_rules_at]
                .into_iter()
                .flatten()
                .fold(now + CHECK_INTERVAL, Instant::min);
            let timeout = deadline.saturating_duration_since(Instant::now());
            let Some(notification) = self.notifications.receive_notification(timeout) else {
                continue;
            };
            let is_draining = drain_deadline.is_some();
            let inputs = self.interception.as_mut().map(|interception| &mut interception.inputs);
            match notification {
                Notification::RosterChanged(roster) => {
                    inputs.into_iter().for_each(|inputs| inputs.roster = Some(roster.clone()));
                    self.roster = Some(roster);
                    update_rules_at = Some(now);
                }
                Notification::RuleEvent(event) => {
                    if let Some(inputs) = inputs {
                        inputs.handle_event(event);
                        update_rules_at = Some(now);
                    }
                }
                Notification::UplinksChanged(change) => {
                    self.change_uplinks(*change, &workers[0]);
                    update_rules_at = Some(now);
                }
                Notification::TableDamaged => {}
                Notification::Admin(AdminRequest::Drain(client)) => {
                    // The client waits for its stream to close, which only the exit may do.
                    std::mem::forget(client);
                    self.watcher.take().inspect(|watcher| watcher.announce_stop());
                    drain_deadline.get_or_insert_with(|| self.start_drain(workers));
                }
                Notification::Admin(AdminRequest::Upgrade(client)) => {
                    self.start_upgrade(client, is_draining)
                }
                Notification::Admin(AdminRequest::Handover(successor)) => {
                    self.offer_handover(successor, workers.len(), is_draining)
                }
                Notification::SuccessorReady(handover) => {
                    let Some(closed_gate) = closed_gate.take() else {
                        closed_gate = Some(request_gate.close());
                        // The requests that have passed the gate come first.
                        _ = self.sender.send(Notification::SuccessorReady(handover));
                        continue;
                    };
                    if self.complete_handover(handover, source, is_draining) {
                        std::mem::forget(closed_gate);
                        break;
                    }
                }
                Notification::SuccessorEnded(end) => self.fail_upgrade(end),
                Notification::Interrupted => {
                    self.watcher.take().inspect(|watcher| watcher.announce_stop());
                    break;
                }
                Notification::WorkerDrained(index) => is_drained[index] = true,
                Notification::WorkerFailed(error) => return Err(error).context("a worker failed"),
            }
        }
        Ok(())
    }

    pub(crate) fn list_uplink_interfaces(&self) -> crate::stored_uplinks::UplinkInterfaces {
        self.uplinks.as_ref().map(ShopUplinks::list_interfaces).unwrap_or_default()
    }

    fn change_uplinks(&mut self, change: UplinkChange, worker: &WorkerHandle) {
        let Some(uplinks) = &mut self.uplinks else { return };
        uplinks.apply_change(change, worker);
        if let Some(interception) = &mut self.interception {
            interception.inputs.uplink_interfaces = uplinks.list_interfaces();
        }
    }

    fn flush_usage(&mut self) {
        self.uplinks.iter_mut().for_each(ShopUplinks::flush_state);
    }

    /// Returns the time at which the gateway exits even if work remains.
    fn start_drain(&self, workers: &[WorkerHandle]) -> Instant {
        info!(drain_timeout_s = self.config.drain_timeout_s, "draining");
        notify_service_manager("STOPPING=1");
        let timeout = Duration::from_secs(self.config.drain_timeout_s.into());
        workers.iter().for_each(|worker| worker.send_command(Command::Drain(timeout)));
        Instant::now() + timeout + RESET_DELIVERY_TIME
    }
}

fn start_signal_thread(
    signals: SigSet,
    gate: RequestGate,
    supervisor: Sender<Notification>,
    log: EventLog,
) -> io::Result<()> {
    let signals = SignalFd::with_flags(&signals, SfdFlags::SFD_NONBLOCK | SfdFlags::SFD_CLOEXEC)?;
    thread::Builder::new().name("signals".to_owned()).spawn(move || {
        let handle_signal = || {
            let Some(info) = signals.read_signal()? else { return Ok(()) };
            match Signal::try_from(info.ssi_signo as i32)? {
                Signal::SIGTERM => {
                    _ = supervisor.send(Notification::Admin(AdminRequest::Drain(None)))
                }
                Signal::SIGINT => _ = supervisor.send(Notification::Interrupted),
                Signal::SIGHUP => log.reopen_file(),
                _ => {}
            }
            Ok(())
        };
        while gate.admit_request(&signals, handle_signal).is_ok() {}
    })?;
    Ok(())
}
