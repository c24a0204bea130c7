//! The settings that the guard needs. A gateway saves them when it starts, so that a later error in
//! its configuration file does not leave the next boot unguarded.

use std::path::{Path, PathBuf};

use nestgate_wire::Role;
use serde::{Deserialize, Serialize};

use super::RuleInputs;
use super::state_file::StateFile;
use crate::config::{ConfigFile, ConnectorConfig, GatewayConfig, InterceptConfig, ShopConfig};
use crate::stored_uplinks::{UplinkInterfaces, load_uplink_interfaces};

const FILE_NAME: &str = "guard.json";
/// The systemd units set it to a directory that does not depend on the configuration file.
const DIRECTORY_VARIABLE: &str = "STATE_DIRECTORY";
/// The `state_directory` that `init` and `enroll` write.
const DEFAULT_DIRECTORY: &str = "state";

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct GuardConfig {
    gateway: GatewayConfig,
    /// Its `prefixes` include those of `[fallback]`.
    pub(crate) intercept: Option<InterceptConfig>,
    #[serde(flatten)]
    uplink_interfaces: UplinkInterfaces,
    /// Those of a shop's `[[hub]]` tables, which `enroll` must reach.
    #[serde(default)]
    hub_addresses: Vec<std::net::IpAddr>,
}

impl GuardConfig {
    pub(crate) fn for_shop(config: &ShopConfig) -> Self {
        let mut intercept = config.intercept.clone();
        if let Some((intercept, fallback)) = intercept.as_mut().zip(config.fallback.as_ref()) {
            intercept.prefixes.extend(&fallback.prefixes);
        }
        let uplink_interfaces = load_uplink_interfaces(config);
        let addresses = config.hubs.iter().flat_map(|hub| &hub.addresses);
        let hub_addresses =
            addresses.filter_map(|it| Some(it.get_socket_address()?.ip())).collect();
        Self { gateway: config.gateway.clone(), intercept, uplink_interfaces, hub_addresses }
    }

    pub(crate) fn for_connector(config: &ConnectorConfig) -> Self {
        Self::without_uplinks(config.gateway.clone(), config.intercept.clone())
    }

    fn without_uplinks(gateway: GatewayConfig, intercept: Option<InterceptConfig>) -> Self {
        Self {
            gateway,
            intercept,
            uplink_interfaces: Default::default(),
            hub_addresses: Vec::new(),
        }
    }

    pub(super) fn load(config_path: &Path) -> anyhow::Result<Self> {
        let gateway = GatewayConfig::load(config_path)?;
        Ok(match gateway.role {
            Role::Shop => Self::for_shop(&ShopConfig::load(config_path)?),
            Role::Connector => Self::for_connector(&ConnectorConfig::load(config_path)?),
            Role::Hub => Self::without_uplinks(gateway, None),
        })
    }

    /// The settings with which the gateway of `config_path` last started.
    pub(super) fn load_copy(config_path: &Path) -> Option<Self> {
        let directories = [
            find_unit_directory(),
            GatewayConfig::load(config_path).ok().map(|gateway| gateway.state_directory),
            Some(config_path.with_file_name(DEFAULT_DIRECTORY)),
        ];
        let mut directories = directories.into_iter().flatten();
        directories.find_map(|directory| StateFile::new(directory.join(FILE_NAME)).load_value())
    }

    /// Returns `None` for a gateway without `[intercept]`.
    pub(super) fn load_inputs(self) -> Option<RuleInputs> {
        let mut inputs = RuleInputs::load(&self.gateway, self.intercept?, self.uplink_interfaces);
        inputs.control_addresses = self.hub_addresses;
        Some(inputs)
    }

    pub(crate) fn save_copy(&self) {
        let mut copy = self.clone();
        for path in [&mut copy.gateway.state_directory, &mut copy.gateway.key_file] {
            *path = std::path::absolute(&path).unwrap_or_else(|_| path.clone());
        }
        // Without a unit, nothing runs the guard for a gateway that intercepts nothing.
        let own_directory = copy.intercept.as_ref().map(|_| copy.gateway.state_directory.clone());
        if let Some(directory) = find_unit_directory().or(own_directory) {
            StateFile::new(directory.join(FILE_NAME)).save_value(&copy);
        }
    }
}

fn find_unit_directory() -> Option<PathBuf> {
    std::env::split_paths(&std::env::var_os(DIRECTORY_VARIABLE)?).next()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_of_release_0_2_1_load_whole() {
        let texts = [
            include_str!("released/0.2.1/shop-guard.json"),
            include_str!("released/0.2.1/connector-guard.json"),
        ];
        for (text, role) in texts.into_iter().zip([Role::Shop, Role::Connector]) {
            let config: GuardConfig = serde_json::from_str(text).unwrap();
            assert_eq!(config.gateway.role, role);
            let stored: serde_json::Value = serde_json::from_str(text).unwrap();
            let loaded = serde_json::to_value(config).unwrap();
            for key in ["intercept", "uplink_interfaces", "bind_addresses", "hub_addresses"] {
                assert_eq!(loaded.get(key).unwrap(), &stored[key], "{key} of a {role}");
            }
        }
    }
}
