//! Policy keys and the signed form of a policy, which is both stored and sent.
//!
//! | bytes | field |
//! | --- | --- |
//! | 7 | `NGPOLCY` |
//! | 1 | format, 1 |
//! | 8 | version, big-endian |
//! | any | the TOML text |
//! | 64 | Ed25519 signature of all preceding bytes |

use std::fmt;
use std::str::FromStr;
use std::sync::Arc;

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use nestgate_wire::{KeyError, PolicyVersion, SecretKey};
use serde::{Deserialize, Serialize};

use crate::{Policy, PolicyError};

/// The largest signed policy: room for about 500 hubs and connectors and 1,000 rules.
pub const MAX_SIGNED_POLICY_BYTES: usize = 256 * 1024;

const MAGIC: &[u8; 7] = b"NGPOLCY";
const FORMAT: u8 = 1;
const HEADER_BYTES: usize = MAGIC.len() + 1 + size_of::<u64>();
const SIGNATURE_BYTES: usize = 64;

/// A policy text with its version and signature. Clones share the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct SignedPolicy {
    version: PolicyVersion,
    bytes: Arc<[u8]>,
}

impl SignedPolicy {
    /// Signs `text` as `version`. It does not validate: [`verify`](Self::verify) does.
    pub fn sign(key: &SigningKey, version: PolicyVersion, text: &str) -> Self {
        let mut bytes = [MAGIC, &[FORMAT][..], &version.0.to_be_bytes(), text.as_bytes()].concat();
        let signature = key.0.derive_signing_key().sign(&bytes);
        bytes.extend_from_slice(signature.as_ref());
        Self { version, bytes: bytes.into() }
    }

    /// Reads the header of [`as_bytes`](Self::as_bytes). It does not check the signature.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, PolicyError> {
        check_length(bytes.len())?;
        let rest = bytes.strip_prefix(MAGIC).ok_or(PolicyError::Malformed)?;
        let (&format, rest) = rest.split_first().ok_or(PolicyError::Malformed)?;
        if format != FORMAT {
            return Err(PolicyError::UnsupportedFormat(format));
        }
        match rest.split_first_chunk() {
            Some((version, rest)) if rest.len() >= SIGNATURE_BYTES => {
                let version = PolicyVersion(u64::from_be_bytes(*version));
                Ok(Self { version, bytes: bytes.into() })
            }
            _ => Err(PolicyError::Malformed),
        }
    }

    /// The version in the header, which is trustworthy only after [`verify`](Self::verify).
    pub fn version(&self) -> PolicyVersion {
        self.version
    }

    /// The encoded form.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The TOML text, which is trustworthy only after [`verify`](Self::verify).
    pub fn get_text(&self) -> Result<&str, PolicyError> {
        let text = &self.bytes[HEADER_BYTES..self.bytes.len() - SIGNATURE_BYTES];
        str::from_utf8(text).map_err(|_| PolicyError::Malformed)
    }

    /// Checks the signature, then parses and validates the text.
    pub fn verify(&self, key: &VerifyingKey) -> Result<Policy, PolicyError> {
        check_length(self.bytes.len())?;
        let (message, signature) = self.bytes.split_at(self.bytes.len() - SIGNATURE_BYTES);
        UnparsedPublicKey::new(&ED25519, key.0)
            .verify(message, signature)
            .map_err(|_| PolicyError::BadSignature)?;
        Policy::parse(self.version, self.get_text()?)
    }
}

impl fmt::Debug for SignedPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SignedPolicy(version {}, {} bytes)", self.version, self.bytes.len())
    }
}

/// The operator's secret key, which signs policies. `Debug` does not print it.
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

    /// Derives the public key.
    pub fn derive_verifying_key(&self) -> VerifyingKey {
        VerifyingKey(self.0.derive_public_key().signing)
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

fn check_length(length: usize) -> Result<(), PolicyError> {
    if length > MAX_SIGNED_POLICY_BYTES { Err(PolicyError::TooLarge(length)) } else { Ok(()) }
}
