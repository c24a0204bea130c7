//! A hub's end of the liveness connections, whose FIN proves that a connector's process has ended.

use std::collections::HashMap;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use mio::Token;
use nestgate_control::tcp_fallback::LIVENESS_KEEPALIVE;
use nestgate_node::{Hub, Liveness};
use socket2::Socket;

use crate::clock::get_time;
use crate::tunnel_socket::tls::limits::Permit;
use crate::worker::{Command, WorkerHandle};

/// The time between reports to the workers while nothing changes. A new tunnel needs one.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The least time between reports, which bounds the workers' cost of a flood of connections.
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A connection is closed after this long in which no worker has had a tunnel with its run.
const UNKNOWN_RUN_TIMEOUT: Duration = Duration::from_secs(5);

struct LivenessConnection {
    socket: Socket,
    run_id: u64,
    permit: Permit,
    /// Set by a worker that has a tunnel with this run.
    is_known: Arc<AtomicBool>,
    known_at: Instant,
}

/// The listener's limits bound their number.
pub(super) struct LivenessConnections {
    connections: HashMap<Token, LivenessConnection>,
    /// The runs whose connections have ended since the latest report, and how.
    closed_runs: HashMap<u64, Liveness>,
    has_changed: bool,
    reported_at: Instant,
}

impl LivenessConnections {
    pub(super) fn new() -> Self {
        Self {
            connections: HashMap::new(),
            closed_runs: HashMap::new(),
            has_changed: false,
            reported_at: Instant::now(),
        }
    }

    /// Takes a `socket` that is registered with `token`.
    pub(super) fn add_connection(
        &mut self,
        token: Token,
        socket: Socket,
        run_id: u64,
        permit: Permit,
    ) -> io::Result<()> {
        socket.set_tcp_keepalive(&LIVENESS_KEEPALIVE)?;
        let (is_known, known_at) = (Arc::default(), Instant::now());
        let connection = LivenessConnection { socket, run_id, permit, is_known, known_at };
        self.connections.insert(token, connection);
        self.has_changed = true;
        Ok(())
    }

    /// A reset or a timeout proves nothing, because a firewall causes those too.
    pub(super) fn handle_event(&mut self, token: Token) {
        let Some(connection) = self.connections.get(&token) else { return };
        match (&connection.socket).read(&mut [0]) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => return,
            Ok(0) => _ = self.closed_runs.insert(connection.run_id, Liveness::Ended),
            Ok(_) | Err(_) => {
                _ = self.closed_runs.entry(connection.run_id).or_insert(Liveness::Lost)
            }
        }
        self.has_changed = true;
        self.connections.remove(&token);
    }

    /// Tells `workers` which runs are alive, if that is due. Returns the time until the next report.
    pub(super) fn report_runs(&mut self, workers: &[WorkerHandle]) -> Duration {
        let interval = if self.has_changed { MIN_REPORT_INTERVAL } else { REPORT_INTERVAL };
        if let Some(remaining) = interval.checked_sub(self.reported_at.elapsed()) {
            return remaining;
        }
        let now = Instant::now();
        (self.has_changed, self.reported_at) = (false, now);
        let closed = self.closed_runs.drain();
        let mut runs: HashMap<_, _> =
            closed.map(|(id, liveness)| (id, (liveness, Vec::new()))).collect();
        self.connections.retain(|_, connection| {
            if connection.is_known.swap(false, Ordering::Relaxed) {
                connection.known_at = now;
                connection.permit.mark_authenticated();
            }
            let run = runs.entry(connection.run_id).or_default();
            run.0 = Liveness::Running;
            run.1.push(connection.is_known.clone());
            now - connection.known_at < UNKNOWN_RUN_TIMEOUT
        });
        let runs = Arc::new(runs);
        for worker in workers.iter().take_while(|_| !runs.is_empty()) {
            let runs = runs.clone();
            worker.send_command(Command::Call(Box::new(move |gateway| {
                let Some(hub) = gateway.downcast_mut::<Hub>() else { return };
                hub.update_liveness(get_time(), |run_id| {
                    let (liveness, flags) = runs.get(&run_id)?;
                    flags.iter().for_each(|is_known| is_known.store(true, Ordering::Relaxed));
                    Some(*liveness)
                });
            })));
        }
        REPORT_INTERVAL
    }
}
