//! `nestgate init` and `nestgate provision`.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, ensure};
use ipnet::IpNet;
use nestgate_control::config::{
    ConfigFile, ConnectorConfig, InterceptConfig, OperatorConfig, StoreConfig, generate_seed,
};
use nestgate_control::deployment::Deployment;
use nestgate_control::store::create_etcd_cluster;
use nestgate_policy::{
    HubAddress, MAX_SHOPS, MAX_WORKERS, PortRange, Protocol, Rule, Service, is_same_name,
    parse_prefix, validate_name,
};
use nestgate_wire::Class;

use super::OperatorArguments;
use super::shop_arguments::{ShopArguments, parse_forward};
use crate::output::{join_items, print_line};

/// Lets a deployment with no options carry a first connection on one machine, without privileges.
const EXAMPLE_FORWARD: &str = "tcp/127.0.0.1:8081=127.0.0.1:8080";

#[derive(clap::Args)]
pub(crate) struct InitArguments {
    /// The directory to create. It must be absent or empty.
    directory: PathBuf,
    /// A hub's UDP address, with an IP address or a DNS name. Repeatable.
    #[arg(long, value_name = "HOST:PORT", default_values = ["127.0.0.1:7000", "127.0.0.1:7100"])]
    hub: Vec<HubAddress>,
    /// A hub's address in the data centre, for connectors and for its status. Give one
    /// for each --hub, in the same order.
    #[arg(long, value_name = "IP")]
    private_ip: Vec<IpAddr>,
    /// A hub's data centre. Give one for each --hub, in the same order; the connectors are then dealt
    /// to these sites in turn. Default: hubs alternate between two sites, and connectors have none.
    #[arg(long, value_name = "NAME")]
    site: Vec<String>,
    /// The number of connectors.
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    connectors: u16,
    /// The number of shops that get a key and a directory here. Others can enroll later.
    #[arg(long, value_name = "COUNT", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u16).range(..=MAX_SHOPS as i64))]
    shops: u16,
    /// The range from which each shop gets a /24 (IPv4) or a /64 (IPv6).
    #[arg(long, value_name = "PREFIX", default_value = "10.128.0.0/9", value_parser = parse_prefix)]
    shop_range: IpNet,
    /// Data-centre addresses that shops may reach. Repeatable. Default: 127.0.0.1 and the
    /// forwards' destinations.
    #[arg(long, value_name = "PREFIX", value_parser = parse_prefix)]
    service: Vec<IpNet>,
    /// An etcd member's client address; its peers use the next port. Repeatable. Default: the store
    /// is a directory, so hubs and connectors must share this machine.
    #[arg(long, value_name = "IP:PORT")]
    etcd: Vec<SocketAddr>,
    #[command(flatten)]
    shop: ShopArguments,
}

#[derive(clap::Args)]
pub(crate) struct ProvisionArguments {
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(subcommand)]
    gateway: NewGateway,
}

#[derive(clap::Subcommand)]
enum NewGateway {
    /// Write a hub's directory beside the operator's configuration file.
    Hub {
        name: String,
        /// Its UDP address. Repeatable.
        #[arg(long, required = true, value_name = "HOST:PORT")]
        address: Vec<HubAddress>,
        /// Its address in the data centre, for connectors and for its status.
        #[arg(long, value_name = "IP")]
        private_ip: Option<IpAddr>,
        /// Its data centre.
        #[arg(long)]
        site: String,
        /// The number of worker threads, on consecutive ports.
        #[arg(long, value_name = "COUNT", default_value_t = 1)]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_WORKERS)))]
        workers: u16,
    },
    /// Write a connector's directory beside the operator's configuration file.
    Connector {
        name: String,
        /// The site of the hubs beside it. Required if the other connectors of its service have one.
        #[arg(long)]
        site: Option<String>,
    },
}

