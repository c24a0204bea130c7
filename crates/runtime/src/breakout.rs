//! The thread that carries a shop's internet traffic. It runs while the policy has a `[[breakout]]`
//! rule, at a lower priority than the worker, so guests cannot delay a payment or a call.

mod zones;

use std::fs::File;
use std::io::{self, ErrorKind, Read};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, Weak, mpsc};
use std::time::Duration;

use anyhow::Context;
use etherparse::IpSlice;
use nestgate_flow::IcmpError;
use nestgate_node::breakout::{Breakout, BreakoutStatus, Direction, Observations};
use nestgate_node::{Refusal, Shop};
use nestgate_wire::{MAX_PATHS, PolicyVersion, Timestamp};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::Socket;
use tracing::{debug, info, warn};

use self::zones::Zones;
use crate::clock::get_time;
use crate::edge::raw::{RawSockets, open_raw_socket};
use crate::handover::inherit_or_open;
use crate::intercept::{BREAKOUT_DEVICE, BREAKOUT_MARK, RuleInputs};
use crate::netlink::conntrack::ConntrackSocket;
use crate::socket::{TUN_HEADER_LENGTH, create_tun_device};
use crate::tunnel_socket::Binding;
use crate::worker::{Command, WorkerHandle};

/// The most packets that one iteration reads before it sends.
const READ_BUDGET: usize = 64;
/// The time between two checks of the connection tracking table, and the longest sleep.
const CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// New flows are refused while the kernel's connection tracking table is fuller than this, because a
/// full table would drop the tunnel's connections too.
const MAX_CONNTRACK_PERCENT: u64 = 75;
/// What the thread adds to the process's nice value.
const NICE_INCREMENT: i32 = 10;

/// The main thread's handle. Clones share the thread.
#[derive(Clone, Default)]
pub(crate) struct BreakoutService(Arc<Mutex<Option<Arc<Mutex<State>>>>>);

/// The thread ends when the service drops this.
struct State {
    breakout: Breakout,
    device: Arc<File>,
    /// One per index of an uplink.
    uplinks: Vec<Output>,
    zones: Zones,
    lan: Output,
    errors: RawSockets,
}

/// Sends whole IP packets.
#[derive(Default)]
struct Output {
    binding: Binding,
    /// Indexed by `is_ipv6`. Each is opened for its first packet, and again after an error.
    sockets: [Option<Socket>; 2],
}

impl BreakoutService {
    /// Starts, updates or stops the thread. On return, no packet follows an earlier policy.
    pub(crate) fn apply_inputs(
        &self,
        inputs: &RuleInputs,
        bindings: Vec<Binding>,
        worker: &WorkerHandle,
    ) -> anyhow::Result<()> {
        let mut running = lock_mutex(&self.0);
        let policy =
            inputs.policy.clone().filter(|it| inputs.is_policy_in_force && it.has_breakout());
        let Some(policy) = policy else {
            // The thread holds the lock while it sends.
            running.take().iter().for_each(|state| drop(lock_mutex(state)));
            return Ok(());
        };
        let group = inputs.group.clone().unwrap_or_default();
        let prefixes = inputs.shop_addresses.own_prefixes.clone();
        let state = match &*running {
            Some(state) => state,
            None => {
                let breakout = Breakout::new(policy.clone(), group.clone(), prefixes.clone());
                let state = start_thread(breakout, &bindings, worker.clone());
                running.insert(state.context("cannot start internet breakout")?)
            }
        };
        let mut state = lock_mutex(state);
        state.breakout.set_policy(policy, group, prefixes);
        if state.is_device_deleted() {
            state.device = open_device()?;
        }
        let outputs = bindings.into_iter().zip(state.zones.0).map(|(binding, offset)| Output {
            binding: Binding { mark: Some(BREAKOUT_MARK + u32::from(offset)), ..binding },
            ..Output::default()
        });
        state.uplinks = outputs.collect();
        Ok(())
    }

