//! The enrolled shops, indexed by identifier and by LAN address.

use std::net::IpAddr;

use ipnet::IpNet;
use nestgate_wire::{GatewayId, PublicKey};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use crate::shop_ranges::summarize_prefixes;
use crate::{lowercase_name, validate_name};

/// The most shops in one deployment: twice the planned growth to 10,000.
pub const MAX_SHOPS: usize = 20_000;
/// The most LAN prefixes of one shop.
pub const MAX_PREFIXES_PER_SHOP: usize = 16;

/// An enrolled shop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShopRecord {
    /// Its name, unique among all gateways.
    pub name: String,
    /// Its identity.
    pub key: PublicKey,
    /// The group that policies select it by.
    pub group: String,
    /// The LAN addresses that it may use.
    pub prefixes: Vec<IpNet>,
}

/// Orders the signed inventories. The default stands for an unknown one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InventoryVersion {
    /// How often the policy key had been replaced.
    pub rotation_count: u32,
    /// The sequence number of the signature, which is at least its Unix time in milliseconds.
    pub sequence: u64,
}

impl InventoryVersion {
    /// A retired key may be a stolen one, so its sequence numbers do not bind the next key. A new
    /// store has fewer rotations than the one that it replaces, but a later time.
    pub fn is_older_than(self, other: Self) -> bool {
        self.sequence < other.sequence && self.rotation_count <= other.rotation_count
    }
}

/// Shops with unique names and identifiers, and disjoint prefixes.
#[derive(Clone, Debug, Default)]
pub struct Roster {
    /// That of the inventory which the shops are from.
    pub version: InventoryVersion,
    shops: Vec<ShopRecord>,
    /// In the order of `shops`. Deriving one takes a cryptographic hash.
    ids: Vec<GatewayId>,
    indexes_by_id: FxHashMap<GatewayId, usize>,
    /// Every prefix with its shop's index, sorted by address.
    prefixes: Vec<(IpNet, usize)>,
    ranges: Vec<IpNet>,
    inventory_prefixes: Vec<IpNet>,
}

impl Roster {
    /// Validates and indexes `shops`.
    pub fn new(shops: Vec<ShopRecord>) -> Result<Self, RosterError> {
        let prefixes = Self::index_prefixes(
            shops.iter().map(|shop| (shop.name.as_str(), shop.group.as_str(), &shop.prefixes[..])),
        )?;
        let ids = Vec::from_iter(shops.iter().map(|shop| shop.key.derive_id()));
        let mut indexes_by_id = FxHashMap::default();
        for (index, shop) in shops.iter().enumerate() {
            if let Some(other) = indexes_by_id.insert(ids[index], index) {
                let message = format!("has the key or key identifier of {:?}", shops[other].name);
                let name = shop.name.clone();
                return Err(RosterError { index, other_index: Some(other), name, message });
            }
        }
        let ranges =
            summarize_prefixes(&Vec::from_iter(prefixes.iter().map(|(prefix, _)| *prefix)));
        Ok(Self { shops, ids, indexes_by_id, prefixes, ranges, ..Self::default() })
    }

    /// Replaces the ranges by ones that cover `prefixes`, which can include shops that have no key.
    #[must_use]
    pub fn with_ranges(self, prefixes: &[IpNet]) -> Self {
        Self { ranges: summarize_prefixes(prefixes), ..self }
    }

    /// Adds the prefixes of the whole inventory, which includes pending and revoked shops.
    #[must_use]
    pub fn with_inventory_prefixes(self, prefixes: &Vec<IpNet>) -> Self {
        Self { inventory_prefixes: IpNet::aggregate(prefixes), ..self }
    }

    /// The argument of [`with_inventory_prefixes`](Self::with_inventory_prefixes), aggregated.
    pub fn get_inventory_prefixes(&self) -> &[IpNet] {
        &self.inventory_prefixes
    }

