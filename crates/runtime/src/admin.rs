//! The admin socket: a Unix socket that only the gateway's user can open.
//!
//! A client sends one line, `status`, `drain` or `upgrade`, and reads the answer. A new process
//! sends `handover` to [replace](crate::handover) this one.

mod address;
mod audit;
mod connected_shops;
pub mod http;
mod metrics;
mod remote;
mod shop_listing;

use std::fs;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_node::{ClassCounters, DropCounters, Gateway, Status};
use serde::{Deserialize, Serialize};
use tracing::debug;

use self::address::{bind_listener, check_peer, connect_stream};
pub(crate) use self::audit::AuditService;
pub use self::audit::{fetch_audit_evidence, submit_audit_request};
pub(crate) use self::connected_shops::ConnectedShops;
pub use self::http::read_token;
pub(crate) use self::remote::start_http_server;
pub use self::remote::{
    HubListings, fetch_listings, fetch_remote_snapshot, fetch_shop_history, relay_diagnostic,
};
pub(crate) use self::shop_listing::ListingCache;
pub use self::shop_listing::{ShopListing, find_uplink_label};
use crate::event_log::EventLog;
use crate::handover::inherit_or_open;
use crate::health::{Health, Problem};
use crate::request_gate::RequestGate;
use crate::standard_error::DROPPED_LINE_COUNT;
use crate::usage::Usage;
use crate::worker::{Command, WorkerHandle};

/// The longest wait for a client, a gateway or a worker.
const TIMEOUT: Duration = Duration::from_secs(5);
/// It exceeds the time after which a gateway stops waiting for its successor.
const UPGRADE_TIMEOUT: Duration = Duration::from_secs(60);
/// The start of the answer to a successful `upgrade`.
pub(crate) const UPGRADE_CONFIRMATION: &str = "upgraded";
/// The longest request in bytes.
const MAX_REQUEST_LENGTH: u64 = 64;

/// The state of a gateway process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    /// The release that the process runs.
    #[serde(default)]
    pub software_version: String,
    /// The format of the kernel rules that the process installs, if it intercepts traffic.
    #[serde(default)]
    pub rule_format: u32,
    /// The state of each worker.
    pub workers: Vec<Status>,
    /// A shop's uplinks, in path order.
    pub uplinks: Vec<nestgate_node::UplinkUsage>,
    /// A shop's internet breakout; empty if the policy has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub breakout: Vec<nestgate_node::breakout::BreakoutStatus>,
    /// The faults that the operator must repair.
    #[serde(default)]
    pub problems: Vec<Problem>,
    /// The lines that standard error and the flow log did not accept, since the start.
    #[serde(default)]
    pub dropped_log_line_count: u64,
}

/// Returns the state of each worker of the gateway that listens on `socket_path`.
pub fn fetch_status(socket_path: &Path) -> anyhow::Result<Vec<Status>> {
    Ok(fetch_snapshot(socket_path)?.workers)
}

/// Returns the state of the gateway that listens on `socket_path`.
pub fn fetch_snapshot(socket_path: &Path) -> anyhow::Result<Snapshot> {
    let mut answer = Vec::new();
    let result = send_request(socket_path, "status")?.read_to_end(&mut answer);
    let context = || format!("the gateway at {} did not answer", socket_path.display());
    result.with_context(context)?;
    serde_json::from_slice(&answer).with_context(context)
}

/// Starts a drain. The gateway exits when it is complete, or after its `drain_timeout_s`.
pub fn request_drain(socket_path: &Path) -> anyhow::Result<PendingDrain> {
    let mut stream = BufReader::new(send_request(socket_path, "drain")?);
    let mut answer = String::new();
    stream.read_line(&mut answer).context("the gateway did not answer")?;
    ensure!(answer == "draining\n", "the gateway answered {answer:?} instead of \"draining\"");
    Ok(PendingDrain(stream.into_inner()))
}

/// Makes a shop or a connector start its program again and hand all flows to it. Returns the
/// gateway's confirmation. After an error, the old process is still running.
pub fn request_upgrade(socket_path: &Path) -> anyhow::Result<String> {
    let stream = send_request(socket_path, "upgrade")?;
    stream.set_read_timeout(Some(UPGRADE_TIMEOUT))?;
    let mut answer = String::new();
    BufReader::new(stream).read_line(&mut answer).context("the gateway did not answer")?;
    ensure!(answer.starts_with(UPGRADE_CONFIRMATION), "the upgrade failed: {}", answer.trim());
    Ok(answer.trim().to_owned())
}

/// A drain in progress. Dropping this does not cancel it.
pub struct PendingDrain(UnixStream);

impl PendingDrain {
    /// Blocks until the gateway has stopped.
    pub fn wait_for_exit(mut self) -> io::Result<()> {
        self.0.set_read_timeout(None)?;
        self.0.read_to_end(&mut Vec::new()).map(drop)
    }
}

pub(crate) fn send_request(socket_path: &Path, request: &str) -> anyhow::Result<UnixStream> {
    let connect_and_send = || {
        let mut stream = connect_stream(socket_path)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(format!("{request}\n").as_bytes())?;
        io::Result::Ok(stream)
    };
    connect_and_send()
        .with_context(|| format!("cannot reach a gateway at {}", socket_path.display()))
}

/// A request that the main thread executes.
pub(crate) enum AdminRequest {
    /// A client's stream stays open until the process exits.
    Drain(Option<UnixStream>),
    Upgrade(UnixStream),
    Handover(UnixStream),
}

/// The listening side. Dropping it removes the socket file.
pub(crate) struct AdminSocket {
    path: PathBuf,
    listener: Arc<UnixListener>,
    /// Whether the file belongs to a predecessor or a successor, and so must stay.
    pub(crate) is_shared: bool,
}