pub(super) fn create_deployment(arguments: &InitArguments) -> anyhow::Result<()> {
    let directory = &arguments.directory;
    let is_empty = directory.read_dir().map_or(true, |mut entries| entries.next().is_none());
    ensure!(is_empty, "{} is not empty", directory.display());
    let mut deployment = plan_deployment(arguments)?;
    deployment.validate()?;
    let mut commands = Vec::new();
    if arguments.etcd.is_empty() {
        deployment.write_files()?;
        deployment.populate_store()?;
    } else {
        let root = Path::new("etcd");
        let (members, config) =
            create_etcd_cluster(&directory.join(root), &arguments.etcd, generate_seed())?;
        deployment.store = StoreConfig::Etcd(config);
        for path in deployment.store.list_paths() {
            *path = root.join("client").join(path.file_name().unwrap_or_default());
        }
        deployment.write_files()?;
        let numbers = 1..=members.len();
        commands.extend(numbers.map(|it| format!("store run etcd/member-{it} --new-cluster &")));
        commands.push("policy push policy.toml".to_owned());
        commands.extend((arguments.shops > 0).then(|| "shops import shops.csv".to_owned()));
    }
    write_inventory_file(&deployment, &directory.join("shops.csv"))?;
    let gateways = (deployment.hubs.iter().map(|hub| &hub.gateway))
        .chain(deployment.connectors.iter().map(|connector| &connector.gateway))
        .chain(deployment.shops.first().map(|shop| &shop.gateway));
    commands.extend(gateways.map(|it| format!("{} --config {}/config.toml &", it.role, it.name)));
    if arguments.site.is_empty() && arguments.hub.len() > 2 {
        eprintln!("warning: without --site, the hubs alternate between site-1 and site-2");
    }
    print_line(format_args!("Wrote {}. To start it, run in that directory:", directory.display()))?;
    commands.iter().try_for_each(|command| print_line(format_args!("  nestgate {command}")))?;
    for forward in deployment.shops.iter().take(1).flat_map(|shop| &shop.forwards) {
        let (listen, destination) = (forward.listen, forward.destination);
        print_line(format_args!(
            "The shop forwards {} {listen} to {destination}.",
            forward.transport
        ))?;
    }
    Ok(())
}

pub(super) fn provision_gateway(arguments: &ProvisionArguments) -> anyhow::Result<()> {
    let config_path = std::path::absolute(&arguments.operator.config)?;
    let directory = config_path.parent().context("--config is not a file")?;
    let mut deployment = Deployment::extend(directory, &OperatorConfig::load(&config_path)?)?;
    let name = match &arguments.gateway {
        NewGateway::Hub { name, address, private_ip, site, workers } => {
            deployment.add_hub_with_names(name, site, address.clone(), *workers);
            configure_hub_services(&mut deployment, private_ip.as_slice())?;
            nestgate_policy::validate_hub(&deployment.policy.hubs[0], "hub")?;
            name
        }
        NewGateway::Connector { name, site } => {
            // Without `[intercept]`, the shops that hash to it would lose ping and DNS.
            let first = ConnectorConfig::load(&deployment.get_config_path("connector-1"));
            deployment.add_connector(name).intercept =
                first.map_or(Some(InterceptConfig::default()), |config| config.intercept);
            site.iter()
                .try_for_each(|site| validate_name(site))
                .map_err(|it| anyhow!("--site: {it}"))?;
            deployment.policy.connectors[0].site.clone_from(site);
            name
        }
    };
    deployment.write_gateway_files()?;
    let path = deployment.get_config_path(name);
    eprintln!("Wrote {}. Append this entry to the policy, and push it:", path.display());
    let text = deployment.policy.to_toml();
    print_line(format_args!("\n{}", text[text.find("[[").unwrap_or(0)..].trim_end()))
}

fn plan_deployment(arguments: &InitArguments) -> anyhow::Result<Deployment> {
    let mut deployment = Deployment::new(&arguments.directory, generate_seed());
    let (site_count, hub_count) = (arguments.site.len(), arguments.hub.len());
    ensure!(
        site_count == 0 || site_count == hub_count,
        "expected {hub_count} values of --site, one for each --hub, but got {site_count}"
    );
    for (index, address) in arguments.hub.iter().enumerate() {
        ensure!(!arguments.hub[..index].contains(address), "--hub {address} is repeated");
        let site = arguments.site.get(index).cloned().unwrap_or(format!("site-{}", index % 2 + 1));
        let name = format!("hub-{}", index + 1);
        deployment.add_hub_with_names(&name, &site, vec![address.clone()], 1);
    }
    configure_hub_services(&mut deployment, &arguments.private_ip)?;
    let connectors: Vec<_> = (1..=arguments.connectors).map(|n| format!("connector-{n}")).collect();
    for name in &connectors {
        // Routed packets, such as ping and DNS, leave the tunnel through its TUN device.
        deployment.add_connector(name).intercept =
            (!arguments.shop.lan.is_empty()).then(InterceptConfig::default);
    }
    let mut sites = Vec::new();
    for site in &arguments.site {
        if !sites.iter().any(|known: &&String| is_same_name(known, site)) {
            sites.push(site);
        }
    }
    for (connector, site) in deployment.policy.connectors.iter_mut().zip(sites.into_iter().cycle())
    {
        connector.site = Some(site.clone());
    }
    let ShopArguments { lan, forward, .. } = &arguments.shop;
    ensure!(lan.is_empty() || !arguments.service.is_empty(), "--lan needs --service");
    let is_example = arguments.service.is_empty() && forward.is_empty();
    let example = Vec::from_iter(is_example.then(|| parse_forward(EXAMPLE_FORWARD)).transpose()?);
    let mut prefixes = arguments.service.clone();
    for address in forward.iter().chain(&example).map(|forward| forward.destination.ip()) {
        if !prefixes.iter().any(|prefix| prefix.contains(&address)) {
            prefixes.push(address.into());
        }
    }
    let range = arguments.shop_range;
    let mut subnets =
        range.subnets(if range.addr().is_ipv4() { 24 } else { 64 }).into_iter().flatten();
    for number in 1..=arguments.shops {
        let subnet = subnets.next();
        let subnet = subnet.with_context(|| format!("--shop-range {range} is too small"))?;
        let shop = deployment.add_shop(&format!("shop-{number}"), "default", vec![subnet], vec![]);
        arguments.shop.configure_shop(shop, &prefixes);
        shop.forwards.extend(example.iter().filter(|_| number == 1).cloned());
    }
    // A shop learns the other shops' prefixes from a hub, which it may not reach at its first start.
    let lans = deployment.roster.iter().flat_map(|shop| shop.prefixes.clone());
    let lans = IpNet::aggregate(&lans.collect());
    for intercept in deployment.shops.iter_mut().filter_map(|shop| shop.intercept.as_mut()) {
        intercept.prefixes.extend(lans.iter().filter(|_| arguments.shops > 1));
    }
    let name = "datacentre".to_owned();
    deployment.policy.services.push(Service { name, connectors, prefixes, ..Service::default() });
    deployment.policy.rules = build_example_rules();
    Ok(deployment)
}

