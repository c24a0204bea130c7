//! Which destinations a gateway intercepts, given the host's routes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;
use nestgate_node::select_worker;
use nestgate_policy::Policy;
use nestgate_wire::Role;

use super::interfaces::{Interfaces, find_interface_name};
use super::lan_rule::MAX_DEFAULT_PREFIX_LENGTH;
use super::routing::{LOOPBACK_INDEX, MAIN_TABLE, PROXY_TABLE, Route, RoutingTables, TUN_TABLE};
use super::{RuleInputs, TUN_NAME_PREFIX};

/// No router forwards these, and router advertisements, neighbor discovery and DHCP need them.
const LINK_SCOPED_PREFIXES: [&str; 4] =
    ["224.0.0.0/24", "255.255.255.255/32", "fe80::/10", "ff02::/16"];
/// The ranges that no internet route leads to, and that a data centre's services usually have.
const PRIVATE_PREFIXES: [&str; 5] =
    ["10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"];

/// The destinations and interfaces that the rules name.
#[derive(Default)]
pub(super) struct RulePlan {
    /// The intercepted prefixes of each worker. Those of worker 0 can contain those of others.
    pub(super) prefixes: Vec<Vec<IpNet>>,
    /// A shop's own prefixes, and the parts of other prefixes that its local routes have taken.
    pub(super) local_prefixes: Vec<IpNet>,
    /// A shop's own prefixes, and those of all its local routes.
    pub(super) lan_prefixes: Vec<IpNet>,
    pub(super) uplink_names: BTreeSet<String>,
    /// The uplinks from which no traffic enters the tunnel. An interface that only has a default route
    /// is one of them unless it may be a LAN too.
    pub(super) untrusted_names: BTreeSet<String>,
    /// The interfaces that `[intercept]` lists, and the others that lead to a shop's own prefixes. If
    /// it lists none, all of `inner_names`.
    pub(super) lan_names: BTreeSet<String>,
    /// The subnets of each interface in `lan_names`.
    pub(super) lan_subnets: Vec<(String, IpNet)>,
    /// The Ethernet addresses of each bridge in `lan_names`, and of its ports.
    pub(super) bridge_addresses: BTreeMap<String, BTreeSet<[u8; 6]>>,
    /// Whether any interface of the host is a bridge.
    pub(super) has_bridge: bool,
    /// Each LAN's name, with the parts of the shop's own prefixes that are not routed through it.
    pub(super) foreign_sources: Vec<(String, IpNet)>,
    /// The IPv4 addresses of the uplinks.
    pub(super) uplink_addresses: Vec<IpNet>,
    /// Until a version is confirmed, the private addresses that only an uplink's default route leads
    /// to, except those of hubs and DNS servers. Any of them may be a service.
    pub(super) unclassified_prefixes: Vec<IpNet>,
    /// Like `prefixes`, with only those of the shops. Empty at a shop.
    pub(super) transit_prefixes: Vec<Vec<IpNet>>,
    /// The interfaces that have a route, and are neither an uplink nor the gateway's own.
    pub(super) inner_names: BTreeSet<String>,
    /// A shop's own prefixes, and those of the routes through `inner_names`.
    pub(super) inner_prefixes: Vec<IpNet>,
    /// The part of `inner_prefixes` that belongs to no LAN, such as the subnet of the host's containers.
    pub(super) host_prefixes: Vec<IpNet>,
    /// The `local_prefixes` that neither a default route nor another table leads to within the shop.
    pub(super) contained_prefixes: Vec<IpNet>,
    /// The parts of `contained_prefixes` whose best route leads to an uplink, and is no default route.
    pub(super) claimed_prefixes: Vec<IpNet>,
    /// The addresses of hubs and DNS servers that are in `contained_prefixes`, but on no LAN.
    pub(super) control_prefixes: Vec<IpNet>,
    /// A connector's interfaces toward the hubs, store members and DNS servers that are in
    /// `prefixes`, and in a pool toward the services. A strict reverse-path filter would drop their
    /// answers, and the devices' packets that another connector sends to a server on this host.
    pub(super) control_names: BTreeSet<String>,
}

