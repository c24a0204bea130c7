//! `nestgate explain`.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use nestgate_policy::{Decision, Denial, FlowDescriptor, Policy, Protocol};
use nestgate_runtime::store::{Identity, InventoryShop};
use nestgate_wire::{Class, LinkKind};

use super::{Operator, OperatorArguments, join_items, print_line, read_policy_file};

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
    let inventory = operator.store.read_inventory()?;
    let source = arguments.from.unwrap_or((Ipv4Addr::UNSPECIFIED, 0).into());
    let find_owner = |address| {
        let mut shops = inventory.shops.iter().filter(|shop| shop.identity != Identity::Revoked);
        shops.find(|shop| has_address(shop, address))
    };
    let shop = match &arguments.shop {
        Some(name) => &inventory.shops[inventory.find_index(name)?],
        None => find_owner(source)
            .or_else(|| find_owner(arguments.to))
            .context("no shop's prefixes contain --from or --to; pass --shop")?,
    };
    let opened_by_shop = !has_address(shop, arguments.to);
    let (shop_address, service_address) =
        if opened_by_shop { (source, arguments.to) } else { (arguments.to, source) };
    let (protocol, dscp) = (arguments.protocol.0, arguments.dscp);
    let flow = FlowDescriptor { protocol, shop_address, service_address, dscp, opened_by_shop };
    let opener = if opened_by_shop { "the shop" } else { "the service" };
    print_line(format_args!(
        "policy:  {origin}\nshop:    {} (group {})\nflow:    {} to {}, opened by {opener}",
        shop.name, shop.group, arguments.protocol, arguments.to
    ))?;
    match describe_decision(&policy, shop, &flow) {
        Ok(description) => print_line(description).map(|()| ExitCode::SUCCESS),
        Err(cause) => print_line(format_args!("denied:  {cause}")).map(|()| ExitCode::FAILURE),
    }
}

fn describe_decision(
    policy: &Policy,
    shop: &InventoryShop,
    flow: &FlowDescriptor,
) -> Result<String, String> {
    if shop.identity == Identity::Revoked {
        return Err("the shop is revoked".to_owned());
    }
    let source = flow.shop_address.ip();
    if !source.is_unspecified() && !has_address(shop, flow.shop_address) {
        return Err(format!("{source} is not in the shop's prefixes"));
    }
    let Decision { class, service, realtime, rule } =
        policy.classify(&shop.group, flow).map_err(|denial| match denial {
            Denial::NoService => denial.to_string(),
            Denial::GroupNotAllowed { service } | Denial::PortNotAllowed { service } => {
                format!("service {}: {denial}", policy.services()[service].name)
            }
        })?;
    let service = &policy.services()[service];
    let reason = match rule.map(|index| (index + 1, &policy.document().rules[index].name)) {
        Some((number, Some(name))) => format!("rule {number} ({name}) is the first that matches"),
        Some((number, None)) => format!("rule {number} is the first that matches"),
        None => "no rule matches, so `default_class` applies".to_owned(),
    };
    let carriage = match Protocol(flow.protocol) {
        Protocol::TCP if matches!(class, Class::Payment | Class::Voice) => {
            "a reliable stream on the best working link"
        }
        Protocol::TCP => "a reliable stream, striped over the working links",
        _ if realtime => "ordered datagrams, dropped at 150 ms, on the best link fast enough",
        _ => "IP packets or datagrams with no real-time age limit, on one link",
    };
    Ok(format!(
        "service: {} (connectors {})\nclass:   {class}: {reason}\nlinks:   {}\npath:    {carriage}",
        service.name,
        service.connectors.join(", "),
        describe_links(policy, &shop.group, class)?
    ))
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
