//! What a state machine is told when it starts.

use nestgate_policy::{HubEntry, SignedPolicy, VerifyingKey};
use nestgate_wire::SecretKey;

use crate::UplinkSettings;

/// Settings that every role has.
#[derive(Clone, Debug)]
pub struct GatewaySettings {
    /// The gateway's name in the roster or the policy.
    pub name: String,
    /// Its identity.
    pub key: SecretKey,
    /// Verifies policy signatures.
    pub policy_key: VerifyingKey,
    /// The policy on the local disk, if any.
    pub stored_policy: Option<SignedPolicy>,
    /// Seeds nonces, identifiers and timer jitter. Must be new at each start, and secret.
    pub seed: [u8; 32],
}

/// Settings for `Shop::new(now, settings)`.
#[derive(Clone, Debug)]
pub struct ShopSettings {
    /// The common settings.
    pub gateway: GatewaySettings,
    /// The hubs that are known before the first policy. The policy can add more.
    pub hubs: Vec<HubEntry>,
    /// The uplinks.
    pub uplinks: UplinkSettings,
}

/// Settings for `Hub::new(now, settings)`.
///
/// A hub with several workers runs one state machine per worker, on consecutive UDP ports.
#[derive(Clone, Debug)]
pub struct HubSettings {
    /// The common settings.
    pub gateway: GatewaySettings,
}

/// Settings for `Connector::new(now, settings)`. A connector finds its hubs in the policy.
///
/// A connector with several workers runs one state machine per worker, each with its own socket.
/// A shop belongs to the worker with index `select_worker(shop_id, worker_count)`.
#[derive(Clone, Debug)]
pub struct ConnectorSettings {
    /// The common settings.
    pub gateway: GatewaySettings,
    /// This worker's index.
    pub worker_index: u16,
    /// The number of workers, at least 1.
    pub worker_count: u16,
}

/// The index of the hub or connector worker that serves a shop.
pub fn select_worker(shop: nestgate_wire::GatewayId, worker_count: u16) -> u16 {
    (shop.0 % u32::from(worker_count.max(1))) as u16
}