    /// Validates the name, group and prefixes of shops that may have no key yet, and returns every
    /// prefix with its shop's index, sorted by address.
    pub fn index_prefixes<'a>(
        shops: impl Iterator<Item = (&'a str, &'a str, &'a [IpNet])>,
    ) -> Result<Vec<(IpNet, usize)>, RosterError> {
        let mut names = Vec::new();
        let mut normalized_names = FxHashSet::default();
        let mut sorted = Vec::new();
        for (index, (name, group, prefixes)) in shops.enumerate() {
            let create_error =
                |message| RosterError { index, other_index: None, name: name.to_owned(), message };
            validate_name(name).map_err(create_error)?;
            validate_name(group).map_err(|cause| create_error(format!("group: {cause}")))?;
            if index >= MAX_SHOPS {
                return Err(create_error(format!("exceeds the limit of {MAX_SHOPS} shops")));
            }
            if prefixes.len() > MAX_PREFIXES_PER_SHOP {
                return Err(create_error(format!("has over {MAX_PREFIXES_PER_SHOP} prefixes")));
            }
            if !normalized_names.insert(lowercase_name(name)) {
                return Err(create_error("another shop has this name".to_owned()));
            }
            names.push(name);
            sorted.extend(prefixes.iter().map(|prefix| (prefix.trunc(), index)));
        }
        sorted.sort_unstable_by_key(|(prefix, _)| (prefix.network(), prefix.prefix_len()));
        // Prefixes nest or are disjoint, so in this order any overlap shows between neighbours.
        let Some(pair) = sorted.windows(2).find(|pair| pair[0].0.contains(&pair[1].0)) else {
            return Ok(sorted);
        };
        let mut pair = [pair[0], pair[1]];
        pair.sort_by_key(|(_, index)| *index);
        let [(other_prefix, other), (prefix, index)] = pair;
        let message = format!("prefix {prefix} overlaps {other_prefix} of {:?}", names[other]);
        Err(RosterError { index, other_index: Some(other), name: names[index].to_owned(), message })
    }

    /// The shop with this identifier. The caller compares the whole key to authenticate a peer.
    pub fn get(&self, id: GatewayId) -> Option<&ShopRecord> {
        self.indexes_by_id.get(&id).map(|index| &self.shops[*index])
    }

    /// The shop whose prefixes contain `address`.
    pub fn find_by_address(&self, address: IpAddr) -> Option<&ShopRecord> {
        self.find_index(address).map(|index| &self.shops[index])
    }

    /// The identifier of the shop whose prefixes contain `address`.
    pub fn find_id_by_address(&self, address: IpAddr) -> Option<GatewayId> {
        self.find_index(address).map(|index| self.ids[index])
    }

    fn find_index(&self, address: IpAddr) -> Option<usize> {
        let address = address.to_canonical();
        let end = self.prefixes.partition_point(|(prefix, _)| prefix.network() <= address);
        let (prefix, index) = self.prefixes[..end].last()?;
        prefix.contains(&address).then_some(*index)
    }

    /// Whether `address` belongs to a shop of the inventory, which may be pending or revoked.
    pub fn is_inventory_address(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        let end = self.inventory_prefixes.partition_point(|prefix| prefix.network() <= address);
        self.inventory_prefixes[..end].last().is_some_and(|prefix| prefix.contains(&address))
    }

    /// At most 16 prefixes that cover those of all shops.
    pub fn get_ranges(&self) -> &[IpNet] {
        &self.ranges
    }

    /// The shops, in the order given to [`new`](Self::new).
    pub fn iter(&self) -> std::slice::Iter<'_, ShopRecord> {
        self.shops.iter()
    }
}

/// A shop that is invalid, or conflicts with an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("shop {name:?}: {message}")]
pub struct RosterError {
    /// The shop's index in the input.
    pub index: usize,
    /// The index of the earlier shop, if its key or a prefix conflicts.
    pub other_index: Option<usize>,
    /// The shop's name.
    pub name: String,
    /// The cause.
    pub message: String,
}
