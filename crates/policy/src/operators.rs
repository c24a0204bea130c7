//! The operators of a deployment, with their keys and roles.

use std::fmt;

use nestgate_wire::PublicKey;
use serde::{Deserialize, Serialize};

/// The name of the administrator that a deployment has before any other operator is added.
pub const FIRST_ADMINISTRATOR: &str = "admin";

/// What an operator may do. Each role includes the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OperatorRole {
    /// Reads the status, the policy, the inventory and the audit trail.
    Viewer,
    /// Diagnoses shops, and issues tokens for pending ones.
    Helpdesk,
    /// Holds the policy key.
    Administrator,
}

impl fmt::Display for OperatorRole {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// One key of an operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperatorEntry {
    /// The operator's name, which no other operator ever has.
    pub name: String,
    /// The public half of the operator's own key.
    pub key: PublicKey,
    /// `None` once the key is removed. The entry remains, and attributes its earlier signatures.
    pub role: Option<OperatorRole>,
    /// Increases with each change of `role`, and is at least its Unix time in milliseconds.
    pub changed_at: u64,
    /// For an administrator, the secret policy key, encrypted to `key`.
    pub sealed_key: Vec<u8>,
}

/// Every key that an operator has had, oldest first. While it is empty, the policy key is the own key
/// of [`FIRST_ADMINISTRATOR`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Operators(pub Vec<OperatorEntry>);

impl Operators {
    /// The entry with `key`, even if that is removed.
    pub fn find_entry(&self, key: &PublicKey) -> Option<&OperatorEntry> {
        self.0.iter().find(|entry| entry.key == *key)
    }

    /// Whether any current operator has exactly `role`.
    pub fn has_role(&self, role: OperatorRole) -> bool {
        self.0.iter().any(|entry| entry.role == Some(role))
    }

    /// The name of the operator with `key`, or why that key does not have `required_role`.
    pub fn check_role(&self, key: &PublicKey, required_role: OperatorRole) -> Result<&str, String> {
        let OperatorEntry { name, role, .. } =
            self.find_entry(key).ok_or_else(|| format!("no operator has the key {key}"))?;
        match role {
            None => Err(format!("this key of the operator {name:?} was removed")),
            Some(role) if *role < required_role => Err(format!(
                "the operator {name:?} has the role {role}, and this command needs {required_role}"
            )),
            Some(_) => Ok(name),
        }
    }

    /// Adds the changes of another branch. A removal is final, and otherwise the later role counts.
    pub fn merge_branch(&mut self, other: &Self) {
        let get_order = |entry: &OperatorEntry| (entry.role.is_none(), entry.changed_at);
        for entry in &other.0 {
            match self.0.iter_mut().find(|own| own.key == entry.key) {
                Some(own) if get_order(entry) > get_order(own) => own.clone_from(entry),
                Some(_) => {}
                None => self.0.push(entry.clone()),
            }
        }
    }
}
