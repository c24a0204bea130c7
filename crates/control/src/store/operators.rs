//! Adds and removes operators, and finds out who holds a key.
//!
//! Only the policy key signs a policy or an inventory, so gateways need no list to refuse those of a
//! viewer or a helpdesk operator. Once a deployment has a list, that key is in no file: each commit has
//! it encrypted to every administrator's own key, and an administrator's removal replaces it.

use anyhow::{Context, bail, ensure};
use nestgate_policy::{
    FIRST_ADMINISTRATOR, OperatorEntry, OperatorRole, Operators, SigningKey, is_same_name,
    validate_name,
};
use nestgate_wire::{PolicyVersion, PublicKey, create_noise_builder};

use super::audit::{Change, describe_capture, describe_renewal};
use super::verified_inventory::VerifiedInventory;
use super::{Assignments, PushOptions, Store, get_unix_time};
use crate::config::generate_seed;

/// The most keys, removed ones included. Each adds its name and 76 bytes to every policy version, and an
/// administrator's 92 more.
const MAX_OPERATOR_KEYS: usize = 1000;
const SEALING_PATTERN: &str = "Noise_N_25519_AESGCM_SHA256";
const SEALING_LABEL: &[u8] = b"nestgate sealed policy key v1";
/// Above the length of a sealed key.
const SEALING_BUFFER_BYTES: usize = 128;
pub(super) const RENEWAL_ACTION: &str = "renew-credentials";
const ROTATION_DESCRIPTION: &str = "rotated the key";
const OPERATORS_DESCRIPTION: &str = "changed the operators";

/// The operator who holds a key.
pub struct Actor {
    /// The operator's name.
    pub name: String,
    /// The secret policy key, which only an administrator has.
    pub policy_key: Option<SigningKey>,
}

