//! Which destinations a shop intercepts.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use ipnet::IpNet;
use nestgate_control::store::replace_file;
use nestgate_node::ShopAddresses;
use nestgate_policy::Policy;
use nix::net::if_::if_nametoindex;
use tracing::warn;

use super::routing::{MAIN_TABLE, Route};
use crate::config::InterceptConfig;

/// In the state directory. It lets a shop that starts keep other shops' traffic off its uplinks.
const ADDRESS_FILE_NAME: &str = "shop-addresses.json";

/// What a shop's intercepted prefixes depend on.
pub(super) struct ShopPrefixes<'a> {
    pub(super) config: &'a InterceptConfig,
    pub(super) uplink_interfaces: &'a [String],
    pub(super) policy: Option<&'a Policy>,
    pub(super) addresses: &'a ShopAddresses,
}

impl ShopPrefixes<'_> {
    /// The services and the other shops, without the shop's LAN and more specific local routes.
    pub(super) fn compute(&self, routes: &BTreeSet<Route>) -> Vec<IpNet> {
        let services = self.policy.iter().flat_map(|policy| policy.services());
        let remote = services.flat_map(|service| &service.prefixes);
        let remote = remote.chain(&self.config.prefixes).chain(&self.addresses.shop_ranges);
        let lans = find_indexes(&self.config.interfaces);
        let local = self.list_local_routes(routes, &lans);
        let remainders = remote.flat_map(|prefix| {
            let is_preferred = |route: &&Route| {
                let is_lan = lans.contains(&route.interface_index) && !route.has_gateway;
                route.prefix.prefix_len() > prefix.prefix_len()
                    || (is_lan && route.prefix == *prefix)
            };
            let specific = local.iter().filter(is_preferred).map(|route| &route.prefix);
            let excluded: Vec<_> = specific.chain(&self.addresses.own_prefixes).copied().collect();
            subtract_prefixes(*prefix, &excluded)
        });
        IpNet::aggregate(&remainders.collect())
    }

    /// Omits routes through an uplink's gateway: with them, its DHCP server could divert payments.
    fn list_local_routes(&self, routes: &BTreeSet<Route>, lans: &[u32]) -> Vec<Route> {
        let routes = routes.iter().filter(|route| route.table == MAIN_TABLE);
        let defaults = routes.clone().filter(|route| route.prefix.prefix_len() == 0);
        let mut uplinks = find_indexes(self.uplink_interfaces);
        uplinks.extend(defaults.map(|route| route.interface_index).filter(|it| !lans.contains(it)));
        let local = routes.filter(|it| !(it.has_gateway && uplinks.contains(&it.interface_index)));
        local.copied().collect()
    }
}

fn find_indexes(interface_names: &[String]) -> Vec<u32> {
    interface_names.iter().flat_map(|name| if_nametoindex(name.as_str())).collect()
}

fn subtract_prefixes(prefix: IpNet, excluded: &[IpNet]) -> Vec<IpNet> {
    if excluded.iter().any(|other| other.contains(&prefix)) {
        return Vec::new();
    }
    let inside: Vec<_> = excluded.iter().copied().filter(|other| prefix.contains(other)).collect();
    if inside.is_empty() {
        return vec![prefix];
    }
    let halves = prefix.subnets(prefix.prefix_len() + 1).into_iter().flatten();
    halves.flat_map(|half| subtract_prefixes(half, &inside)).collect()
}

/// Returns no addresses if the file is absent or damaged. The first hub that answers replaces them.
pub(crate) fn load_shop_addresses(state_directory: &Path) -> ShopAddresses {
    let bytes = std::fs::read(state_directory.join(ADDRESS_FILE_NAME)).unwrap_or_default();
    serde_json::from_slice(&bytes).unwrap_or_default()
}

/// Writes on a thread of its own, because the disk can block.
pub(super) fn save_shop_addresses(state_directory: &Path, addresses: &ShopAddresses) {
    static CALL_COUNT: AtomicU64 = AtomicU64::new(0);
    static WRITE_LOCK: Mutex<()> = Mutex::new(());
    let call_count = CALL_COUNT.fetch_add(1, Ordering::SeqCst) + 1;
    let path: PathBuf = state_directory.join(ADDRESS_FILE_NAME);
    let bytes = serde_json::to_vec(addresses).expect("prefixes have a JSON form");
    let _ = std::thread::Builder::new().name("shop-addresses".to_owned()).spawn(move || {
        let _lock = WRITE_LOCK.lock();
        let is_latest = CALL_COUNT.load(Ordering::SeqCst) == call_count;
        if is_latest && let Err(error) = replace_file(&path, |file| file.write_all(&bytes)) {
            warn!("cannot save the shop's addresses: {error:#}");
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn longest_prefix_decides_between_the_tunnel_and_local_routes() {
        let parse = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
        let config = InterceptConfig {
            prefixes: parse(&["10.0.0.0/8", "10.50.7.0/24"]),
            ..Default::default()
        };
        let addresses = ShopAddresses {
            own_prefixes: parse(&["172.16.1.0/24"]),
            shop_ranges: parse(&["172.16.0.0/22"]),
        };
        let (lan, uplink) = (1001, 1002);
        let routes = [
            ("0.0.0.0/0", uplink, true),
            ("10.2.0.0/30", uplink, false),
            ("10.0.5.7/32", uplink, true),
            ("10.50.0.0/16", lan, true),
        ];
        let routes = routes.map(|(prefix, interface_index, has_gateway)| {
            let prefix = prefix.parse().unwrap();
            Route { table: MAIN_TABLE, prefix, metric: 0, interface_index, has_gateway }
        });
        let inputs = ShopPrefixes {
            config: &config,
            uplink_interfaces: &[],
            policy: None,
            addresses: &addresses,
        };
        let prefixes = inputs.compute(&routes.into());
        for (address, expected) in [
            ("10.2.0.1", false),
            ("10.2.0.4", true),
            ("10.0.5.7", true),
            ("10.50.6.1", false),
            ("10.50.7.1", true),
            ("172.16.1.9", false),
            ("172.16.2.9", true),
        ] {
            let address: std::net::IpAddr = address.parse().unwrap();
            assert_eq!(prefixes.iter().any(|it| it.contains(&address)), expected, "{address}");
        }
    }
}