impl RuleInputs {
    /// The plan for the kernel's `routes` and its present links.
    pub(super) fn load_plan(&self, routing: &RoutingTables, routes: &BTreeSet<Route>) -> RulePlan {
        let mut plan = self.build_plan(routes);
        let find_bridge =
            |name: &String| Some((name.clone(), routing.find_bridge_addresses(name)?));
        plan.bridge_addresses = plan.lan_names.iter().filter_map(find_bridge).collect();
        plan.has_bridge = routing.has_bridge();
        plan
    }

    pub(super) fn build_plan(&self, routes: &BTreeSet<Route>) -> RulePlan {
        let mut prefixes = self.config.prefixes.clone();
        if self.role == Role::Shop {
            if let Some(policy) = self.policy.as_ref().filter(|_| self.is_policy_in_force) {
                let group = self.group.as_deref().unwrap_or_default();
                prefixes = self.service_prefixes.list_reserved_prefixes(policy, group, &prefixes);
            }
            prefixes.extend(self.iter_remote_prefixes());
        } else {
            // A connector delivers to the services, so the longer prefix decides.
            let candidate = self.policy.as_ref().and_then(|policy| policy.get_candidate());
            let services = self
                .policy
                .as_deref()
                .into_iter()
                .chain(candidate)
                .flat_map(|policy| policy.services());
            let services: Vec<_> = services.flat_map(|service| service.prefixes.clone()).collect();
            let subtract_services = |prefix: IpNet| {
                let longer = services.iter().filter(|it| it.prefix_len() > prefix.prefix_len());
                subtract_prefixes(prefix, &Vec::from_iter(longer.copied()))
            };
            prefixes = prefixes.into_iter().flat_map(subtract_services).collect();
        }
        if !self.is_policy_in_force {
            // The disk can be older than what an earlier process has acknowledged.
            let earlier = routes.iter().filter(|it| [PROXY_TABLE, TUN_TABLE].contains(&it.table));
            let is_new = |prefix: &IpNet| !prefixes.iter().any(|known| known.contains(prefix));
            let earlier: Vec<_> = earlier.map(|route| route.prefix).filter(is_new).collect();
            prefixes.extend(earlier);
        }
        if self.role == Role::Shop {
            return self.build_shop_plan(&prefixes, routes);
        }
        let worker_count = self.workers.len().max(1);
        let mut lists = vec![Vec::new(); worker_count];
        lists[0].extend(self.roster.iter().flat_map(|roster| roster.get_inventory_prefixes()));
        for shop in self.roster.iter().flat_map(|roster| roster.iter()) {
            let index = select_worker(shop.key.derive_id(), worker_count as u16);
            lists[usize::from(index)].extend(&shop.prefixes);
        }
        let transit_prefixes = aggregate_worker_prefixes(&lists);
        lists[0].extend(prefixes);
        let prefixes = aggregate_worker_prefixes(&lists);
        let main_routes = routes.iter().filter(|route| route.table == MAIN_TABLE);
        let find_route = |address: IpNet| {
            (main_routes.clone().filter(|route| route.prefix.contains(&address)))
                .max_by_key(|route| (route.prefix.prefix_len(), Reverse(route.metric)))
        };
        let is_intercepted =
            |address: &IpNet| prefixes.iter().flatten().any(|prefix| prefix.contains(address));
        let control_routes =
            self.iter_control_addresses().filter(is_intercepted).filter_map(find_route);
        let pooled = self.policy.iter().filter(|policy| policy.connectors().len() > 1);
        let services = pooled.flat_map(|policy| policy.services()).flat_map(|it| &it.prefixes);
        let service_routes = services.filter(|it| it.addr().is_ipv4()).flat_map(|service| {
            let inner = main_routes.clone().filter(|route| service.contains(&route.prefix));
            inner.chain(find_route(*service))
        });
        let indexes = control_routes.chain(service_routes).map(|route| route.interface_index);
        let control_names =
            BTreeSet::from_iter(indexes).into_iter().filter_map(find_interface_name).collect();
        RulePlan { prefixes, transit_prefixes, control_names, ..RulePlan::default() }
    }

    /// Whether an access rule could ever apply within the shop.
    pub(super) fn has_several_lans(&self, plan: &RulePlan) -> bool {
        let prefixes = &self.shop_addresses.own_prefixes;
        let ipv6_count = prefixes.iter().filter(|prefix| prefix.addr().is_ipv6()).count();
        let lan_count = plan.lan_names.len().max(ipv6_count).max(prefixes.len() - ipv6_count);
        self.role == Role::Shop && lan_count > 1
    }

