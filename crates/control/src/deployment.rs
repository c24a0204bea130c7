//! Writes a whole deployment: keys, configuration files, the policy and the store.
//!
//! | path | content |
//! | --- | --- |
//! | `operator.toml`, `policy.key` | the operator's configuration and signing key |
//! | `policy.toml` | policy version 1 |
//! | `store/` | the store, unless it is etcd |
//! | `NAME/config.toml`, `NAME/gateway.key`, `NAME/state/` | each gateway |

use std::collections::HashSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use ipnet::IpNet;
use nestgate_policy::{
    ConnectorEntry, DEFAULT_METRICS_PORT, HubAddress, HubEntry, Policy, PolicyDocument, ShopRecord,
    SigningKey, VerifyingKey, validate_name,
};
use nestgate_wire::{GatewayId, PolicyVersion, PublicKey, Role, SecretKey, hash_with_label};

use crate::config::{
    CONFIG_SCHEMA, ConfigFile, ConnectorConfig, GatewayConfig, HubConfig, OperatorConfig,
    ShopConfig, StoreConfig, UplinkConfig, create_directory, generate_seed, read_key_file,
    write_private_file,
};
use crate::status_tls::{StatusCertificate, TLS_TOKEN_PREFIX};
use crate::store::{PushOptions, Store, find_gateway_credentials};

/// The name of the configuration file in a gateway's directory.
pub const CONFIG_FILE_NAME: &str = "config.toml";
const METRICS_TOKEN_FILE_NAME: &str = "metrics.token";
/// The UDP port of a hub whose metrics port is the default. Other hubs keep the same difference.
const USUAL_HUB_PORT: u16 = 7000;
/// Blocks that the Internet does not route: private, shared, benchmarking and documentation.
const PRIVATE_BLOCKS: &str = "10.0.0.0/8 172.16.0.0/12 192.168.0.0/16 fc00::/7 100.64.0.0/10 \
    198.18.0.0/15 2001:2::/48 192.0.2.0/24 198.51.100.0/24 203.0.113.0/24 2001:db8::/32";

/// A deployment in memory. Add gateways, edit the public fields, then call
/// [`write_files`](Self::write_files) and [`populate_store`](Self::populate_store).
pub struct Deployment {
    /// Policy version 1. `add_hub` and `add_connector` list their gateways in it.
    pub policy: PolicyDocument,
    /// The store. Its relative paths start at the deployment's directory.
    pub store: StoreConfig,
    /// The hubs. `write_files` sets their `store`.
    pub hubs: Vec<HubConfig>,
    /// The connectors. `write_files` sets their `store`.
    pub connectors: Vec<ConnectorConfig>,
    /// The shops. `write_files` gives the policy's hubs, and its service prefixes to intercept, to
    /// those that have none.
    pub shops: Vec<ShopConfig>,
    /// The shops' identities.
    pub roster: Vec<ShopRecord>,
    /// The token of the hubs that [`enable_hub_services`](Self::enable_hub_services) has changed.
    metrics_token: Option<String>,
    directory: PathBuf,
    seed: [u8; 32],
    signing_key: SigningKey,
    policy_key: VerifyingKey,
    keys: Vec<(String, SecretKey)>,
    ids: HashSet<GatewayId>,
}

impl Deployment {
    /// An empty deployment in `directory`. Every key derives from `seed`, so the same calls give
    /// the same deployment on every machine.
    pub fn new(directory: &Path, seed: [u8; 32]) -> Self {
        let signing_key = SigningKey::from_seed(hash_with_label(b"nestgate policy key", &seed));
        Self {
            policy: PolicyDocument::default(),
            store: StoreConfig::Directory("store".into()),
            hubs: Vec::new(),
            connectors: Vec::new(),
            shops: Vec::new(),
            roster: Vec::new(),
            directory: directory.to_owned(),
            seed,
            metrics_token: Some(
                TLS_TOKEN_PREFIX.to_owned()
                    + &SecretKey::from_seed(hash_with_label(b"nestgate metrics token", &seed))
                        .to_base64(),
            ),
            policy_key: signing_key.derive_verifying_key(),
            signing_key,
            keys: Vec::new(),
            ids: HashSet::new(),
        }
    }