    /// See [`Breakout::denying_version`].
    pub(crate) fn get_denying_version(&self) -> Option<PolicyVersion> {
        lock_mutex(lock_mutex(&self.0).as_ref()?).breakout.denying_version
    }

    pub(crate) fn list_statuses(&self) -> Vec<BreakoutStatus> {
        let running = lock_mutex(&self.0);
        running.iter().flat_map(|state| lock_mutex(state).breakout.list_statuses()).collect()
    }
}

fn start_thread(
    mut breakout: Breakout,
    bindings: &[Binding],
    worker: WorkerHandle,
) -> io::Result<Arc<Mutex<State>>> {
    let observations =
        worker.call_gateway(|gateway| observe_uplinks(gateway, [false; MAX_PATHS]))?;
    breakout.handle_observations(get_time(), observations);
    let conntrack = ConntrackSocket::open()?;
    let zones = Zones::load(&conntrack, bindings);
    breakout.find_translation =
        Box::new(move |protocol, tuple| zones.find_translation(&conntrack, protocol, tuple));
    let state = Arc::new(Mutex::new(State {
        breakout,
        device: open_device()?,
        uplinks: Vec::new(),
        zones,
        lan: Output::default(),
        errors: RawSockets::open_for_errors()?,
    }));
    let weak = Arc::downgrade(&state);
    std::thread::Builder::new()
        .name("breakout".to_owned())
        .spawn(move || run_loop(&weak, &worker))?;
    info!("started internet breakout");
    Ok(state)
}

fn run_loop(state: &Weak<Mutex<State>>, worker: &WorkerHandle) {
    _ = rustix::process::nice(NICE_INCREMENT);
    let (sender, answers) = mpsc::channel();
    let (mut buffer, mut check_at, mut is_observing) = (vec![0; 1 << 16], Timestamp::ZERO, false);
    loop {
        let Some(shared) = state.upgrade() else { return };
        let mut state = lock_mutex(&shared);
        let now = get_time();
        if now >= check_at {
            check_at = now + CHECK_INTERVAL;
            state.check_conntrack_table();
        }
        for (time, observations) in answers.try_iter() {
            is_observing = false;
            state.breakout.handle_observations(time, observations);
        }
        let is_device_working = state.read_packets(&mut buffer);
        // A worker that is frozen or exports its state gets one request only.
        if let Some(pings) = state.breakout.poll_observation(now).filter(|_| !is_observing) {
            is_observing = true;
            let (sender, talkers) = (sender.clone(), std::mem::take(&mut state.breakout.talkers));
            worker.send_command(Command::Call(Box::new(move |gateway| {
                gateway
                    .downcast_mut::<Shop>()
                    .into_iter()
                    .for_each(|it| it.record_talkers(&talkers));
                _ = sender.send((get_time(), observe_uplinks(gateway, pings)));
            })));
        }
        state.send_packets();
        let (device, wake_at) = (state.device.clone(), state.breakout.poll_timeout(now));
        drop(state);
        drop(shared);
        let timeout = Timespec::try_from(wake_at.min(check_at) - get_time()).ok();
        let sources = &mut [PollFd::new(&device, PollFlags::IN)][..usize::from(is_device_working)];
        _ = poll(sources, timeout.as_ref());
    }
}

fn observe_uplinks(
    gateway: &mut dyn nestgate_node::Gateway,
    pings: [bool; MAX_PATHS],
) -> Observations {
    gateway
        .downcast_mut::<Shop>()
        .map(|shop| shop.observe_uplinks(get_time(), pings))
        .unwrap_or_default()
}

impl State {
    /// Returns `false` if another program has deleted the device.
    fn read_packets(&mut self, buffer: &mut [u8]) -> bool {
        for _ in 0..READ_BUDGET {
            let length = match (&*self.device).read(buffer) {
                Ok(length) => length,
                Err(error) => return error.kind() == ErrorKind::WouldBlock,
            };
            let packet = buffer.get(TUN_HEADER_LENGTH..length).unwrap_or_default();
            self.queue_packet(packet);
        }
        true
    }

