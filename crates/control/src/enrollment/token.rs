//! Enrollment tokens: their text form, and how they are issued and redeemed.

use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use nestgate_policy::{HubAddress, Policy, SigningKey, VerifyingKey};
use nestgate_wire::hash_with_label;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

use crate::store::{EnrollmentToken, Identity, Inventory, get_unix_time};

/// Starts the text form, and versions it.
const TEXT_PREFIX: &str = "ngtoken2.";
/// Detects a token that was truncated or mistyped.
const CHECKSUM_BYTES: usize = 4;
/// The most hubs in one token. Each adds about 55 characters.
const MAX_HUBS: usize = 3;

pub(super) type Secret = [u8; 16];

/// Everything that a device needs to enroll. It is a secret until it is used.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    /// Verifies policy signatures. It comes from the operator, so no hub can substitute its own.
    pub policy_key: VerifyingKey,
    pub(super) secret: Secret,
    /// The X25519 key and the addresses of each hub.
    pub(super) hubs: Vec<([u8; 32], Vec<HubAddress>)>,
}

impl Token {
    /// The text form, which `FromStr` reads back.
    pub fn to_text(&self) -> String {
        let mut bytes = postcard::to_vec(self).expect("every field has a postcard form");
        bytes.extend(compute_checksum(&bytes));
        format!("{TEXT_PREFIX}{}", BASE64.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    /// Ignores white space, which mail programs insert into long lines.
    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text: String = text.split_whitespace().collect();
        ensure!(
            !text.starts_with("ngtoken1."),
            "an earlier release issued this token, which would reveal its secret to the hub; issue another with `nestgate shops token`"
        );
        let encoded = text.strip_prefix(TEXT_PREFIX);
        let encoded = encoded.with_context(|| format!("a token starts with {TEXT_PREFIX:?}"))?;
        let bytes = BASE64.decode(encoded).unwrap_or_default();
        bytes
            .split_last_chunk()
            .filter(|(body, checksum)| compute_checksum(body) == **checksum)
            .and_then(|(body, _)| postcard::from_bytes(body).ok())
            .context("the token is truncated or mistyped")
    }
}

/// Issues a token for the shop at `index`, which invalidates its previous token. A revoked shop
/// becomes pending. An enrolled shop keeps its key until the token is used.
pub fn issue_token(
    inventory: &mut Inventory,
    index: usize,
    policy: &Policy,
    policy_key: VerifyingKey,
    lifetime: Duration,
) -> Token {
    let secret: Secret = rand::random();
    let shop = &mut inventory.shops[index];
    let expires_at = get_unix_time().as_secs().saturating_add(lifetime.as_secs());
    let public_key = derive_token_key(&secret).derive_verifying_key().to_bytes();
    shop.token = Some(EnrollmentToken { public_key, expires_at, is_used: false });
    if shop.identity == Identity::Revoked {
        shop.identity = Identity::Pending;
    }
    let hubs = policy.hubs().sample(&mut rand::rng(), MAX_HUBS);
    let hubs = hubs.map(|hub| (hub.key.exchange, hub.addresses.clone())).collect();
    Token { policy_key, secret, hubs }
}

pub(super) fn derive_token_key(secret: &Secret) -> SigningKey {
    SigningKey::from_seed(hash_with_label(b"nestgate token key v2", secret))
}

fn compute_checksum(bytes: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let [a, b, c, d, ..] = hash_with_label(b"nestgate token checksum v1", bytes);
    [a, b, c, d]
}
