//! The configuration files of gateways and of the operator's commands.
//!
//! [`ConfigFile::load`] validates a file and resolves its relative paths against its directory.

mod file;
mod text_file;
mod validate;

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use nestgate_policy::{
    ConnectorEntry, HubEntry, Policy, PolicyDocument, PolicyError, PortRange, Service,
    VerifyingKey, deserialize_prefixes,
};
use nestgate_wire::{Class, PolicyVersion, Role, SecretKey, Transport};
use serde::{Deserialize, Serialize};

pub use nestgate_policy::UplinkConfig;

pub use self::file::ConfigFile;
pub use self::text_file::{
    create_directory, generate_seed, read_key_file, read_text_file, write_private_file,
};

/// The value of `schema` that this release reads and writes.
pub const CONFIG_SCHEMA: u32 = 1;

/// The configuration of `nestgate shop`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShopConfig {
    /// The format version, [`CONFIG_SCHEMA`].
    pub schema: u32,
    /// The settings that every role has.
    pub gateway: GatewayConfig,
    /// The hubs that are known before the first policy.
    #[serde(rename = "hub")]
    pub hubs: Vec<HubEntry>,
    /// One to [`MAX_PATHS`](nestgate_wire::MAX_PATHS) uplinks.
    #[serde(rename = "uplink")]
    pub uplinks: Vec<UplinkConfig>,
    /// Transparent interception of LAN traffic; off if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intercept: Option<InterceptConfig>,
    /// Static port forwards to services.
    #[serde(default, rename = "forward", skip_serializing_if = "Vec::is_empty")]
    pub forwards: Vec<ForwardConfig>,
    /// Lets payments pass after a start while the store is down. It is off if absent, because the
    /// shop then ignores link rules and refuses other flows. See `journal/store.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fallback: Option<FallbackConfig>,
}

/// The `[fallback]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FallbackConfig {
    /// The addresses of the payment servers.
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub prefixes: Vec<IpNet>,
    /// Their ports.
    pub ports: Vec<PortRange>,
    /// The connectors that reach them.
    #[serde(rename = "connector")]
    pub connectors: Vec<ConnectorEntry>,
}

impl ShopConfig {
    /// The policy that `[fallback]` describes, with version 0.
    pub fn build_fallback_policy(&self) -> Result<Option<Policy>, PolicyError> {
        let Some(FallbackConfig { prefixes, ports, connectors }) = self.fallback.clone() else {
            return Ok(None);
        };
        let service = Service {
            name: "fallback".to_owned(),
            connectors: connectors.iter().map(|connector| connector.name.clone()).collect(),
            prefixes,
            ports,
            ..Service::default()
        };
        let document = PolicyDocument {
            default_class: Class::Payment,
            hubs: self.hubs.clone(),
            connectors,
            services: vec![service],
            ..PolicyDocument::default()
        };
        Policy::new(PolicyVersion(0), document).map(Some)
    }

    /// The interfaces that `[intercept]` names.
    pub fn get_lan_interfaces(&self) -> &[String] {
        self.intercept.as_ref().map_or(&[], |table| &table.interfaces)
    }

    /// A shop with no interception and no forwards.
    pub fn new(gateway: GatewayConfig, hubs: Vec<HubEntry>, uplinks: Vec<UplinkConfig>) -> Self {
        Self {
            schema: CONFIG_SCHEMA,
            gateway,
            hubs,
            uplinks,
            intercept: None,
            forwards: Vec::new(),
            fallback: None,
        }
    }
}

/// The configuration of `nestgate hub`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HubConfig {
    /// The format version, [`CONFIG_SCHEMA`].
    pub schema: u32,
    /// The UDP address of worker 0. Worker `i` listens on the port plus `i`.
    pub listen: SocketAddr,
    /// The number of worker threads; the same as in the hub's policy entry.
    #[serde(default = "get_default_worker_count")]
    pub workers: u16,
    /// The TCP address on which shops enroll; off if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub enrollment_listen: Option<SocketAddr>,
    /// The TCP addresses for shops whose network blocks UDP; see [`Self::list_tcp_addresses`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tcp_listen: Option<Vec<SocketAddr>>,
    /// The settings that every role has.
    pub gateway: GatewayConfig,
    /// The store.
    pub store: StoreConfig,
}