    fn queue_packet(&mut self, packet: &[u8]) {
        match self.breakout.handle_packet(get_time(), packet) {
            Ok((uplink, Direction::Down)) => self.count_packet(uplink, packet),
            Ok((_, Direction::Up)) | Err(None) => {}
            Err(Some(refusal)) => {
                let error = match refusal {
                    Refusal::Denied => IcmpError::Prohibited,
                    _ => IcmpError::NetworkUnreachable,
                };
                if let Ok(ip) = IpSlice::from_slice(packet) {
                    self.errors.report_packet(ip.source_addr(), packet, error);
                }
            }
        }
    }

    fn send_packets(&mut self) {
        while let Some((uplink, direction, packet)) = self.breakout.poll_packet(get_time()) {
            if direction == Direction::Down {
                _ = self.lan.send_packet(&packet);
                continue;
            }
            let Some(output) = self.uplinks.get_mut(uplink) else { continue };
            match output.send_packet(&packet).map_err(|error| error.kind()) {
                Ok(()) => self.count_packet(uplink, &packet),
                Err(ErrorKind::NetworkUnreachable | ErrorKind::AddrNotAvailable)
                    if self.breakout.handle_missing_route(get_time(), uplink, &packet) =>
                {
                    self.queue_packet(&packet);
                }
                Err(_) => {}
            }
        }
    }

    fn count_packet(&self, uplink: usize, packet: &[u8]) {
        if let Some(meter) = self.uplinks.get(uplink).and_then(|it| it.binding.meter.as_ref()) {
            meter.add_bytes(packet.len());
        }
    }

    fn is_device_deleted(&self) -> bool {
        rustix::io::write(&self.device, &[]) == Err(rustix::io::Errno::BADFD)
    }

    fn check_conntrack_table(&mut self) {
        let [count, limit] = ["count", "max"].map(|name| {
            let text =
                std::fs::read_to_string(format!("/proc/sys/net/netfilter/nf_conntrack_{name}"));
            text.ok()?.trim().parse::<u64>().ok()
        });
        let is_full = count.zip(limit.filter(|limit| *limit > 0));
        let is_full =
            is_full.is_some_and(|(count, limit)| count * 100 > limit * MAX_CONNTRACK_PERCENT);
        if !std::mem::replace(&mut self.breakout.is_full, is_full) && is_full {
            warn!(
                count,
                limit, "refusing new breakout flows; raise net.netfilter.nf_conntrack_max"
            );
        }
    }
}

impl Output {
    fn send_packet(&mut self, packet: &[u8]) -> io::Result<()> {
        let destination = IpSlice::from_slice(packet).map_err(io::Error::other)?.destination_addr();
        let slot = &mut self.sockets[usize::from(destination.is_ipv6())];
        let result = slot.take().map_or_else(|| open_socket(&self.binding, destination), Ok);
        let result = result.and_then(|socket| {
            socket.send_to(packet, &SocketAddr::new(destination, 0).into())?;
            *slot = Some(socket);
            Ok(())
        });
        result.inspect_err(|error| debug!(%destination, %error, "cannot send a breakout packet"))
    }
}

fn open_socket(binding: &Binding, family: IpAddr) -> io::Result<Socket> {
    let socket = open_raw_socket(family, libc::IPPROTO_RAW.into(), binding.mark)?;
    if let Some(interface) = &binding.interface {
        socket.bind_device(Some(interface.as_bytes()))?;
    }
    // Without an interface, only a source rule selects the uplink, so the other family has none.
    let is_needed = |it: &IpAddr| binding.interface.is_none() || it.is_ipv6() == family.is_ipv6();
    if let Some(address) = binding.address.filter(is_needed) {
        if address.is_ipv6() != family.is_ipv6() {
            return Err(ErrorKind::AddrNotAvailable.into());
        }
        socket.bind(&SocketAddr::new(address, 0).into())?;
    }
    Ok(socket)
}

fn open_device() -> io::Result<Arc<File>> {
    inherit_or_open(format!("TUN {BREAKOUT_DEVICE}"), || create_tun_device(BREAKOUT_DEVICE))
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of this lock panics")
}
