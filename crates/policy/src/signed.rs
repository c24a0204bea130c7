//! The signed form of a policy, which is both stored and sent.
//!
//! | bytes | field |
//! | --- | --- |
//! | 7 | `NGPOLCY` |
//! | 1 | format, 1 or 2 |
//! | 8 | version, big-endian |
//! | any | format 2 only: a length and [`PolicyMetadata`], in postcard. Fields are appended as in a record |
//! | any | the TOML text |
//! | 64 | Ed25519 signature of all preceding bytes |

use std::fmt;
use std::sync::Arc;

use nestgate_wire::{PolicyVersion, decode_record_body};
use serde::{Deserialize, Serialize};

use crate::{KeyChain, Policy, PolicyError, SigningKey, Stage, VerifyingKey};

/// The largest signed policy: room for about 500 hubs and connectors and 1,000 rules.
pub const MAX_SIGNED_POLICY_BYTES: usize = 256 * 1024;

const MAGIC: &[u8; 7] = b"NGPOLCY";
const PLAIN_FORMAT: u8 = 1;
const METADATA_FORMAT: u8 = 2;
const SIGNATURE_BYTES: usize = 64;

/// What a push signs besides the text.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyMetadata {
    /// Leads from each earlier policy key to the one that signed this version.
    pub key_chain: KeyChain,
    /// The time of the push by the operator's clock, in seconds since the Unix epoch.
    pub pushed_at: u64,
    /// What `nestgate policy history` says about the version.
    pub description: String,
    /// Another text that some shops use instead.
    pub stage: Option<Stage>,
    /// Who pushed the version, by their own account. It is empty in versions of earlier releases.
    pub pushed_by: String,
}

/// A policy text with its version and signature. Clones share the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct SignedPolicy {
    version: PolicyVersion,
    metadata: Option<Arc<PolicyMetadata>>,
    text_offset: usize,
    bytes: Arc<[u8]>,
}

impl SignedPolicy {
    /// Signs `text` as `version`. It does not validate: [`verify`](Self::verify) does.
    pub fn sign(key: &SigningKey, version: PolicyVersion, text: &str) -> Self {
        Self::sign_with_metadata(key, version, text, None)
    }

    /// Like [`sign`](Self::sign). With `metadata`, the result has format 2.
    pub fn sign_with_metadata(
        key: &SigningKey,
        version: PolicyVersion,
        text: &str,
        metadata: Option<PolicyMetadata>,
    ) -> Self {
        let format = if metadata.is_some() { METADATA_FORMAT } else { PLAIN_FORMAT };
        let mut bytes = [MAGIC, &[format][..], &version.0.to_be_bytes()].concat();
        if let Some(metadata) = &metadata {
            let record = postcard::to_vec(metadata).and_then(|body| postcard::to_vec(&body));
            bytes.extend(record.expect("every field has a postcard form"));
        }
        let text_offset = bytes.len();
        bytes.extend_from_slice(text.as_bytes());
        bytes.extend_from_slice(key.sign_message(&bytes).as_ref());
        Self { version, metadata: metadata.map(Arc::new), text_offset, bytes: bytes.into() }
    }

    /// Reads the header of [`as_bytes`](Self::as_bytes). It does not check the signature.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, PolicyError> {
        check_length(bytes.len())?;
        let rest = bytes.strip_prefix(MAGIC).ok_or(PolicyError::Malformed)?;
        let (&format, rest) = rest.split_first().ok_or(PolicyError::Malformed)?;
        let (version, rest) = rest.split_first_chunk().ok_or(PolicyError::Malformed)?;
        let (metadata, rest) = match format {
            PLAIN_FORMAT => (None, rest),
            METADATA_FORMAT => {
                let (body, rest) =
                    postcard::take_from_bytes(rest).or(Err(PolicyError::Malformed))?;
                (Some(Arc::new(decode_record_body(body).ok_or(PolicyError::Malformed)?)), rest)
            }
            _ => return Err(PolicyError::UnsupportedFormat(format)),
        };
        if rest.len() < SIGNATURE_BYTES {
            return Err(PolicyError::Malformed);
        }
        let version = PolicyVersion(u64::from_be_bytes(*version));
        Ok(Self { version, metadata, text_offset: bytes.len() - rest.len(), bytes: bytes.into() })
    }

    /// The metadata of format 2, which is trustworthy only after [`verify`](Self::verify).
    pub fn get_metadata(&self) -> Option<&PolicyMetadata> {
        self.metadata.as_deref()
    }

    /// The key whose signature [`verify`](Self::verify) requires: `key`, or its last successor.
    pub fn find_signer(&self, key: &VerifyingKey) -> VerifyingKey {
        self.get_metadata().map_or(*key, |metadata| metadata.key_chain.find_signer(*key))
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
        let text = &self.bytes[self.text_offset..self.bytes.len() - SIGNATURE_BYTES];
        str::from_utf8(text).map_err(|_| PolicyError::Malformed)
    }

    /// Checks the signature, then parses and validates the text.
    pub fn verify(&self, key: &VerifyingKey) -> Result<Policy, PolicyError> {
        check_length(self.bytes.len())?;
        let (message, signature) = self.bytes.split_at(self.bytes.len() - SIGNATURE_BYTES);
        self.find_signer(key).verify_message(message, signature)?;
        let policy = Policy::parse(self.version, self.get_text()?)?;
        match self.get_metadata().and_then(|metadata| metadata.stage.as_ref()) {
            Some(stage) => policy.with_stage(stage),
            None => Ok(policy),
        }
    }
}

impl fmt::Debug for SignedPolicy {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "SignedPolicy(version {}, {} bytes)", self.version, self.bytes.len())
    }
}

fn check_length(length: usize) -> Result<(), PolicyError> {
    if length > MAX_SIGNED_POLICY_BYTES { Err(PolicyError::TooLarge(length)) } else { Ok(()) }
}