impl AdminSocket {
    /// Replaces the socket of a process that has exited, and fails if one is running. If
    /// `is_shared`, it inherits the socket of the running one.
    pub(crate) fn bind(path: PathBuf, is_shared: bool) -> anyhow::Result<Self> {
        ensure!(
            is_shared || connect_stream(&path).is_err(),
            "a gateway already runs at {}",
            path.display()
        );
        let listener = inherit_or_open("admin".to_owned(), || bind_listener(&path))
            .with_context(|| format!("cannot listen on admin_socket {}", path.display()))?;
        Ok(Self { path, listener, is_shared })
    }

    /// Serves one client at a time on a new thread.
    pub(crate) fn start_serving(
        &self,
        source: SnapshotSource,
        gate: RequestGate,
        supervisor: Sender<impl From<AdminRequest> + Send + 'static>,
    ) -> io::Result<()> {
        let listener = self.listener.try_clone()?;
        let path = self.path.clone();
        thread::Builder::new().name("admin".to_owned()).spawn(move || {
            serve_connections(|| {
                gate.admit_request(&listener, || {
                    let (stream, _) = listener.accept()?;
                    check_peer(&stream, &path)?;
                    serve_client(stream, &source, &supervisor)
                })
            });
        })?;
        Ok(())
    }
}

impl Drop for AdminSocket {
    fn drop(&mut self) {
        // The next start replaces a file that is left.
        if !self.is_shared {
            let _ = fs::remove_file(&self.path);
        }
    }
}

fn serve_client(
    mut stream: UnixStream,
    source: &SnapshotSource,
    supervisor: &Sender<impl From<AdminRequest>>,
) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut request = String::new();
    BufReader::new((&stream).take(MAX_REQUEST_LENGTH)).read_line(&mut request)?;
    let forward_request = |request: AdminRequest| {
        supervisor.send(request.into()).map_err(|_| io::ErrorKind::BrokenPipe.into())
    };
    match request.trim() {
        "status" => stream.write_all(&serde_json::to_vec(&source.collect_snapshot()?)?),
        "drain" => {
            let request = AdminRequest::Drain(Some(stream.try_clone()?));
            stream.write_all(b"draining\n")?;
            forward_request(request)
        }
        "upgrade" => forward_request(AdminRequest::Upgrade(stream)),
        "handover" => forward_request(AdminRequest::Handover(stream)),
        _ => stream.write_all(b"expected `status`, `drain` or `upgrade`\n"),
    }
}

fn serve_connections(serve_next_connection: impl Fn() -> io::Result<()>) {
    loop {
        if let Err(error) = serve_next_connection() {
            debug!(%error, "an admin request failed");
            // A lack of descriptors fails every `accept` at once.
            thread::sleep(Duration::from_millis(10));
        }
    }
}

/// What the serving threads read a [`Snapshot`] from.
#[derive(Clone)]
pub(crate) struct SnapshotSource {
    pub(crate) workers: Vec<WorkerHandle>,
    pub(crate) usage: Usage,
    pub(crate) breakout: crate::breakout::BreakoutService,
    pub(crate) health: Health,
    pub(crate) log: EventLog,
    /// Present in a hub.
    pub(crate) connected_shops: Option<ConnectedShops>,
    /// Present in a hub.
    pub(crate) audit: Option<std::sync::Arc<AuditService>>,
    pub(crate) listings: Arc<ListingCache>,
}

impl WorkerHandle {
    /// Calls `function` on the worker's thread, and returns its result.
    pub(crate) fn call_gateway<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut dyn Gateway) -> T + Send + 'static,
    ) -> io::Result<T> {
        let (reply, answer) = mpsc::channel();
        self.send_command(Command::Call(Box::new(move |it| _ = reply.send(function(it)))));
        answer.recv_timeout(TIMEOUT).map_err(io::Error::other)
    }
}

impl SnapshotSource {
    pub(crate) fn collect_statuses(&self) -> io::Result<Vec<Status>> {
        let request_status = |worker: &WorkerHandle| {
            let (reply, answer) = mpsc::channel();
            worker.send_command(Command::GetStatus(reply));
            answer.recv_timeout(TIMEOUT).map_err(io::Error::other)
        };
        self.workers.iter().map(request_status).collect()
    }

    pub(crate) fn list_uplink_interfaces(&self) -> Vec<String> {
        self.usage.list_interfaces()
    }

    pub(crate) fn collect_snapshot(&self) -> io::Result<Snapshot> {
        Ok(Snapshot {
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            rule_format: crate::intercept::RULE_FORMAT,
            workers: self.collect_statuses()?,
            breakout: self.breakout.list_statuses(),
            problems: self.health.list_problems(),
            dropped_log_line_count: DROPPED_LINE_COUNT.load(Ordering::Relaxed)
                + self.log.get_dropped_line_count(),
            uplinks: self.usage.list_uplinks(),
        })
    }
}

/// Each cause of dropped tunnel packets, with its count.
pub fn list_drops(drops: &DropCounters) -> [(&'static str, u64); 7] {
    let DropCounters { malformed, unknown_peer, forged, replayed, no_route, denied, queue_full } =
        *drops;
    [
        ("malformed", malformed),
        ("unknown_peer", unknown_peer),
        ("forged", forged),
        ("replayed", replayed),
        ("no_route", no_route),
        ("denied", denied),
        ("queue_full", queue_full),
    ]
}

/// Each outcome of local datagrams, with its count.
pub fn list_datagram_outcomes(counters: &ClassCounters) -> [(&'static str, u64); 4] {
    [
        ("delivered", counters.datagrams_delivered),
        ("refused", counters.datagrams_refused),
        ("expired", counters.datagrams_expired),
        ("lost", counters.datagrams_lost),
    ]
}
