//! The server on machine 0 that adds the machines' vectors and receives their records.

use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};
use socket2::{SockRef, TcpKeepalive};

use super::channel::{read_message, write_message};
use super::machine_record::write_record;
use crate::namespace::lock;
use crate::namespace::os::clock::read_monotonic_time_ns;

/// How long a machine waits for the others, at the start and at every later step.
pub(super) const STEP_TIMEOUT: Duration = Duration::from_secs(300);
/// A machine that has no connection for this long has failed.
pub(super) const RECONNECT_TIMEOUT: Duration = Duration::from_secs(30);
/// An idle connection is probed this often, which detects a reset that only its peer received.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// How often a waiting thread checks the timeouts.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Every machine connects at once, and a scenario has up to 1,000.
const LISTEN_BACKLOG: i32 = 1024;

/// The first message of a connection.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Hello {
    pub(super) machine: usize,
    pub(super) fingerprint: [u8; 32],
    /// A random number, which tells a reconnection from a second process with the same index.
    pub(super) process_id: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// The reply is the sum of every machine's `values` for `step`.
    Sum { step: u64, values: Vec<u64> },
    /// The reply is the monotonic time in nanoseconds.
    Time,
    /// The machine's record follows, with `length` bytes. The reply is empty.
    Record { length: u64 },
    /// The machine exits. There is no reply.
    Leave,
}

/// A result, or why the run has failed.
pub(super) type Reply<T> = Result<T, String>;

/// Dropping it waits until every machine has left, so that none misses its last reply.
pub(super) struct Coordinator {
    shared: Arc<Shared>,
    port: u16,
}

struct Shared {
    fingerprint: [u8; 32],
    record_directory: PathBuf,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    members: Vec<Member>,
    /// The number of completed sums, and the last of them.
    step: u64,
    previous_sums: Vec<u64>,
    failure: Option<String>,
}

#[derive(Default)]
struct Member {
    process_id: Option<u64>,
    connection_count: usize,
    /// When its last connection ended.
    disconnected_at: Option<Instant>,
    has_left: bool,
    /// Its values for the current step.
    values: Option<Vec<u64>>,
    /// Held while its record is written, because a repeated transfer uses the same file.
    record_lock: Arc<Mutex<()>>,
}

impl Coordinator {
    pub(super) fn start(
        port: u16,
        machine_count: usize,
        fingerprint: [u8; 32],
        record_directory: &Path,
    ) -> anyhow::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::UNSPECIFIED, port))
            .with_context(|| format!("cannot listen on TCP port {port}"))?;
        SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        let members = (0..machine_count).map(|_| Member::default()).collect();
        let shared = Arc::new(Shared {
            fingerprint,
            record_directory: record_directory.to_owned(),
            state: Mutex::new(State { members, ..State::default() }),
            changed: Condvar::new(),
        });
        let coordinator = Self { shared: shared.clone(), port: listener.local_addr()?.port() };
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let shared = shared.clone();
                thread::spawn(move || shared.serve_connection(stream));
            }
        });
        Ok(coordinator)
    }

    pub(super) fn get_local_address(&self) -> SocketAddrV4 {
        SocketAddrV4::new(Ipv4Addr::LOCALHOST, self.port)
    }
}

impl Drop for Coordinator {
    fn drop(&mut self) {
        let deadline = Instant::now() + RECONNECT_TIMEOUT;
        let is_present = |member: &Member| member.process_id.is_some() && !member.has_failed();
        let mut state = lock(&self.shared.state);
        while state.members.iter().any(is_present) && Instant::now() < deadline {
            state = self.shared.wait_for_change(state);
        }
    }
}

impl Shared {
    /// An error only ends the connection. Its machine opens another, or times out.
    fn serve_connection(&self, mut stream: TcpStream) -> anyhow::Result<()> {
        configure_stream(&stream)?;
        let hello: Hello = read_message(&mut stream)?;
        if let Err(cause) = self.admit_machine(hello) {
            let cause = format!("machine {} ({}) {cause}", hello.machine, stream.peer_addr()?);
            // A process of another run does not end one that has started.
            self.update_state(|state| {
                state.failure = state.failure.take().or((state.step == 0).then(|| cause.clone()));
            });
            read_message::<Request>(&mut stream)?;
            return write_message(&mut stream, &Reply::<()>::Err(cause));
        }
        let result = self.serve_requests(hello.machine, &mut stream);
        self.update_state(|state| {
            let member = &mut state.members[hello.machine];
            member.connection_count -= 1;
            member.disconnected_at = (member.connection_count == 0).then(Instant::now);
            member.has_left |= result.is_ok();
        });
        result
    }

