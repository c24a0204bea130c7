//! Adapts the kernel's reverse-path filter for IPv4 to a gateway's interfaces.
//!
//! The settings are written through netlink, because the systemd unit mounts `/proc/sys` read-only.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::{NLM_F_ACK, NLM_F_CREATE, NLM_F_REPLACE};
use netlink_packet_route::address::{AddressAttribute, AddressMessage, AddressScope};
use netlink_packet_route::link::{
    AfSpecInet, AfSpecUnspec, InetDevConfRequest, LinkAttribute, LinkMessage,
};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage};
use nix::net::if_::if_nametoindex;
use tracing::{info, warn};

use crate::netlink::RouteSocket;

/// The values of `rp_filter`.
const STRICT: u32 = 1;
const LOOSE: u32 = 2;
/// The address of a TUN device. It is local already, and its scope keeps it from being a source.
const DEVICE_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 110, 103, 1);

#[derive(Default)]
pub(crate) struct ReversePathFilter {
    /// The interfaces whose failure is in the log.
    failed_interfaces: BTreeSet<String>,
    /// The TUN devices that were given [`DEVICE_ADDRESS`].
    addressed_devices: BTreeSet<String>,
}

impl ReversePathFilter {
    /// The strict filter drops a hub's answers on every uplink except the one with the best route.
    pub(crate) fn loosen_filter(&mut self, uplink: &str) {
        if is_filter_strict(uplink) {
            self.change_setting(uplink, "rp_filter=2", InetDevConfRequest::RpFilter(LOOSE));
        }
    }

    /// Lets a TUN device take a router's ICMP error, whose source is not routed through it. On an
    /// interface without an address, the loose filter is strict too.
    pub(crate) fn loosen_device_filter(&mut self, device: &str) {
        self.loosen_filter(device);
        if read_setting(device, "rp_filter") > 0
            && self.addressed_devices.insert(device.to_owned())
            && let Err(error) = add_device_address(device)
        {
            warn!(%error, "cannot give {device} an address, so the kernel drops routers' ICMP errors from it");
        }
    }

    /// The filter's lookup otherwise has no mark, so a routing rule for unmarked packets fails it.
    pub(crate) fn validate_by_mark(&mut self, lan: &str) {
        if read_setting(lan, "rp_filter") > 0 && read_setting(lan, "src_valid_mark") == 0 {
            self.change_setting(lan, "src_valid_mark=1", InetDevConfRequest::SrcVmark(1));
        }
    }

    fn change_setting(&mut self, interface: &str, setting: &str, request: InetDevConfRequest) {
        let mut link = LinkMessage::default();
        let settings = AfSpecUnspec::Inet(vec![AfSpecInet::DevConfRequest(vec![request])]);
        link.attributes = vec![
            LinkAttribute::IfName(interface.to_owned()),
            LinkAttribute::AfSpecUnspec(vec![settings]),
        ];
        let result: io::Result<()> = RouteSocket::open().and_then(|socket| {
            socket.send_request(RouteNetlinkMessage::SetLink(link), NLM_F_ACK, drop)
        });
        match result {
            Ok(()) => info!("set net.ipv4.conf.{interface}.{setting}"),
            Err(error) if self.failed_interfaces.insert(interface.to_owned()) => {
                warn!(%error, "cannot set net.ipv4.conf.{interface}.{setting}, so the kernel drops packets from that interface")
            }
            Err(_) => {}
        }
    }
}

fn add_device_address(device: &str) -> io::Result<()> {
    let mut address = AddressMessage::default();
    address.header.family = AddressFamily::Inet;
    address.header.prefix_len = 32;
    address.header.scope = AddressScope::Host;
    address.header.index = if_nametoindex(device)?;
    address.attributes.push(AddressAttribute::Local(DEVICE_ADDRESS.into()));
    let flags = NLM_F_ACK | NLM_F_CREATE | NLM_F_REPLACE;
    RouteSocket::open()?.send_request(RouteNetlinkMessage::NewAddress(address), flags, drop)
}

pub(crate) fn is_filter_strict(interface: &str) -> bool {
    read_setting(interface, "rp_filter") == STRICT
}

/// The value in effect, which is the higher of the interface's and that of `all`. It is 0 for an
/// interface that does not exist.
fn read_setting(interface: &str, name: &str) -> u32 {
    let read_value = |scope| {
        let text = std::fs::read_to_string(format!("/proc/sys/net/ipv4/conf/{scope}/{name}"));
        text.ok()?.trim().parse::<u32>().ok()
    };
    read_value(interface).map_or(0, |value| value.max(read_value("all").unwrap_or(0)))
}
