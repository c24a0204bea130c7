//! Asks the host's DNS servers through [exempt](crate::bypass) sockets. Those of the system's resolver
//! cannot be marked, so they do not reach a server whose address is in an intercepted prefix.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Name, Packet, PacketFlag, Question, TYPE};
use socket2::Type;

use crate::bypass::create_socket;

/// The second file has the servers behind the stub of systemd-resolved.
const SERVER_FILES: [&str; 2] = ["/etc/resolv.conf", "/run/systemd/resolve/resolv.conf"];
const MAX_SERVER_COUNT: usize = 6;
const DNS_PORT: u16 = 53;
/// The wait for one server. It exceeds a satellite's RTT.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
/// The longest answer to a query without EDNS.
const MAX_ANSWER_BYTES: usize = 512;

/// Returns the addresses of `host`, a fully qualified name, from the first server that has any.
pub(super) fn query_servers(host: &str) -> Option<Vec<IpAddr>> {
    let text =
        SERVER_FILES.map(|path| std::fs::read_to_string(path).unwrap_or_default()).join("\n");
    let mut servers = parse_servers(&text).take(MAX_SERVER_COUNT);
    servers
        .find_map(|ip| query_server((ip, DNS_PORT).into(), host).ok().filter(|it| !it.is_empty()))
}

/// Omits loopback addresses, which no rule intercepts.
fn parse_servers(text: &str) -> impl Iterator<Item = IpAddr> {
    let values = text.lines().filter_map(|line| line.strip_prefix("nameserver"));
    let servers = values.filter_map(|value| value.split_whitespace().next()?.parse().ok());
    servers.filter(|ip: &IpAddr| !ip.is_loopback())
}

fn query_server(server: SocketAddr, host: &str) -> io::Result<Vec<IpAddr>> {
    let socket = UdpSocket::from(create_socket(server, Type::DGRAM)?);
    socket.connect(server)?;
    let mut pending_ids = Vec::new();
    for record_type in [TYPE::A, TYPE::AAAA] {
        let id = pending_ids.last().map_or_else(rand::random, |id: &u16| id.wrapping_add(1));
        pending_ids.push(id);
        let mut query = Packet::new_query(id);
        query.set_flags(PacketFlag::RECURSION_DESIRED);
        let name = Name::new(host).map_err(io::Error::other)?;
        query.questions.push(Question::new(name, record_type.into(), CLASS::IN.into(), false));
        socket.send(&query.build_bytes_vec().map_err(io::Error::other)?)?;
    }
    let deadline = Instant::now() + ANSWER_TIMEOUT;
    let (mut ips, mut buffer) = (Vec::new(), [0; MAX_ANSWER_BYTES]);
    while !pending_ids.is_empty() {
        // A timeout of zero is an error too.
        let timeout =
            socket.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())));
        let Ok(length) = timeout.and_then(|()| socket.recv(&mut buffer)) else { break };
        let Ok(answer) = Packet::parse(&buffer[..length]) else { continue };
        if pending_ids.extract_if(.., |id| *id == answer.id()).next().is_some() {
            ips.extend(answer.answers.iter().filter_map(|record| match &record.rdata {
                RData::A(data) => Some(IpAddr::V4(data.address.into())),
                RData::AAAA(data) => Some(IpAddr::V6(data.address.into())),
                _ => None,
            }));
        }
    }
    Ok(ips)
}

#[cfg(test)]
mod tests {
    use simple_dns::ResourceRecord;
    use simple_dns::rdata::A;

    use super::*;

    #[test]
    fn servers_are_read_without_comments_and_the_local_stub() {
        let text =
            "#nameserver 10.0.0.9\nnameserver 127.0.0.53\nnameserver\t10.0.0.1 # LTE\nnameserver x";
        assert_eq!(Vec::from_iter(parse_servers(text)), [IpAddr::from([10, 0, 0, 1])]);
    }

    #[test]
    fn only_answers_to_the_queries_count() {
        let server = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = server.local_addr().unwrap();
        std::thread::spawn(move || {
            let mut buffer = [0; MAX_ANSWER_BYTES];
            let (length, client) = server.recv_from(&mut buffer).unwrap();
            let query = Packet::parse(&buffer[..length]).unwrap();
            server.send_to(b"not DNS", client).unwrap();
            // The second answer repeats the first one's identifier.
            for ip in [1, 2] {
                let (mut answer, name) = (Packet::new_reply(query.id()), &query.questions[0].qname);
                let data = RData::A(A { address: ip });
                answer.answers.push(ResourceRecord::new(name.clone(), CLASS::IN, 60, data));
                server.send_to(&answer.build_bytes_vec().unwrap(), client).unwrap();
            }
            std::thread::sleep(ANSWER_TIMEOUT);
        });
        let ips = query_server(address, "hub.example.test").unwrap();
        assert_eq!(ips, [IpAddr::from([0, 0, 0, 1])]);
    }
}
