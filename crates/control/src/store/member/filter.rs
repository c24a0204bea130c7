//! Serves a member's client port. etcd listens only on a Unix socket in its private directory.
//!
//! etcd answers as soon as it has a quorum, even if its data has diverged. So only the members'
//! certificates are admitted until [`RequestFilter::admit_clients`]. From then on the operator's
//! connections are relayed unchanged too. Those with the gateways' certificate carry only the requests
//! that [`request`] accepts, as some releases of etcd check no permission inside a nested transaction.

mod request;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use anyhow::Context;
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use rustls::{RootCertStore, ServerConfig, ServerConnection};
use socket2::{SockRef, TcpKeepalive};

use self::request::{Refusal, RequestReader};
use super::{GATEWAY_NAME, MEMBER_NAME_PREFIX, READER_NAME};
use crate::config::EtcdConfig;
use crate::deadline_stream::DeadlineStream;
use crate::tcp_fallback::create_provider;

/// The name of etcd's socket in its working directory. etcd requires the form `HOST:PORT`.
pub(super) const SOCKET_NAME: &str = "etcd.sock:0";
/// Each connection has a thread. A hub keeps about five, and one for each enrollment in progress.
const MAX_CONNECTIONS: usize = 4096;
const MAX_CONNECTIONS_PER_ADDRESS: usize = 512;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// A connection ends if one side takes no byte for this long. It is also the idle time before a keepalive.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after `accept` has failed for lack of descriptors or memory.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// Below the plaintext that rustls buffers.
const BUFFER_BYTES: usize = 32 << 10;

/// The TLS configuration of the client port, and the way to etcd.
pub(super) struct RequestFilter {
    tls: Arc<ServerConfig>,
    /// A socket's path has at most 107 bytes, so the directory is named by this descriptor.
    socket_directory: File,
    connection_counts: Mutex<HashMap<IpAddr, usize>>,
    admits_clients: AtomicBool,
}

/// Closes the client port on drop.
pub(super) struct FilterThread(TcpListener);

impl Drop for FilterThread {
    fn drop(&mut self) {
        _ = SockRef::from(&self.0).shutdown(Shutdown::Read);
    }
}

impl RequestFilter {
    pub(super) fn new(
        credentials: &EtcdConfig,
        socket_directory: &Path,
    ) -> anyhow::Result<Arc<Self>> {
        let read_certificates = |path: &Path| {
            let certificates = CertificateDer::pem_file_iter(path).and_then(Iterator::collect);
            certificates.with_context(|| format!("cannot read {}", path.display()))
        };
        let authorities: Vec<_> = read_certificates(&credentials.ca_file)?;
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(authorities);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), create_provider());
        let key = PrivateKeyDer::from_pem_file(&credentials.key_file)
            .with_context(|| format!("cannot read {}", credentials.key_file.display()))?;
        let mut tls = ServerConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(verifier.build()?)
            .with_single_cert(read_certificates(&credentials.certificate_file)?, key)?;
        // `etcdctl` offers only the second.
        tls.alpn_protocols = vec![b"http/1.1".into(), b"h2".into()];
        let socket_directory = File::open(socket_directory)
            .with_context(|| format!("cannot open {}", socket_directory.display()))?;
        let (connection_counts, admits_clients) = Default::default();
        Ok(Arc::new(Self {
            tls: Arc::new(tls),
            socket_directory,
            connection_counts,
            admits_clients,
        }))
    }

    /// Also serves the later connections of the operator and the gateways.
    pub(super) fn admit_clients(&self) {
        self.admits_clients.store(true, Ordering::Relaxed);
    }

    /// Serves `listener` on a new thread.
    pub(super) fn start_thread(self: Arc<Self>, listener: TcpListener) -> io::Result<FilterThread> {
        let handle = FilterThread(listener.try_clone()?);
        std::thread::Builder::new().spawn(move || self.serve_clients(&listener))?;
        Ok(handle)
    }

    /// Returns once `listener` is shut down.
    pub(super) fn serve_clients(self: &Arc<Self>, listener: &TcpListener) {
        loop {
            let (stream, address) = match listener.accept() {
                Ok(connection) => connection,
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => {
                    std::thread::sleep(ACCEPT_RETRY_DELAY);
                    continue;
                }
            };
            let Some(permit) = ConnectionPermit::acquire(self, address.ip()) else { continue };
            _ = std::thread::Builder::new().spawn(move || {
                if let Err(error) = permit.get_filter().serve_connection(stream) {
                    tracing::debug!(%address, %error, "a client's connection has ended");
                }
            });
        }
    }

    fn serve_connection(&self, stream: TcpStream) -> io::Result<()> {
        stream.set_nodelay(true)?;
        SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(STALL_TIMEOUT))?;
        let mut tls = ServerConnection::new(Arc::clone(&self.tls)).map_err(io::Error::other)?;
        let mut client = DeadlineStream { stream, deadline: Instant::now() + HANDSHAKE_TIMEOUT };
        while tls.is_handshaking() {
            tls.complete_io(&mut client)?;
        }
        let client = client.stream;
        let directory = self.socket_directory.as_raw_fd();
        let etcd = UnixStream::connect(format!("/proc/self/fd/{directory}/{SOCKET_NAME}"))?;
        client.set_write_timeout(Some(STALL_TIMEOUT))?;
        etcd.set_write_timeout(Some(STALL_TIMEOUT))?;
        let access = self.determine_access(&tls);
        Relay { tls, client, etcd, access }.relay_until_closed()
    }

    /// A deployment's authority signs only the certificates of `write_directories`.
    fn determine_access(&self, tls: &ServerConnection) -> Access {
        let certificate = tls.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.and_then(|it| webpki::EndEntityCert::try_from(it).ok());
        let subject = certificate.as_ref().map_or(GATEWAY_NAME.as_bytes(), |it| it.subject());
        let prefix = MEMBER_NAME_PREFIX.as_bytes();
        let is_member = subject.windows(prefix.len()).any(|it| it == prefix);
        if !is_member && !self.admits_clients.load(Ordering::Relaxed) {
            Access::Refused
        } else if subject.ends_with(GATEWAY_NAME.as_bytes()) {
            Access::Filtered(RequestReader::new(subject.ends_with(READER_NAME.as_bytes())))
        } else {
            Access::Unrestricted
        }
    }
}

