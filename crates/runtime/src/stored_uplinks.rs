//! The uplinks with which a shop starts, from its configuration and its state directory.

use std::io::ErrorKind;
use std::path::Path;

use anyhow::Context;
use nestgate_node::{UplinkSettings, UplinkSockets};
use serde::de::DeserializeOwned;
use tracing::warn;

use crate::config::{ShopConfig, UplinkConfig};

pub(crate) const UPLINKS_FILE_NAME: &str = "uplinks.json";

/// The uplinks of `config`, and those in its state directory.
pub(crate) fn load_uplink_settings(config: &ShopConfig) -> UplinkSettings {
    UplinkSettings {
        configured: config.uplinks.clone(),
        lan_interfaces: config.get_lan_interfaces().to_vec(),
        stored: load_file(&config.gateway.state_directory.join(UPLINKS_FILE_NAME)),
    }
}

/// The `interface` of each uplink with which the shop of `config` starts.
pub(crate) fn load_uplink_interfaces(config: &ShopConfig) -> Vec<Option<String>> {
    list_interfaces(&config.uplinks, &load_uplink_settings(config).list_initial_sockets())
}

/// The interface of a configured uplink does not become a LAN when the policy removes that uplink.
pub(crate) fn list_interfaces(
    configured: &[UplinkConfig],
    sockets: &UplinkSockets,
) -> Vec<Option<String>> {
    let is_added =
        |uplink: &&UplinkConfig| configured.iter().all(|it| it.interface != uplink.interface);
    let uplinks = configured.iter().chain(sockets.iter().flatten().filter(is_added));
    uplinks.map(|uplink| uplink.interface.clone()).collect()
}

/// An absent or unreadable file counts as empty.
pub(crate) fn load_file<T: DeserializeOwned + Default>(path: &Path) -> T {
    match std::fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => T::default(),
        bytes => (bytes.context("cannot read it"))
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .inspect_err(|error| warn!("ignoring {}: {error:#}", path.display()))
            .unwrap_or_default(),
    }
}
