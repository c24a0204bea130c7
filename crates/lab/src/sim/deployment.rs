//! The keys, roster and signed policies of a simulated deployment.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Context;
use nestgate_node::{ConnectorSettings, GatewaySettings, HubSettings, ShopSettings};
use nestgate_policy::{
    ConnectorEntry, HubEntry, PolicyDocument, Roster, ShopRecord, SignedPolicy, SigningKey,
    UplinkConfig, VerifyingKey,
};
use nestgate_runtime::config::ShopConfig;
use nestgate_wire::{PolicyVersion, PublicKey, Role, SecretKey, Timestamp, hash_with_label};
use rustc_hash::{FxHashMap, FxHashSet};

use super::Stack;
use super::log::get_gateway_name;
use super::process::Machine;
use crate::history::GatewayIndex;
use crate::scenario::Plan;
use crate::topology;

pub(super) struct Deployment {
    pub(super) plan: Arc<Plan>,
    /// In the order of the scenario's policies.
    pub(super) policies: Vec<SignedPolicy>,
    pub(super) roster: Arc<Roster>,
    stack: Stack,
    keys: FxHashMap<GatewayIndex, SecretKey>,
    policy_key: VerifyingKey,
    hubs: Vec<HubEntry>,
}

impl Deployment {
    pub(super) fn new(plan: Arc<Plan>, stack: Stack) -> anyhow::Result<Self> {
        let mut keys = FxHashMap::default();
        let mut identifiers = FxHashSet::default();
        let mut create_identity = |role, index| -> (String, PublicKey) {
            let gateway = GatewayIndex { role, index };
            let mut seed = derive_secret(&plan, &format!("key of {gateway}"));
            loop {
                let key = SecretKey::from_seed(seed).derive_public_key();
                if identifiers.insert(key.derive_id()) {
                    keys.insert(gateway, SecretKey::from_seed(seed));
                    return (get_gateway_name(gateway), key);
                }
                seed = hash_with_label(b"redraw", &seed);
            }
        };
        let mut document = PolicyDocument::default();
        for hub in 0..plan.hub_count {
            let (name, key) = create_identity(Role::Hub, hub);
            let add_port = |address| vec![SocketAddr::from((address, topology::HUB_PORT)).into()];
            document.hubs.push(HubEntry {
                name,
                site: topology::get_site_name(plan.get_hub_site(hub)),
                addresses: add_port(topology::get_hub_address(hub)),
                connector_addresses: add_port(topology::get_hub_inner_address(hub)),
                metrics_port: None,
                key,
                workers: 1,
            });
        }
        for connector in 0..plan.connector_count {
            let (name, key) = create_identity(Role::Connector, connector);
            document.connectors.push(ConnectorEntry { name, site: None, key });
        }
        let shops = plan.shops.iter().enumerate().map(|(index, shop)| {
            let (name, key) = create_identity(Role::Shop, index);
            let prefixes = vec![topology::get_lan_prefix(index).into()];
            ShopRecord { name, key, group: shop.group.clone(), prefixes }
        });
        let roster = Arc::new(Roster::new(shops.collect())?);

        let signing_key = SigningKey::from_seed(derive_secret(&plan, "policy key"));
        let policy_key = signing_key.derive_verifying_key();
        let mut policies = Vec::new();
        for spec in &plan.scenario.policies {
            topology::set_policy_rules(&mut document, &plan, spec);
            let version = PolicyVersion(spec.version);
            let policy = SignedPolicy::sign(&signing_key, version, &document.to_toml());
            policy.verify(&policy_key).with_context(|| format!("policy version {version}"))?;
            policies.push(policy);
        }
        Ok(Self { plan, policies, roster, stack, keys, policy_key, hubs: document.hubs })
    }

    /// Makes the shop with `index` a member of the real deployment that `config` belongs to.
    pub(super) fn import_shop(&mut self, index: usize, config: &ShopConfig) -> anyhow::Result<()> {
        self.keys.insert(GatewayIndex { role: Role::Shop, index }, config.gateway.read_key()?);
        self.policy_key = config.gateway.policy_key;
        self.hubs.clone_from(&config.hubs);
        Ok(())
    }

    /// Creates the state machine of `gateway` for its start with the number `start_count`.
    pub(super) fn create_machine(
        &self,
        now: Timestamp,
        index: GatewayIndex,
        start_count: u16,
        stored_policy: Option<SignedPolicy>,
    ) -> Machine {
        let gateway = GatewaySettings {
            name: get_gateway_name(index),
            key: self.keys[&index].clone(),
            policy_key: self.policy_key,
            stored_policy,
            seed: derive_secret(&self.plan, &format!("start {start_count} of {index}")),
        };
        match index.role {
            Role::Hub => Machine::Hub((self.stack.create_hub)(now, HubSettings { gateway })),
            Role::Connector => {
                let settings = ConnectorSettings { gateway, worker_index: 0, worker_count: 1 };
                Machine::Edge((self.stack.create_connector)(now, settings))
            }
            Role::Shop => {
                let uplinks = &self.plan.uplinks[self.plan.shops[index.index].uplinks.clone()];
                let uplinks = uplinks.iter().map(|uplink| UplinkConfig {
                    metered: uplink.profile.metered,
                    ..UplinkConfig::new(&format!("uplink-{}", uplink.socket), uplink.kind)
                });
                let settings = ShopSettings {
                    gateway,
                    hubs: self.hubs.clone(),
                    uplinks: Vec::from_iter(uplinks).into(),
                };
                Machine::Edge((self.stack.create_shop)(now, settings))
            }
        }
    }
}

fn derive_secret(plan: &Plan, label: &str) -> [u8; 32] {
    hash_with_label(label.as_bytes(), &plan.scenario.seed.to_le_bytes())
}