impl HubConfig {
    /// Returns `tcp_listen`, or port 443 at the IP address of `listen`, unless that is loopback.
    pub fn list_tcp_addresses(&self) -> Vec<SocketAddr> {
        let mut default = self.listen;
        default.set_port(crate::tcp_fallback::TCP_FALLBACK_PORT);
        let default = Some(default).filter(|address| !address.ip().is_loopback());
        self.tcp_listen.clone().unwrap_or_else(|| default.into_iter().collect())
    }
}

/// The configuration of `nestgate connector`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    /// The format version, [`CONFIG_SCHEMA`].
    pub schema: u32,
    /// The number of worker threads; see [`get_worker_count`](Self::get_worker_count).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub workers: Option<u16>,
    /// The source address of the tunnel sockets; by default the kernel selects it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bind_address: Option<IpAddr>,
    /// The settings that every role has.
    pub gateway: GatewayConfig,
    /// The store.
    pub store: StoreConfig,
    /// Transparent interception of traffic to the shops' prefixes; off if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intercept: Option<InterceptConfig>,
    /// Static port forwards to addresses in shops.
    #[serde(default, rename = "forward", skip_serializing_if = "Vec::is_empty")]
    pub forwards: Vec<ForwardConfig>,
}

/// The configuration of the `policy`, `shops` and `explain` commands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorConfig {
    /// The format version, [`CONFIG_SCHEMA`].
    pub schema: u32,
    /// Verifies policy signatures.
    pub policy_key: VerifyingKey,
    /// The secret key that signs policies. Only commands that change the store read it.
    pub signing_key_file: PathBuf,
    /// The token in the hubs' `metrics_token_file`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_token_file: Option<PathBuf>,
    /// The store.
    pub store: StoreConfig,
}

/// The `[gateway]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The role that the rest of the file configures.
    pub role: Role,
    /// The gateway's name in the roster or the policy.
    pub name: String,
    /// The gateway's secret key.
    pub key_file: PathBuf,
    /// Verifies policy signatures.
    pub policy_key: VerifyingKey,
    /// Holds the last policy and other state. It is created if absent.
    pub state_directory: PathBuf,
    /// The Unix socket of `nestgate status` and `drain`; see [`Self::get_admin_socket`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admin_socket: Option<PathBuf>,
    /// The TCP address that serves Prometheus metrics and the status over HTTP; off if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_address: Option<SocketAddr>,
    /// The bearer token that clients of `metrics_address` need. Only loopback may omit it. One
    /// that starts with `ngtls1-` makes the port use TLS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub metrics_token_file: Option<PathBuf>,
    /// The JSON-lines log of flows and policy versions; off if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow_log: Option<PathBuf>,
    /// The seconds after which a draining gateway resets its remaining flows and exits.
    #[serde(default = "get_default_drain_timeout")]
    pub drain_timeout_s: u32,
    /// The MB that the flows of a shop or a connector may buffer, in the process and in its sockets.
    /// By default it is 768, or half of the host's memory if that is less.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory_limit_mb: Option<u32>,
    /// Declares that the wall clock is always within this of UTC. If shop and connector both do,
    /// calls work up to an RTT of about 260 ms instead of 140 ms. It is off if absent, because the
    /// 150 ms promise then rests on the declaration (`journal/age-bound.md`).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_clock_error_ms: Option<u16>,
    /// Declares that no packet between this shop and a connector takes less than this, which raises
    /// the RTT limit of calls by as much. It is off if absent, for the same reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_one_way_delay_ms: Option<u16>,
}

impl GatewayConfig {
    /// A gateway whose key, `gateway.key`, and state, `state/`, are beside its configuration file.
    pub fn new(role: Role, name: &str, policy_key: VerifyingKey) -> Self {
        Self {
            role,
            name: name.to_owned(),
            key_file: "gateway.key".into(),
            policy_key,
            state_directory: "state".into(),
            admin_socket: None,
            metrics_address: None,
            metrics_token_file: None,
            flow_log: None,
            drain_timeout_s: get_default_drain_timeout(),
            memory_limit_mb: None,
            max_clock_error_ms: None,
            min_one_way_delay_ms: None,
        }
    }

