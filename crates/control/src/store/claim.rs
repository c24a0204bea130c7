//! Enrollments that the operator has not yet signed into the inventory.
//!
//! The inventory has the public half of each token's key. A device signs its own key with the
//! secret half, and a hub stores that claim. The hub never learns the secret, so it can forge none.

use std::collections::{BTreeMap, HashSet};

use nestgate_policy::{Signature, SigningKey, VerifyingKey};
use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

use super::{
    CLAIM_PREFIX, ENROLLMENT_KEY, EnrollmentToken, Identity, Inventory, InventoryShop, Store,
    decode_record, encode_record, get_unix_time, hash_to_hex, retry_swap,
};

const CLAIM_LABEL: &[u8] = b"nestgate enrollment claim v1";
/// A claim stays in the store this long after its token's expiry, which allows for wrong clocks.
const CLAIM_RETENTION_SECONDS: u64 = 24 * 3600;

/// Verified claims, by their token's public key.
pub(super) type Claims = BTreeMap<[u8; 32], Claim>;

/// A device's key, signed with the key of its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    token_key: [u8; 32],
    pub(crate) device_key: PublicKey,
    signature: Signature,
}

/// Why a token does not enroll a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum TokenRefusal {
    #[error("it is unknown, or was replaced or revoked")]
    Unknown,
    #[error("another device has used it")]
    Used,
    #[error("it has expired")]
    Expired,
    #[error("the device's key is revoked or in use; delete the key file and enroll again")]
    UnusableKey,
}

impl Claim {
    pub(crate) fn new(token_key: &SigningKey, device_key: PublicKey) -> Self {
        let signature = token_key.sign_message(&build_message(&device_key));
        Self { token_key: token_key.derive_verifying_key().to_bytes(), device_key, signature }
    }

    fn is_authentic(&self) -> bool {
        let key = VerifyingKey::from_bytes(self.token_key);
        key.verify_message(&build_message(&self.device_key), self.signature).is_ok()
    }
}

impl Store {
    /// Stores `claim` if its token is valid, and returns its shop. Repeating a claim succeeds.
    pub(crate) fn record_claim(&self, claim: &Claim) -> anyhow::Result<InventoryShop> {
        let shop = retry_swap(CLAIM_PREFIX, || {
            let (shop, token) = self.check_claim(claim)?;
            if token.is_used {
                return Ok(Some(shop));
            }
            // Another hub or the operator may intervene, so only the next read shows the outcome.
            self.write_claim(&token, claim).map(|_| None)
        })?;
        self.announce_claims()?;
        Ok(shop)
    }

    /// Returns the shop and the token of `claim` if it has enrolled its device, or could do so.
    fn check_claim(&self, claim: &Claim) -> anyhow::Result<(InventoryShop, EnrollmentToken)> {
        let mut inventory = self.read_inventory()?;
        let mut shops = inventory.shops.iter().enumerate();
        let (index, token) = shops
            .find_map(|(index, shop)| {
                Some((index, shop.token.filter(|it| it.public_key == claim.token_key)?))
            })
            .filter(|_| claim.is_authentic())
            .ok_or(TokenRefusal::Unknown)?;
        let identity = Identity::Enrolled(claim.device_key);
        if token.is_used {
            anyhow::ensure!(inventory.shops[index].identity == identity, TokenRefusal::Used);
        } else {
            anyhow::ensure!(get_unix_time().as_secs() < token.expires_at, TokenRefusal::Expired);
            inventory.set_identity(index, identity);
            let policy = self.find_policy()?;
            inventory.validate(policy.as_ref()).map_err(|_| TokenRefusal::UnusableKey)?;
        }
        Ok((inventory.shops.swap_remove(index), token))
    }

    /// Makes every running hub and connector read the claims again. They watch no claim's own key.
    pub(super) fn announce_claims(&self) -> anyhow::Result<()> {
        self.backend.write(ENROLLMENT_KEY, &[])
    }

