//! The nftables table and the routing rules that divert traffic into a shop or a connector.
//!
//! A network namespace can have one intercepting gateway. Every installation replaces what an
//! earlier process left, and the table rejects tunnel traffic whenever no gateway takes it.

mod ruleset;

use std::collections::BTreeSet;
use std::io::{self, Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nestgate_node::select_worker;
use nestgate_policy::{Policy, Roster};
use nestgate_wire::Role;
use nix::net::if_::if_nametoindex;
use tracing::{debug, info, warn};

use self::ruleset::{DELETE_TABLE, build_guard_table, build_table};
use crate::config::{ConfigFile, ConnectorConfig, GatewayConfig, InterceptConfig, ShopConfig};
use crate::socket::create_netlink_socket;
use crate::store::load_stored_policy;

/// Marks the gateway's own packets, which use the host's ordinary routes.
pub(crate) const BYPASS_MARK: u32 = 0x6e67_0000;
/// Like [`BYPASS_MARK`], for proxied datagrams whose answers must be proxied too.
pub(crate) const REPLY_MARK: u32 = BYPASS_MARK | 1;
/// Selects both of the marks above.
const BYPASS_MASK: u32 = !1;
/// Marks packets for the TPROXY sockets.
pub(crate) const PROXY_MARK: u32 = 0x6e67_0002;
/// Marks the TCP handshake packets that a worker reads before the kernel does.
const SYN_MARK: u32 = 0x6e67_0003;
/// The routing table that delivers packets with [`PROXY_MARK`] locally, and its rule's priority.
const PROXY_TABLE: (u32, u32) = (28263, 90);
/// The routing table that leads to the TUN devices, and its rule's priority.
const TUN_TABLE: (u32, u32) = (28264, 91);
/// A TUN device's name is this prefix followed by its worker's index.
pub(crate) const TUN_NAME_PREFIX: &str = "nestgate";
/// The MTU of the TUN devices. The kernel fragments or refuses larger packets.
const TUN_MTU: u16 = 1400;
/// systemd-networkd removes the routes and rules of other programs, except for the kernel's.
const OWNER: &str = "protocol kernel";
/// The option of `ip` for each address family, indexed by `is_ipv6`.
const FAMILY_OPTIONS: [&str; 2] = ["-4", "-6"];

/// Where rules send the traffic of one worker.
pub(crate) struct WorkerTarget {
    /// The TPROXY sockets on the loopback address, indexed by `is_ipv6`.
    pub(crate) ports: [Option<ProxyPorts>; 2],
    pub(crate) tun_name: Option<String>,
}

#[derive(Clone, Copy)]
pub(crate) struct ProxyPorts {
    pub(crate) tcp: u16,
    pub(crate) udp: u16,
}

/// Everything that the rules depend on.
pub(crate) struct RuleInputs {
    pub(crate) role: Role,
    pub(crate) config: InterceptConfig,
    /// Traffic from these interfaces is never intercepted.
    pub(crate) uplink_interfaces: Vec<String>,
    pub(crate) workers: Vec<WorkerTarget>,
    /// The policy in force or, before that, the one on the disk.
    pub(crate) policy: Option<Arc<Policy>>,
    /// A shop's group, once a policy is in force.
    pub(crate) group: Option<String>,
    pub(crate) roster: Option<Arc<Roster>>,
}

/// Keeps the kernel's rules equal to [`RuleInputs`].
pub(crate) struct Interception {
    pub(crate) inputs: RuleInputs,
    installed_table: String,
    /// Each route's prefix and worker index; `None` before the rules are installed.
    installed_routes: Option<BTreeSet<(IpNet, usize)>>,
}

impl Interception {
    pub(crate) fn new(inputs: RuleInputs) -> Self {
        Self { inputs, installed_table: String::new(), installed_routes: None }
    }

    /// Installs what has changed. It blocks for tens of milliseconds.
    pub(crate) fn update_rules(&mut self) -> anyhow::Result<()> {
        let prefixes = self.inputs.get_worker_prefixes();
        if self.installed_table.is_empty() && prefixes.iter().all(Vec::is_empty) {
            // Keep the guard that an earlier process left until the prefixes are known.
            return Ok(());
        }
        // Routes go first: a table without them would send marked packets to the default route.
        self.update_routes(&prefixes)?;
        let table = build_table(&self.inputs, &prefixes);
        if table != self.installed_table {
            run_tool("nft", &["-f", "-"], &table)?;
            info!(prefix_count = prefixes.concat().len(), "installed the interception rules");
            self.installed_table = table;
        }
        Ok(())
    }

    /// Whether the installed table has disappeared, as it does in a firewall reload. If so, the
    /// next [`update_rules`](Self::update_rules) installs it again.
    pub(crate) fn detect_removed_table(&mut self) -> bool {
        let is_removed = !self.installed_table.is_empty() && is_table_absent().unwrap_or(false);
        if is_removed {
            warn!("another program removed the nftables table; installing it again");
            self.installed_table.clear();
        }
        is_removed
    }

    /// Removes the rules, except for the guard if `block_when_stopped` is set.
    pub(crate) fn remove_rules(self) -> anyhow::Result<()> {
        if self.installed_routes.is_none() {
            return Ok(());
        }
        if !self.inputs.config.block_when_stopped {
            return remove_all_rules();
        }
        run_tool("nft", &["-f", "-"], &build_guard_table(&self.inputs.get_worker_prefixes()))?;
        remove_routing_rules();
        Ok(())
    }

    fn update_routes(&mut self, prefixes: &[Vec<IpNet>]) -> anyhow::Result<()> {
        let by_worker = prefixes.iter().enumerate();
        let routes: BTreeSet<_> =
            by_worker.flat_map(|(index, list)| list.iter().map(move |net| (*net, index))).collect();
        // After a failure the kernel's state is unknown, so the next call starts from the beginning.
        let installed = self.installed_routes.take();
        if installed.is_none() {
            remove_routing_rules();
        }
        for (family, option) in FAMILY_OPTIONS.iter().enumerate() {
            if self.inputs.workers[0].ports[family].is_none() {
                continue;
            }
            let mut commands =
                installed.as_ref().map_or_else(|| self.build_setup(), |_| Vec::new());
            let (empty, table) = (BTreeSet::new(), TUN_TABLE.0);
            let installed = installed.as_ref().unwrap_or(&empty);
            let is_in_family =
                |route: &&(IpNet, usize)| usize::from(route.0.addr().is_ipv6()) == family;
            for (prefix, _) in installed.difference(&routes).filter(is_in_family) {
                commands.push(format!("route del {prefix} table {table}\n"));
            }
            for (prefix, index) in routes.difference(installed).filter(is_in_family) {
                // Local applications need a route even without a TUN device.
                let device = self.inputs.workers[*index].tun_name.as_deref().unwrap_or("lo");
                commands
                    .push(format!("route replace {prefix} dev {device} table {table} {OWNER}\n"));
            }
            if !commands.is_empty() {
                run_tool("ip", &[option, "-batch", "-"], &commands.concat())?;
            }
        }
        self.installed_routes = Some(routes);
        Ok(())
    }

    fn build_setup(&self) -> Vec<String> {
        let ((proxy_table, proxy_priority), (tun_table, tun_priority)) = (PROXY_TABLE, TUN_TABLE);
        let devices = self.inputs.workers.iter().filter_map(|worker| worker.tun_name.as_ref());
        let devices = devices.map(|name| format!("link set {name} mtu {TUN_MTU} up\n"));
        let rules = [
            format!("route replace local default dev lo table {proxy_table} {OWNER}\n"),
            format!(
                "rule add priority {proxy_priority} fwmark {PROXY_MARK} table {proxy_table} {OWNER}\n"
            ),
            format!(
                "rule add priority {tun_priority} not fwmark {BYPASS_MARK}/{BYPASS_MASK} table {tun_table} {OWNER}\n"
            ),
        ];
        devices.chain(rules).collect()
    }
}

impl RuleInputs {
    /// The intercepted prefixes of each worker. Worker 0 has the configured ones, which can
    /// contain those of other workers.
    fn get_worker_prefixes(&self) -> Vec<Vec<IpNet>> {
        let mut prefixes = vec![Vec::new(); self.workers.len()];
        prefixes[0].extend(&self.config.prefixes);
        if self.role == Role::Shop {
            let services = self.policy.iter().flat_map(|policy| policy.services());
            prefixes[0].extend(services.flat_map(|service| &service.prefixes));
        } else {
            for shop in self.roster.iter().flat_map(|roster| roster.iter()) {
                let index = select_worker(shop.key.derive_id(), self.workers.len() as u16);
                prefixes[usize::from(index)].extend(&shop.prefixes);
            }
        }
        prefixes.iter().map(IpNet::aggregate).collect()
    }
}

/// Asks the kernel directly, because running `nft` this often would cost milliseconds of CPU time.
fn is_table_absent() -> io::Result<bool> {
    const NAME: &[u8; 12] = b"nestgate\0\0\0\0";
    const NFTA_TABLE_NAME: u16 = 1;
    let kind = (libc::NFNL_SUBSYS_NFTABLES << 8 | libc::NFT_MSG_GETTABLE) as u16;
    let request = [
        // nlmsghdr: length, type, flags, sequence number and port.
        &36u32.to_ne_bytes()[..],
        &kind.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &[0; 8],
        // nfgenmsg, and one attribute: length, type and value.
        &[libc::NFPROTO_INET as u8, 0, 0, 0],
        &16u16.to_ne_bytes(),
        &NFTA_TABLE_NAME.to_ne_bytes(),
        NAME,
    ];
    let socket = create_netlink_socket(libc::NETLINK_NETFILTER)?;
    socket.send(&request.concat())?;
    let mut answer = [0; 20];
    (&socket).read_exact(&mut answer)?;
    let is_error = answer[4..6] == (libc::NLMSG_ERROR as u16).to_ne_bytes();
    match i32::from_ne_bytes(answer.as_chunks().0[4]).wrapping_neg() {
        _ if !is_error => Ok(false),
        libc::ENOENT => Ok(true),
        code => Err(io::Error::from_raw_os_error(code)),
    }
}

/// Rejects the tunnel traffic of the gateway at `config_path` until that gateway starts. It does
/// nothing if the table exists, or if the gateway does not block traffic when it is stopped.
pub fn install_guard(config_path: &Path) -> anyhow::Result<()> {
    let gateway = GatewayConfig::load(config_path)?;
    let config = match gateway.role {
        Role::Shop => ShopConfig::load(config_path)?.intercept,
        Role::Connector => ConnectorConfig::load(config_path)?.intercept,
        Role::Hub => None,
    };
    let Some(config) = config.filter(|config| config.block_when_stopped) else { return Ok(()) };
    if !is_table_absent().context("cannot list the nftables tables")? {
        return Ok(());
    }
    let policy = load_stored_policy(&gateway).filter(|_| gateway.role == Role::Shop);
    let policy = policy.map(|policy| policy.verify(&gateway.policy_key)).transpose()?;
    let services = policy.iter().flat_map(|policy| policy.services());
    let prefixes = [config.prefixes, services.flat_map(|it| it.prefixes.clone()).collect()];
    run_tool("nft", &["-f", "-"], &build_guard_table(&prefixes)).map(drop)
}

/// Removes what a stopped shop or connector has left in this network namespace. It fails while a
/// gateway's TUN device exists, because a running gateway would not restore its routing rules.
pub fn remove_leftover_rules() -> anyhow::Result<()> {
    let device = format!("{TUN_NAME_PREFIX}0");
    ensure!(if_nametoindex(&*device).is_err(), "a gateway is running on {device}; stop it first");
    remove_all_rules()
}

fn remove_all_rules() -> anyhow::Result<()> {
    run_tool("nft", &["-f", "-"], DELETE_TABLE)?;
    remove_routing_rules();
    Ok(())
}

fn remove_routing_rules() {
    let commands = [PROXY_TABLE, TUN_TABLE].map(|(table, priority)| {
        format!("rule del priority {priority} table {table}\nroute flush table {table}\n")
    });
    for option in FAMILY_OPTIONS {
        // `ip` reports a rule or a table that does not exist as an error.
        if let Err(error) = run_tool("ip", &[option, "-force", "-batch", "-"], &commands.concat()) {
            debug!("{error:#}");
        }
    }
}

/// Runs `program` with `input` on its standard input, and returns its standard output.
pub(crate) fn run_tool(program: &str, arguments: &[&str], input: &str) -> anyhow::Result<String> {
    let mut child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .with_context(|| format!("cannot run `{program}`; install nftables and iproute2"))?;
    let written = child.stdin.take().map(|mut stdin| stdin.write_all(input.as_bytes()));
    let output = child.wait_with_output()?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "`{program} {}` failed: {}",
        arguments.join(" "),
        message.trim()
    );
    written.transpose()?;
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
