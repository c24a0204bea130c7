//! `nestgate explain`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, ensure};
use nestgate_control::store::{Identity, InventoryShop};
use nestgate_policy::{
    Action, Decision, Denial, FlowDescriptor, Policy, Protocol, Remote, ShopLan, is_same_name,
};
use nestgate_runtime::admin::{Snapshot, fetch_remote_snapshot, fetch_snapshot, read_token};
use nestgate_runtime::config::GatewayConfig;
use nestgate_wire::{Class, LinkKind, PathState};

use super::site_explanation::{describe_home_site, describe_sites};
use super::{Operator, OperatorArguments, read_policy_file};
use crate::output::{join_items, print_line};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    /// The opener's address, with an optional port. Default: the shop's static port forward.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_endpoint)]
    from: Option<SocketAddr>,
    /// The address that it connects or sends to, with a port for TCP and UDP.
    #[arg(long, value_name = "ADDRESS", value_parser = parse_endpoint)]
    to: SocketAddr,
    /// tcp, udp, icmp, icmpv6 or a protocol number.
    #[arg(long, default_value = "tcp")]
    protocol: Protocol,
    /// The DSCP of the flow's first packet.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..64))]
    dscp: u8,
    /// The shop. Default: the one whose prefixes contain --from or --to.
    #[arg(long, value_name = "NAME")]
    shop: Option<String>,
    /// Use this policy file instead of the current version.
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// The shop's configuration file, if it runs on this host: show its uplinks now.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["policy", "remote"])]
    gateway: Option<PathBuf>,
    /// The shop's `metrics_address`: show its uplinks now.
    #[arg(long, value_name = "ADDRESS", conflicts_with = "policy")]
    remote: Option<SocketAddr>,
    /// The file with the token of --remote.
    #[arg(long, value_name = "FILE", requires = "remote")]
    token_file: Option<PathBuf>,
}

