//! The event loop that drives one state machine. Every role runs it, once per worker thread.

#[cfg(test)]
mod tests;
mod time_slices;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use mio::{Events, Poll, Registry, Waker};
use nestgate_node::{Event, Gateway, Shop, Status, StoreEvent};
use nestgate_policy::Roster;
use nestgate_wire::packet::Priority;
use nestgate_wire::{Role, Timestamp};

use crate::clock::{Timer, get_time};
use crate::cpu_quota::QuotaPacer;
use crate::event_source::Source;
use crate::handover::{Channel, ExportRequest};
use crate::moderator::WakeupModerator;
use crate::pause::PauseDetector;
use crate::residence;
use crate::socket::{ReceiveBatch, ReceiveRing, create_deadline_timer};
use crate::tunnel_socket::{AcceptedConnection, Binding, TunnelSockets};
use nestgate_control::store::StoreHandle;

/// The period of housekeeping: interface checks, retries and flow log lines.
const TICK_INTERVAL: Duration = Duration::from_secs(1);
/// The most readiness events that one iteration takes from epoll. Those that it leaves delay the
/// later ones, voice among them, so this exceeds what an overloaded connector gets per iteration.
const EVENT_CAPACITY: usize = 4096;
/// Messages per `recvmmsg` call on a shop. Each has a 64 KiB buffer.
const SHOP_BATCH_SIZE: usize = 8;
/// Messages per `recvmmsg` call on a hub or a connector.
const SERVER_BATCH_SIZE: usize = 32;

/// The sockets toward applications. A hub has none, and uses `()`.
pub(crate) trait Applications<G> {
    fn set_ready(&mut self, _source: Source, _event: &mio::event::Event) {}

    /// Updates what `gateway` knows about the host's clock, before any input.
    fn update_host_clock(&mut self, _gateway: &mut G) {}

    /// Moves a bounded amount of data between the ready sockets of `priority` and `gateway`.
    fn serve_sockets(
        &mut self,
        _gateway: &mut G,
        _priority: Priority,
        _batch: &mut ReceiveBatch,
        _cycle: &mut WakeupModerator,
    ) {
    }

    /// Acts on `event`, and returns it if it concerns the whole process.
    fn handle_event(&mut self, _gateway: &mut G, event: Event) -> Option<Event> {
        Some(event)
    }

    fn set_roster(&mut self, _roster: Arc<Roster>) {}

    fn handle_tick(&mut self, _gateway: &mut G) {}

    /// When to call [`serve_sockets`](Self::serve_sockets) if no socket becomes ready.
    fn poll_timeout(&self) -> Timestamp {
        Timestamp::MAX
    }

    /// Sends all flows and their sockets to the process that replaces this one.
    fn send_state(&mut self, _gateway: &mut G, _channel: &Channel) -> anyhow::Result<()> {
        Err(nestgate_node::HandoverError::Unsupported.into())
    }

    /// Takes what [`send_state`](Self::send_state) has sent.
    fn receive_state(&mut self, _gateway: &mut G, _channel: &Channel) -> anyhow::Result<()> {
        Err(nestgate_node::HandoverError::Unsupported.into())
    }

    /// Resets all flows, because the process exits.
    fn reset_flows(&mut self, _gateway: &mut G) {}
}

impl<G> Applications<G> for () {}

/// Why a worker ends.
#[derive(PartialEq, Eq)]
enum Exit {
    Stopped,
    /// A new process has its sockets.
    HandedOver,
}

/// A function that a worker calls with its state machine.
pub(crate) type GatewayCall = Box<dyn FnOnce(&mut dyn Gateway) + Send>;

/// A request to a worker from another thread.
pub(crate) enum Command {
    GetStatus(Sender<Status>),
    Call(GatewayCall),
    SetBindings(Vec<Binding>),
    AddConnection(AcceptedConnection),
    Drain(Duration),
    Export(ExportRequest),
    Stop,
}

/// What a worker reports because it concerns the whole process.
pub(crate) enum WorkerEvent {
    Event(Event),
    Roster(Arc<Roster>),
}

/// Sends commands to one worker.
#[derive(Clone)]
pub(crate) struct WorkerHandle {
    sender: Sender<Command>,
    waker: Arc<Waker>,
}

