//! Checks of what passes between two hosts of a [`Network`].

use std::io::{self, ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use socket2::{Domain, Socket, Type};

use crate::cluster::*;
use crate::network::*;
use crate::pauses::run_probe;

/// The default policy makes UDP to the first port real-time voice, and routes the other two.
pub(crate) const RTP_PORT: u16 = 12_000;
pub(crate) const SIP_PORT: u16 = 5060;
pub(crate) const DNS_PORT: u16 = 53;
/// How long one attempt waits for its answer.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// The same for a datagram that must arrive, and may have to wait for a failover.
pub(crate) const DELIVERY_TIMEOUT: Duration = Duration::from_secs(3);
/// The payload of a datagram that has exceeded the age limit, and must not arrive.
pub(crate) const STALE_PAYLOAD: &[u8] = b"stale";

#[derive(Clone, Copy)]
pub(crate) struct Host<'a> {
    pub(crate) namespace: &'a Namespace,
    pub(crate) ip: &'a str,
}

impl Network {
    pub(crate) fn get_device(&self, shop: usize, family: usize) -> Host<'_> {
        Host { namespace: &self.lans[shop], ip: DEVICES[shop][family] }
    }

    pub(crate) fn get_server(&self, family: usize) -> Host<'_> {
        Host { namespace: &self.servers[0], ip: SERVERS[0][family] }
    }

    /// Opener and destination, between a shop's device and the server, each way in both families.
    pub(crate) fn list_pairs(&self, shop: usize) -> Vec<(Host<'_>, Host<'_>)> {
        let pairs = (0..2).map(|family| (self.get_device(shop, family), self.get_server(family)));
        pairs.flat_map(|(device, server)| [(device, server), (server, device)]).collect()
    }

    pub(crate) fn extend_policy(&self, text: &str) {
        let path = self.get_directory().join("policy.toml");
        writeln!(std::fs::File::options().append(true).open(path).unwrap(), "{text}").unwrap();
        self.run_nestgate("policy push policy.toml");
    }

    /// Returns whether `explain` allows the flow, and its output.
    pub(crate) fn explain_flow(
        &self,
        from: Host<'_>,
        to: Host<'_>,
        protocol: &str,
        port: u16,
    ) -> (bool, String) {
        let mut command = Command::new(NESTGATE);
        command.args(["explain", "--protocol", protocol, "--from", from.ip, "--to"]);
        command.arg(build_address(to.ip, port).to_string()).current_dir(self.get_directory());
        let output = command.output().unwrap();
        assert!(output.stderr.is_empty(), "{output:?}");
        (output.status.success(), String::from_utf8(output.stdout).unwrap())
    }
}

impl Host<'_> {
    pub(crate) fn bind_udp(self, port: u16) -> UdpSocket {
        self.namespace.bind_udp(self.ip, port)
    }

    pub(crate) fn can_ping(self, other: Self) -> bool {
        let timeout = format!("-W{}", PROBE_TIMEOUT.as_secs_f32());
        let run_ping = || self.namespace.run_program("ping", &["-c1", &timeout, other.ip]).status;
        run_probe(|| run_ping().success().then_some(()).ok_or(())).is_ok()
    }

    /// Whether a datagram from a new socket to `port`, and its answer, pass.
    pub(crate) fn can_query(self, other: Self, port: u16) -> bool {
        let (client, server) = (self.bind_udp(0), other.bind_udp(port));
        can_send(&client, &server, 100) && can_send(&server, &client, 100)
    }

    /// Whether a new connection to `port` shows this host's address, and carries a byte each way.
    pub(crate) fn can_connect(self, other: Self, port: u16) -> bool {
        let listener = other.namespace.enter(|| TcpListener::bind((other.ip, port))).unwrap();
        let address = listener.local_addr().unwrap();
        let create_socket = || Socket::new(Domain::for_address(address), Type::STREAM, None);
        let client = self.namespace.enter(create_socket).unwrap();
        client.bind(&build_address(self.ip, 0).into()).unwrap();
        // After this timeout, another `connect` waits for the same handshake.
        client.set_write_timeout(Some(PROBE_TIMEOUT)).unwrap();
        if run_probe(|| client.connect(&address.into())).is_err() {
            return false;
        }
        let client = TcpStream::from(client);
        let server = accept_stream(&listener);
        assert_eq!(server.peer_addr().unwrap().ip(), client.local_addr().unwrap().ip());
        [(&client, &server), (&server, &client)].into_iter().all(|(mut sender, mut receiver)| {
            receiver.set_read_timeout(Some(TIMEOUT)).unwrap();
            sender.write_all(b"x").and_then(|()| receiver.read_exact(&mut [0])).is_ok()
        })
    }

    /// Repeats a ping, a routed query, a real-time one and a connection until each has worked.
    #[track_caller]
    pub(crate) fn wait_until_reachable(self, other: Self) -> Instant {
        let probes: [(&str, &dyn Fn() -> bool); 4] = [
            ("a ping", &|| self.can_ping(other)),
            ("routed UDP", &|| self.can_query(other, 0)),
            ("real-time UDP", &|| self.can_query(other, allocate_rtp_port())),
            ("TCP", &|| self.can_connect(other, 0)),
        ];
        for (name, probe) in probes {
            let description = format!("{name} passes from {} to {}", self.ip, other.ip);
            let start = Instant::now();
            if !probe() {
                wait_until(&description, probe);
                println!("{description} after {:?}", start.elapsed());
            }
        }
        Instant::now()
    }
}

/// Whether one datagram arrives. If so, it must be intact and have the sender's address and port.
#[track_caller]
pub(crate) fn can_send(sender: &UdpSocket, receiver: &UdpSocket, length: usize) -> bool {
    transfer_datagram(sender, receiver, length, PROBE_TIMEOUT).is_ok()
}

/// Like [`can_send`], with another `timeout`.
#[track_caller]
pub(crate) fn transfer_datagram(
    sender: &UdpSocket,
    receiver: &UdpSocket,
    length: usize,
    timeout: Duration,
) -> io::Result<()> {
    static PROBE_COUNT: AtomicU16 = AtomicU16::new(1);
    let sender_address = sender.local_addr().unwrap();
    receiver.set_read_timeout(Some(timeout)).unwrap();
    run_probe(|| {
        // The tag tells this datagram from that of an earlier probe which has timed out.
        let tag = PROBE_COUNT.fetch_add(1, Ordering::Relaxed).to_be_bytes();
        let payload = [&tag[..], &build_payload(length - tag.len())].concat();
        sender.send_to(&payload, receiver.local_addr().unwrap()).inspect_err(|error| {
            // On a gateway's host, a rule that drops the datagram or an unreachable route fails the call.
            let refusals = [ErrorKind::PermissionDenied, ErrorKind::HostUnreachable];
            assert!(refusals.contains(&error.kind()), "cannot send from {sender_address}: {error}");
        })?;
        let mut buffer = vec![0; length + 1];
        loop {
            let (received_length, source) = receiver.recv_from(&mut buffer)?;
            let received = &buffer[..received_length];
            assert!(received != STALE_PAYLOAD, "a datagram has arrived after its age limit");
            if received.starts_with(&tag) {
                assert!(received == payload, "the datagram has changed");
                assert_eq!(source, sender_address);
                return Ok(());
            }
        }
    })
}

fn allocate_rtp_port() -> u16 {
    static COUNT: AtomicU16 = AtomicU16::new(0);
    RTP_PORT + 1000 + COUNT.fetch_add(1, Ordering::Relaxed) % 5000
}
