//! Keeps the machines of one run in step, and measures the offsets of their clocks.
//!
//! Machine 0 accepts one TCP connection from each other machine. The main operation is a sum of
//! integer vectors that every machine calls in the same order, so all of them reach the same
//! decisions from the same data. No message names a program or a file.

use std::fs::File;
use std::io::{self, Read, Take};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpListener, TcpStream};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};

use super::channel::{read_message, write_message};
use crate::namespace::os::clock::read_monotonic_time_ns;

/// How long a machine waits for the others, at the start and at every later step.
const TIMEOUT: Duration = Duration::from_secs(300);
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
    /// How many of the first machines run the hubs, connectors and upstreams. By default each of
    /// those has its own machine, on at most half of all machines.
    pub datacenter_count: Option<usize>,
}

/// The offset of this machine's monotonic clock from that of machine 0.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ClockOffset {
    pub(crate) offset_ns: i64,
    /// Half of the round-trip time, which bounds the error of `offset_ns`.
    pub(crate) error_ns: i64,
}

/// The default value is a run on one machine.
#[derive(Debug, Default)]
pub(crate) struct Cluster {
    is_follower: bool,
    /// The connections and the indices of the machines at their far ends.
    peers: Vec<(usize, TcpStream)>,
}

impl Cluster {
    /// Connects the machines, and checks that all have the same `fingerprint`.
    pub(crate) fn connect(machines: &Machines, fingerprint: [u8; 32]) -> anyhow::Result<Self> {
        let Machines { index, addresses, datacenter_count } = machines;
        ensure!(
            datacenter_count.is_none_or(|count| (1..addresses.len()).contains(&count)),
            "--datacenter-machines must be at least 1, and less than the {} machines",
            addresses.len()
        );
        ensure!(*index < addresses.len(), "--machine-index {index} is not in the address list");
        let deadline = Instant::now() + TIMEOUT;
        if *index > 0 {
            let mut stream = retry_until(deadline, || TcpStream::connect(addresses[0]))
                .with_context(|| format!("cannot reach machine 0 at {}", addresses[0]))?;
            configure_stream(&stream)?;
            write_message(&mut stream, &(index, fingerprint))?;
            return Ok(Self { is_follower: true, peers: vec![(0, stream)] });
        }
        let address = SocketAddr::from((Ipv4Addr::UNSPECIFIED, addresses[0].port()));
        let listener =
            TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        listener.set_nonblocking(true)?;
        let mut peers: Vec<(usize, TcpStream)> = Vec::new();
        while peers.len() + 1 < addresses.len() {
            let (mut stream, source) =
                retry_until(deadline, || listener.accept()).with_context(|| {
                    format!("only {} of {} machines connected", peers.len() + 1, addresses.len())
                })?;
            configure_stream(&stream)?;
            let (peer, peer_fingerprint): (usize, [u8; 32]) = read_message(&mut stream)?;
            if peer_fingerprint != fingerprint {
                bail!("machine {peer} ({source}) has another scenario, seed or option");
            }
            let is_new = peers.iter().all(|(other, _)| *other != peer);
            ensure!(is_new && peer < addresses.len(), "{source} repeats machine index {peer}");
            peers.push((peer, stream));
        }
        Ok(Self { is_follower: false, peers })
    }

    /// Returns the element-wise sum of every machine's `values`.
    pub(crate) fn sum(&mut self, mut values: Vec<u64>) -> anyhow::Result<Vec<u64>> {
        if self.is_follower {
            self.for_each_peer(|stream| {
                write_message(stream, &values)?;
                read_message(stream).map(|sums| values = sums)
            })?;
            return Ok(values);
        }
        self.for_each_peer(|stream| {
            let addends: Vec<u64> = read_message(stream)?;
            ensure!(addends.len() == values.len(), "it is at another step");
            values
                .iter_mut()
                .zip(addends)
                .for_each(|(sum, addend)| *sum = sum.wrapping_add(addend));
            Ok(())
        })?;
        self.for_each_peer(|stream| write_message(stream, &values))?;
        Ok(values)
    }

    /// Returns when every machine has called it.
    pub(crate) fn synchronize(&mut self) -> anyhow::Result<()> {
        self.sum(Vec::new()).map(drop)
    }

    /// Measures the offset from round trips (Cristian, 1989).
    pub(crate) fn measure_clock_offset(&mut self) -> anyhow::Result<ClockOffset> {
        if !self.is_follower {
            return self
                .serve_followers(|_, stream| {
                    (0..PROBE_COUNT).try_for_each(|_| {
                        read_message::<()>(stream)?;
                        write_message(stream, &read_monotonic_time_ns())
                    })
                })
                .map(|()| ClockOffset::default());
        }
        let mut samples = Vec::new();
        self.for_each_peer(|stream| {
            (0..PROBE_COUNT).try_for_each(|_| {
                let start_ns = read_monotonic_time_ns();
                write_message(stream, &())?;
                let remote_ns: i64 = read_message(stream)?;
                let error_ns = (read_monotonic_time_ns() - start_ns) / 2;
                let offset_ns = (start_ns + error_ns).wrapping_sub(remote_ns);
                samples.push(ClockOffset { offset_ns, error_ns });
                Ok(())
            })
        })?;
        Ok(samples.into_iter().min_by_key(|sample| sample.error_ns).unwrap_or_default())
    }

    /// Sends the file at `path` to machine 0, which passes each other machine's index and file to
    /// `store_file`.
    pub(crate) fn gather_files(
        mut self,
        path: &Path,
        store_file: impl Fn(usize, &mut Take<&mut TcpStream>) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        if self.is_follower {
            let mut file = File::open(path)?;
            self.for_each_peer(|stream| {
                write_message(stream, &file.metadata()?.len())?;
                Ok(io::copy(&mut file, stream).map(drop)?)
            })?;
        } else {
            self.serve_followers(|machine, stream| {
                let length = read_message(stream)?;
                store_file(machine, &mut stream.take(length))
            })?;
        }
        self.synchronize()
    }

    /// Runs `exchange` with every other machine at once, given its index.
    fn serve_followers(
        &mut self,
        exchange: impl Fn(usize, &mut TcpStream) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let serve = |(machine, stream): &mut (usize, TcpStream)| {
            exchange(*machine, stream).with_context(|| describe_failure(*machine))
        };
        thread::scope(|scope| {
            let threads: Vec<_> =
                self.peers.iter_mut().map(|peer| scope.spawn(move || serve(peer))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("no exchange panics"))
        })
    }

    fn for_each_peer(
        &mut self,
        mut exchange: impl FnMut(&mut TcpStream) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.peers.iter_mut().try_for_each(|(machine, stream)| {
            exchange(stream).with_context(|| describe_failure(*machine))
        })
    }
}

fn describe_failure(machine: usize) -> String {
    format!("the exchange with machine {machine} failed")
}

fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.set_read_timeout(Some(TIMEOUT))
}

fn retry_until<T>(deadline: Instant, operation: impl Fn() -> io::Result<T>) -> io::Result<T> {
    loop {
        match operation() {
            Err(_) if Instant::now() < deadline => thread::sleep(RETRY_DELAY),
            result => return result,
        }
    }
}