impl WorkerHandle {
    /// Sends `command`, unless the worker has exited.
    pub(crate) fn send_command(&self, command: Command) {
        if self.sender.send(command).is_ok() {
            self.wake();
        }
    }

    /// Calls `function` on the worker's thread if that runs a [`Shop`], and does not wait for it.
    pub(crate) fn update_shop(&self, function: impl FnOnce(&mut Shop) + Send + 'static) {
        self.send_command(Command::Call(Box::new(|it| _ = it.downcast_mut().map(function))));
    }

    pub(crate) fn wake(&self) {
        self.waker.wake().expect("an eventfd accepts a write");
    }
}

/// The role-independent I/O of one worker.
pub(crate) struct EventLoop {
    poll: Poll,
    events: Events,
    /// Whether a poll between time slices has left work that only the next iteration does.
    needs_iteration: bool,
    /// Whether the gateway has had its first `advance`, which puts an inherited policy in force.
    has_advanced: bool,
    pauses: PauseDetector,
    timer: Timer,
    moderator: WakeupModerator,
    quota: QuotaPacer,
    tunnels: TunnelSockets,
    batch: ReceiveBatch,
    commands: Receiver<Command>,
    handle: WorkerHandle,
}

impl EventLoop {
    pub(crate) fn new(bindings: &[Binding], role: Role) -> io::Result<Self> {
        let batch_size = if role == Role::Shop { SHOP_BATCH_SIZE } else { SERVER_BATCH_SIZE };
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), Source::Wakeup.into())?);
        let (sender, commands) = mpsc::channel();
        Ok(Self {
            timer: Timer::new(poll.registry(), Source::Wakeup.into())?,
            moderator: WakeupModerator::new(get_time()),
            quota: QuotaPacer::default(),
            tunnels: TunnelSockets::new(poll.registry(), bindings)?,
            poll,
            events: Events::with_capacity(EVENT_CAPACITY),
            needs_iteration: false,
            has_advanced: false,
            pauses: PauseDetector::new(get_time()),
            batch: ReceiveBatch::new(batch_size),
            commands,
            handle: WorkerHandle { sender, waker },
        })
    }

    /// See [`TunnelSockets::listen`].
    pub(crate) fn listen(
        &mut self,
        family: std::net::IpAddr,
        rings: [Option<ReceiveRing>; 2],
    ) -> io::Result<()> {
        self.tunnels.listen(self.poll.registry(), family, rings)
    }

    pub(crate) fn get_registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub(crate) fn get_handle(&self) -> WorkerHandle {
        self.handle.clone()
    }

    /// Runs until [`Command::Stop`].
    pub(crate) fn run<G: Gateway>(
        mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        store: &StoreHandle,
        mut notify: impl FnMut(WorkerEvent),
    ) -> io::Result<()> {
        create_deadline_timer()?;
        let mut sink = EventSink { store, notify: &mut notify };
        let mut next_tick = Timestamp::ZERO;
        self.pauses = PauseDetector::new(get_time());
        loop {
            let exit = self.handle_commands(gateway, applications, &mut sink);
            if exit == Some(Exit::HandedOver) {
                return Ok(());
            }
            let is_stopping = exit.is_some();
            while let Some(event) = store.poll_event() {
                if let StoreEvent::RosterChanged(roster) = &event {
                    applications.set_roster(roster.clone());
                    (sink.notify)(WorkerEvent::Roster(roster.clone()));
                }
                gateway.handle_store_event(get_time(), event);
            }
            applications.update_host_clock(gateway);
            self.serve_input(gateway, applications, &mut sink)?;
            if get_time() >= next_tick {
                next_tick = get_time() + TICK_INTERVAL;
                self.tunnels.check_interfaces();
                self.tunnels.tls.run_maintenance(gateway);
                applications.handle_tick(gateway);
                self.moderator.set_shop_count(gateway.count_shops());
            }
            if is_stopping {
                applications.reset_flows(gateway);
            }
            let now = get_time();
            self.pauses.report_pause(now, gateway);
            gateway.advance(now);
            self.has_advanced = true;
            while sink.handle_events(gateway, applications) {
                gateway.advance(get_time());
            }
            self.tunnels.transmit(gateway, self.poll.registry());
            residence::record_departures();
            if is_stopping {
                return Ok(());
            }
            self.wait_for_cycle_end(gateway, applications, &mut sink)?;
            let deadline = gateway.poll_timeout().min(applications.poll_timeout()).min(next_tick);
            self.pauses.report_pause(get_time(), gateway);
            self.pauses.record_wait(deadline);
            self.wait_for_events(applications, deadline)?;
        }
    }

    fn handle_commands<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
        sink: &mut EventSink<'_>,
    ) -> Option<Exit> {
        for command in self.commands.try_iter() {
            match command {
                Command::GetStatus(reply) => {
                    let realtime_residence = residence::get_histogram();
                    let mut status =
                        Status { realtime_residence, ..gateway.get_status(get_time()) };
                    status.drops.queue_full += self.tunnels.count_drops();
                    // The requester may have timed out.
                    _ = reply.send(status);
                }
                Command::Call(function) => function(gateway),
                Command::SetBindings(bindings) => self.tunnels.set_bindings(&bindings),
                Command::AddConnection(connection) => {
                    self.tunnels.tls.add_connection(self.poll.registry(), connection)
                }
                Command::Drain(timeout) => gateway.start_drain(get_time(), timeout),
                Command::Export(request) => {
                    // The exported state has no events, and a time slice can end with some queued.
                    sink.handle_events(gateway, applications);
                    if request.export_state(|channel| applications.send_state(gateway, channel)) {
                        return Some(Exit::HandedOver);
                    }
                }
                Command::Stop => return Some(Exit::Stopped),
            }
        }
        None
    }

    fn wait_for_events<G>(
        &mut self,
        applications: &mut impl Applications<G>,
        deadline: Timestamp,
    ) -> io::Result<()> {
        let now = get_time();
        let is_busy = std::mem::take(&mut self.needs_iteration)
            || deadline <= now
            || self.tunnels.prepare_wait();
        if !is_busy {
            self.timer.arm(now, deadline, self.moderator.is_loaded())?;
        }
        self.poll_sockets(applications, is_busy.then_some(Duration::ZERO))?;
        self.moderator.start(get_time());
        Ok(())
    }

    /// Marks the sockets that have become ready. Returns whether there was a [`Source::Wakeup`].
    fn poll_sockets<G>(
        &mut self,
        applications: &mut impl Applications<G>,
        mut timeout: Option<Duration>,
    ) -> io::Result<bool> {
        let polled_at = get_time();
        // After a signal, epoll reports EINTR. Poll again, so that a clock step is not missed.
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            if error.kind() != io::ErrorKind::Interrupted {
                return Err(error);
            }
            timeout = Some(Duration::ZERO);
        }
        let mut has_wakeup = false;
        for event in &self.events {
            match event.token().into() {
                Source::Wakeup => has_wakeup = true,
                Source::Tunnel(index) => self.tunnels.set_ready(index, event.is_error()),
                Source::Tls(index) => self.tunnels.tls.set_ready(index),
                source => applications.set_ready(source, event),
            }
        }
        self.tunnels.record_poll(polled_at);
        Ok(has_wakeup)
    }
}

/// Takes the events that are not for applications.
struct EventSink<'a> {
    store: &'a StoreHandle,
    notify: &'a mut dyn FnMut(WorkerEvent),
}

impl EventSink<'_> {
    /// Drains the events of `gateway`, and returns whether one of them led to new input for it.
    fn handle_events<G: Gateway>(
        &mut self,
        gateway: &mut G,
        applications: &mut impl Applications<G>,
    ) -> bool {
        let mut has_input = false;
        while let Some(event) = gateway.poll_event() {
            has_input |= matches!(
                event,
                Event::Datagram { .. }
                    | Event::ConfirmationRequested(_)
                    | Event::FlowOpened { .. }
                    | Event::PassedPacket { .. }
                    | Event::LookupResumed(_)
            );
            match applications.handle_event(gateway, event) {
                Some(Event::Store(request)) => self.store.submit_request(request),
                Some(event) => {
                    if let Event::PolicyAcknowledged(version) = event {
                        self.store.handle_acknowledgement(version);
                    }
                    (self.notify)(WorkerEvent::Event(event))
                }
                None => {}
            }
        }
        has_input
    }
}
