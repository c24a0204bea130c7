//! Detects that another program has changed the gateway's nftables tables.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;

use anyhow::Context;
use socket2::Socket;

use super::{MAIN_NFTABLES_TABLE, run_transaction};
use crate::netlink::{HEADER_LENGTH, Monitor, build_attribute, exchange_message, find_attribute};
use crate::socket::create_netlink_socket;

/// The end of `nfgenmsg`, which follows the netlink header.
const ATTRIBUTES_START: usize = HEADER_LENGTH + 4;
/// The attribute with the name of the table, in the messages about a table and all of its parts.
const NFTA_TABLE_NAME: u16 = 1;
const NFTA_CHAIN_NAME: u16 = 3;
const NFTA_GEN_ID: u16 = 1;

pub(super) struct TableMonitor {
    monitor: Monitor,
    is_damaged: bool,
}

impl TableMonitor {
    pub(super) fn open() -> anyhow::Result<Self> {
        Ok(Self { monitor: open_monitor()?, is_damaged: false })
    }

    /// Runs `transaction`, and tells its notifications from those of other programs.
    pub(super) fn run_transaction(&mut self, transaction: &str) -> anyhow::Result<()> {
        let first_generation = read_generation()?;
        self.is_damaged |= self.monitor.take_changes(is_table_change);
        run_transaction(transaction)?;
        let senders = RefCell::new(BTreeSet::new());
        let has_overflowed = self.monitor.take_changes(|_, message| {
            // The last field of the header identifies the socket that has requested the change.
            let sender = message[HEADER_LENGTH - 4..HEADER_LENGTH].to_vec();
            senders.borrow_mut().extend(is_about_own_table(message).then_some(sender));
            false
        });
        let has_other_transaction = read_generation()?.wrapping_sub(first_generation) > 1;
        self.is_damaged |= has_other_transaction && (has_overflowed || senders.borrow().len() > 1);
        Ok(())
    }

    /// Whether another program may have changed something since the last call.
    pub(super) fn take_damage(&mut self) -> bool {
        self.monitor.take_changes(is_table_change) | std::mem::take(&mut self.is_damaged)
    }
}

/// Starts threads that call `handle_change` as soon as one of the gateway's tables is changed, or
/// an interface or one of its addresses changes, because the rules name interfaces.
pub(crate) fn watch_table_deletions(
    handle_change: impl Fn() + Clone + Send + 'static,
) -> anyhow::Result<()> {
    let groups = [libc::RTNLGRP_LINK, libc::RTNLGRP_IPV4_IFADDR, libc::RTNLGRP_IPV6_IFADDR];
    let links = Monitor::open(libc::NETLINK_ROUTE, groups.map(|it| 1 << (it - 1)).iter().sum())?;
    let start_thread = |name: &str, monitor: Monitor, is_relevant: fn(u16, &[u8]) -> bool| {
        let handle_change = handle_change.clone();
        std::thread::Builder::new().name(name.to_owned()).spawn(move || {
            loop {
                monitor.wait_for_notification();
                if monitor.take_changes(is_relevant) {
                    handle_change();
                }
            }
        })
    };
    start_thread("nftables", open_monitor()?, is_table_change)?;
    start_thread("links", links, |_, _| true)?;
    Ok(())
}

/// Asks the kernel directly, because running `nft` this often would cost milliseconds of CPU time.
/// A worker must keep it open, because closing it waits for a running transaction.
pub(crate) struct TableProbe(Socket);

impl TableProbe {
    pub(crate) fn open() -> io::Result<Self> {
        create_netlink_socket(libc::NETLINK_NETFILTER).map(Self)
    }

    /// Asks for the chain with the TPROXY rules. The transaction that restores the table first creates
    /// and deletes an empty one, which the kernel reports as present until the commit.
    pub(crate) fn is_main_table_absent(&self) -> bool {
        let chain = build_attribute(NFTA_CHAIN_NAME, b"proxy\0");
        self.is_object_absent(libc::NFT_MSG_GETCHAIN, MAIN_NFTABLES_TABLE, &chain).unwrap_or(false)
    }

    /// Whether the request `kind` for `table`, with further `attributes`, finds nothing.
    fn is_object_absent(
        &self,
        kind: libc::c_int,
        table: &str,
        attributes: &[u8],
    ) -> io::Result<bool> {
        let table = build_attribute(NFTA_TABLE_NAME, format!("{table}\0").as_bytes());
        match self.send_request(kind, &[&table, attributes].concat()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(true),
            result => result.map(|_| false),
        }
    }

    /// Returns the attributes in the first bytes of the answer.
    pub(super) fn send_request(&self, kind: libc::c_int, attributes: &[u8]) -> io::Result<Vec<u8>> {
        let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16;
        let request = [&[libc::NFPROTO_INET as u8, 0, 0, 0], attributes].concat();
        let mut answer = [0; 256];
        let length = exchange_message(&self.0, kind, 0, &request, &mut answer)?;
        Ok(answer.get(ATTRIBUTES_START..length).unwrap_or_default().to_vec())
    }
}

pub(super) fn is_table_absent(name: &str) -> io::Result<bool> {
    TableProbe::open()?.is_object_absent(libc::NFT_MSG_GETTABLE, name, &[])
}

fn open_monitor() -> anyhow::Result<Monitor> {
    Monitor::open(libc::NETLINK_NETFILTER, 1 << (libc::NFNLGRP_NFTABLES - 1))
        .context("cannot subscribe to changes of nftables")
}

/// Whether a notification concerns the gateway's tables. A saved firewall can also only add to them.
fn is_table_change(_kind: u16, message: &[u8]) -> bool {
    is_about_own_table(message)
}

fn is_about_own_table(message: &[u8]) -> bool {
    let name = message.get(ATTRIBUTES_START..).and_then(|it| find_attribute(it, NFTA_TABLE_NAME));
    name.is_some_and(|name| name.starts_with(MAIN_NFTABLES_TABLE.as_bytes()))
}

/// The number that each transaction in this network namespace increases by one.
pub(super) fn read_generation() -> anyhow::Result<u32> {
    let attributes = TableProbe::open()?.send_request(libc::NFT_MSG_GETGEN, &[]);
    let attributes = attributes.context("cannot read the generation of the nftables ruleset")?;
    let bytes = find_attribute(&attributes, NFTA_GEN_ID).and_then(|value| value.first_chunk());
    Ok(u32::from_be_bytes(*bytes.context("the kernel's answer has no NFTA_GEN_ID")?))
}
