//! Detects that another program has changed the gateway's nftables tables.
//!
//! The kernel notifies every listener of every change. If another program's large transaction
//! overflows that queue, the tables are compared with their state after the last installation.

use std::collections::BTreeSet;
use std::io;

use anyhow::Context;

use super::access::{ACCESS_TABLE, STAGED_DENIAL_CHAIN};
use super::limits::LIMIT_TABLES;
use super::ruleset::{MAIN_TABLE, SYN_TABLES};
use super::transaction::{Step, run_in_steps, run_nft};
use crate::netlink::nftables::{NftablesSocket, TableName, encode_kind};
use crate::netlink::{HEADER_LENGTH, Monitor};

const OWN_TABLES: [TableName<'_>; 6] =
    [MAIN_TABLE, SYN_TABLES[0], SYN_TABLES[1], ACCESS_TABLE, LIMIT_TABLES[0], LIMIT_TABLES[1]];
/// Holds the notifications of the gateway's own transaction for 20,000 shops.
const QUEUE_BYTES: usize = 32 << 20;

pub(super) struct TableMonitor {
    monitor: Monitor,
    socket: NftablesSocket,
    /// The hash of each of [`OWN_TABLES`] after its last installation.
    hashes: [Option<u64>; OWN_TABLES.len()],
    has_lost_notifications: bool,
    is_damaged: bool,
}

impl TableMonitor {
    pub(super) fn open() -> anyhow::Result<Self> {
        let (monitor, socket) = (open_monitor()?, NftablesSocket::open()?);
        monitor.set_queue_size(QUEUE_BYTES);
        let hashes = OWN_TABLES.map(|table| hash_table(&socket, table));
        Ok(Self { monitor, socket, hashes, has_lost_notifications: false, is_damaged: false })
    }

    /// Runs `transaction`, and tells its notifications from those of other programs.
    pub(super) fn run_transaction(&mut self, transaction: &str) -> anyhow::Result<()> {
        self.is_damaged = self.take_damage();
        run_in_steps(transaction, |step, text| self.run_step(step, text))
    }

    /// Whether another program has changed a table since the last call.
    pub(super) fn take_damage(&mut self) -> bool {
        self.read_foreign_notifications();
        let has_changed = std::mem::take(&mut self.has_lost_notifications)
            && self.hashes != OWN_TABLES.map(|table| hash_table(&self.socket, table));
        std::mem::take(&mut self.is_damaged) || has_changed
    }

    fn run_step(&mut self, step: Step, text: &str) -> anyhow::Result<()> {
        let first_generation = self.socket.read_generation()?;
        self.read_foreign_notifications();
        run_nft(text)?;
        for (table, hash) in OWN_TABLES.into_iter().zip(&mut self.hashes) {
            if step == Step::Commit && text.contains(&format!("table {table}\n")) {
                *hash = hash_table(&self.socket, table);
            }
        }
        let (senders, has_overflowed) = self.read_notifications();
        if self.socket.read_generation()?.wrapping_sub(first_generation) > 1 {
            // After an overflow, the new hashes may include the other transaction's change.
            self.is_damaged |= senders.len() > 1 || (has_overflowed && step == Step::Commit);
            self.has_lost_notifications |= has_overflowed;
        }
        Ok(())
    }

    fn read_foreign_notifications(&mut self) {
        let (senders, has_overflowed) = self.read_notifications();
        self.is_damaged |= !senders.is_empty();
        self.has_lost_notifications |= has_overflowed;
    }

    /// Returns the sockets that have changed the gateway's tables, and whether the queue has overflowed.
    fn read_notifications(&self) -> (BTreeSet<Vec<u8>>, bool) {
        let mut senders = BTreeSet::new();
        let has_overflowed = self.monitor.take_changes(|kind, message| {
            if is_table_change(kind, message) {
                // The last field of the header identifies the socket that has requested the change.
                senders.insert(message[HEADER_LENGTH - 4..HEADER_LENGTH].to_vec());
            }
            false
        });
        (senders, has_overflowed)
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

/// Tells a worker whether the rules are missing.
pub(crate) struct TableProbe(NftablesSocket);

impl TableProbe {
    pub(crate) fn open() -> io::Result<Self> {
        NftablesSocket::open().map(Self)
    }

    /// Asks for the chain with the TPROXY rules. The transaction that restores the table first creates
    /// and deletes an empty one, which the kernel reports as present until the commit.
    pub(crate) fn is_main_table_absent(&self) -> bool {
        self.0.is_absent(MAIN_TABLE, Some("proxy")).unwrap_or(false)
    }
}

pub(super) fn is_table_absent(table: TableName<'_>) -> io::Result<bool> {
    NftablesSocket::open()?.is_absent(table, None)
}

fn hash_table(socket: &NftablesSocket, table: TableName<'_>) -> Option<u64> {
    socket.hash_table(table, STAGED_DENIAL_CHAIN).ok()
}

fn open_monitor() -> anyhow::Result<Monitor> {
    Monitor::open(libc::NETLINK_NETFILTER, 1 << (libc::NFNLGRP_NFTABLES - 1))
        .context("cannot subscribe to changes of nftables")
}

/// Whether a notification concerns the gateway's tables. A saved firewall can also only add to them.
fn is_table_change(kind: u16, message: &[u8]) -> bool {
    // Another thread of the gateway changes the refused sources.
    let is_refusal =
        [libc::NFT_MSG_NEWSETELEM, libc::NFT_MSG_DELSETELEM].map(encode_kind).contains(&kind)
            && LIMIT_TABLES[0].matches_message(message);
    !is_refusal && OWN_TABLES.iter().any(|table| table.matches_message(message))
}
