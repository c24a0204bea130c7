//! A gateway's identity: one seed that yields an X25519 key for Noise and an Ed25519 key for TLS.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::digest;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::GatewayId;
use crate::noise::compute_public_key;

/// The text of a key is malformed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a key of {expected_length} bytes in base64")]
pub struct KeyError {
    expected_length: usize,
}

/// The secret seed of a gateway. `Debug` does not print it.
#[derive(Clone)]
pub struct SecretKey([u8; 32]);

impl SecretKey {
    /// Wraps 32 uniformly random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed)
    }

    /// The seed in base64, for the key file. `FromStr` reads it back.
    pub fn to_base64(&self) -> String {
        BASE64.encode(self.0)
    }

    /// Derives the X25519 private key.
    pub fn derive_exchange_key(&self) -> [u8; 32] {
        hash_with_label(b"nestgate x25519 v1", &self.0)
    }

    /// Derives the Ed25519 key pair.
    pub fn derive_signing_key(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&hash_with_label(b"nestgate ed25519 v1", &self.0))
            .expect("every 32-byte string is an Ed25519 seed")
    }

    /// Derives both public keys.
    pub fn derive_public_key(&self) -> PublicKey {
        let exchange = compute_public_key(&self.derive_exchange_key());
        let mut key = PublicKey { exchange, signing: [0; 32] };
        key.signing.copy_from_slice(self.derive_signing_key().public_key().as_ref());
        key
    }
}

impl FromStr for SecretKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        decode_key(text).map(Self)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKey(..)")
    }
}

/// The public identity of a gateway. Its text form is 64 bytes in base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey {
    /// The X25519 key of the outer handshake.
    pub exchange: [u8; 32],
    /// The Ed25519 key of the inner handshake.
    pub signing: [u8; 32],
}

impl PublicKey {
    /// Derives the gateway's identifier.
    pub fn derive_id(&self) -> GatewayId {
        GatewayId::from_exchange_key(&self.exchange)
    }
}

impl GatewayId {
    /// Derives the identifier that belongs to an X25519 public key.
    pub fn from_exchange_key(exchange_key: &[u8; 32]) -> Self {
        let [a, b, c, d, ..] = hash_with_label(b"nestgate id v1", exchange_key);
        Self(u32::from_be_bytes([a, b, c, d]))
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let bytes: [u8; 64] = decode_key(text)?;
        let (halves, _) = bytes.as_chunks::<32>();
        Ok(Self { exchange: halves[0], signing: halves[1] })
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&BASE64.encode([self.exchange, self.signing].concat()))
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

/// SHA-256 of `label` followed by `input`.
pub fn hash_with_label(label: &[u8], input: &[u8]) -> [u8; 32] {
    let mut context = digest::Context::new(&digest::SHA256);
    context.update(label);
    context.update(input);
    let mut hash = [0; 32];
    hash.copy_from_slice(context.finish().as_ref());
    hash
}

fn decode_key<const LENGTH: usize>(text: &str) -> Result<[u8; LENGTH], KeyError> {
    let bytes = BASE64.decode(text.trim()).ok().and_then(|bytes| bytes.try_into().ok());
    bytes.ok_or(KeyError { expected_length: LENGTH })
}
