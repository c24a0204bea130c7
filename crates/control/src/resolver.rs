//! Resolves hubs' DNS names with the system's resolver.
//!
//! A gateway keeps each answer in its state directory, so that it can start while DNS is down, or
//! while its DNS server is behind the tunnel.

mod direct;
mod record;

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, thread};

use anyhow::Context;
use nestgate_policy::HubAddress;
use tracing::{debug, info, warn};

use self::record::HostRecord;
use crate::bypass::{is_bypass_enabled, record_destination};
use crate::durable_file::replace_file;

/// Resolves `address` if it is a name. It blocks.
pub fn resolve_address(address: &HubAddress) -> anyhow::Result<Vec<SocketAddr>> {
    let addresses = address.to_string().to_socket_addrs();
    Ok(addresses.with_context(|| format!("cannot resolve {address}"))?.collect())
}

/// Runs at most one lookup per name at a time, each on a thread of its own.
pub(crate) struct Resolver {
    cache_directory: PathBuf,
    state: Mutex<LookupState>,
}

#[derive(Default)]
struct LookupState {
    pending_hosts: HashSet<String>,
    failed_hosts: HashSet<String>,
    /// They are newer than the files if the disk is not writable.
    records: HashMap<String, HostRecord>,
}

impl Resolver {
    pub(crate) fn new(state_directory: &Path) -> Arc<Self> {
        Arc::new(Self { cache_directory: state_directory.join("hosts"), state: Mutex::default() })
    }

    /// Calls `deliver` with the saved addresses of `host`, if any, and then with the current ones.
    pub(crate) fn start_lookup(
        self: &Arc<Self>,
        host: &str,
        deliver: impl Fn(&str, &[IpAddr]) + Send + 'static,
    ) {
        if !self.lock_state().pending_hosts.insert(host.to_owned()) {
            return;
        }
        let (resolver, name) = (Arc::clone(self), host.to_owned());
        let result = thread::Builder::new().name("resolver".to_owned()).spawn(move || {
            resolver.resolve_host(&name, deliver);
            resolver.lock_state().pending_hosts.remove(&name);
        });
        if let Err(error) = result {
            warn!(host, %error, "cannot start a lookup");
            self.lock_state().pending_hosts.remove(host);
        }
    }

    /// Takes an address of `host` at which a hub answers. Returns whether that replaces earlier
    /// addresses, which the next lookup then delivers and saves.
    pub(crate) fn confirm_address(&self, host: &str, ip: IpAddr) -> bool {
        self.lock_state().records.get_mut(host).is_some_and(|record| record.confirm_address(ip))
    }

    fn resolve_host(&self, host: &str, deliver: impl Fn(&str, &[IpAddr])) {
        let path = self.cache_directory.join(host);
        let saved = HostRecord::parse(&fs::read_to_string(&path).unwrap_or_default());
        let known_ips = (self.lock_state().records.entry(host.to_owned()))
            .or_insert_with(|| saved.clone())
            .list_addresses();
        let deliver_addresses = |ips: &[IpAddr]| {
            ips.iter().copied().for_each(record_destination);
            deliver(host, ips);
        };
        if !known_ips.is_empty() {
            deliver_addresses(&known_ips);
        }
        let answer = query_addresses(host);
        let mut state = self.lock_state();
        let LookupState { records, failed_hosts, .. } = &mut *state;
        let record = records.entry(host.to_owned()).or_default();
        match answer {
            Ok(ips) => {
                failed_hosts.remove(host);
                record.add_answer(ips);
            }
            Err(error) if failed_hosts.insert(host.to_owned()) => {
                warn!(host, %error, saved_ips = ?known_ips, "cannot resolve a hub's name");
            }
            Err(_) => {}
        }
        let record = record.clone();
        drop(state);
        let ips = record.list_addresses();
        if ips != known_ips {
            info!(host, ?ips, "resolved a hub's name");
            deliver_addresses(&ips);
        }
        if record != saved {
            let result = fs::create_dir_all(&self.cache_directory)
                .map_err(Into::into)
                .and_then(|()| replace_file(&path, |file| write!(file, "{record}")));
            result.unwrap_or_else(|error| debug!(host, "cannot save the addresses: {error:#}"));
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, LookupState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Resolves `host` without the system's resolver, if the gateway's own rules may block that.
pub(crate) fn query_past_rules(host: &str) -> Option<Vec<IpAddr>> {
    is_bypass_enabled().then(|| direct::query_servers(host))?
}

fn query_addresses(host: &str) -> io::Result<Vec<IpAddr>> {
    match (host, 0).to_socket_addrs() {
        Ok(addresses) => Ok(addresses.map(|address| address.ip()).collect()),
        Err(error) => query_past_rules(host).ok_or(error),
    }
}