/// Which requests of a connection reach etcd.
enum Access {
    Unrestricted,
    Filtered(RequestReader),
    Refused,
}

/// Counts one connection against the limits.
struct ConnectionPermit(Arc<RequestFilter>, IpAddr);

impl ConnectionPermit {
    fn acquire(filter: &Arc<RequestFilter>, address: IpAddr) -> Option<Self> {
        let mut counts = filter.connection_counts.lock().unwrap_or_else(PoisonError::into_inner);
        let has_room = counts.values().sum::<usize>() < MAX_CONNECTIONS
            && counts.get(&address).is_none_or(|count| *count < MAX_CONNECTIONS_PER_ADDRESS);
        has_room.then(|| {
            *counts.entry(address).or_default() += 1;
            Self(Arc::clone(filter), address)
        })
    }

    fn get_filter(&self) -> &RequestFilter {
        &self.0
    }
}

impl Drop for ConnectionPermit {
    fn drop(&mut self) {
        let mut counts = self.0.connection_counts.lock().unwrap_or_else(PoisonError::into_inner);
        counts.entry(self.1).and_modify(|count| *count -= 1);
        counts.retain(|_, count| *count > 0);
    }
}

/// One client's connection, and its connection to etcd.
struct Relay {
    tls: ServerConnection,
    client: TcpStream,
    etcd: UnixStream,
    access: Access,
}

impl Relay {
    fn relay_until_closed(mut self) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        while self.forward_requests(&mut buffer)? {
            let mut sockets = [self.client.as_fd(), self.etcd.as_fd()]
                .map(|it| PollFd::new(it, PollFlags::POLLIN));
            match poll(&mut sockets, PollTimeout::NONE) {
                Err(Errno::EINTR) => continue,
                result => result?,
            };
            let [is_client_ready, is_etcd_ready] = sockets.map(|it| it.any().unwrap_or(true));
            if is_etcd_ready {
                match self.etcd.read(&mut buffer)? {
                    0 => break,
                    length => self.send_to_client(&buffer[..length])?,
                }
            }
            if is_client_ready {
                self.tls.read_tls(&mut self.client)?;
                self.tls.process_new_packets().map_err(io::Error::other)?;
            }
        }
        self.tls.send_close_notify();
        self.send_to_client(&[])
    }

    /// Passes on the plaintext that has arrived, and returns whether more may follow.
    fn forward_requests(&mut self, buffer: &mut [u8]) -> io::Result<bool> {
        loop {
            let bytes = match self.tls.reader().read(buffer) {
                Ok(0) => return Ok(false),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(true),
                result => &buffer[..result?],
            };
            let result = match &mut self.access {
                Access::Unrestricted => Ok(bytes.to_vec()),
                Access::Filtered(requests) => requests.take_input(bytes),
                Access::Refused => Err(Refusal::UNVERIFIED_DATA),
            };
            match result {
                Ok(accepted) => self.etcd.write_all(&accepted)?,
                Err(refusal) => {
                    return self.send_to_client(&refusal.build_response()).map(|()| false);
                }
            }
        }
    }

    fn send_to_client(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.tls.writer().write_all(bytes)?;
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.client)?;
        }
        Ok(())
    }
}
