//! The checks that a configuration must pass beyond its syntax.

use nestgate_policy::{
    DocumentError, MAX_WORKERS, validate_interface_name, validate_name, validate_uplinks,
};
use nestgate_wire::Role;

use super::{
    CONFIG_SCHEMA, ConnectorConfig, ForwardConfig, GatewayConfig, HubConfig, InterceptConfig,
    ShopConfig, StoreConfig,
};

type Validation = Result<(), DocumentError>;

pub(super) fn validate_shop(config: &ShopConfig) -> Validation {
    let has_ports = config.fallback.as_ref().is_none_or(|fallback| !fallback.ports.is_empty());
    require(has_ports, "fallback.ports", "the list is empty")?;
    validate_gateway(config.schema, &config.gateway)?;
    require(!config.hubs.is_empty(), "hub", "expected at least one [[hub]]")?;
    for (index, hub) in config.hubs.iter().enumerate() {
        nestgate_policy::validate_hub(hub, &format!("hub.{index}"))?;
    }
    validate_uplinks(&config.uplinks, config.get_lan_interfaces())?;
    validate_ingress(config.intercept.as_ref(), &config.forwards)?;
    let fallback = config.build_fallback_policy();
    fallback.map(drop).map_err(|error| DocumentError::new("fallback", error.to_string()))
}

pub(super) fn validate_hub(config: &HubConfig) -> Validation {
    validate_gateway(config.schema, &config.gateway)?;
    validate_worker_count(config.workers)?;
    let port = config.listen.port();
    let is_in_range = port != 0 && port.checked_add(config.workers - 1).is_some();
    require(is_in_range, "listen", "the port of every worker must be from 1 to 65535")?;
    let has_ports = config.tcp_listen.iter().flatten().all(|address| address.port() != 0);
    require(has_ports, "tcp_listen", "the port must not be 0")?;
    validate_store(&config.store)
}

pub(super) fn validate_connector(config: &ConnectorConfig) -> Validation {
    validate_gateway(config.schema, &config.gateway)?;
    validate_worker_count(config.get_worker_count())?;
    validate_store(&config.store)?;
    validate_ingress(config.intercept.as_ref(), &config.forwards)
}

pub(super) fn validate_schema(schema: u32) -> Validation {
    let message = format!("this release reads schema {CONFIG_SCHEMA}, not {schema}");
    require(schema == CONFIG_SCHEMA, "schema", message)
}

pub(super) fn validate_store(store: &StoreConfig) -> Validation {
    let etcd = match store {
        StoreConfig::Directory(path) => {
            return require(!path.as_os_str().is_empty(), "store.directory", "the path is empty");
        }
        StoreConfig::Etcd(etcd) => etcd,
    };
    let key = "store.etcd.endpoints";
    require(!etcd.endpoints.is_empty(), key, "expected at least one URL")?;
    etcd.endpoints.iter().try_for_each(|url| {
        require(url.starts_with("https://"), key, format!("{url:?} does not start with https://"))
    })
}

fn validate_gateway(schema: u32, gateway: &GatewayConfig) -> Validation {
    validate_schema(schema)?;
    validate_name(&gateway.name).map_err(|message| DocumentError::new("gateway.name", message))?;
    if let Some(delay_ms) = gateway.min_one_way_delay_ms {
        let key = "gateway.min_one_way_delay_ms";
        require(gateway.role == Role::Shop, key, "only a shop can declare this")?;
        require(delay_ms < 140, key, format!("expected 0 to 139, not {delay_ms}"))?;
    }
    if let Some(limit_mb) = gateway.memory_limit_mb {
        let key = "gateway.memory_limit_mb";
        require(gateway.role != Role::Hub, key, "a hub has no flows to limit")?;
        require(limit_mb >= 16, key, format!("expected at least 16, not {limit_mb}"))?;
    }
    let is_local = gateway.metrics_address.is_none_or(|address| address.ip().is_loopback());
    let message = "an address other than loopback needs `metrics_token_file`";
    require(is_local || gateway.metrics_token_file.is_some(), "gateway.metrics_address", message)
}

fn validate_worker_count(count: u16) -> Validation {
    let message = format!("expected 1 to {MAX_WORKERS}, not {count}");
    require((1..=MAX_WORKERS).contains(&count), "workers", message)
}

fn validate_ingress(intercept: Option<&InterceptConfig>, forwards: &[ForwardConfig]) -> Validation {
    for interface in intercept.iter().flat_map(|table| &table.interfaces) {
        validate_interface_name(interface)
            .map_err(|message| DocumentError::new("intercept.interfaces", message))?;
    }
    for (index, forward) in forwards.iter().enumerate() {
        let ForwardConfig { transport, listen, destination } = *forward;
        let is_repeated = forwards[..index]
            .iter()
            .any(|other| other.transport == transport && other.listen == listen);
        let key = format!("forward.{index}.listen");
        require(!is_repeated, &key, format!("another forward listens on {transport} {listen}"))?;
        require(listen.port() != 0, &key, "the port must not be 0")?;
        let is_specified = !destination.ip().is_unspecified() && destination.port() != 0;
        let message = format!("{destination} is not an address to connect to");
        require(is_specified, &format!("forward.{index}.destination"), message)?;
    }
    Ok(())
}

fn require(condition: bool, key: &str, message: impl Into<String>) -> Validation {
    if condition { Ok(()) } else { Err(DocumentError::new(key, message)) }
}