    /// The addresses to which the gateway's own [exempt](nestgate_control::bypass) sockets send.
    fn iter_control_addresses(&self) -> impl Iterator<Item = IpNet> {
        let hubs = self.policy.iter().flat_map(|policy| policy.hubs());
        let addresses = hubs.flat_map(|hub| match self.role {
            Role::Shop => &hub.addresses[..],
            Role::Connector | Role::Hub => hub.get_connector_addresses(),
        });
        let hub_ips = addresses.filter_map(|address| Some(address.get_socket_address()?.ip()));
        hub_ips.chain(self.control_addresses.iter().copied()).map(IpNet::from)
    }

    /// Describes each route through an uplink that lies within the prefix of a service or a shop.
    pub(super) fn list_overlaps(&self, routes: &BTreeSet<Route>) -> Vec<String> {
        let interfaces = self.detect_interfaces(routes);
        let own_prefixes = self.shop_addresses.own_prefixes.iter();
        let prefixes = own_prefixes.chain(&self.config.prefixes).chain(self.iter_remote_prefixes());
        let prefixes: Vec<_> = prefixes.collect();
        let describe_overlap = |route: &Route| {
            let prefix = prefixes.iter().find(|prefix| prefix.contains(&route.prefix))?;
            let name = find_interface_name(route.interface_index)?;
            Some(format!("{name} has a route to {}, which is in {prefix}", route.prefix))
        };
        let is_uplink_route = |route: &&Route| {
            route.table == MAIN_TABLE
                && route.prefix.prefix_len() > 0
                && interfaces.is_uplink(route.interface_index)
        };
        routes.iter().filter(is_uplink_route).filter_map(describe_overlap).collect()
    }

    /// The services and the ranges of all shops.
    fn iter_remote_prefixes(&self) -> impl Iterator<Item = &IpNet> {
        // A canary must see the traffic that its candidate no longer allows. With breakout, it does.
        let policy = self.policy.as_deref();
        let stable = policy.filter(|it| !it.has_breakout()).and_then(Policy::get_stable);
        let services = policy.into_iter().chain(stable).flat_map(Policy::services);
        services.flat_map(|service| &service.prefixes).chain(&self.shop_addresses.shop_ranges)
    }

    fn detect_interfaces(&self, routes: &BTreeSet<Route>) -> Interfaces {
        let uplinks = &self.uplink_interfaces;
        let is_lan_address = |address: &std::net::IpAddr| {
            self.shop_addresses.own_prefixes.iter().any(|it| it.contains(address))
        };
        let mut interfaces = Interfaces::detect(&self.config.interfaces, &uplinks.names, routes);
        for address in uplinks.bind_addresses.iter().filter(|it| !is_lan_address(it)) {
            interfaces.add_uplink_with_address(*address, routes);
        }
        interfaces
    }

