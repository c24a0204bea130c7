//! Checks whether a host can run a gateway. It changes nothing in the host's network namespace.

use std::fs;
use std::io::{ErrorKind, Write};
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::os::fd::OwnedFd;
use std::path::Path;
use std::thread;

use anyhow::{Context, anyhow, bail, ensure};
use nestgate_policy::{MAX_SIGNED_POLICY_BYTES, Policy};
use nestgate_wire::{PublicKey, Role, Transport};
use nix::net::if_::if_nametoindex;
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit};
use nix::unistd::{AccessFlags, access};
use socket2::{Protocol, Type};

use crate::admin::{fetch_snapshot, read_token};
use crate::config::{
    ConfigFile, ConnectorConfig, ForwardConfig, GatewayConfig, HubConfig, InterceptConfig,
    ShopConfig, StoreConfig, UplinkConfig,
};
pub use crate::health::Severity;
use crate::health::{Problem, Subject};
use crate::intercept::firewall::check_chain_policies;
use crate::intercept::{
    check_guard, check_rules, check_uplink_overlaps, find_table_fault, run_tool,
};
use crate::reverse_path::is_filter_strict;
use crate::socket::{create_socket, create_tun_device, get_unspecified};
use crate::stored_uplinks::load_uplink_settings;
use crate::tls_listener::bind_listener;
use nestgate_control::store::Store;

/// The smallest socket buffer limit of a hub or a connector in bytes: 10 ms at 3.35 Gbit/s.
const MIN_BUFFER_LIMIT: u64 = 4 << 20;
/// The smallest descriptor limit of a connector: one hub's share of the fleet has 5,250 flows.
const MIN_DESCRIPTOR_LIMIT: u64 = 16_384;
/// Enabling IPv6 forwarding deletes the default routes that router advertisements have set.
const ACCEPT_RA_ADVICE: &str = ", after `sysctl -w net.ipv6.conf.INTERFACE.accept_ra=2` for each \
    uplink that gets its route from router advertisements";

/// The result of one check.
pub struct Finding {
    /// What was checked.
    pub subject: String,
    /// How much a failure matters.
    pub severity: Severity,
    /// The cause and the remedy of a failure.
    pub result: anyhow::Result<()>,
}

