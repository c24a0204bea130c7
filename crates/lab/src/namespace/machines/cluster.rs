//! Keeps the machines of one run in step, and measures the offsets of their clocks.
//!
//! Every machine is a client of the [`Coordinator`] on machine 0. The main operation is a sum of
//! integer vectors that every machine calls in the same order, so all of them reach the same
//! decisions from the same data. Every request is idempotent, so a client repeats it on a new
//! connection if the old one fails. No message names a program or a file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::net::{SocketAddrV4, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use serde::de::DeserializeOwned;
use tracing::warn;

use super::channel::{read_message, write_message};
use super::coordinator::{
    Coordinator, Hello, RECONNECT_TIMEOUT, Reply, Request, STEP_TIMEOUT, configure_stream,
};
use crate::namespace::lock;
use crate::namespace::os::clock::read_monotonic_time_ns;

const RETRY_DELAY: Duration = Duration::from_millis(20);
/// The number of round trips in one clock measurement, of which the fastest counts.
const PROBE_COUNT: usize = 200;

/// The machines of a run.
#[derive(Clone, Debug)]
pub struct Machines {
    /// This machine's index in `addresses`.
    pub index: usize,
    /// Every machine's address. Machine 0 listens on its TCP port, and emulator shard `i` of each
    /// machine on the UDP port plus `i`.
    pub addresses: Vec<SocketAddrV4>,
}

/// The offset of this machine's monotonic clock from that of machine 0.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOffset {
    pub(crate) offset_ns: i64,
    /// Half of the round-trip time, which bounds the error of `offset_ns`.
    pub(crate) error_ns: i64,
}

/// The default value is a run on one machine. The machine leaves the run with the last clone.
#[derive(Clone, Default)]
pub(crate) struct Cluster {
    client: Option<Arc<Mutex<Client>>>,
}

struct Client {
    address: SocketAddrV4,
    hello: Hello,
    stream: Option<TcpStream>,
    /// The number of completed sums.
    step: u64,
    /// On machine 0.
    coordinator: Option<Coordinator>,
}

impl Cluster {
    /// Connects the machines, and checks that all have the same `fingerprint`. Machine 0 stores the
    /// records that it receives in `record_directory`.
    pub(crate) fn connect(
        machines: &Machines,
        fingerprint: [u8; 32],
        record_directory: &Path,
    ) -> anyhow::Result<Self> {
        let Machines { index, addresses } = machines;
        ensure!(*index < addresses.len(), "--machine-index {index} is not in the address list");
        let start_coordinator = || {
            Coordinator::start(addresses[0].port(), addresses.len(), fingerprint, record_directory)
        };
        let coordinator = (*index == 0).then(start_coordinator).transpose()?;
        let hello = Hello { machine: *index, fingerprint, process_id: rand::random() };
        let client = Client {
            address: coordinator.as_ref().map_or(addresses[0], Coordinator::get_local_address),
            hello,
            stream: None,
            step: 0,
            coordinator,
        };
        let cluster = Self { client: Some(Arc::new(Mutex::new(client))) };
        cluster.synchronize()?;
        Ok(cluster)
    }

    /// Returns the element-wise sum of every machine's `values`.
    pub(crate) fn sum(&self, values: Vec<u64>) -> anyhow::Result<Vec<u64>> {
        let Some(mut client) = self.client.as_deref().map(lock) else { return Ok(values) };
        let request = Request::Sum { step: client.step, values };
        let sums = client.call(|stream| write_message(stream, &request))?;
        client.step += 1;
        Ok(sums)
    }

    /// Returns when every machine has called it.
    pub(crate) fn synchronize(&self) -> anyhow::Result<()> {
        self.sum(Vec::new()).map(drop)
    }

    /// Measures the offset from round trips (Cristian, 1989).
    pub(crate) fn measure_clock_offset(&self) -> anyhow::Result<ClockOffset> {
        let client = self.client.as_deref().map(lock);
        let Some(mut client) = client.filter(|client| client.coordinator.is_none()) else {
            return Ok(ClockOffset::default());
        };
        let mut samples = Vec::new();
        for _ in 0..PROBE_COUNT {
            let start_ns = read_monotonic_time_ns();
            let remote_ns: i64 = client.call(|stream| write_message(stream, &Request::Time))?;
            let error_ns = (read_monotonic_time_ns() - start_ns) / 2;
            let offset_ns = (start_ns + error_ns).wrapping_sub(remote_ns);
            samples.push(ClockOffset { offset_ns, error_ns });
        }
        Ok(samples.into_iter().min_by_key(|sample| sample.error_ns).unwrap_or_default())
    }

    /// Sends the record at `path` to machine 0, and returns when it has those of all machines.
    pub(crate) fn gather_records(&self, path: &Path) -> anyhow::Result<()> {
        let client = self.client.as_deref().map(lock);
        if let Some(mut client) = client.filter(|client| client.coordinator.is_none()) {
            client.call::<()>(|stream| {
                let mut file = File::open(path)?;
                write_message(stream, &Request::Record { length: file.metadata()?.len() })?;
                Ok(io::copy(&mut file, stream).map(drop)?)
            })?;
        }
        self.synchronize()
    }
}

impl Client {
    /// Writes a request with `send_request`, and returns its reply. After a failure it does so again
    /// on a new connection.
    fn call<T: DeserializeOwned>(
        &mut self,
        send_request: impl Fn(&mut TcpStream) -> anyhow::Result<()>,
    ) -> anyhow::Result<T> {
        let deadline = Instant::now() + STEP_TIMEOUT;
        loop {
            let mut stream = self.stream.take().map_or_else(|| self.open_stream(), Ok)?;
            match send_request(&mut stream).and_then(|()| read_message::<Reply<T>>(&mut stream)) {
                Ok(reply) => {
                    self.stream = Some(stream);
                    return reply.map_err(|cause| anyhow!(cause));
                }
                Err(error) if Instant::now() < deadline => {
                    warn!("the connection to machine 0 failed; reconnecting: {error:#}");
                    thread::sleep(RETRY_DELAY);
                }
                Err(error) => return Err(error.context("the exchange with machine 0 failed")),
            }
        }
    }

    fn open_stream(&self) -> anyhow::Result<TcpStream> {
        // Before the first sum, machine 0 may not have started. After it, a refusal is its exit.
        let is_first = self.step == 0;
        let deadline = Instant::now() + if is_first { STEP_TIMEOUT } else { RECONNECT_TIMEOUT };
        loop {
            let open = || {
                let mut stream =
                    TcpStream::connect_timeout(&self.address.into(), RECONNECT_TIMEOUT)?;
                configure_stream(&stream)?;
                write_message(&mut stream, &self.hello).map_err(io::Error::other)?;
                io::Result::Ok(stream)
            };
            match open() {
                Err(error)
                    if Instant::now() < deadline
                        && (is_first || error.kind() != ErrorKind::ConnectionRefused) =>
                {
                    thread::sleep(RETRY_DELAY)
                }
                result => {
                    return result
                        .with_context(|| format!("cannot reach machine 0 at {}", self.address));
                }
            }
        }
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        // Without this message, machine 0 waits `RECONNECT_TIMEOUT` for a new connection.
        if let Some(stream) = &mut self.stream {
            _ = write_message(stream, &Request::Leave);
        }
    }
}

#[cfg(test)]
mod tests;
