//! The admin socket: a Unix socket that only the gateway's user can open.
//!
//! A client sends one line, `status` or `drain`, and reads until the end of the stream.

use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Sender};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nestgate_node::Status;
use tracing::debug;

use crate::supervisor::Notification;
use crate::worker::{Command, WorkerHandle};

/// The longest wait for a client, a gateway or a worker.
const TIMEOUT: Duration = Duration::from_secs(5);
/// The longest request in bytes.
const MAX_REQUEST_LENGTH: u64 = 64;

/// Returns one snapshot per worker of the gateway that listens on `socket_path`.
pub fn fetch_status(socket_path: &Path) -> anyhow::Result<Vec<Status>> {
    let mut answer = Vec::new();
    let result = send_request(socket_path, "status")?.read_to_end(&mut answer);
    let context = || format!("the gateway at {} did not answer", socket_path.display());
    result.with_context(context)?;
    serde_json::from_slice(&answer).with_context(context)
}

/// Starts a drain. The gateway exits when it is complete, or after its `drain_timeout_s`.
pub fn request_drain(socket_path: &Path) -> anyhow::Result<Drain> {
    let mut stream = BufReader::new(send_request(socket_path, "drain")?);
    let mut answer = String::new();
    stream.read_line(&mut answer).context("the gateway did not answer")?;
    ensure!(answer == "draining\n", "the gateway answered {answer:?} instead of \"draining\"");
    Ok(Drain(stream.into_inner()))
}

/// A drain in progress. Dropping this does not cancel it.
pub struct Drain(UnixStream);

impl Drain {
    /// Blocks until the gateway has stopped.
    pub fn wait_for_exit(mut self) -> io::Result<()> {
        self.0.set_read_timeout(None)?;
        self.0.read_to_end(&mut Vec::new()).map(drop)
    }
}

fn send_request(socket_path: &Path, request: &str) -> anyhow::Result<UnixStream> {
    let connect_and_send = || {
        let mut stream = UnixStream::connect(socket_path)?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.write_all(format!("{request}\n").as_bytes())?;
        io::Result::Ok(stream)
    };
    connect_and_send()
        .with_context(|| format!("cannot reach a gateway at {}", socket_path.display()))
}

/// The listening side. Dropping it removes the socket file.
pub(crate) struct AdminSocket {
    path: PathBuf,
    listener: UnixListener,
}

impl AdminSocket {
    /// Replaces the socket of a process that has exited, and fails if one is running.
    pub(crate) fn bind(path: PathBuf) -> anyhow::Result<Self> {
        ensure!(
            UnixStream::connect(&path).is_err(),
            "a gateway already runs at {}",
            path.display()
        );
        let replace_socket = || {
            if fs::symlink_metadata(&path).is_ok_and(|metadata| metadata.file_type().is_socket()) {
                fs::remove_file(&path)?;
            }
            let listener = UnixListener::bind(&path)?;
            fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            io::Result::Ok(listener)
        };
        let listener = replace_socket()
            .with_context(|| format!("cannot listen on admin_socket {}", path.display()))?;
        Ok(Self { path, listener })
    }

    /// Serves one client at a time on a new thread.
    pub(crate) fn start_serving(
        &self,
        workers: Vec<WorkerHandle>,
        supervisor: Sender<Notification>,
    ) -> io::Result<()> {
        let listener = self.listener.try_clone()?;
        thread::Builder::new().name("admin".to_owned()).spawn(move || {
            for stream in listener.incoming() {
                if let Err(error) =
                    stream.and_then(|stream| serve_client(stream, &workers, &supervisor))
                {
                    debug!(%error, "an admin request failed");
                    // A lack of descriptors fails every `accept` at once.
                    thread::sleep(Duration::from_millis(10));
                }
            }
        })?;
        Ok(())
    }
}

impl Drop for AdminSocket {
    fn drop(&mut self) {
        // The next start replaces a file that is left.
        let _ = fs::remove_file(&self.path);
    }
}

fn serve_client(
    mut stream: UnixStream,
    workers: &[WorkerHandle],
    supervisor: &Sender<Notification>,
) -> io::Result<()> {
    stream.set_read_timeout(Some(TIMEOUT))?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    let mut request = String::new();
    BufReader::new((&stream).take(MAX_REQUEST_LENGTH)).read_line(&mut request)?;
    match request.trim() {
        "status" => stream.write_all(&serde_json::to_vec(&collect_status(workers)?)?),
        "drain" => {
            let notification = Notification::DrainRequested(stream.try_clone()?);
            stream.write_all(b"draining\n")?;
            supervisor.send(notification).map_err(|_| io::ErrorKind::BrokenPipe.into())
        }
        _ => stream.write_all(b"expected `status` or `drain`\n"),
    }
}

/// Asks every worker for a snapshot.
pub(crate) fn collect_status(workers: &[WorkerHandle]) -> io::Result<Vec<Status>> {
    let request_status = |worker: &WorkerHandle| {
        let (reply, answer) = mpsc::channel();
        worker.send_command(Command::GetStatus(reply));
        answer.recv_timeout(TIMEOUT).map_err(io::Error::other)
    };
    workers.iter().map(request_status).collect()
}
