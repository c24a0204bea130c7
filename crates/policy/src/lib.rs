//! The policy document, classification, signatures and version rules.
//!
//! An operator writes a [`PolicyDocument`] in TOML. A push numbers and signs it as a
//! [`SignedPolicy`]. Each gateway passes what it receives to a [`VersionTracker`], which says when
//! a [`Policy`] comes into force. Shops are listed separately, in the [`Roster`].

mod access;
mod address;
mod breakout;
mod classify;
mod document;
mod extension;
mod keys;
mod local_access;
mod operators;
mod roster;
mod rule_index;
mod selector;
mod shop_ranges;
mod signed;
mod stage;
mod syntax;
mod tracker;
mod uplink;
mod validate;

pub use access::{AccessRule, Action, Remote, Segment, ShopLan, hash_group};
pub use address::{HubAddress, is_local_ip};
pub use breakout::BreakoutRule;
pub use classify::{Decision, Denial, FlowDescriptor, Policy, matches_group};
pub use document::{
    ConnectorEntry, DEFAULT_METRICS_PORT, FIRST_USER_PORT, HubEntry, LinkRule, Opener,
    POLICY_SCHEMA, PolicyDocument, Rule, Service, SiteRule,
};
pub use extension::Extensions;
pub use keys::{KeyChain, MAX_KEY_ROTATIONS, Signature, SigningKey, VerifyingKey};
pub use local_access::LocalRule;
pub use operators::{FIRST_ADMINISTRATOR, OperatorEntry, OperatorRole, Operators};
pub use roster::{
    InventoryVersion, MAX_PREFIXES_PER_SHOP, MAX_SHOPS, Roster, RosterError, ShopRecord,
};
pub use shop_ranges::summarize_prefixes;
pub use signed::{MAX_SIGNED_POLICY_BYTES, PolicyMetadata, SignedPolicy};
pub use stage::{CanarySet, Stage};
pub use syntax::{
    DocumentError, HostRange, PortRange, Protocol, deserialize_prefixes, find_name_index,
    is_same_name, lowercase_name, normalize_name, parse_prefix, parse_toml, validate_name,
};
pub use tracker::{VersionAction, VersionTracker};
pub use uplink::{
    MonthlyBudget, UplinkConfig, UplinkEntry, UplinkOverrides, validate_interface_name,
    validate_uplinks,
};
pub use validate::{MAX_CONNECTOR_SITES, MAX_WORKERS, validate_hub};

/// Why a policy is rejected.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PolicyError {
    /// The TOML text is invalid.
    #[error(transparent)]
    Document(#[from] DocumentError),
    /// The signed policy exceeds [`MAX_SIGNED_POLICY_BYTES`].
    #[error("the signed policy has {0} bytes; the limit is {MAX_SIGNED_POLICY_BYTES}")]
    TooLarge(usize),
    /// The bytes are not a signed policy.
    #[error("the data is not a signed policy")]
    Malformed,
    /// Another release wrote the signed policy.
    #[error("the signed policy has format {0}, which this release cannot read")]
    UnsupportedFormat(u8),
    /// The content was altered, or another key signed it.
    #[error("the signature does not match the policy key")]
    BadSignature,
    /// The key chain is full.
    #[error("the policy key was already rotated {MAX_KEY_ROTATIONS} times, which is the limit")]
    TooManyRotations,
    /// Hubs and connectors serve all shops, so their entries cannot differ between shops.
    #[error("a staged policy cannot change [[hub]] or [[connector]] entries; push those first")]
    StagedGateways,
}