    /// Writes `claim` unless the store has an authentic claim of `token`, and returns whether it did.
    pub(super) fn write_claim(
        &self,
        token: &EnrollmentToken,
        claim: &Claim,
    ) -> anyhow::Result<bool> {
        let key = build_key(token);
        let entry = self.backend.read_untrusted(&key)?;
        let existing = entry.as_ref().and_then(|entry| decode_record::<Claim>(&entry.value).ok());
        if existing.is_some_and(|it| it.token_key == token.public_key && it.is_authentic()) {
            return Ok(false);
        }
        self.backend.compare_and_swap(
            &key,
            entry.map(|entry| entry.revision),
            &encode_record(claim)?,
        )
    }

    /// The claims in the store, unverified. They include those of the unused tokens in `inventory`.
    pub(super) fn read_claims(&self, inventory: &Inventory) -> anyhow::Result<Vec<Claim>> {
        if inventory.iter_unused_tokens().next().is_none() {
            return Ok(Vec::new());
        }
        // A hub can fill the prefix beyond the size of one response, which must not stop a gateway.
        let entries = self.backend.read_prefix(CLAIM_PREFIX).or_else(|_| {
            let read_claim = |token| self.backend.read_untrusted(&build_key(&token)).transpose();
            inventory.iter_unused_tokens().filter_map(read_claim).collect()
        })?;
        Ok(entries.iter().filter_map(|entry| decode_record(&entry.value).ok()).collect())
    }

    /// Call this directly after a commit of the inventory, which includes every earlier claim.
    pub(super) fn delete_old_claims(&self) -> anyhow::Result<()> {
        let end = get_unix_time().as_secs().saturating_sub(CLAIM_RETENTION_SECONDS);
        self.backend.delete_range(CLAIM_PREFIX, &format!("{end:020}"))
    }
}

/// Selects the authentic claims of the unused tokens in `inventory`. Those in `known` stay, even
/// if the store now lacks them or has others.
pub(super) fn merge_claims(inventory: &Inventory, known: &Claims, stored: &[Claim]) -> Claims {
    let open_tokens: HashSet<_> =
        inventory.iter_unused_tokens().map(|token| token.public_key).collect();
    let mut claims = known.clone();
    claims.retain(|token_key, _| open_tokens.contains(token_key));
    for claim in stored.iter().filter(|claim| open_tokens.contains(&claim.token_key)) {
        if !claims.contains_key(&claim.token_key) && claim.is_authentic() {
            claims.insert(claim.token_key, *claim);
        }
    }
    claims
}

/// Enrolls the device of each claim, unless its key is revoked or another shop has it.
pub(super) fn apply_claims(mut inventory: Inventory, claims: &Claims) -> Inventory {
    if claims.is_empty() {
        return inventory;
    }
    let keys = inventory.shops.iter().filter_map(InventoryShop::get_key);
    let mut ids: HashSet<_> = keys.map(|key| key.derive_id()).collect();
    for index in 0..inventory.shops.len() {
        let shop = &inventory.shops[index];
        let Some(token) = shop.token else { continue };
        let Some(&Claim { device_key, .. }) = claims.get(&token.public_key) else { continue };
        let is_free = shop.get_key() == Some(device_key) || ids.insert(device_key.derive_id());
        if is_free && !inventory.revoked_keys.contains(&device_key) {
            inventory.set_identity(index, Identity::Enrolled(device_key));
        }
        inventory.shops[index].token = Some(EnrollmentToken { is_used: true, ..token });
    }
    inventory
}

/// The expiry comes first, so that one range covers the old claims.
fn build_key(token: &EnrollmentToken) -> String {
    format!("{CLAIM_PREFIX}{:020}-{}", token.expires_at, hash_to_hex(&token.public_key))
}

fn build_message(device_key: &PublicKey) -> Vec<u8> {
    [CLAIM_LABEL, &device_key.exchange, &device_key.signing].concat()
}