    /// Starts additions to an existing deployment, for which only
    /// [`write_gateway_files`](Self::write_gateway_files) is meaningful.
    pub fn extend(directory: &Path, operator: &OperatorConfig) -> anyhow::Result<Self> {
        let metrics_token =
            operator.metrics_token_file.as_deref().map(read_key_file).transpose()?;
        let (store, policy_key) = (operator.store.clone(), operator.policy_key);
        Ok(Self { store, policy_key, metrics_token, ..Self::new(directory, generate_seed()) })
    }

    /// Adds a hub that has only IP addresses.
    pub fn add_hub(
        &mut self,
        name: &str,
        site: &str,
        addresses: Vec<SocketAddr>,
        workers: u16,
    ) -> &mut HubConfig {
        self.add_hub_with_names(
            name,
            site,
            addresses.into_iter().map(Into::into).collect(),
            workers,
        )
    }

    /// Adds a hub. With one IP address it listens on that; with several or with a DNS name, on the
    /// first one's port of every local address.
    pub fn add_hub_with_names(
        &mut self,
        name: &str,
        site: &str,
        addresses: Vec<HubAddress>,
        workers: u16,
    ) -> &mut HubConfig {
        let (gateway, key) = self.add_gateway(Role::Hub, name);
        let listen = match addresses[..] {
            [HubAddress::Ip(address)] => address,
            _ => get_wildcard_address(&addresses),
        };
        let (name, site) = (name.to_owned(), site.to_owned());
        let connector_addresses = Vec::new();
        self.policy.hubs.push(HubEntry {
            name,
            site,
            addresses,
            connector_addresses,
            metrics_port: None,
            key,
            workers,
        });
        self.hubs.push_mut(HubConfig {
            schema: CONFIG_SCHEMA,
            listen,
            workers,
            enrollment_listen: None,
            tcp_listen: None,
            gateway,
            store: self.store.clone(),
        })
    }

    /// Lets connectors and the operator reach the hub at `index` by `ip`.
    pub fn set_private_ip(&mut self, index: usize, ip: IpAddr) {
        let (config, entry) = (&mut self.hubs[index], &mut self.policy.hubs[index]);
        entry.connector_addresses = vec![SocketAddr::new(ip, config.listen.port()).into()];
        if ip != config.listen.ip() {
            config.listen =
                get_wildcard_address(&[&entry.addresses[..], &entry.connector_addresses].concat());
        }
    }

    /// Turns on the TCP services of every hub: enrollment, and metrics and status.
    pub fn enable_hub_services(&mut self) {
        for (config, entry) in self.hubs.iter_mut().zip(&mut self.policy.hubs) {
            config.enrollment_listen = Some(config.listen);
            if self.metrics_token.is_some() {
                let (port, offset) = (config.listen.port(), DEFAULT_METRICS_PORT - USUAL_HUB_PORT);
                let port = port.checked_add(offset).unwrap_or_else(|| port - offset);
                let ip = select_status_ip(entry).unwrap_or(config.listen.ip());
                config.gateway.metrics_address = Some((ip, port).into());
                config.gateway.metrics_token_file = Some(METRICS_TOKEN_FILE_NAME.into());
                entry.metrics_port = (port != DEFAULT_METRICS_PORT).then_some(port);
            }
        }
    }

    /// Adds a connector. It serves nothing until a service names it.
    pub fn add_connector(&mut self, name: &str) -> &mut ConnectorConfig {
        let (gateway, key) = self.add_gateway(Role::Connector, name);
        self.policy.connectors.push(ConnectorEntry { name: name.to_owned(), site: None, key });
        self.connectors.push_mut(ConnectorConfig {
            schema: CONFIG_SCHEMA,
            workers: None,
            bind_address: None,
            gateway,
            store: self.store.clone(),
            intercept: None,
            forwards: Vec::new(),
        })
    }