/// Checks the gateway that the file at `config_path` describes. An invalid file is an error.
pub fn check_host(config_path: &Path) -> anyhow::Result<Vec<Finding>> {
    let gateway = GatewayConfig::load(config_path)?;
    let snapshot = fetch_snapshot(&gateway.get_admin_socket()).ok();
    let mut doctor = Doctor { is_running: snapshot.is_some(), ..Doctor::default() };
    doctor.check_gateway(&gateway);
    match gateway.role {
        Role::Shop => {
            let config = ShopConfig::load(config_path)?;
            let mut hubs = Vec::new();
            for address in config.hubs.iter().flat_map(|hub| &hub.addresses) {
                match nestgate_control::resolver::resolve_address(address) {
                    Ok(addresses) => hubs.extend(addresses),
                    Err(error) => doctor.add_finding(Severity::Warning, "hub name", Err(error)),
                }
            }
            let settings = load_uplink_settings(&config);
            settings
                .get_proven_uplinks()
                .iter()
                .for_each(|uplink| doctor.check_uplink(uplink, &hubs));
            let result = check_uplink_overlaps(config_path);
            doctor.add_finding(Severity::Warning, "uplink routes", result);
            doctor.check_edge(config_path, config.intercept.as_ref(), &config.forwards);
        }
        Role::Hub => {
            let config = HubConfig::load(config_path)?;
            for port in (0..config.workers).map(|index| config.listen.port() + index) {
                doctor.check_port(Transport::Udp, SocketAddr::new(config.listen.ip(), port), false);
            }
            if let Some(address) = config.enrollment_listen {
                doctor.check_port(Transport::Tcp, address, false);
            }
            // Enrollment can share a TCP listener's address.
            doctor.sockets.clear();
            for address in config.list_tcp_addresses().into_iter().filter(|_| snapshot.is_none()) {
                let result = bind_listener(address).map(drop);
                doctor.add_finding(Severity::Warning, &format!("tcp {address}"), result);
            }
            doctor.check_server(&gateway, &config.store, |policy| {
                let entry = policy.hubs().iter().find(|hub| hub.name == gateway.name);
                let entry = entry.context("the policy has no [[hub]] with this name")?;
                let (listed, configured) = (entry.workers, config.workers);
                ensure!(
                    listed == configured,
                    "`workers` is {listed} in the policy but {configured} here"
                );
                Ok(entry.key)
            });
        }
        Role::Connector => {
            let config = ConnectorConfig::load(config_path)?;
            doctor.check_server(&gateway, &config.store, |policy| {
                let entry = policy.connectors().iter().find(|entry| entry.name == gateway.name);
                Ok(entry.context("the policy has no [[connector]] with this name")?.key)
            });
            doctor.add_finding(Severity::Warning, "descriptor limit", check_descriptor_limit());
            // The 28,000 ephemeral ports each stay in TIME-WAIT for 60 s.
            let result = expect_setting("net/ipv4/tcp_tw_reuse", |value| value == 1, 1);
            let result =
                result.context("above 400 connections a second to one server, ports run out");
            doctor.add_finding(Severity::Warning, "net.ipv4.tcp_tw_reuse", result);
            doctor.check_edge(config_path, config.intercept.as_ref(), &config.forwards);
        }
    }
    if gateway.role != Role::Hub {
        doctor.add_finding(Severity::Warning, "guard", check_guard(config_path));
    }
    match snapshot {
        Some(snapshot) => doctor.add_problems(snapshot.problems),
        None => {
            let result = find_table_fault().map_or(Ok(()), |fault| Err(anyhow!(fault)));
            doctor.add_finding(Severity::Warning, Subject::KERNEL_TABLES.name, result);
        }
    }
    Ok(doctor.findings)
}

#[derive(Default)]
struct Doctor {
    findings: Vec<Finding>,
    /// They stay bound, so that a conflict between two listeners of the file shows.
    sockets: Vec<OwnedFd>,
    is_running: bool,
}

impl Doctor {
    fn add_finding(&mut self, severity: Severity, subject: &str, result: anyhow::Result<()>) {
        self.findings.push(Finding { subject: subject.to_owned(), severity, result });
    }

    fn add_problems(&mut self, problems: Vec<Problem>) {
        if problems.is_empty() {
            self.add_finding(Severity::Error, "running gateway", Ok(()));
        }
        for Problem { subject, severity, description } in problems {
            self.add_finding(severity, &subject, Err(anyhow!(description)));
        }
    }

    fn check_gateway(&mut self, gateway: &GatewayConfig) {
        self.add_finding(Severity::Error, "key_file", gateway.read_key().map(drop));
        let result = check_writable(&gateway.state_directory)
            .context("policies will be applied but not acknowledged");
        self.add_finding(Severity::Warning, "state_directory", result);
        if let Some(path) = &gateway.flow_log {
            let result = check_writable(path).context("its lines will be dropped");
            self.add_finding(Severity::Warning, "flow_log", result);
        }
        if let Some(path) = &gateway.metrics_token_file {
            self.add_finding(Severity::Error, "metrics_token_file", read_token(path).map(drop));
        }
        gateway
            .metrics_address
            .into_iter()
            .for_each(|address| self.check_port(Transport::Tcp, address, true));
    }