/// `private_ips` is empty, or has one address per hub.
fn configure_hub_services(
    deployment: &mut Deployment,
    private_ips: &[IpAddr],
) -> anyhow::Result<()> {
    let (ip_count, hub_count) = (private_ips.len(), deployment.hubs.len());
    ensure!(
        ip_count == 0 || ip_count == hub_count,
        "expected {hub_count} values of --private-ip, one for each --hub, but got {ip_count}"
    );
    for (index, ip) in private_ips.iter().enumerate() {
        deployment.set_private_ip(index, *ip);
    }
    deployment.enable_hub_services();
    for hub in deployment.hubs.iter().filter(|_| private_ips.is_empty()) {
        let consequence = match hub.gateway.metrics_address.map(|address| address.ip()) {
            Some(ip) if ip.is_unspecified() => {
                "only between private addresses, so its name needs one"
            }
            Some(ip) if ip.is_loopback() && ip != hub.listen.ip() => {
                "only on its own host, so `status --fleet` and staged pushes cannot read it"
            }
            _ => continue,
        };
        let name = &hub.gateway.name;
        eprintln!("warning: without --private-ip, {name} serves its status {consequence}");
    }
    Ok(())
}

/// The DSCP values are those of RFC 4594: EF for telephony, AF41 and CS5 for live video.
fn build_example_rules() -> Vec<Rule> {
    let build_rule = |name: &str, class, protocol, ports: &[PortRange], dscp: &[u8]| Rule {
        name: Some(name.to_owned()),
        protocol,
        ports: ports.to_vec(),
        dscp: dscp.to_vec(),
        ..Rule::new(class)
    };
    let (tcp, udp) = (Some(Protocol::TCP), Some(Protocol::UDP));
    let rtp_ports = PortRange { first: 10_000, last: 20_000 };
    let user_ports = PortRange { first: 1024, last: u16::MAX };
    vec![
        build_rule("card payments", Class::Payment, tcp, &[8583.into()], &[]),
        // Signalling must arrive however late, also if a phone marks it like its media.
        Rule { realtime: Some(false), ..build_rule("SIP", Class::Voice, udp, &[5060.into()], &[]) },
        Rule {
            source_ports: vec![5060.into()],
            realtime: Some(false),
            ..build_rule("SIP to a phone's own port", Class::Voice, udp, &[user_ports], &[])
        },
        build_rule("SIP over TCP and TLS", Class::Voice, tcp, &[5060.into(), 5061.into()], &[]),
        build_rule("marked voice", Class::Voice, udp, &[], &[46]),
        build_rule("marked video", Class::Video, None, &[], &[34, 40]),
        build_rule("RTP", Class::Voice, udp, &[rtp_ports], &[]),
        build_rule("RTSP and RTMP", Class::Video, tcp, &[554.into(), 1935.into()], &[]),
    ]
}

/// Writes the shops in the form that `nestgate shops import` reads.
fn write_inventory_file(deployment: &Deployment, path: &Path) -> anyhow::Result<()> {
    let mut writer = csv::Writer::from_path(path)?;
    writer.write_record(["name", "group", "prefixes", "key"])?;
    for shop in &deployment.roster {
        let prefixes = join_items(&shop.prefixes, " ");
        writer.write_record([&shop.name, &shop.group, &prefixes, &shop.key.to_string()])?;
    }
    Ok(writer.flush()?)
}