    /// Takes the shop's LAN and the more specific local routes out of `remote_prefixes`.
    fn build_shop_plan(&self, remote_prefixes: &[IpNet], routes: &BTreeSet<Route>) -> RulePlan {
        let interfaces = self.detect_interfaces(routes);
        let own_prefixes = &self.shop_addresses.own_prefixes;
        let local_routes: Vec<_> = routes.iter().filter(|it| interfaces.is_local(it)).collect();
        let (mut prefixes, mut local_prefixes) = (Vec::new(), own_prefixes.clone());
        let link_scoped = LINK_SCOPED_PREFIXES.map(|it| it.parse().expect("a valid prefix"));
        for prefix in remote_prefixes {
            let is_preferred = |route: &&&Route| {
                prefix.contains(&route.prefix)
                    && (route.prefix != *prefix || interfaces.is_lan_subnet(route))
            };
            let specific = local_routes.iter().filter(is_preferred).map(|route| route.prefix);
            let excluded: Vec<_> = specific.chain(own_prefixes.iter().copied()).collect();
            prefixes.extend(subtract_prefixes(*prefix, &[&excluded[..], &link_scoped].concat()));
            local_prefixes.extend(excluded);
        }
        let lan_prefixes = local_routes.iter().map(|it| it.prefix).filter(|it| it.prefix_len() > 1);
        let lan_prefixes = lan_prefixes.chain(own_prefixes.iter().copied()).collect();
        let uplink_names = self.uplink_interfaces.names.iter().flatten().cloned();
        let mut plan = RulePlan {
            prefixes: vec![IpNet::aggregate(&prefixes)],
            local_prefixes: IpNet::aggregate(&local_prefixes),
            lan_prefixes: IpNet::aggregate(&lan_prefixes),
            uplink_names: uplink_names.chain(interfaces.list_uplink_names()).collect(),
            ..RulePlan::default()
        };
        self.add_inner_routes(&mut plan, &interfaces, routes);
        plan.untrusted_names = self.list_untrusted_names(&interfaces, routes);
        let addresses = routes.iter().filter(|route| {
            route.table == u32::from(libc::RT_TABLE_LOCAL)
                && route.prefix.addr().is_ipv4()
                && interfaces.is_uplink(route.interface_index)
        });
        plan.uplink_addresses = addresses.map(|route| route.prefix).collect();
        if self.needs_forwarding_block() {
            let specific = routes.iter().filter(|route| {
                route.prefix.prefix_len() > MAX_DEFAULT_PREFIX_LENGTH
                    && interfaces.is_uplink(route.interface_index)
            });
            let known =
                Vec::from_iter(specific.map(|it| it.prefix).chain(self.iter_control_addresses()));
            plan.unclassified_prefixes =
                list_private_prefixes().map(|it| subtract_prefixes(it, &known)).concat();
        }
        plan.claimed_prefixes =
            list_claimed_prefixes(&plan.contained_prefixes, &interfaces, routes);
        plan
    }

    fn list_untrusted_names(
        &self,
        interfaces: &Interfaces,
        routes: &BTreeSet<Route>,
    ) -> BTreeSet<String> {
        let own_prefixes = &self.shop_addresses.own_prefixes;
        let lan_routes = routes.iter().filter(|route| {
            is_specific_route(route)
                && own_prefixes.iter().any(|it| find_overlap(*it, route.prefix).is_some())
        });
        let lan_indexes = BTreeSet::from_iter(lan_routes.map(|route| route.interface_index));
        // On a host with one interface, the LAN has the default route.
        let has_other_lan = lan_indexes.iter().any(|index| !interfaces.is_uplink(*index));
        let lan_names = Vec::from_iter(lan_indexes.into_iter().filter_map(find_interface_name));
        let detected =
            interfaces.list_uplink_names().filter(|it| has_other_lan && !lan_names.contains(it));
        detected.chain(self.uplink_interfaces.names.iter().flatten().cloned()).collect()
    }