    fn check_port(&mut self, transport: Transport, address: SocketAddr, can_wait: bool) {
        let result = match transport {
            _ if self.is_running => return,
            Transport::Tcp => TcpListener::bind(address).map(OwnedFd::from),
            Transport::Udp => UdpSocket::bind(address).map(OwnedFd::from),
        };
        let result = result.map(|socket| self.sockets.push(socket));
        // Only a hub's tunnel sockets need their address at the start.
        let is_absent = result.as_ref().is_err_and(|it| it.kind() == ErrorKind::AddrNotAvailable);
        self.add_finding(
            if is_absent && can_wait { Severity::Warning } else { Severity::Error },
            &format!("{transport} {address}"),
            result.context("cannot listen"),
        );
    }

    fn check_server(
        &mut self,
        gateway: &GatewayConfig,
        store: &StoreConfig,
        find_key: impl FnOnce(&Policy) -> anyhow::Result<PublicKey>,
    ) {
        let check_policy = || {
            let policy = Store::open_as_gateway(store, gateway)?
                .read_policy()?
                .verify(&gateway.policy_key)?;
            let is_listed = find_key(&policy)? == gateway.read_key()?.derive_public_key();
            ensure!(is_listed, "the policy lists another key for {:?}", gateway.name);
            Ok(())
        };
        self.add_finding(Severity::Error, "store and policy", check_policy());
        for name in ["net/core/rmem_max", "net/core/wmem_max"] {
            let result = expect_setting(name, |limit| limit >= MIN_BUFFER_LIMIT, MIN_BUFFER_LIMIT);
            let result =
                result.context("without CAP_NET_ADMIN, bursts overflow the socket buffers");
            self.add_finding(Severity::Warning, &name.replace('/', "."), result);
        }
    }

    /// An uplink that does not work is only a warning: the shop adds it when it appears.
    fn check_uplink(&mut self, uplink: &UplinkConfig, hubs: &[SocketAddr]) {
        let check_routes = || {
            let mut options = Vec::new();
            if let Some(interface) = &uplink.interface {
                if_nametoindex(interface.as_str())
                    .with_context(|| format!("no interface {interface}"))?;
                options.extend(["oif".to_owned(), interface.clone()]);
            }
            options.extend(
                uplink.bind_address.iter().flat_map(|ip| ["from".to_owned(), ip.to_string()]),
            );
            // Without `fibmatch`, the kernel assumes that a destination without a route is on-link.
            let has_route = |hub: &SocketAddr| {
                let address = hub.ip().to_string();
                let arguments = ["route", "get", "fibmatch", &address].into_iter();
                let arguments: Vec<_> =
                    arguments.chain(options.iter().map(String::as_str)).collect();
                run_tool("ip", &arguments, "").is_ok()
            };
            ensure!(
                hubs.iter().any(has_route),
                "no route to any hub; add a default route with its own metric"
            );
            Ok(())
        };
        let subject = format!("uplink {}", uplink.name);
        self.add_finding(Severity::Warning, &subject, check_routes());
        if let Some(interface) = uplink.interface.as_ref().filter(|name| is_filter_strict(name)) {
            let error = anyhow!(
                "strict reverse-path filtering drops answers; the gateway sets \
                net.ipv4.conf.{interface}.rp_filter=2 if it runs with CAP_NET_ADMIN"
            );
            self.add_finding(Severity::Warning, &subject, Err(error));
        }
    }