/// Prints the decision. The exit status is 1 if the flow cannot be carried.
pub(super) fn explain_flow(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let has_ports = matches!(arguments.protocol, Protocol::TCP | Protocol::UDP);
    ensure!(!has_ports || arguments.to.port() != 0, "--to needs a port for {}", arguments.protocol);
    let operator = Operator::open(&arguments.operator)?;
    let (origin, policy) = match &arguments.policy {
        Some(path) => (path.display().to_string(), read_policy_file(path)?.1),
        None => operator.read_policy().map(|it| (format!("version {}", it.version()), it))?,
    };
    let inventory = operator.store.read_inventory()?.suspend_disputed_shops();
    let source = arguments.from.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
    let is_portless = source.port() == 0 && arguments.to.port() == 0;
    ensure!(has_ports || is_portless, "{} has no ports", arguments.protocol);
    let find_listed = |address| inventory.shops.iter().find(|shop| has_address(shop, address));
    let find_owner = |address| {
        let mut shops = inventory.shops.iter().filter(|shop| shop.identity != Identity::Revoked);
        shops.find(|shop| has_address(shop, address))
    };
    let shop = match &arguments.shop {
        Some(name) => &inventory.shops[inventory.find_index(name)?],
        None => find_owner(source)
            .or_else(|| find_owner(arguments.to))
            .or_else(|| find_listed(source).or_else(|| find_listed(arguments.to)))
            .context("no shop's prefixes contain --from or --to; pass --shop")?,
    };
    let stable = Arc::new(policy);
    let policy = select_policy(&stable, shop).clone();
    let origin =
        if Arc::ptr_eq(&policy, &stable) { origin } else { format!("the candidate of {origin}") };
    let opened_by_shop = !has_address(shop, arguments.to);
    let (shop_address, service_address) =
        if opened_by_shop { (source, arguments.to) } else { (arguments.to, source) };
    let (protocol, dscp) = (arguments.protocol.0, arguments.dscp);
    let flow = FlowDescriptor { protocol, shop_address, service_address, dscp, opened_by_shop };
    let opener =
        if opened_by_shop || has_address(shop, source) { "the shop" } else { "the service" };
    print_line(format_args!(
        "policy:  {origin}\nshop:    {} (group {})\nflow:    {} to {}, opened by {opener}",
        shop.name, shop.group, arguments.protocol, arguments.to
    ))?;
    if shop.identity == Identity::Revoked {
        return print_line("denied:  the shop is revoked").map(|()| ExitCode::FAILURE);
    }
    let other_shop = find_owner(service_address);
    let check_enrollment = |status| match status == ExitCode::SUCCESS {
        true => report_pending_shop([shop].into_iter().chain(other_shop)),
        false => Ok(status),
    };
    if other_shop.is_some_and(|other| other.name == shop.name) {
        return check_enrollment(explain_local_flow(
            &policy,
            shop,
            protocol,
            source,
            arguments.to,
        )?);
    }
    if let Some(revoked) = find_listed(service_address)
        && other_shop.is_none()
    {
        print_line(format_args!("denied:  the other shop, {}, is revoked", revoked.name))?;
        return Ok(ExitCode::FAILURE);
    }
    let is_outside = policy.classify(&shop.group, &flow) == Err(Denial::NoService);
    if policy.has_breakout() && is_outside && opened_by_shop && other_shop.is_none() {
        return explain_breakout_flow(&policy, shop, arguments.protocol, source.ip(), arguments.to)
            .and_then(check_enrollment);
    }
    let (decision, description) = match describe_decision(&stable, shop, other_shop, &flow) {
        Ok(result) => result,
        Err(cause) => {
            return print_line(format_args!("denied:  {cause}")).map(|()| ExitCode::FAILURE);
        }
    };
    print_line(description)?;
    describe_sites(&policy, shop, decision.service).into_iter().try_for_each(print_line)?;
    if check_enrollment(ExitCode::SUCCESS)? == ExitCode::FAILURE {
        return Ok(ExitCode::FAILURE);
    }
    let token = arguments.token_file.as_deref().map(read_token).transpose()?;
    let snapshot = match (&arguments.gateway, arguments.remote) {
        (Some(path), _) => fetch_snapshot(&GatewayConfig::load(path)?.get_admin_socket())?,
        (_, Some(address)) => fetch_remote_snapshot(address, token.as_deref())?,
        (None, None) => return Ok(ExitCode::SUCCESS),
    };
    let is_striped = is_striped(&flow, decision.class);
    let is_exempt = nestgate_node::is_budget_exempt(arguments.protocol, arguments.to.port());
    print_line(describe_uplinks(&snapshot, &policy, shop, &decision, is_striped, is_exempt)?)?;
    Ok(ExitCode::SUCCESS)
}

/// Prints a denial and returns status 1 if one of the `shops` of an allowed flow has not enrolled.
fn report_pending_shop<'a>(
    mut shops: impl Iterator<Item = &'a InventoryShop>,
) -> anyhow::Result<ExitCode> {
    let Some(InventoryShop { name, .. }) = shops.find(|shop| shop.identity == Identity::Pending)
    else {
        return Ok(ExitCode::SUCCESS);
    };
    print_line(format_args!(
        "denied:  {name} is pending; the lines above apply once it has enrolled"
    ))?;
    Ok(ExitCode::FAILURE)
}

/// Prints the decision about a flow from `shop` to an address outside the services and the shops.
fn explain_breakout_flow(
    policy: &Policy,
    shop: &InventoryShop,
    protocol: Protocol,
    source: IpAddr,
    destination: SocketAddr,
) -> anyhow::Result<ExitCode> {
    let segments = describe_segments(policy, shop, source);
    let Some(index) = policy.find_breakout_rule(get_lan(shop), protocol, source, destination)
    else {
        print_line(format_args!(
            "denied:  the address is in no service, and no breakout rule matches; {segments}"
        ))?;
        return Ok(ExitCode::FAILURE);
    };
    let rule = &policy.document().breakout_rules[index];
    print_line(format_args!(
        "allowed: breakout {}; {segments}\nlinks:   {}\npath:    directly to the internet, with NAT",
        describe_match(index, &rule.name),
        join_items(rule.get_links(), ", then ")
    ))?;
    Ok(ExitCode::SUCCESS)
}