/// What a commit does besides changing shops.
#[derive(Clone, Copy)]
pub(super) enum Amendment<'a> {
    /// Nothing. The commit is omitted if no shop changes either.
    None,
    /// Nothing, but the commit takes place.
    Forced,
    /// Replaces the policy key, and the administrator's own key by this one.
    Rotation(&'a SigningKey),
    /// Adds an operator, or changes the role of one.
    SetOperator {
        name: &'a str,
        key: PublicKey,
        role: OperatorRole,
    },
    RemoveOperator(&'a str),
    /// Records an action whose effect is outside the store.
    Event(&'static str, &'a Change),
}

impl Store {
    /// The operators, with the removed keys. It is empty until the first is added.
    pub fn read_operators(&self) -> anyhow::Result<Operators> {
        self.select_operators(&self.read_inventory_state()?.verified)
    }

    /// Fails unless `key` is that of an operator with at least `required_role`.
    pub fn identify_operator(
        &self,
        key: &SigningKey,
        required_role: OperatorRole,
    ) -> anyhow::Result<Actor> {
        let verified = self.read_inventory_state()?.verified;
        Actor::identify(key, required_role, &verified, &self.select_operators(&verified)?)
    }

    /// Retires the policy key, and replaces the administrator's own `key` by `next_key`. Before the first
    /// operator is added, those are the same. [`publish_rotation`](Self::publish_rotation) must follow.
    pub fn rotate_key(&self, key: &SigningKey, next_key: &SigningKey) -> anyhow::Result<()> {
        self.amend_inventory(key, Amendment::Rotation(next_key))
    }

    /// Pushes the current text again, from which shops learn the new policy key.
    pub fn publish_rotation(&self, key: &SigningKey) -> anyhow::Result<PolicyVersion> {
        self.repeat_push(key, ROTATION_DESCRIPTION)
    }

    /// Pushes the current text again, from which shops learn the current operators.
    pub fn publish_operators(&self, key: &SigningKey) -> anyhow::Result<PolicyVersion> {
        self.repeat_push(key, OPERATORS_DESCRIPTION)
    }

    /// Adds the operator with `name` and `operator_key`, or changes the role of that one.
    /// [`publish_operators`](Self::publish_operators) must follow.
    pub fn set_operator(
        &self,
        key: &SigningKey,
        name: &str,
        operator_key: PublicKey,
        role: OperatorRole,
    ) -> anyhow::Result<()> {
        if role == OperatorRole::Helpdesk {
            self.check_request_support()?;
        }
        self.amend_inventory(key, Amendment::SetOperator { name, key: operator_key, role })
    }

    /// Removes an operator, unless that is done. An administrator's removal replaces the policy key.
    /// [`publish_operators`](Self::publish_operators) must follow.
    pub fn remove_operator(&self, key: &SigningKey, name: &str) -> anyhow::Result<()> {
        self.amend_inventory(key, Amendment::RemoveOperator(name))
    }

    /// Records an administrator's capture. `command` is the JSON text that `shop` gets.
    pub fn record_capture(
        &self,
        key: &SigningKey,
        shop: &str,
        command: &str,
    ) -> anyhow::Result<()> {
        self.amend_inventory(key, Amendment::Event("capture", &describe_capture(shop, command)))
    }

    /// Records that the administrator has written new credentials for etcd.
    pub fn record_renewal(&self, key: &SigningKey) -> anyhow::Result<()> {
        self.amend_inventory(key, Amendment::Event(RENEWAL_ACTION, &describe_renewal()))
    }

    pub(super) fn select_operators(
        &self,
        verified: &VerifiedInventory,
    ) -> anyhow::Result<Operators> {
        let lacks_record = verified.get_newest().lacks_record();
        let policy = if lacks_record { self.read_policy_state()?.into_newest() } else { None };
        let policy = policy.filter(|it| it.verify(&verified.get_newest().signer).is_ok());
        Ok(verified.select_operators(policy.as_ref()))
    }

    fn amend_inventory(&self, key: &SigningKey, amendment: Amendment<'_>) -> anyhow::Result<()> {
        self.commit_inventory(key, amendment, &Assignments::default(), |_| Ok(())).map(drop)
    }

    fn repeat_push(&self, key: &SigningKey, description: &str) -> anyhow::Result<PolicyVersion> {
        let current = self.read_policy()?;
        self.push_policy(
            key,
            current.get_text()?,
            PushOptions::for_repetition(&current, description),
        )
    }
}

impl Actor {
    pub(super) fn identify(
        key: &SigningKey,
        required_role: OperatorRole,
        verified: &VerifiedInventory,
        operators: &Operators,
    ) -> anyhow::Result<Self> {
        let signer = verified.get_newest().signer;
        if operators.0.is_empty() {
            ensure!(
                signer == key.derive_verifying_key(),
                "`signing_key_file` is not the secret half of the current policy key, {signer}"
            );
            return Ok(Self {
                name: FIRST_ADMINISTRATOR.to_owned(),
                policy_key: Some(key.clone()),
            });
        }
        let public_key = key.derive_public_key();
        let name = operators.check_role(&public_key, required_role).map_err(anyhow::Error::msg)?;
        let entry = operators.find_entry(&public_key).filter(|it| !it.sealed_key.is_empty());
        let policy_key = entry.map(|it| unseal_key(&it.sealed_key, key)).transpose()?;
        Ok(Self { name: name.to_owned(), policy_key })
    }
}

/// The name of the administrator with `key`, and the secret policy key.
pub(super) fn identify_administrator(
    key: &SigningKey,
    verified: &VerifiedInventory,
    operators: &Operators,
) -> anyhow::Result<(String, SigningKey)> {
    let Actor { name, policy_key } =
        Actor::identify(key, OperatorRole::Administrator, verified, operators)?;
    let signer = verified.get_newest().signer;
    let policy_key = policy_key.filter(|key| key.derive_verifying_key() == signer);
    Ok((
        name,
        policy_key.context("the inventory lacks this administrator's copy of the policy key")?,
    ))
}

impl Amendment<'_> {
    /// Changes `operators` as the administrator with `own_key`. Returns the next policy key, if
    /// `policy_key` must be replaced.
    pub(super) fn apply_to(
        self,
        operators: &mut Operators,
        own_key: &SigningKey,
        policy_key: &SigningKey,
    ) -> anyhow::Result<Option<SigningKey>> {
        let (own_key, previous) = (own_key.derive_public_key(), operators.clone());
        let needs_rotation = match self {
            Self::None | Self::Forced | Self::Event(..) => false,
            Self::Rotation(next_key) if operators.0.is_empty() => {
                return Ok(Some(next_key.clone()));
            }
            Self::Rotation(next_key) => {
                let name = &previous.find_entry(&own_key).context("no operator has the key")?.name;
                set_role(operators, name, own_key, None);
                let role = Some(OperatorRole::Administrator);
                set_role(operators, name, next_key.derive_public_key(), role);
                true
            }
            Self::SetOperator { name, key, role } => {
                // The present key becomes the first administrator's own, which no other may get.
                if operators.0.is_empty() {
                    let role = Some(OperatorRole::Administrator);
                    set_role(operators, FIRST_ADMINISTRATOR, own_key, role);
                }
                check_addition(operators, name, key, role)?;
                set_role(operators, name, key, Some(role));
                previous.0.is_empty()
            }
            Self::RemoveOperator(name) => remove_by_name(operators, name, own_key)?,
        };
        ensure!(
            operators.0.len() <= MAX_OPERATOR_KEYS,
            "a deployment can have {MAX_OPERATOR_KEYS} operator keys, removed ones included"
        );
        let next_key = needs_rotation.then(|| SigningKey::from_seed(generate_seed()));
        for entry in &mut operators.0 {
            if entry.role != Some(OperatorRole::Administrator) {
                entry.sealed_key.clear();
            } else if needs_rotation || entry.sealed_key.is_empty() {
                entry.sealed_key = seal_key(next_key.as_ref().unwrap_or(policy_key), entry.key)?;
            }
        }
        Ok(next_key)
    }

    /// The action that the record of this commit has, unless that is about shops.
    pub(super) fn get_action(self) -> Option<&'static str> {
        match self {
            Self::None | Self::Forced => None,
            Self::Rotation(_) => Some("rotate-key"),
            Self::SetOperator { .. } => Some("add-operator"),
            Self::RemoveOperator(_) => Some("remove-operator"),
            Self::Event(action, _) => Some(action),
        }
    }

    /// The description of the policy version that must follow.
    pub(super) fn get_description(self) -> &'static str {
        if matches!(self, Self::Rotation(_)) { ROTATION_DESCRIPTION } else { OPERATORS_DESCRIPTION }
    }

    pub(super) fn describe_event(self) -> Option<Change> {
        let Self::Event(_, change) = self else { return None };
        Some(change.clone())
    }
}

