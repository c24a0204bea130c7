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

/// What identifies the interfaces of a shop's uplinks.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(crate) struct UplinkInterfaces {
    /// The `interface` of each uplink.
    #[serde(rename = "uplink_interfaces")]
    pub(crate) names: Vec<Option<String>>,
    /// The `bind_address` of each uplink without an `interface`.
    #[serde(default)]
    pub(crate) bind_addresses: Vec<std::net::IpAddr>,
}

/// The interfaces of the uplinks with which the shop of `config` starts.
pub(crate) fn load_uplink_interfaces(config: &ShopConfig) -> UplinkInterfaces {
    list_interfaces(&config.uplinks, &load_uplink_settings(config).list_initial_sockets())
}

/// The interface of a configured uplink does not become a LAN when the policy removes that uplink.
pub(crate) fn list_interfaces(
    configured: &[UplinkConfig],
    sockets: &UplinkSockets,
) -> UplinkInterfaces {
    let is_added =
        |uplink: &&UplinkConfig| configured.iter().all(|it| it.interface != uplink.interface);
    let uplinks = configured.iter().chain(sockets.iter().flatten().filter(is_added));
    let unnamed = configured.iter().chain(sockets.iter().flatten());
    let unnamed = unnamed.filter(|uplink| uplink.interface.is_none());
    UplinkInterfaces {
        names: uplinks.map(|uplink| uplink.interface.clone()).collect(),
        bind_addresses: unnamed.filter_map(|uplink| uplink.bind_address).collect(),
    }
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