    fn check_edge(
        &mut self,
        config_path: &Path,
        intercept: Option<&InterceptConfig>,
        forwards: &[ForwardConfig],
    ) {
        forwards
            .iter()
            .for_each(|forward| self.check_port(forward.transport, forward.listen, true));
        let any_address = get_unspecified([0, 0, 0, 0].into());
        let raw_socket = create_socket(any_address, Type::RAW, Some(Protocol::ICMPV4), None);
        let result =
            raw_socket.map(drop).context("CAP_NET_RAW is needed to report refused datagrams");
        let severity = intercept.map_or(Severity::Warning, |_| Severity::Error);
        self.add_finding(severity, "raw sockets", result);
        let Some(intercept) = intercept else { return };
        self.add_finding(Severity::Error, "iproute2", run_tool("ip", &["-V"], "").map(drop));
        let result = check_rules(config_path).context(
            "the kernel refuses the gateway's rules; CAP_NET_ADMIN and the modules nft_tproxy, nft_socket, nft_fib_inet, nft_dup_ipv4 and \
            nft_dup_ipv6 are needed",
        );
        self.add_finding(Severity::Error, "nftables", result);
        self.add_finding(Severity::Warning, "firewall", check_chain_policies());
        self.add_finding(Severity::Error, "TUN device", check_tun_device());
        for (name, precondition) in
            [("net/ipv4/ip_forward", ""), ("net/ipv6/conf/all/forwarding", ACCEPT_RA_ADVICE)]
        {
            let result = expect_setting(name, |value| value == 1, 1);
            let result = result.map_err(|error| anyhow!("{error:#}{precondition}"));
            let result = result.context("ping and DNS from other hosts are not routed");
            self.add_finding(Severity::Warning, &name.replace('/', "."), result);
        }
        self.add_finding(Severity::Warning, "router advertisements", check_router_advertisements());
        for interface in &intercept.interfaces {
            let result = if_nametoindex(interface.as_str()).map(drop).context("it does not exist");
            self.add_finding(Severity::Warning, &format!("interface {interface}"), result);
        }
    }
}

/// Writes the largest policy to an unnamed file on the disk of `path`, which need not exist yet.
fn check_writable(path: &Path) -> anyhow::Result<()> {
    let write_probe = || {
        if path.exists() {
            access(path, AccessFlags::W_OK)?;
        }
        let directory = path.ancestors().find(|path| path.is_dir()).unwrap_or(Path::new("."));
        let mut file = tempfile::tempfile_in(directory)?;
        file.write_all(&vec![0; MAX_SIGNED_POLICY_BYTES])?;
        file.sync_all()
    };
    write_probe().with_context(|| format!("cannot write to {}", path.display()))
}

/// With `accept_ra=1`, the kernel ignores router advertisements while it forwards.
fn check_router_advertisements() -> anyhow::Result<()> {
    let routes = run_tool("ip", &["-6", "route", "show", "default", "proto", "ra"], "");
    for route in routes.unwrap_or_default().lines() {
        let interface = route.split_whitespace().skip_while(|word| *word != "dev").nth(1);
        let name = format!("net/ipv6/conf/{}/accept_ra", interface.unwrap_or("all"));
        expect_setting(&name, |value| value != 1, 2)
            .context("IPv6 forwarding would delete the default route")?;
    }
    Ok(())
}

fn check_tun_device() -> anyhow::Result<()> {
    let create_device = || {
        // Without CAP_SYS_ADMIN the device exists in the host's namespace for a moment, down.
        let _ = unshare(CloneFlags::CLONE_NEWNET);
        create_tun_device("probe%d").map(drop)
    };
    let result = thread::spawn(create_device).join().map_err(|_| anyhow!("the check panicked"))?;
    result.context("`[intercept]` needs write access to /dev/net/tun")
}

fn check_descriptor_limit() -> anyhow::Result<()> {
    let (_, limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    ensure!(
        limit >= MIN_DESCRIPTOR_LIMIT,
        "each flow needs a descriptor, and the hard limit is {limit}"
    );
    Ok(())
}

fn expect_setting(
    name: &str,
    is_valid: impl Fn(u64) -> bool,
    suggestion: u64,
) -> anyhow::Result<()> {
    match read_setting(name)? {
        value if is_valid(value) => Ok(()),
        value => bail!("it is {value}; run `sysctl -w {}={suggestion}`", name.replace('/', ".")),
    }
}

fn read_setting(name: &str) -> anyhow::Result<u64> {
    let path = format!("/proc/sys/{name}");
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path}"))?;
    Ok(text.trim().parse()?)
}
