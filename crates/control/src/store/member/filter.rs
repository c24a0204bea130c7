//! Serves a member's client port in place of an etcd that checks no permission inside a nested
//! transaction. That etcd listens only on a Unix socket in its private directory.
//!
//! The connections of the operator and of the members are relayed unchanged. Those with the gateways'
//! certificate carry only the requests that [`request`] accepts, whose permissions etcd does check.

mod request;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, Shutdown, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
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

use self::request::RequestReader;
use super::GATEWAY_NAME;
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
}

/// Closes the client port on drop.
pub(super) struct FilterThread(TcpListener);

impl Drop for FilterThread {
    fn drop(&mut self) {
        _ = SockRef::from(&self.0).shutdown(Shutdown::Read);
    }
}

impl RequestFilter {
    pub(super) fn new(credentials: &EtcdConfig, socket_directory: &Path) -> anyhow::Result<Self> {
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
        Ok(Self { tls: Arc::new(tls), socket_directory, connection_counts: Mutex::default() })
    }

    /// Serves `listener` on a new thread.
    pub(super) fn start_thread(self, listener: TcpListener) -> io::Result<FilterThread> {
        let handle = FilterThread(listener.try_clone()?);
        std::thread::Builder::new().spawn(move || self.serve_clients(&listener))?;
        Ok(handle)
    }

    /// Returns once `listener` is shut down.
    pub(super) fn serve_clients(self, listener: &TcpListener) {
        let filter = Arc::new(self);
        loop {
            let (stream, address) = match listener.accept() {
                Ok(connection) => connection,
                Err(error) if error.kind() == ErrorKind::InvalidInput => return,
                Err(_) => {
                    std::thread::sleep(ACCEPT_RETRY_DELAY);
                    continue;
                }
            };
            let Some(permit) = ConnectionPermit::acquire(&filter, address.ip()) else { continue };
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
        let requests = is_gateway(&tls).then(RequestReader::default);
        Relay { tls, client, etcd, requests }.relay_until_closed()
    }
}

/// A deployment's authority signs only the certificates of `write_directories`.
fn is_gateway(tls: &ServerConnection) -> bool {
    let certificate = tls.peer_certificates().and_then(<[_]>::first);
    let certificate = certificate.and_then(|it| webpki::EndEntityCert::try_from(it).ok());
    certificate.is_none_or(|it| it.subject().ends_with(GATEWAY_NAME.as_bytes()))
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
    /// `None` if the client may send anything.
    requests: Option<RequestReader>,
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
            let Some(requests) = &mut self.requests else {
                self.etcd.write_all(bytes)?;
                continue;
            };
            match requests.take_input(bytes) {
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