/// Prints the decision about a flow whose two ends are in `shop`.
fn explain_local_flow(
    policy: &Policy,
    shop: &InventoryShop,
    protocol: u8,
    source: SocketAddr,
    destination: SocketAddr,
) -> anyhow::Result<ExitCode> {
    let rules = policy.list_local_rules(get_lan(shop));
    let rule = rules.iter().find(|it| it.matches_flow(protocol, source.ip(), destination));
    let reason = describe_access_rule(policy, shop, source.ip(), rule.map(|it| it.index));
    let is_denied = rule.is_some_and(|it| it.rule.action == Action::Deny);
    let addresses = [source, destination].map(|it| it.ip().to_canonical());
    let prefix = shop.prefixes.iter().find(|prefix| addresses.iter().all(|it| prefix.contains(it)));
    let Some(prefix) = prefix.filter(|_| is_denied) else {
        print_line(
            "local:   both addresses are in the shop; the rules apply between its LANs, also to the gateway's address",
        )?;
        let status = if is_denied { ExitCode::FAILURE } else { ExitCode::SUCCESS };
        let verdict = if is_denied { "denied: " } else { "allowed:" };
        return print_line(format_args!("{verdict} {reason}")).map(|()| status);
    };
    // The inventory has no subnets. Only addresses in different segments have a reason to be on two.
    let [first, second] =
        addresses.map(|it| Vec::from_iter(policy.iter_segments(get_lan(shop), it)));
    if first != second {
        print_line(format_args!(
            "local:   both addresses are in {prefix}; if they share a subnet, no rule applies, even to the gateway's address"
        ))?;
        return print_line(format_args!("denied:  {reason}")).map(|()| ExitCode::FAILURE);
    }
    print_line(format_args!(
        "local:   both addresses are in {prefix}; between two subnets of it, the flow is refused: {reason}\n\
        allowed: no rule applies within one subnet, even to the gateway's address"
    ))?;
    Ok(ExitCode::SUCCESS)
}

/// Says what each uplink of the running shop does with the flow's upstream packets, and why.
fn describe_uplinks(
    snapshot: &Snapshot,
    policy: &Policy,
    shop: &InventoryShop,
    &Decision { class, service, realtime, .. }: &Decision,
    is_striped: bool,
    is_exempt: bool,
) -> anyhow::Result<String> {
    let status = snapshot.workers.iter().find(|status| is_same_name(&status.name, &shop.name));
    let status = status.with_context(|| format!("that gateway is not the shop {:?}", shop.name))?;
    let connectors = &policy.services()[service].connectors;
    let session = status.sessions.iter().find(|session| connectors.contains(&session.peer));
    let tunnel = status.tunnels.iter().find(|tunnel| tunnel.active);
    let (Some(session), Some(tunnel)) = (session, tunnel) else {
        return Ok("now:     the shop has no session with a connector of the service".to_owned());
    };
    let home = status.site.iter().filter(|site| site.ranking.len() > 1);
    let mut text = String::from_iter(home.map(|site| describe_home_site(site) + "\n"));
    text += &format!("now:     through {} to {}", tunnel.peer, session.peer);
    for (path, usage) in
        tunnel.paths.iter().filter_map(|it| Some((it, snapshot.uplinks.get(it.index)?)))
    {
        let get_preference = |kind| policy.get_link_preference(&shop.group, class, kind);
        let verdict = match path.state {
            _ if path.kind.and_then(get_preference).is_none() => "unused: a link rule denies it",
            PathState::Up if is_exempt && class > usage.get_lowest_class() => {
                "permitted: the flow is exempt from its monthly budget"
            }
            _ if !is_exempt && class > usage.get_lowest_class() => {
                "unused: its monthly budget sheds the class"
            }
            state if state != PathState::Up => "unused: it has failed",
            _ if realtime && !is_striped && !path.realtime_capable => "unused: too slow for 150 ms",
            _ if session.pinned_paths[class as usize] == Some(path.index) => "the first choice",
            _ if is_striped => "used too, unless it is metered or delays the stream",
            _ => "standby: it is slower, metered, less preferred or held down after a failure",
        };
        let (name, state, rtt) = (&usage.name, path.state, path.base_rtt_ms);
        text += &format!("\n         {name} ({state}, {rtt:.1} ms): {verdict}");
    }
    Ok(text)
}