    fn admit_machine(&self, hello: Hello) -> Result<(), &'static str> {
        let mut state = lock(&self.state);
        let member =
            state.members.get_mut(hello.machine).filter(|_| hello.fingerprint == self.fingerprint);
        let member = member.ok_or("has another scenario, seed or option")?;
        if *member.process_id.get_or_insert(hello.process_id) != hello.process_id {
            return Err("has the index of another machine");
        }
        member.connection_count += 1;
        member.disconnected_at = None;
        Ok(())
    }

    /// Returns `Ok` when the machine leaves.
    fn serve_requests(&self, machine: usize, stream: &mut TcpStream) -> anyhow::Result<()> {
        loop {
            match read_message(stream)? {
                Request::Sum { step, values } => {
                    write_message(stream, &self.add_values(machine, step, values))?
                }
                Request::Time => write_message(stream, &Reply::Ok(read_monotonic_time_ns()))?,
                Request::Record { length } => {
                    let reply = self.receive_record(machine, &mut stream.take(length))?;
                    write_message(stream, &reply)?
                }
                Request::Leave => return Ok(()),
            }
        }
    }

    /// Returns the sums of `step`, once every machine has added its `values`.
    fn add_values(&self, machine: usize, step: u64, values: Vec<u64>) -> Reply<Vec<u64>> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        let mut state = lock(&self.state);
        if step == state.step {
            state.members[machine].values = Some(values);
            if state.members.iter().all(|member| member.values.is_some()) {
                state.complete_step();
                self.changed.notify_all();
            }
        }
        while step >= state.step {
            if let Some(cause) = state.failure.clone().or_else(|| state.find_failure(deadline)) {
                return Err(state.failure.insert(cause).clone());
            }
            state = self.wait_for_change(state);
        }
        Ok(state.previous_sums.clone())
    }

    /// Returns an error if the connection fails, and an error reply if the file cannot be written.
    fn receive_record(
        &self,
        machine: usize,
        input: &mut io::Take<&mut TcpStream>,
    ) -> anyhow::Result<Reply<()>> {
        let record_lock = lock(&self.state).members[machine].record_lock.clone();
        let _guard = lock(&record_lock);
        let result = write_record(&self.record_directory, machine, |output| {
            io::copy(input, output)?;
            ensure!(input.limit() == 0, "the last {} bytes did not arrive", input.limit());
            Ok(())
        });
        io::copy(input, &mut io::sink())?;
        ensure!(input.limit() == 0, "the connection ended within the record");
        Ok(result.map(drop).map_err(|error| format!("machine 0 cannot store a record: {error:#}")))
    }

    fn update_state(&self, update: impl FnOnce(&mut State)) {
        update(&mut lock(&self.state));
        self.changed.notify_all();
    }

    fn wait_for_change<'a>(&self, state: MutexGuard<'a, State>) -> MutexGuard<'a, State> {
        self.changed.wait_timeout(state, POLL_INTERVAL).unwrap_or_else(PoisonError::into_inner).0
    }
}

impl State {
    fn complete_step(&mut self) {
        let vectors = Vec::from_iter(self.members.iter_mut().filter_map(|m| m.values.take()));
        if let Some(machine) = vectors.iter().position(|values| values.len() != vectors[0].len()) {
            self.failure = Some(format!("machine {machine} is at another step than machine 0"));
            return;
        }
        let sum_column = |index| vectors.iter().map(|v| v[index]).fold(0, u64::wrapping_add);
        self.previous_sums = (0..vectors[0].len()).map(sum_column).collect();
        self.step += 1;
    }

    /// Returns why the current step cannot complete.
    fn find_failure(&self, deadline: Instant) -> Option<String> {
        let mut missing = self.members.iter().enumerate().filter(|(_, m)| m.values.is_none());
        if let Some((machine, _)) = missing.clone().find(|(_, member)| member.has_failed()) {
            return Some(format!("machine {machine} has failed; its own output has the cause"));
        }
        let (machine, _) = missing.next().filter(|_| Instant::now() > deadline)?;
        let other_count = missing.count();
        Some(format!("machine {machine} and {other_count} others are silent for {STEP_TIMEOUT:?}"))
    }
}

impl Member {
    fn has_failed(&self) -> bool {
        self.has_left || self.disconnected_at.is_some_and(|time| time.elapsed() > RECONNECT_TIMEOUT)
    }
}

pub(super) fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_INTERVAL).with_interval(KEEPALIVE_INTERVAL);
    SockRef::from(stream).set_tcp_keepalive(&keepalive)?;
    stream.set_nodelay(true)?;
    // The coordinator's reply to a sum that times out arrives before this timeout.
    stream.set_write_timeout(Some(STEP_TIMEOUT + RECONNECT_TIMEOUT))?;
    stream.set_read_timeout(Some(STEP_TIMEOUT + RECONNECT_TIMEOUT))
}
