//! Enrollment: a device registers a key of its own making, using a one-time token.
//!
//! The device connects over TCP to a hub named in the token, and they exchange the two messages of
//! Noise IK. The first has the device's public key, signed with the token; the second has the
//! outcome. Only the hub reads a clock, so the device's can be wrong. If the hub's port is
//! unreachable, the same exchange runs inside TLS on port 443.

mod channel;
mod service;
mod token;

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Context, bail};
use nestgate_policy::HubEntry;
use nestgate_wire::SecretKey;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use self::channel::Channel;
pub use self::service::{EnrollmentService, start_enrollment_service};
pub use self::token::{Token, issue_token};
use crate::bypass::{BYPASS_MARK, CONTROL_PRIORITY};
use crate::resolver::resolve_address;
use crate::store::Claim;
use crate::tcp_fallback::{Preface, TCP_FALLBACK_PORT, create_client_session};

/// Exceeds the RTT of a satellite link. A firewall that drops SYNs delays the next address this long.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_millis(1500);
/// The TCP segments pass a path with an MTU of 596 bytes, also without ICMP errors.
const SEGMENT_SIZE: u32 = 536;
/// For the second attempt at an address. It covers two retransmissions of a SYN over that link.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Covers the hub's queue of store writes.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

/// What an enrolled device needs for its configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrollment {
    /// The shop's name.
    pub name: String,
    /// The hubs to contact before the first policy.
    pub hubs: Vec<HubEntry>,
    /// The prefixes of the services that the shop may use.
    pub service_prefixes: Vec<ipnet::IpNet>,
    /// Prefixes that cover the LANs of all shops.
    pub shop_ranges: Vec<ipnet::IpNet>,
}

/// Registers `key` with the first of the token's hubs that answers. Repeating it with the same key
/// succeeds, so a lost response does not waste the token.
pub fn enroll_device(token: &Token, key: &SecretKey) -> anyhow::Result<Enrollment> {
    let claim = Claim::new(&token::derive_token_key(&token.secret), key.derive_public_key());
    let (mut attempts, mut failures) = (VecDeque::new(), Vec::new());
    for (hub_key, addresses) in &token.hubs {
        let results = addresses.iter().map(resolve_address);
        let resolved = results
            .filter_map(|result| result.map_err(|error| failures.push(format!("{error:#}"))).ok());
        for mut address in resolved.flatten() {
            attempts.push_back((hub_key, address, false, FIRST_CONNECT_TIMEOUT));
            address.set_port(TCP_FALLBACK_PORT);
            attempts.push_back((hub_key, address, true, FIRST_CONNECT_TIMEOUT));
        }
    }
    while let Some((hub_key, address, uses_tls, timeout)) = attempts.pop_front() {
        let stream = connect_stream(address, timeout);
        if timeout < CONNECT_TIMEOUT
            && stream.as_ref().is_err_and(|it| it.kind() == ErrorKind::TimedOut)
        {
            attempts.push_back((hub_key, address, uses_tls, CONNECT_TIMEOUT));
            continue;
        }
        let exchange_messages = || {
            let stream = stream?;
            let session =
                uses_tls.then(|| create_client_session(address.ip(), Preface::Enrollment));
            let mut channel = Channel::new(stream, session.transpose()?, key, Some(hub_key))?;
            channel.send_request(&claim)?;
            channel.receive_response(RESPONSE_TIMEOUT).context("no valid response")
        };
        match exchange_messages() {
            Ok(Response::Enrolled(enrollment)) => return Ok(enrollment),
            Ok(Response::Refused(reason)) => bail!("the hub refused the token: {reason}"),
            Ok(Response::Unavailable) => {
                failures.push(format!("{address}: the hub cannot update the store"));
            }
            Err(error) => failures.push(format!("{address}: {error:#}")),
        }
    }
    bail!("no hub completed the enrollment ({})", failures.join("; "))
}

#[derive(Serialize, Deserialize)]
enum Response {
    Enrolled(Enrollment),
    /// No hub would accept the token.
    Refused(String),
    /// Another hub may succeed.
    Unavailable,
}

/// A guard without a policy rejects a private `address` that it does not know as a hub's. The second
/// attempt has the gateway's own mark and priority, which need `CAP_NET_ADMIN`.
fn connect_stream(address: SocketAddr, timeout: Duration) -> io::Result<TcpStream> {
    let create_socket = || {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_tcp_mss(SEGMENT_SIZE).map(|()| socket)
    };
    let connect_socket =
        |socket: Socket| socket.connect_timeout(&address.into(), timeout).map(|()| socket.into());
    connect_socket(create_socket()?).or_else(|error| {
        // The guard's ICMP error gives the first kind in IPv4, and the second in IPv6.
        let is_rejected =
            matches!(error.kind(), ErrorKind::HostUnreachable | ErrorKind::PermissionDenied);
        let socket = create_socket()?;
        match is_rejected
            && socket
                .set_mark(BYPASS_MARK)
                .and_then(|()| socket.set_priority(CONTROL_PRIORITY))
                .is_ok()
        {
            true => connect_socket(socket),
            false => Err(error),
        }
    })
}
