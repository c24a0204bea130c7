//! The signed inventory with its claims applied, indexed so that one more claim costs no pass over it.

use std::collections::{HashMap, HashSet};

use nestgate_policy::{InventoryVersion, Roster, RosterError};
use nestgate_wire::{GatewayId, PublicKey};

use super::claim::Claims;
use super::{EnrollmentToken, Identity, Inventory, InventoryShop};

pub(super) struct EnrolledInventory {
    pub(super) inventory: Inventory,
    pub(super) version: InventoryVersion,
    /// The index of each token's shop, by the token's public key.
    indexes_by_token: HashMap<[u8; 32], usize>,
    /// The identifiers of the signed keys and of the claimed ones.
    used_ids: HashSet<GatewayId>,
}

impl EnrolledInventory {
    /// Applies `claims` in the order of their shops, so that every gateway resolves a conflict alike.
    pub(super) fn new(inventory: Inventory, claims: &Claims) -> Self {
        let shops = inventory.shops.iter().enumerate();
        let tokens: Vec<_> =
            shops.filter_map(|(index, shop)| Some((shop.token?.public_key, index))).collect();
        let keys = inventory.shops.iter().filter_map(InventoryShop::get_key);
        let used_ids = keys.map(|key| key.derive_id()).collect();
        let mut enrolled = Self {
            inventory,
            version: InventoryVersion::default(),
            indexes_by_token: tokens.iter().copied().collect(),
            used_ids,
        };
        for (token_key, index) in tokens {
            let is_unused = enrolled.inventory.shops[index].token.is_some_and(|it| !it.is_used);
            if let Some(claim) = claims.get(&token_key).filter(|_| is_unused) {
                enrolled.apply_claim(index, claim.device_key);
            }
        }
        enrolled
    }

    pub(super) fn build_roster(&self) -> Result<Roster, RosterError> {
        let mut roster = match self.inventory.disputes.is_empty() {
            true => self.inventory.build_roster()?,
            false => self.inventory.clone().suspend_disputed_shops().build_roster()?,
        };
        roster.version = self.version;
        Ok(roster)
    }

    /// The token with the public key `token_key`, and the index of its shop.
    pub(super) fn find_token(&self, token_key: &[u8; 32]) -> Option<(usize, EnrollmentToken)> {
        let index = *self.indexes_by_token.get(token_key)?;
        Some((index, self.inventory.shops[index].token?))
    }

    /// Whether `key` is neither revoked nor in use by a shop other than the one at `index`.
    pub(super) fn is_key_usable(&self, index: usize, key: PublicKey) -> bool {
        !self.inventory.revoked_keys.contains(&key)
            && (self.inventory.shops[index].get_key() == Some(key)
                || !self.used_ids.contains(&key.derive_id()))
    }

    /// Marks the token of the shop at `index` as used, and enrolls `key` if it is usable.
    pub(super) fn apply_claim(&mut self, index: usize, key: PublicKey) {
        if self.is_key_usable(index, key) {
            self.inventory.set_identity(index, Identity::Enrolled(key));
        }
        self.used_ids.insert(key.derive_id());
        if let Some(token) = &mut self.inventory.shops[index].token {
            token.is_used = true;
        }
    }
}