fn is_striped(flow: &FlowDescriptor, class: Class) -> bool {
    Protocol(flow.protocol) == Protocol::TCP && matches!(class, Class::Video | Class::Bulk)
}

/// The decision of the gateways that serve `shop`, or the cause of its denial.
fn authorize_flow(
    policy: &Policy,
    shop: &InventoryShop,
    other_shop: Option<&InventoryShop>,
    flow: &FlowDescriptor,
) -> Result<Decision, String> {
    let remote = other_shop.map_or(Remote::Service, |other| Remote::Shop(Some(get_lan(other))));
    policy.authorize(get_lan(shop), remote, flow).map_err(|denial| match denial {
        Denial::NonLocalAddress => {
            format!("{} is not in the shop's prefixes", flow.shop_address.ip())
        }
        Denial::NoService if flow.opened_by_shop => {
            format!("{denial}; unless the shop intercepts it, it follows the host's own routes")
        }
        Denial::NoService | Denial::OtherShop => denial.to_string(),
        Denial::AccessRule { rule } => {
            describe_access_rule(policy, shop, flow.shop_address.ip(), Some(rule))
        }
        Denial::GroupNotAllowed { service } | Denial::PortNotAllowed { service } => {
            format!("service {}: {denial}", policy.services()[service].name)
        }
    })
}

fn get_lan(shop: &InventoryShop) -> ShopLan<'_> {
    ShopLan { group: &shop.group, prefixes: &shop.prefixes }
}

fn describe_access_rule(
    policy: &Policy,
    shop: &InventoryShop,
    address: IpAddr,
    rule: Option<usize>,
) -> String {
    let reason = rule.map_or("no access rule matches".to_owned(), |index| {
        format!("access {}", describe_match(index, &policy.document().access_rules[index].name))
    });
    format!("{reason}; {}", describe_segments(policy, shop, address))
}

fn describe_segments(policy: &Policy, shop: &InventoryShop, address: IpAddr) -> String {
    match join_items(policy.iter_segments(get_lan(shop), address), ", ") {
        _ if address.is_unspecified() => "a port forward is in no segment".to_owned(),
        names if names.is_empty() => format!("{address} is in no segment"),
        names => format!("{address} is in {names}"),
    }
}

fn describe_match(index: usize, name: &Option<String>) -> String {
    let name = name.as_ref().map(|name| format!(" ({name})")).unwrap_or_default();
    format!("rule {}{name} is the first that matches", index + 1)
}

/// The stable text or the candidate, whichever applies to `shop`.
fn select_policy<'a>(stable: &'a Arc<Policy>, shop: &InventoryShop) -> &'a Arc<Policy> {
    shop.get_key().map_or(stable, |key| stable.select_for_shop(key.derive_id()))
}

