//! The address of a hub, as people write it.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The longest DNS name (RFC 1035).
const MAX_HOST_LENGTH: usize = 253;

/// `IP:PORT` or `NAME:PORT`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum HubAddress {
    /// An IP address and a port.
    Ip(SocketAddr),
    /// A DNS name and a port.
    Name {
        /// The name in lower case. It is also a valid file name.
        host: String,
        /// The port.
        port: u16,
    },
}

impl HubAddress {
    /// The address, unless it is a name.
    pub fn get_socket_address(&self) -> Option<SocketAddr> {
        match self {
            Self::Ip(address) => Some(*address),
            Self::Name { .. } => None,
        }
    }

    /// The DNS name, if it is one.
    pub fn get_host_name(&self) -> Option<&str> {
        match self {
            Self::Ip(_) => None,
            Self::Name { host, .. } => Some(host),
        }
    }

    /// The port.
    pub fn get_port(&self) -> u16 {
        match self {
            Self::Ip(address) => address.port(),
            Self::Name { port, .. } => *port,
        }
    }

    /// The same host with another port.
    pub fn with_port(&self, port: u16) -> Self {
        match self {
            Self::Ip(address) => Self::Ip(SocketAddr::new(address.ip(), port)),
            Self::Name { host, .. } => Self::Name { host: host.clone(), port },
        }
    }
}

impl From<SocketAddr> for HubAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl FromStr for HubAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_name = || {
            let (host, port) = text.rsplit_once(':')?;
            let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
            let is_label = |label: &str| {
                !label.is_empty()
                    && label.bytes().all(|it| it.is_ascii_alphanumeric() || b"-_".contains(&it))
            };
            // A mistyped IPv4 address must not pass for a name.
            let is_name = labels.clone().all(is_label)
                && labels.next_back()?.starts_with(|first: char| first.is_ascii_alphabetic())
                && host.len() <= MAX_HOST_LENGTH;
            is_name
                .then_some(Self::Name { host: host.to_ascii_lowercase(), port: port.parse().ok()? })
        };
        let address = text.parse().ok().map(Self::Ip).or_else(parse_name);
        address.ok_or_else(|| format!("{text:?} is not IPV4:PORT, [IPV6]:PORT or NAME:PORT"))
    }
}

impl TryFrom<String> for HubAddress {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<HubAddress> for String {
    fn from(address: HubAddress) -> Self {
        address.to_string()
    }
}

impl fmt::Display for HubAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Name { host, port } => write!(formatter, "{host}:{port}"),
        }
    }
}

/// Whether no public network has `ip`: it is private, shared (RFC 6598), link-local or no unicast
/// address of another host.
pub fn is_local_ip(ip: IpAddr) -> bool {
    match ip.to_canonical() {
        IpAddr::V4(ip) => {
            ip.is_private()
                || ip.is_link_local()
                || matches!(ip.octets(), [0 | 127 | 224.., ..] | [100, 64..128, ..])
        }
        // Global unicast is 2000::/3, and NAT64 has 64:ff9b::/96 (RFC 6052).
        IpAddr::V6(ip) => !matches!(ip.segments(), [0x2000..0x4000, ..] | [0x64, 0xff9b, 0, ..]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_are_parsed_and_mistyped_addresses_are_not() {
        for text in ["192.0.2.1:7000", "[2001:db8::1]:7000", "Hub-1.Example.com.:7000", "hub:1"] {
            assert_eq!(text.parse::<HubAddress>().unwrap().to_string(), text.to_lowercase());
        }
        for text in
            ["192.0.2.300:7000", "2001:db8::1", "hub", "hub:70000", "../hub:1", "a..b:1", ":1"]
        {
            assert!(text.parse::<HubAddress>().is_err(), "{text}");
        }
    }
}
