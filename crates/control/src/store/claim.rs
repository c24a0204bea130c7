//! Enrollments that the operator has not yet signed into the inventory.
//!
//! The inventory has the public half of each token's key. A device signs its own key with the
//! secret half, and a hub stores that claim. The hub never learns the secret, so it can forge none.

use std::collections::{BTreeMap, HashMap, HashSet};

use nestgate_policy::{Signature, SigningKey, VerifyingKey};
use nestgate_wire::{GatewayId, PublicKey};
use serde::{Deserialize, Serialize};

use super::backend::Precondition;
use super::enrolled_inventory::EnrolledInventory;
use super::{
    CLAIM_PREFIX, ENROLLMENT_KEY, EnrollmentToken, Identity, Inventory, InventoryShop,
    InventoryView, Store, decode_record, encode_record, get_unix_time, hash_to_hex, retry_swap,
};

const CLAIM_LABEL: &[u8] = b"nestgate enrollment claim v1";
/// A claim stays in the store this long after its token's expiry, which allows for wrong clocks.
const CLAIM_RETENTION_SECONDS: u64 = 24 * 3600;
const ANNOUNCEMENT_FORMAT: u8 = 0x80;
/// The most claims that one commit compares. etcd permits 128 comparisons in a transaction.
const MAX_COMPARED_CLAIMS: usize = 64;

/// Verified claims, by their token's public key.
pub(super) type Claims = BTreeMap<[u8; 32], Claim>;

/// A device's key, signed with the key of its token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub(super) token_key: [u8; 32],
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

    /// The first byte differs from a stored record's, so no reader takes the copy for the claim.
    fn encode_announcement(&self) -> anyhow::Result<Vec<u8>> {
        Ok(postcard::to_vec(&(ANNOUNCEMENT_FORMAT, self))?)
    }

    pub(super) fn decode_announcement(record: &[u8]) -> Option<Self> {
        postcard::from_bytes(record.strip_prefix(&[ANNOUNCEMENT_FORMAT])?).ok()
    }

    pub(super) fn is_authentic(&self) -> bool {
        let key = VerifyingKey::from_bytes(self.token_key);
        key.verify_message(&build_message(&self.device_key), self.signature).is_ok()
    }
}

impl Store {
    /// Stores `claim` if its token is valid, and returns its shop. Repeating a claim succeeds.
    /// `reserved_ids` are the identifiers of the hubs and connectors.
    pub(crate) fn record_claim(
        &self,
        view: &mut Option<InventoryView>,
        claim: &Claim,
        reserved_ids: &[GatewayId],
    ) -> anyhow::Result<InventoryShop> {
        anyhow::ensure!(claim.is_authentic(), TokenRefusal::Unknown);
        let mut is_announced = false;
        retry_swap(CLAIM_PREFIX, || {
            let (shop, token) = check_claim(self.update_view(view)?.0, claim, reserved_ids)?;
            if token.is_used && is_announced {
                return Ok(Some(shop));
            }
            // The hub that stored the claim may have failed before its announcement.
            let stored =
                if token.is_used { Some(*claim) } else { self.write_claim(&token, claim)? };
            if let Some(stored) = stored {
                self.backend.write_announcement(&stored.encode_announcement()?)?;
                is_announced = true;
            }
            // Another hub or the operator may intervene, so only the next read shows the outcome.
            Ok(token.is_used.then_some(shop))
        })
    }

    /// Makes every running hub and connector read all claims again. They watch no claim's own key.
    pub(super) fn announce_claims(&self) -> anyhow::Result<()> {
        self.backend.write(ENROLLMENT_KEY, &[])
    }

    /// Writes `claim` unless the store has an authentic claim of `token`. Returns the one that the
    /// store has now, or `None` if another writer has intervened.
    pub(super) fn write_claim(
        &self,
        token: &EnrollmentToken,
        claim: &Claim,
    ) -> anyhow::Result<Option<Claim>> {
        let key = build_key(token);
        let entry = self.backend.read_untrusted(&key)?;
        let existing = entry.as_ref().and_then(|entry| decode_record::<Claim>(&entry.value).ok());
        if existing.is_some_and(|it| it.token_key == token.public_key && it.is_authentic()) {
            return Ok(existing);
        }
        let revision = entry.map(|entry| entry.revision);
        Ok(self.backend.compare_and_swap(&key, revision, &encode_record(claim)?)?.then_some(*claim))
    }

