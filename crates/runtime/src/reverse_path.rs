//! Adapts the kernel's reverse-path filter for IPv4 to a shop's interfaces.
//!
//! The settings are written through netlink, because the systemd unit mounts `/proc/sys` read-only.

use std::collections::BTreeSet;
use std::io;

use netlink_packet_core::NLM_F_ACK;
use netlink_packet_route::RouteNetlinkMessage;
use netlink_packet_route::link::{
    AfSpecInet, AfSpecUnspec, InetDevConfRequest, LinkAttribute, LinkMessage,
};
use tracing::{info, warn};

use crate::netlink::RouteSocket;

/// The values of `rp_filter`.
const STRICT: u32 = 1;
const LOOSE: u32 = 2;

#[derive(Default)]
pub(crate) struct ReversePathFilter {
    /// The interfaces whose failure is in the log.
    failed_interfaces: BTreeSet<String>,
}

impl ReversePathFilter {
    /// The strict filter drops a hub's answers on every uplink except the one with the best route.
    pub(crate) fn loosen_filter(&mut self, uplink: &str) {
        if is_filter_strict(uplink) {
            self.change_setting(uplink, "rp_filter=2", InetDevConfRequest::RpFilter(LOOSE));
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
