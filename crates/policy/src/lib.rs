//! The policy document, classification, signatures and version rules.

/// A validated policy.
#[derive(Clone, Debug)]
pub struct Policy;
/// The enrolled shops.
#[derive(Clone, Debug)]
pub struct Roster;
/// A signed policy.
#[derive(Clone, Debug)]
pub struct SignedPolicy;
/// A hub.
#[derive(Clone, Debug)]
pub struct HubEntry;
/// Verifies policy signatures.
#[derive(Clone, Debug)]
pub struct VerifyingKey;
