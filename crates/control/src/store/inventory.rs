//! Every shop that the operator has listed, whether it is enrolled or not.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Context, bail};
use ipnet::IpNet;
use nestgate_policy::{
    Policy, Roster, RosterError, ShopRecord, SignedPolicy, find_name_index, lowercase_name,
    normalize_name,
};
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::Labels;

/// The shops, from which the [`Roster`] is derived.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// The shops, in the order of their first import.
    pub shops: Vec<InventoryShop>,
    /// Keys that no shop may have again.
    pub revoked_keys: BTreeSet<PublicKey>,
    /// By the index of a shop, the key of a device that has enrolled with a token that the operator has
    /// replaced. Either a rollback of the store hid that enrollment from the operator, or a stolen hub
    /// presents a leaked token. Nothing signed tells those apart, so gateways admit neither device.
    #[serde(skip)]
    pub disputes: BTreeMap<usize, PublicKey>,
}

/// One shop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryShop {
    /// Its name, unique among all gateways.
    pub name: String,
    /// The group that policies select it by.
    pub group: String,
    /// Its LAN addresses.
    pub prefixes: Vec<IpNet>,
    /// Whether it may connect.
    pub identity: Identity,
    /// The last token that was issued for it.
    pub token: Option<EnrollmentToken>,
    /// The further columns of its row. They are stored apart from the other fields.
    #[serde(skip)]
    pub labels: Labels,
}

/// One field of a shop that differs between two inventories. An absent value is `None`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FieldChange {
    /// `enrollment`, `key`, `group`, `prefixes` or the name of a label.
    pub field: String,
    /// The earlier value.
    pub before: Option<String>,
    /// The later value.
    pub after: Option<String>,
}

/// The fields that differ between `before` and `after`, without the token.
pub fn list_field_changes(
    before: Option<&InventoryShop>,
    after: &InventoryShop,
) -> Vec<FieldChange> {
    let mut changes: Vec<FieldChange> = Vec::new();
    for (field, value) in before.into_iter().flat_map(InventoryShop::iter_fields) {
        changes.push(FieldChange { field: field.to_owned(), before: Some(value), after: None });
    }
    for (field, value) in after.iter_fields() {
        match changes.iter_mut().find(|change| change.field == field) {
            Some(change) => change.after = Some(value),
            None => changes.push(FieldChange {
                field: field.to_owned(),
                before: None,
                after: Some(value),
            }),
        }
    }
    changes.retain(|change| change.before != change.after);
    changes
}

/// The state of a shop's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Identity {
    /// It has no key yet.
    Pending,
    /// It may connect with this key.
    Enrolled(PublicKey),
    /// It may not connect, and other shops may have its prefixes.
    Revoked,
}

/// What the store knows about a token. It is not enough to enroll.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrollmentToken {
    /// The public half of the Ed25519 key that derives from the token's secret.
    pub public_key: [u8; 32],
    /// The expiry by the hub's clock, in seconds since the Unix epoch.
    pub expires_at: u64,
    /// Whether a device has enrolled with it.
    pub is_used: bool,
}

/// A shop shares `attribute` with a gateway in the policy.
#[derive(Debug, thiserror::Error)]
#[error("shop {name:?} has the {attribute} of a hub or a connector")]
pub(super) struct GatewayConflict {
    pub(super) name: String,
    pub(super) attribute: &'static str,
}

impl Inventory {
    /// Validates the inventory and lists its enrolled shops. An error has an index in `shops`.
    pub fn build_roster(&self) -> Result<Roster, RosterError> {
        Roster::index_prefixes(self.shops.iter().map(|shop| {
            let prefixes =
                if shop.identity == Identity::Revoked { &[][..] } else { &shop.prefixes };
            (shop.name.as_str(), shop.group.as_str(), prefixes)
        }))?;
        let mut indexes = Vec::new();
        let mut records = Vec::new();
        for (index, shop) in self.shops.iter().enumerate() {
            let Identity::Enrolled(key) = shop.identity else { continue };
            let InventoryShop { name, group, prefixes, .. } = shop.clone();
            if self.revoked_keys.contains(&key) {
                let message = "its key is revoked".to_owned();
                return Err(RosterError { index, other_index: None, name, message });
            }
            indexes.push(index);
            records.push(ShopRecord { name, key, group, prefixes });
        }
        let roster = Roster::new(records).map_err(|error| RosterError {
            index: indexes[error.index],
            other_index: error.other_index.map(|index| indexes[index]),
            ..error
        })?;
        let prefixes = self.list_prefixes();
        Ok(roster.with_ranges(&prefixes).with_inventory_prefixes(&prefixes))
    }

    /// The prefixes of all shops, pending and revoked ones included.
    pub(super) fn list_prefixes(&self) -> Vec<IpNet> {
        self.shops.iter().flat_map(|shop| shop.prefixes.iter().map(IpNet::trunc)).collect()
    }

    /// The index of the shop with this name, ignoring letter case.
    pub fn find_index(&self, name: &str) -> anyhow::Result<usize> {
        let index = find_name_index(self.shops.iter().map(|shop| shop.name.as_str()), name);
        index.with_context(|| format!("no shop is named {name:?}"))
    }

    /// Returns a function like [`find_index`](Self::find_index), for many names.
    pub(super) fn build_index_lookup(&self) -> impl Fn(&str) -> Option<usize> + use<> {
        // A stored inventory can have two shops whose names differ only in the first of these forms.
        let tables = [lowercase_name, normalize_name].map(|convert_name| {
            let names = self.shops.iter().map(|shop| convert_name(&shop.name));
            (convert_name, HashMap::<_, usize>::from_iter(names.zip(0..)))
        });
        move |name| {
            tables.iter().find_map(|(convert_name, it)| it.get(&convert_name(name)).copied())
        }
    }