    /// Reads the `[gateway]` table of any role's file, and ignores the other keys.
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        file::load_gateway_table(path)
    }

    /// Reads `key_file`, which other users must not be able to read.
    pub fn read_key(&self) -> anyhow::Result<SecretKey> {
        read_key_file(&self.key_file)
    }

    /// `admin_socket`, or by default `admin.sock` in the state directory.
    pub fn get_admin_socket(&self) -> PathBuf {
        self.admin_socket.clone().unwrap_or_else(|| self.state_directory.join("admin.sock"))
    }
}

/// The `[intercept]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct InterceptConfig {
    /// The interfaces on which the applications' packets arrive; if empty, all but the uplinks.
    /// Applications on the gateway's own host are always intercepted.
    pub interfaces: Vec<String>,
    /// Destinations that are intercepted from the start, before the policy or the roster is known.
    #[serde(deserialize_with = "deserialize_prefixes")]
    pub prefixes: Vec<IpNet>,
    /// Whether local applications see the far device's address as the source of its flows. Their
    /// route to that address must lead through this gateway, or through another of its pool.
    pub preserve_source: bool,
    /// TCP ports whose connections are routed as IP packets. Both ends need the same list.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub routed_tcp_ports: Vec<PortRange>,
    /// Whether a rule that rejects tunnel traffic stays in place after the gateway exits.
    pub block_when_stopped: bool,
}

impl Default for InterceptConfig {
    fn default() -> Self {
        Self {
            interfaces: Vec::new(),
            prefixes: Vec::new(),
            preserve_source: true,
            routed_tcp_ports: Vec::new(),
            block_when_stopped: true,
        }
    }
}

/// One `[[forward]]`: a local port that leads to a fixed address at the far side.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ForwardConfig {
    /// `tcp` or `udp`.
    pub transport: Transport,
    /// The local address.
    pub listen: SocketAddr,
    /// The address that the far gateway connects to.
    pub destination: SocketAddr,
}

/// The `[store]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "StoreTable", rename_all = "snake_case")]
pub enum StoreConfig {
    /// A directory on a local file system, for a deployment on one machine.
    Directory(PathBuf),
    /// An etcd cluster.
    Etcd(EtcdConfig),
}

/// Gives a clearer error than the enumeration does when the table has both keys, or neither.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StoreTable {
    directory: Option<PathBuf>,
    etcd: Option<EtcdConfig>,
}

impl TryFrom<StoreTable> for StoreConfig {
    type Error = &'static str;

    fn try_from(table: StoreTable) -> Result<Self, Self::Error> {
        match (table.directory, table.etcd) {
            (Some(path), None) => Ok(Self::Directory(path)),
            (None, Some(etcd)) => Ok(Self::Etcd(etcd)),
            _ => Err("expected either `directory` or a [store.etcd] table"),
        }
    }
}

/// The `[store.etcd]` table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EtcdConfig {
    /// The members' client URLs, such as `https://10.0.0.1:2379`.
    pub endpoints: Vec<String>,
    /// The PEM certificate of the authority that signed the members' certificates.
    pub ca_file: PathBuf,
    /// The client's PEM certificate.
    pub certificate_file: PathBuf,
    /// The client's PEM private key.
    pub key_file: PathBuf,
}

fn get_default_drain_timeout() -> u32 {
    30
}

impl ConnectorConfig {
    /// Returns `workers`, or one for every two cores that the process may use, which leaves the
    /// others to the kernel's TCP and to applications. Each worker keeps a tunnel to every hub worker,
    /// so the default is at most 8.
    pub fn get_worker_count(&self) -> u16 {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.workers.unwrap_or((core_count / 2).clamp(1, 8) as u16)
    }
}

fn get_default_worker_count() -> u16 {
    1
}