fn describe_decision(
    stable: &Arc<Policy>,
    shop: &InventoryShop,
    other_shop: Option<&InventoryShop>,
    flow: &FlowDescriptor,
) -> Result<(Decision, String), String> {
    let policy = select_policy(stable, shop);
    let decision @ Decision { class, service, realtime, access_rule, .. } =
        authorize_flow(policy, shop, other_shop, flow)?;
    let connectors = policy.services()[service].connectors.join(", ");
    let mut service = format!("service: {}", policy.services()[service].name);
    let mut transport_mode = describe_transport_mode(flow, &decision).to_owned();
    let mut other_hop = String::new();
    if let Some(other) = other_shop {
        let inbound = FlowDescriptor {
            shop_address: flow.service_address,
            service_address: flow.shop_address,
            opened_by_shop: !flow.opened_by_shop,
            ..*flow
        };
        let policy = select_policy(stable, other);
        let name_shop = |cause| format!("at {}: {cause}", other.name);
        let hop = authorize_flow(policy, other, Some(shop), &inbound).map_err(name_shop)?;
        let links = describe_links(policy, &other.group, hop.class).map_err(name_shop)?;
        // While a version is staged, the two shops can have different texts.
        if (hop.class, hop.realtime) != (class, realtime) {
            let text = if policy.get_stable().is_some() { "candidate" } else { "stable text" };
            other_hop = format!(
                "\nother:   {} has the {text}, so its hop differs\n         class {}; links {links}",
                other.name,
                describe_class(policy, &hop)
            );
        }
        if hop.realtime != realtime {
            let name = if realtime { &shop.name } else { &other.name };
            transport_mode =
                format!("no real-time age limit for the whole way, only on the hop of {name}");
        }
        service = format!("peer:    the shop {}", other.name);
    }
    let mut access = String::new();
    if !policy.document().access_rules.is_empty() {
        access = format!(
            "\nallowed: {}",
            describe_access_rule(policy, shop, flow.shop_address.ip(), access_rule)
        );
    }
    let description = format!(
        "{service} (connectors {connectors}){access}\nclass:   {}\nlinks:   {}\npath:    {transport_mode}{other_hop}",
        describe_class(policy, &decision),
        describe_links(policy, &shop.group, class)?
    );
    Ok((decision, description))
}

fn describe_class(policy: &Policy, decision: &Decision) -> String {
    let reason = match decision.rule {
        Some(index) => describe_match(index, &policy.document().rules[index].name),
        None => "no rule matches, so `default_class` applies".to_owned(),
    };
    format!("{}: {reason}", decision.class)
}

fn describe_transport_mode(flow: &FlowDescriptor, decision: &Decision) -> &'static str {
    match Protocol(flow.protocol) {
        _ if is_striped(flow, decision.class) => {
            "a reliable stream, striped over the working links"
        }
        Protocol::TCP => "a reliable stream on the best working link",
        _ if decision.realtime => {
            "ordered datagrams, dropped at 150 ms, on the best link fast enough"
        }
        _ => "IP packets or datagrams with no real-time age limit, on one link",
    }
}

fn describe_links(policy: &Policy, group: &str, class: Class) -> Result<String, String> {
    let list_kinds = |rank| {
        let has_rank = |kind: &LinkKind| policy.get_link_preference(group, class, *kind) == rank;
        join_items(LinkKind::ALL.into_iter().filter(has_rank), " or ")
    };
    let ranks = (0..LinkKind::ALL.len() as u8).map(|rank| list_kinds(Some(rank)));
    let permitted = join_items(ranks.filter(|kinds| !kinds.is_empty()), ", then ");
    match list_kinds(None) {
        _ if permitted.is_empty() => Err(format!("link rules deny every link kind to {class}")),
        denied if denied.is_empty() => Ok(permitted),
        denied => Ok(format!("{permitted}; never {denied}, which a link rule denies")),
    }
}

fn has_address(shop: &InventoryShop, address: SocketAddr) -> bool {
    shop.prefixes.iter().any(|prefix| prefix.contains(&address.ip().to_canonical()))
}

fn parse_endpoint(text: &str) -> Result<SocketAddr, std::net::AddrParseError> {
    text.parse().or_else(|_| text.parse::<IpAddr>().map(|address| (address, 0).into()))
}