    /// Changes the identity of the shop at `index`. A key that it loses is revoked permanently.
    pub fn set_identity(&mut self, index: usize, identity: Identity) {
        self.disputes.remove(&index);
        let previous = std::mem::replace(&mut self.shops[index].identity, identity);
        if let Identity::Enrolled(key) = previous
            && previous != identity
        {
            self.revoked_keys.insert(key);
        }
    }

    /// Revokes the key and the token of the shop at `index`.
    pub fn revoke_shop(&mut self, index: usize) {
        self.set_identity(index, Identity::Revoked);
        self.shops[index].token = None;
    }

    /// Revokes the shop at `index`, and deletes all but its name and group. The entry overrides
    /// a branch that a rollback of the store brings back, and keeps the shop's history readable.
    pub fn remove_shop(&mut self, index: usize) {
        self.revoke_shop(index);
        self.shops[index].prefixes.clear();
        self.shops[index].labels = Labels::default();
    }

    /// Ends the dispute of the shop at `index`. If `is_accepted`, the disputed key replaces the shop's
    /// key and its token.
    pub fn resolve_dispute(&mut self, index: usize, is_accepted: bool) -> anyhow::Result<()> {
        let key = self.disputes.remove(&index);
        let key =
            key.with_context(|| format!("shop {:?} is not disputed", self.shops[index].name))?;
        if is_accepted {
            self.set_identity(index, Identity::Enrolled(key));
            self.shops[index].token = None;
        }
        Ok(())
    }

    /// The inventory as gateways enforce it, in which a disputed shop has no key.
    pub fn suspend_disputed_shops(mut self) -> Self {
        for index in self.disputes.keys() {
            self.shops[*index].identity = Identity::Pending;
        }
        self
    }

    /// Removes each revoked key from its shop. An unused token keeps the shop's prefixes reserved.
    pub(super) fn apply_revocations(&mut self) {
        for shop in &mut self.shops {
            let has_revoked_key =
                shop.get_key().is_some_and(|key| self.revoked_keys.contains(&key));
            if has_revoked_key || shop.identity == Identity::Revoked {
                let has_token = shop.token.is_some_and(|token| !token.is_used);
                shop.identity = if has_token { Identity::Pending } else { Identity::Revoked };
            }
        }
    }

    pub(super) fn iter_unused_tokens(&self) -> impl Iterator<Item = EnrollmentToken> {
        self.shops.iter().filter_map(|shop| shop.token).filter(|token| !token.is_used)
    }

    /// Checks the shops against each other, and against the store's policy if it has one.
    pub(super) fn validate(&self, policy: Option<&SignedPolicy>) -> anyhow::Result<()> {
        self.build_roster()?;
        super::labels::encode_table(&self.shops)?;
        let Some(signed) = policy else { return Ok(()) };
        self.check_against_policy(&Policy::parse(signed.version(), signed.get_text()?)?)
    }

    /// Rejects a shop that shares its name or identifier with a hub or a connector.
    pub(super) fn check_against_policy(&self, policy: &Policy) -> anyhow::Result<()> {
        let hubs = policy.hubs().iter().map(|hub| (&hub.name, hub.key));
        let gateways = hubs.chain(policy.connectors().iter().map(|entry| (&entry.name, entry.key)));
        let (names, ids): (BTreeSet<_>, BTreeSet<_>) =
            gateways.map(|(name, key)| (normalize_name(name), key.derive_id())).unzip();
        for shop in &self.shops {
            let attribute = if names.contains(&normalize_name(&shop.name)) {
                "name"
            } else if shop.get_key().is_some_and(|key| ids.contains(&key.derive_id())) {
                "key or key identifier"
            } else {
                continue;
            };
            bail!(GatewayConflict { name: shop.name.clone(), attribute });
        }
        Ok(())
    }
}

impl InventoryShop {
    /// Whether it is the entry that [`Inventory::remove_shop`] leaves.
    pub fn is_removed(&self) -> bool {
        self.identity == Identity::Revoked && self.prefixes.is_empty()
    }

    /// `pending`, `enrolled`, `revoked` or `removed`.
    pub fn get_state_name(&self) -> &'static str {
        match self.identity {
            _ if self.is_removed() => "removed",
            Identity::Pending => "pending",
            Identity::Enrolled(_) => "enrolled",
            Identity::Revoked => "revoked",
        }
    }

    fn iter_fields(&self) -> impl Iterator<Item = (&str, String)> {
        let prefixes = Vec::from_iter(self.prefixes.iter().map(IpNet::to_string)).join(" ");
        let fields = [
            ("enrollment", self.get_state_name().to_owned()),
            ("group", self.group.clone()),
            ("prefixes", prefixes),
            ("key", self.get_key().map(|key| key.to_string()).unwrap_or_default()),
        ];
        let labels = self.labels.iter().map(|(name, value)| (name, value.to_owned()));
        fields.into_iter().filter(|field| !field.1.is_empty()).chain(labels)
    }

    /// The key of an enrolled shop.
    pub fn get_key(&self) -> Option<PublicKey> {
        match self.identity {
            Identity::Enrolled(key) => Some(key),
            Identity::Pending | Identity::Revoked => None,
        }
    }
}

impl From<ShopRecord> for InventoryShop {
    fn from(ShopRecord { name, key, group, prefixes }: ShopRecord) -> Self {
        let identity = Identity::Enrolled(key);
        Self { name, group, prefixes, identity, token: None, labels: Labels::default() }
    }
}