    /// The claims in the store, unverified. They include those of `tokens`.
    pub(super) fn read_claims(&self, tokens: &[EnrollmentToken]) -> anyhow::Result<Vec<Claim>> {
        if tokens.is_empty() {
            return Ok(Vec::new());
        }
        // A hub can fill the prefix beyond the size of one response, which must not stop a gateway.
        let entries = self.backend.read_prefix(CLAIM_PREFIX).or_else(|_| {
            let read_claim = |token| self.backend.read_untrusted(&build_key(token)).transpose();
            tokens.iter().filter_map(read_claim).collect()
        })?;
        Ok(entries.iter().filter_map(|entry| decode_record(&entry.value).ok()).collect())
    }

    /// Returns what must hold for a change from `previous` to `next` to lose no enrollment, or `None`
    /// if a device has used a token that the change removes.
    ///
    /// A hub confirms an enrollment only if it finds the token after it has written the claim and
    /// its announcement. So either the commit or the enrollment fails.
    pub(super) fn read_claim_preconditions(
        &self,
        previous: &Inventory,
        next: &Inventory,
    ) -> anyhow::Result<Option<Vec<Precondition>>> {
        let mut removed: HashMap<_, _> =
            previous.iter_unused_tokens().map(|token| (token.public_key, token)).collect();
        for token in next.iter_unused_tokens() {
            removed.remove(&token.public_key);
        }
        let keys = match removed.len() {
            0 => return Ok(Some(Vec::new())),
            1..=MAX_COMPARED_CLAIMS => removed.values().map(build_key).collect(),
            _ => vec![ENROLLMENT_KEY.to_owned()],
        };
        let read_precondition =
            |key: String| Ok(Precondition { revision: self.backend.read_revision(&key)?, key });
        let preconditions =
            keys.into_iter().map(read_precondition).collect::<anyhow::Result<_>>()?;
        let claims = self.read_claims(&Vec::from_iter(removed.values().copied()))?;
        let is_used =
            claims.iter().any(|it| removed.contains_key(&it.token_key) && it.is_authentic());
        Ok((!is_used).then_some(preconditions))
    }

    /// Call this directly after a commit of the inventory, which includes every earlier claim.
    pub(super) fn delete_old_claims(&self) -> anyhow::Result<()> {
        let end = get_unix_time().as_secs().saturating_sub(CLAIM_RETENTION_SECONDS);
        self.backend.delete_range(CLAIM_PREFIX, &format!("{end:020}"))
    }
}

/// Adds the authentic `candidates` that are for `tokens`, and returns whether one was new. A token's
/// first claim stays.
pub(super) fn add_claims<'a>(
    claims: &mut Claims,
    tokens: impl IntoIterator<Item = EnrollmentToken>,
    candidates: impl IntoIterator<Item = &'a Claim>,
) -> bool {
    let token_keys: HashSet<_> = tokens.into_iter().map(|token| token.public_key).collect();
    let previous_count = claims.len();
    for claim in candidates.into_iter().filter(|claim| token_keys.contains(&claim.token_key)) {
        if !claims.contains_key(&claim.token_key) && claim.is_authentic() {
            claims.insert(claim.token_key, *claim);
        }
    }
    claims.len() > previous_count
}

/// Returns the shop and the token of `claim` if it has enrolled its device, or could do so.
fn check_claim(
    enrolled: &EnrolledInventory,
    claim: &Claim,
    reserved_ids: &[GatewayId],
) -> Result<(InventoryShop, EnrollmentToken), TokenRefusal> {
    let (index, token) = enrolled.find_token(&claim.token_key).ok_or(TokenRefusal::Unknown)?;
    let (shop, key) = (&enrolled.inventory.shops[index], claim.device_key);
    if token.is_used {
        if shop.identity != Identity::Enrolled(key) {
            return Err(TokenRefusal::Used);
        }
    } else if get_unix_time().as_secs() >= token.expires_at {
        return Err(TokenRefusal::Expired);
    } else if !enrolled.is_key_usable(index, key) || reserved_ids.contains(&key.derive_id()) {
        return Err(TokenRefusal::UnusableKey);
    }
    Ok((shop.clone(), token))
}

/// The expiry comes first, so that one range covers the old claims.
fn build_key(token: &EnrollmentToken) -> String {
    format!("{CLAIM_PREFIX}{:020}-{}", token.expires_at, hash_to_hex(&token.public_key))
}

fn build_message(device_key: &PublicKey) -> Vec<u8> {
    [CLAIM_LABEL, &device_key.exchange, &device_key.signing].concat()
}