    /// Fills the fields of `plan` that depend on the routes through other interfaces than the uplinks.
    fn add_inner_routes(
        &self,
        plan: &mut RulePlan,
        interfaces: &Interfaces,
        routes: &BTreeSet<Route>,
    ) {
        let own_prefixes = &self.shop_addresses.own_prefixes;
        let find_name = |route: &Route| {
            let index = route.interface_index;
            let is_inner =
                !route.is_own() && index != LOOPBACK_INDEX && !interfaces.is_uplink(index);
            is_inner
                .then(|| find_interface_name(index))?
                .filter(|it| !it.starts_with(TUN_NAME_PREFIX))
        };
        let routes = routes.iter().filter(|route| route.table != u32::from(libc::RT_TABLE_LOCAL));
        let routes: Vec<_> = routes.filter_map(|route| Some((route, find_name(route)?))).collect();
        let is_lan = |route: &Route| {
            self.config.interfaces.is_empty()
                || own_prefixes.iter().any(|it| it.contains(&route.prefix))
        };
        let lan_names = routes.iter().filter(|(route, _)| is_lan(route)).map(|(_, name)| name);
        plan.lan_names = lan_names.chain(&self.config.interfaces).cloned().collect();
        plan.inner_names = routes.iter().map(|(_, name)| name.clone()).collect();
        let subnets = routes.iter().filter(|(route, name)| {
            let is_own = own_prefixes.iter().any(|it| find_overlap(*it, route.prefix).is_some());
            is_own
                && is_specific_route(route)
                && !route.has_gateway
                && plan.lan_names.contains(name)
        });
        plan.lan_subnets = subnets.map(|(route, name)| (name.clone(), route.prefix)).collect();
        for lan in &plan.lan_names {
            let sources = list_foreign_sources(own_prefixes, lan, &routes);
            plan.foreign_sources.extend(sources.into_iter().map(|source| (lan.clone(), source)));
        }

        let list_prefixes = |is_lan| {
            let routes = routes.iter().filter(|(_, name)| plan.lan_names.contains(name) == is_lan);
            let prefixes = routes.map(|(route, _)| route.prefix);
            Vec::from_iter(prefixes.filter(|it| it.prefix_len() > MAX_DEFAULT_PREFIX_LENGTH))
        };
        let lan_prefixes = [list_prefixes(true), own_prefixes.clone()].concat();
        let other_prefixes = list_prefixes(false);
        let host_prefixes =
            other_prefixes.iter().flat_map(|it| subtract_prefixes(*it, &lan_prefixes));
        plan.host_prefixes = IpNet::aggregate(&host_prefixes.collect());
        plan.inner_prefixes = IpNet::aggregate(&[lan_prefixes, other_prefixes].concat());

        let is_contained = |prefix: &&IpNet| {
            routes.iter().all(|(route, _)| {
                is_specific_route(route) || find_overlap(route.prefix, **prefix).is_none()
            })
        };
        plan.contained_prefixes =
            plan.local_prefixes.iter().filter(is_contained).copied().collect();
        let is_blocked = |address: &IpNet| {
            plan.contained_prefixes.iter().any(|prefix| prefix.contains(address))
                && routes.iter().all(|(route, _)| !route.prefix.contains(address))
        };
        plan.control_prefixes = self.iter_control_addresses().filter(is_blocked).collect();
    }
}

/// The parts of `prefixes` that have no route through `lan`, or a longer one through only other interfaces.
fn list_foreign_sources(prefixes: &[IpNet], lan: &str, routes: &[(&Route, String)]) -> Vec<IpNet> {
    let list_routed_parts = |(route, _): &(&Route, String)| {
        let longer = routes.iter().filter(|(other, name)| {
            name != lan
                && other.table == route.table
                && other.prefix.prefix_len() > route.prefix.prefix_len()
        });
        subtract_prefixes(route.prefix, &Vec::from_iter(longer.map(|(other, _)| other.prefix)))
    };
    let own_routes = routes.iter().filter(|(_, name)| name == lan);
    let routed: Vec<_> = own_routes.flat_map(list_routed_parts).collect();
    IpNet::aggregate(&prefixes.iter().flat_map(|it| subtract_prefixes(*it, &routed)).collect())
}

/// The parts of `prefixes` whose best route in the main table leads to an uplink, and is no default route.
fn list_claimed_prefixes(
    prefixes: &[IpNet],
    interfaces: &Interfaces,
    routes: &BTreeSet<Route>,
) -> Vec<IpNet> {
    let (uplink_routes, other_routes): (Vec<&Route>, Vec<_>) = routes
        .iter()
        .filter(|route| is_specific_route(route))
        .partition(|route| interfaces.is_uplink(route.interface_index));
    let compute_rank = |route: &Route| (route.prefix.prefix_len(), Reverse(route.metric));
    let list_claims = |route: &&Route| {
        // Of two equal routes, the kernel uses the older one, which is usually the LAN's.
        let better = other_routes.iter().filter(|other| compute_rank(other) >= compute_rank(route));
        let better: Vec<_> = better.map(|other| other.prefix).collect();
        let overlaps = prefixes.iter().filter_map(|prefix| find_overlap(*prefix, route.prefix));
        Vec::from_iter(overlaps.flat_map(|overlap| subtract_prefixes(overlap, &better)))
    };
    IpNet::aggregate(&uplink_routes.iter().flat_map(list_claims).collect())
}

/// Whether `route` is in the main table, and is no default route.
fn is_specific_route(route: &Route) -> bool {
    route.table == MAIN_TABLE && route.prefix.prefix_len() > MAX_DEFAULT_PREFIX_LENGTH
}

/// The addresses that are in both prefixes.
fn find_overlap(first: IpNet, second: IpNet) -> Option<IpNet> {
    [(first, second), (second, first)].into_iter().find(|it| it.0.contains(&it.1)).map(|it| it.1)
}