    /// Adds an enrolled shop.
    pub fn add_shop(
        &mut self,
        name: &str,
        group: &str,
        prefixes: Vec<IpNet>,
        uplinks: Vec<UplinkConfig>,
    ) -> &mut ShopConfig {
        let (gateway, key) = self.add_gateway(Role::Shop, name);
        self.roster.push(ShopRecord {
            name: name.to_owned(),
            key,
            group: group.to_owned(),
            prefixes,
        });
        self.shops.push_mut(ShopConfig::new(gateway, Vec::new(), uplinks))
    }

    /// The key that signs this deployment's policies.
    pub fn get_signing_key(&self) -> &SigningKey {
        &self.signing_key
    }

    /// The configuration file of the gateway named `name`.
    pub fn get_config_path(&self, name: &str) -> PathBuf {
        self.directory.join(name).join(CONFIG_FILE_NAME)
    }

    /// The operator's configuration file.
    pub fn get_operator_config_path(&self) -> PathBuf {
        self.directory.join("operator.toml")
    }

    /// Checks the policy and the gateways' configurations.
    pub fn validate(&self) -> anyhow::Result<()> {
        Policy::new(PolicyVersion(1), self.policy.clone()).context("the policy")?;
        for shop in &self.shops {
            self.complete_shop(shop).validate().with_context(|| shop.gateway.name.clone())?;
        }
        Ok(())
    }

    /// Writes every file but the store's. It fails if a key file exists.
    pub fn write_files(&self) -> anyhow::Result<()> {
        self.validate()?;
        create_directory(&self.directory)?;
        let operator = OperatorConfig {
            schema: CONFIG_SCHEMA,
            policy_key: self.policy_key,
            signing_key_file: "policy.key".into(),
            metrics_token_file: Some(METRICS_TOKEN_FILE_NAME.into()),
            store: self.store.clone(),
        };
        let key_path = self.directory.join(&operator.signing_key_file);
        write_private_file(&key_path, &self.signing_key.to_base64())?;
        self.write_metrics_token(&self.directory)?;
        if let Some(certificate) = StatusCertificate::from_token(self.metrics_token.as_deref())? {
            fs::write(self.directory.join("metrics.pem"), certificate.to_pem())?;
        }
        operator.save(&self.get_operator_config_path())?;
        fs::write(self.directory.join("policy.toml"), self.policy.to_toml())?;
        self.write_gateway_files()
    }

    /// Writes each gateway's directory. With etcd, it can be copied to another machine by itself.
    pub fn write_gateway_files(&self) -> anyhow::Result<()> {
        for (name, key) in &self.keys {
            validate_name(name).map_err(anyhow::Error::msg)?;
            ensure!(Path::new(name).file_name() == Some(name.as_ref()), "{name:?} is no file name");
            create_directory(&self.directory.join(name).join("state"))?;
            write_private_file(&self.directory.join(name).join("gateway.key"), &key.to_base64())?;
        }
        for hub in &self.hubs {
            let name = &hub.gateway.name;
            if hub.gateway.metrics_token_file == Some(METRICS_TOKEN_FILE_NAME.into()) {
                self.write_metrics_token(&self.directory.join(name))?;
            }
            HubConfig { store: self.install_store(name)?, ..hub.clone() }
                .save(&self.get_config_path(name))?;
        }
        for connector in &self.connectors {
            let name = &connector.gateway.name;
            ConnectorConfig { store: self.install_store(name)?, ..connector.clone() }
                .save(&self.get_config_path(name))?;
        }
        for shop in &self.shops {
            self.complete_shop(shop).save(&self.get_config_path(&shop.gateway.name))?;
        }
        Ok(())
    }

    /// Commits the roster and policy version 1 to an empty store. etcd must be running.
    pub fn populate_store(&self) -> anyhow::Result<Store> {
        let config = OperatorConfig::load(&self.get_operator_config_path())?;
        if let StoreConfig::Directory(path) = &config.store {
            create_directory(path)?;
        }
        let store = Store::open_as_operator(&config)?;
        let options = PushOptions { version: Some(PolicyVersion(1)), ..PushOptions::default() };
        store.push_policy(&self.signing_key, &self.policy.to_toml(), options)?;
        store.update_inventory(&self.signing_key, |inventory| {
            inventory.shops = self.roster.iter().cloned().map(Into::into).collect();
            Ok(())
        })?;
        Ok(store)
    }

