//! Resolves hubs' DNS names with the system's resolver.
//!
//! A gateway keeps each answer in its state directory, so that it can start while DNS is down, or
//! while its DNS server is behind the tunnel.

mod direct;

use std::collections::{HashMap, HashSet};
use std::io::{self, Write};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::{fs, thread};

use anyhow::Context;
use nestgate_policy::HubAddress;
use tracing::{debug, info, warn};

use crate::bypass::{is_bypass_enabled, record_destination};
use crate::durable_file::replace_file;

/// The most addresses of each family that are used for one name. Each gets every handshake.
const MAX_ADDRESSES_PER_FAMILY: usize = 4;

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
    /// The last answers, which are newer than the files if the disk is not writable.
    answers: HashMap<String, Vec<IpAddr>>,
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

    fn resolve_host(&self, host: &str, deliver: impl Fn(&str, &[IpAddr])) {
        let path = self.cache_directory.join(host);
        let answer = self.lock_state().answers.get(host).cloned();
        let saved_ips = answer.unwrap_or_else(|| {
            let text = fs::read_to_string(&path).unwrap_or_default();
            text.lines().filter_map(|line| line.parse().ok()).collect()
        });
        saved_ips.iter().copied().for_each(record_destination);
        if !saved_ips.is_empty() {
            deliver(host, &saved_ips);
        }
        let ips = match query_addresses(host, &saved_ips) {
            Ok(ips) => ips,
            Err(error) => {
                if self.lock_state().failed_hosts.insert(host.to_owned()) {
                    warn!(host, %error, ?saved_ips, "cannot resolve a hub's name");
                }
                return;
            }
        };
        self.lock_state().failed_hosts.remove(host);
        if ips != saved_ips {
            info!(host, ?ips, "resolved a hub's name");
            self.lock_state().answers.insert(host.to_owned(), ips.clone());
            deliver(host, &ips);
            let result =
                fs::create_dir_all(&self.cache_directory).map_err(Into::into).and_then(|()| {
                    replace_file(&path, |file| ips.iter().try_for_each(|ip| writeln!(file, "{ip}")))
                });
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

fn query_addresses(host: &str, saved_ips: &[IpAddr]) -> io::Result<Vec<IpAddr>> {
    let (mut ips, retained_ips): (Vec<_>, _) = match (host, 0).to_socket_addrs() {
        Ok(addresses) => (addresses.map(|address| address.ip()).collect(), &[][..]),
        // If the server is behind the tunnel, this answer is from an uplink that captures DNS.
        Err(error) => (query_past_rules(host).ok_or(error)?, saved_ips),
    };
    ips.sort_unstable();
    let mut selected: Vec<IpAddr> = Vec::new();
    for &ip in ips.iter().chain(retained_ips) {
        let family_count = selected.iter().filter(|it| it.is_ipv4() == ip.is_ipv4()).count();
        if family_count < MAX_ADDRESSES_PER_FAMILY && !selected.contains(&ip) {
            record_destination(*selected.push_mut(ip));
        }
    }
    selected.sort_unstable();
    Ok(selected)
}