fn check_addition(
    operators: &Operators,
    name: &str,
    key: PublicKey,
    role: OperatorRole,
) -> anyhow::Result<()> {
    validate_name(name).map_err(anyhow::Error::msg)?;
    match operators.0.iter().find(|entry| entry.key.signing == key.signing) {
        None => ensure!(
            !operators.0.iter().any(|entry| is_same_name(&entry.name, name)),
            "the name {name:?} belongs to another key, also after a removal; choose another name"
        ),
        Some(entry) if entry.role.is_none() => {
            bail!("this key of the operator {:?} was removed; create another", entry.name)
        }
        Some(entry) if (&*entry.name, entry.key) != (name, key) => {
            bail!("the operator {:?} has this key", entry.name)
        }
        Some(entry) => ensure!(
            entry.role != Some(OperatorRole::Administrator) || entry.role == Some(role),
            "{name:?} is an administrator, and has the policy key and the store's credentials; \
             remove that operator instead, which replaces them"
        ),
    }
    Ok(())
}

/// Returns whether the operator was an administrator.
fn remove_by_name(
    operators: &mut Operators,
    name: &str,
    own_key: PublicKey,
) -> anyhow::Result<bool> {
    let is_administrator = |it: &&OperatorEntry| it.role == Some(OperatorRole::Administrator);
    let entry = operators.0.iter().rfind(|entry| is_same_name(&entry.name, name)).cloned();
    let is_first = operators.0.is_empty() && is_same_name(name, FIRST_ADMINISTRATOR);
    if is_first || entry.as_ref().is_some_and(|entry| entry.key == own_key) {
        ensure!(
            operators.0.iter().filter(is_administrator).count() > 1,
            "{name:?} is the last administrator; add another first"
        );
        bail!("another administrator must remove {name:?}, who would know the next policy key");
    }
    let entry = entry.with_context(|| format!("no operator is named {name:?}"))?;
    set_role(operators, &entry.name, entry.key, None);
    Ok(is_administrator(&&entry))
}

fn set_role(operators: &mut Operators, name: &str, key: PublicKey, role: Option<OperatorRole>) {
    let changed_at = get_unix_time().as_millis() as u64;
    match operators.0.iter_mut().find(|entry| entry.key == key) {
        Some(entry) if entry.role == role => {}
        Some(entry) => {
            (entry.role, entry.changed_at) =
                (role, changed_at.max(entry.changed_at.saturating_add(1)))
        }
        None => {
            let (name, sealed_key) = (name.to_owned(), Vec::new());
            operators.0.push(OperatorEntry { name, key, role, changed_at, sealed_key });
        }
    }
}

fn seal_key(policy_key: &SigningKey, recipient: PublicKey) -> anyhow::Result<Vec<u8>> {
    let builder = create_noise_builder(SEALING_PATTERN)?.prologue(SEALING_LABEL)?;
    let mut handshake = builder.remote_public_key(&recipient.exchange)?.build_initiator()?;
    let mut buffer = [0; SEALING_BUFFER_BYTES];
    let length = handshake.write_message(policy_key.to_base64().as_bytes(), &mut buffer);
    Ok(buffer[..length.with_context(|| format!("{recipient} is no valid key"))?].to_vec())
}

fn unseal_key(sealed_key: &[u8], own_key: &SigningKey) -> anyhow::Result<SigningKey> {
    let exchange_key = own_key.derive_exchange_key();
    let builder = create_noise_builder(SEALING_PATTERN)?.prologue(SEALING_LABEL)?;
    let mut handshake = builder.local_private_key(&exchange_key)?.build_responder()?;
    let mut buffer = [0; SEALING_BUFFER_BYTES];
    let length = handshake.read_message(sealed_key, &mut buffer);
    Ok(str::from_utf8(&buffer[..length.context("cannot decrypt the policy key")?])?.parse()?)
}
