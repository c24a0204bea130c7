//! The signed form of a policy, which is both stored and sent.
//!
//! | bytes | field |
//! | --- | --- |
//! | 7 | `NGPOLCY` |
//! | 1 | format, 1 or 2 |
//! | 8 | version, big-endian |
//! | any | format 2 only: a length and [`PolicyMetadata`], in postcard. Fields are appended as in a record |
//! | any | the TOML text; in format 2 without its [`Extensions`] |
//! | 64 | Ed25519 signature of all preceding bytes |

use std::fmt;
use std::sync::Arc;

use nestgate_wire::{PolicyVersion, decode_record_body};
use serde::{Deserialize, Serialize};

use crate::extension::{KEYS_SINCE_0_2, KEYS_SINCE_0_3};
use crate::{
    Extensions, KeyChain, Operators, Policy, PolicyError, SigningKey, Stage, VerifyingKey,
};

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
    /// Who pushed the version. Only the audit record proves it.
    pub pushed_by: String,
    /// What signing has cut from the text, and from that of `stage`. Readers get the whole texts.
    pub extensions: [Extensions; 2],
    /// The same for the keys that release 0.2.1 does not know. They are cut first.
    pub newer_extensions: [Extensions; 2],
    /// Who may diagnose a shop.
    pub operators: Operators,
    /// The key of the version's audit record in the store. It is empty in versions of earlier releases.
    pub record_key: String,
}

/// A policy text with its version and signature. Clones share the bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct SignedPolicy {
    version: PolicyVersion,
    metadata: Option<Arc<PolicyMetadata>>,
    text: Text,
    bytes: Arc<[u8]>,
}

#[derive(Clone, PartialEq, Eq)]
enum Text {
    /// The text is in the signed bytes, from this offset.
    Inline(usize),
    /// It has extensions.
    Restored(Arc<str>),
}

impl Text {
    /// Also restores the text of the stage in `metadata`.
    fn restore(bytes: &[u8], offset: usize, metadata: Option<&mut PolicyMetadata>) -> Option<Self> {
        let Some(PolicyMetadata { stage, extensions, newer_extensions, .. }) = metadata else {
            return Some(Self::Inline(offset));
        };
        let [own, staged] = [0, 1].map(|index| [&extensions[index], &newer_extensions[index]]);
        let restore_text = |[older, newer]: [&Extensions; 2], text: &str| {
            newer.restore_text(&older.restore_text(text)?)
        };
        if let Some(stage) = stage {
            stage.text = restore_text(staged, &stage.text)?;
        }
        if own == [&Extensions::default(); 2] {
            return Some(Self::Inline(offset));
        }
        let rest = str::from_utf8(&bytes[offset..bytes.len() - SIGNATURE_BYTES]).ok()?;
        Some(Self::Restored(restore_text(own, rest)?.into()))
    }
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
        mut metadata: Option<PolicyMetadata>,
    ) -> Self {
        let mut text = text.to_owned();
        let format = if metadata.is_some() { METADATA_FORMAT } else { PLAIN_FORMAT };
        let mut bytes = [MAGIC, &[format][..], &version.0.to_be_bytes()].concat();
        if let Some(metadata) = &mut metadata {
            [metadata.newer_extensions, metadata.extensions] = [KEYS_SINCE_0_3, KEYS_SINCE_0_2]
                .map(|keys| {
                    let texts = [Some(&mut text), metadata.stage.as_mut().map(|it| &mut it.text)];
                    texts.map(|it| {
                        it.map(|it| Extensions::cut_from_text(it, &keys)).unwrap_or_default()
                    })
                });
            let record = postcard::to_vec(metadata).and_then(|body| postcard::to_vec(&body));
            bytes.extend(record.expect("every field has a postcard form"));
        }
        let text_offset = bytes.len();
        bytes.extend_from_slice(text.as_bytes());
        bytes.extend_from_slice(key.sign_message(&bytes).as_ref());
        let text = Text::restore(&bytes, text_offset, metadata.as_mut())
            .expect("the extensions are from these texts");
        Self { version, metadata: metadata.map(Arc::new), text, bytes: bytes.into() }
    }

    /// Reads the header of [`as_bytes`](Self::as_bytes). It does not check the signature.
    pub fn from_bytes(bytes: Vec<u8>) -> Result<Self, PolicyError> {
        check_length(bytes.len())?;
        let rest = bytes.strip_prefix(MAGIC).ok_or(PolicyError::Malformed)?;
        let (&format, rest) = rest.split_first().ok_or(PolicyError::Malformed)?;
        let (version, rest) = rest.split_first_chunk().ok_or(PolicyError::Malformed)?;
        let (mut metadata, rest) = match format {
            PLAIN_FORMAT => (None, rest),
            METADATA_FORMAT => {
                let (body, rest) =
                    postcard::take_from_bytes(rest).or(Err(PolicyError::Malformed))?;
                (Some(decode_record_body(body).ok_or(PolicyError::Malformed)?), rest)
            }
            _ => return Err(PolicyError::UnsupportedFormat(format)),
        };
        if rest.len() < SIGNATURE_BYTES {
            return Err(PolicyError::Malformed);
        }
        let version = PolicyVersion(u64::from_be_bytes(*version));
        let text = Text::restore(&bytes, bytes.len() - rest.len(), metadata.as_mut())
            .ok_or(PolicyError::Malformed)?;
        Ok(Self { version, metadata: metadata.map(Arc::new), text, bytes: bytes.into() })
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
        match &self.text {
            Text::Inline(offset) => {
                str::from_utf8(&self.bytes[*offset..self.bytes.len() - SIGNATURE_BYTES])
                    .map_err(|_| PolicyError::Malformed)
            }
            Text::Restored(text) => Ok(text),
        }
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
