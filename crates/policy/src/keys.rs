//! The operator's keys, and the chain of rotations that leads from an old key to the current one.

use std::fmt;
use std::str::FromStr;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use nestgate_wire::{KeyError, PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use crate::PolicyError;

/// The most rotations of one deployment's key. Each adds 154 bytes to every signed policy.
pub const MAX_KEY_ROTATIONS: usize = 200;
/// Starts the message that a rotation signs, which can therefore be no policy.
const ROTATION_LABEL: &[u8] = b"nestgate key rotation v1";

/// An Ed25519 signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

impl AsRef<[u8]> for Signature {
    fn as_ref(&self) -> &[u8] {
        self.0.as_flattened()
    }
}

/// Every rotation of the policy key, oldest first. Signed data includes it, so that a gateway that
/// knows any earlier key can verify the data.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyChain(Vec<Rotation>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Rotation {
    previous: VerifyingKey,
    next: VerifyingKey,
    /// The signature of `next` by `previous`.
    signature: Signature,
}

impl KeyChain {
    /// Appends the replacement of `previous` by `next`.
    pub fn add_rotation(
        &mut self,
        previous: &SigningKey,
        next: VerifyingKey,
    ) -> Result<(), PolicyError> {
        if self.0.len() >= MAX_KEY_ROTATIONS {
            return Err(PolicyError::TooManyRotations);
        }
        let signature = previous.sign_message(&[ROTATION_LABEL, &next.0].concat());
        self.0.push(Rotation { previous: previous.derive_verifying_key(), next, signature });
        Ok(())
    }

    /// The last key that valid rotations lead to from `trusted_key`. It is never an earlier key.
    pub fn find_signer(&self, trusted_key: VerifyingKey) -> VerifyingKey {
        self.0.iter().take(MAX_KEY_ROTATIONS).fold(trusted_key, |key, rotation| {
            let message = [ROTATION_LABEL, &rotation.next.0].concat();
            let is_valid = rotation.previous == key
                && key.verify_message(&message, rotation.signature).is_ok();
            if is_valid { rotation.next } else { key }
        })
    }

    /// The keys that were replaced, oldest first.
    pub fn list_retired_keys(&self) -> Vec<VerifyingKey> {
        self.0.iter().map(|rotation| rotation.previous).collect()
    }
}

/// The operator's secret key, which signs policies and the inventory. `Debug` does not print it.
#[derive(Clone, Debug)]
pub struct SigningKey(SecretKey);

impl SigningKey {
    /// Wraps 32 uniformly random bytes.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SecretKey::from_seed(seed))
    }

    /// The seed in base64, for the key file. `FromStr` reads it back.
    pub fn to_base64(&self) -> String {
        self.0.to_base64()
    }

    /// Signs `message`, which must start with a label that no other kind of message has.
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        let mut signature = Signature([[0; 32]; 2]);
        signature
            .0
            .as_flattened_mut()
            .copy_from_slice(self.0.derive_signing_key().sign(message).as_ref());
        signature
    }

    /// Derives the public key.
    pub fn derive_verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.derive_public_key().signing)
    }

    /// Derives the public key together with the one that secrets are encrypted to.
    pub fn derive_public_key(&self) -> PublicKey {
        self.0.derive_public_key()
    }

    /// Derives the X25519 key that decrypts those secrets.
    pub fn derive_exchange_key(&self) -> [u8; 32] {
        self.0.derive_exchange_key()
    }
}

impl From<SecretKey> for SigningKey {
    fn from(key: SecretKey) -> Self {
        Self(key)
    }
}

impl FromStr for SigningKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        text.parse().map(Self)
    }
}

/// The public key that verifies policies. Its text form is 32 bytes in base64.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VerifyingKey([u8; 32]);

impl VerifyingKey {
    /// Wraps an Ed25519 public key.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The Ed25519 public key.
    pub fn to_bytes(self) -> [u8; 32] {
        self.0
    }

    /// Checks that this key's secret half signed `message`.
    pub fn verify_message(
        &self,
        message: &[u8],
        signature: impl AsRef<[u8]>,
    ) -> Result<(), PolicyError> {
        UnparsedPublicKey::new(&ED25519, self.0)
            .verify(message, signature.as_ref())
            .map_err(|_| PolicyError::BadSignature)
    }
}

impl FromStr for VerifyingKey {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let bytes = BASE64.decode(text.trim()).ok().and_then(|bytes| bytes.try_into().ok());
        bytes.map(Self).ok_or("expected a policy key of 32 bytes in base64")
    }
}

impl TryFrom<String> for VerifyingKey {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<VerifyingKey> for String {
    fn from(key: VerifyingKey) -> Self {
        key.to_string()
    }
}

impl fmt::Display for VerifyingKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&BASE64.encode(self.0))
    }
}