    fn write_metrics_token(&self, directory: &Path) -> anyhow::Result<()> {
        let path = directory.join(METRICS_TOKEN_FILE_NAME);
        self.metrics_token.iter().try_for_each(|token| write_private_file(&path, token))
    }

    /// Derives a key whose identifier is unique in the deployment.
    fn add_gateway(&mut self, role: Role, name: &str) -> (GatewayConfig, PublicKey) {
        let mut seed = hash_with_label(&self.seed, name.as_bytes());
        loop {
            let key = SecretKey::from_seed(seed);
            let public_key = key.derive_public_key();
            if self.ids.insert(public_key.derive_id()) {
                self.keys.push((name.to_owned(), key));
                return (GatewayConfig::new(role, name, self.policy_key), public_key);
            }
            seed = hash_with_label(&self.seed, &seed);
        }
    }

    fn complete_shop(&self, shop: &ShopConfig) -> ShopConfig {
        let hubs = if shop.hubs.is_empty() { &self.policy.hubs } else { &shop.hubs };
        let mut shop = ShopConfig { hubs: hubs.clone(), ..shop.clone() };
        if let Some(intercept) = shop.intercept.as_mut().filter(|table| table.prefixes.is_empty()) {
            intercept
                .prefixes
                .extend(self.policy.services.iter().flat_map(|service| &service.prefixes));
        }
        shop
    }

    /// Returns the store as the gateway `name` sees it, and copies etcd's credentials to it.
    fn install_store(&self, name: &str) -> anyhow::Result<StoreConfig> {
        let StoreConfig::Etcd(operator) = self.resolve_store(&self.directory) else {
            return Ok(self.resolve_store(Path::new("..")));
        };
        let credentials = find_gateway_credentials(&operator);
        let mut login_file = Some(credentials.get_login_file()).filter(|path| path.exists());
        let mut store = StoreConfig::Etcd(credentials);
        for path in store.list_paths().into_iter().chain(&mut login_file) {
            let file_name = PathBuf::from(path.file_name().unwrap_or_default());
            fs::copy(&*path, self.directory.join(name).join(&file_name))
                .with_context(|| format!("cannot copy {}", path.display()))?;
            *path = file_name;
        }
        Ok(store)
    }

    fn resolve_store(&self, base_directory: &Path) -> StoreConfig {
        let mut store = self.store.clone();
        store.list_paths().into_iter().for_each(|path| *path = base_directory.join(&*path));
        store
    }
}

/// The first address's port on every local address. An IPv6 socket receives IPv4 too.
fn get_wildcard_address(addresses: &[HubAddress]) -> SocketAddr {
    let ip = if addresses.iter().any(|it| it.get_socket_address().is_none_or(|it| it.is_ipv6())) {
        IpAddr::from(Ipv6Addr::UNSPECIFIED)
    } else {
        IpAddr::from(Ipv4Addr::UNSPECIFIED)
    };
    SocketAddr::new(ip, addresses.first().map_or(0, HubAddress::get_port))
}

/// Returns the hub's address for connectors, or `None` if that is a DNS name. The status is not
/// encrypted, so the loopback address replaces a public one that the operator gave only for shops.
fn select_status_ip(hub: &HubEntry) -> Option<IpAddr> {
    let ip = hub.get_connector_addresses().first()?.get_socket_address()?.ip();
    let mut blocks = PRIVATE_BLOCKS.split_whitespace().flat_map(str::parse::<IpNet>);
    let is_private = blocks.any(|block| block.contains(&ip));
    let is_permitted = is_private || ip.is_loopback() || !hub.connector_addresses.is_empty();
    Some(if is_permitted { ip } else { Ipv4Addr::LOCALHOST.into() })
}