/// A prefix of worker 0 that equals or lies within another worker's would take that one's route.
fn aggregate_worker_prefixes(lists: &[Vec<IpNet>]) -> Vec<Vec<IpNet>> {
    let mut lists: Vec<_> = lists.iter().map(IpNet::aggregate).collect();
    let taken = BTreeSet::from_iter(lists[1..].concat());
    lists[0].retain(|prefix| {
        !std::iter::successors(Some(*prefix), IpNet::supernet).any(|it| taken.contains(&it))
    });
    lists
}

pub(super) fn list_private_prefixes() -> [IpNet; 5] {
    PRIVATE_PREFIXES.map(|it| it.parse().expect("a valid prefix"))
}

pub(super) fn subtract_prefixes(prefix: IpNet, excluded: &[IpNet]) -> Vec<IpNet> {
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

#[cfg(test)]
mod tests {
    use nestgate_node::ShopAddresses;
    use nestgate_policy::SigningKey;

    use super::*;
    use crate::config::{GatewayConfig, InterceptConfig};

    /// Returns whether each address is intercepted, given the `interface` of the only uplink.
    fn list_interceptions<const N: usize>(uplink: Option<&str>, addresses: [&str; N]) -> [bool; N] {
        let parse = |texts: &[&str]| texts.iter().map(|text| text.parse().unwrap()).collect();
        let config = InterceptConfig {
            prefixes: parse(&["10.0.0.0/8", "10.50.7.0/24"]),
            ..Default::default()
        };
        let policy_key = SigningKey::from_seed([1; 32]).derive_verifying_key();
        let gateway = GatewayConfig::new(Role::Shop, "shop", policy_key);
        let mut inputs = RuleInputs::load(&gateway, config, Default::default());
        inputs.uplink_interfaces.names = vec![uplink.map(str::to_owned)];
        inputs.shop_addresses = ShopAddresses {
            own_prefixes: parse(&["172.16.1.0/24"]),
            shop_ranges: parse(&["172.16.0.0/22"]),
            ..ShopAddresses::default()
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
        let prefixes = inputs.build_plan(&routes.into()).prefixes.concat();
        addresses.map(|address| {
            let address: std::net::IpAddr = address.parse().unwrap();
            prefixes.iter().any(|prefix| prefix.contains(&address))
        })
    }

    #[test]
    fn only_local_routes_win_over_a_shorter_intercepted_prefix() {
        let intercepted = ["10.2.0.1", "10.2.0.4", "10.0.5.7", "10.50.7.1", "172.16.2.9"];
        assert_eq!(list_interceptions(Some("absent"), intercepted), [true; 5]);
        assert_eq!(list_interceptions(Some("absent"), ["10.50.6.1", "172.16.1.9"]), [false; 2]);
    }

    #[test]
    fn first_worker_keeps_only_prefixes_that_are_shorter_than_another_workers() {
        let parse = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let others = "10.1.0.0/24 10.2.0.0/24 10.3.0.0/24";
        let lists = ["10.1.0.0/24 10.2.0.0/25 10.3.0.0/16", others].map(parse);
        assert_eq!(aggregate_worker_prefixes(&lists), ["10.3.0.0/16", others].map(parse));
    }

    #[test]
    fn source_is_foreign_unless_its_best_route_can_lead_to_the_lan() {
        let parse = |text: &str| Vec::from_iter(text.split(' ').map(|it| it.parse().unwrap()));
        let routes = parse("10.0.0.0/23 10.0.1.0/24 10.0.2.0/24 10.0.2.0/24");
        let routes = Vec::from_iter(routes.into_iter().map(Route::for_guard));
        let routes = Vec::from_iter(routes.iter().zip(["a", "b", "a", "b"].map(str::to_owned)));
        let list_sources = |lan| list_foreign_sources(&parse("10.0.0.0/22"), lan, &routes);
        assert_eq!(list_sources("a"), parse("10.0.1.0/24 10.0.3.0/24"));
        assert_eq!(list_sources("b"), parse("10.0.0.0/24 10.0.3.0/24"));
    }

    #[test]
    fn unlisted_interface_can_be_an_unnamed_uplink() {
        assert_eq!(list_interceptions(None, ["10.50.6.1", "172.16.1.9"]), [true, false]);
    }
}
