//! Reads the audit trail, and finds the records that are changed, forged or missing.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::mem::discriminant;
use std::time::Duration;

use anyhow::Context;
use nestgate_policy::{
    FIRST_ADMINISTRATOR, OperatorRole, Operators, SignedPolicy, SigningKey, is_same_name,
};
use serde::Serialize;

use super::changes::{KEY_FIELD, OPERATOR_KIND, describe_request, format_time};
use super::{
    AUDIT_PREFIX, Change, Content, Record, SignedRecord, StateId, Transition, get_record_key,
    list_named_records,
};
use crate::config::GatewayConfig;
use crate::store::backend::Backend;
use crate::store::inventory_copy::load_inventory_copy;
use crate::store::operators::RENEWAL_ACTION;
use crate::store::requests::REQUEST_PREFIX;
use crate::store::verified_inventory::VerifiedInventory;
use crate::store::{INVENTORY_COPY_NAME, Store, get_unix_time, load_stored_policy};

/// The result of [`Store::read_audit_trail`].
#[derive(Default, Serialize)]
pub struct AuditTrail {
    /// The authentic records, oldest first.
    pub records: Vec<AuditEntry>,
    /// It is empty if the trail is intact.
    pub problems: Vec<AuditProblem>,
}

/// One record.
#[derive(Serialize)]
pub struct AuditEntry {
    /// Its key in the store.
    pub id: String,
    /// RFC 3339, by the operator's clock.
    pub time: String,
    /// The same, since the Unix epoch.
    pub time_ms: u64,
    /// The name of the operator whose key has signed it.
    pub operator: String,
    /// The kind of command.
    pub action: String,
    /// `false` if no signed state and no later record names it, as after an interrupted command.
    pub is_confirmed: bool,
    /// What the command has changed.
    pub changes: Vec<Change>,
}

/// Evidence that the trail is incomplete or altered.
#[derive(Serialize)]
pub struct AuditProblem {
    /// The time of the affected record, or else of the next one, since the Unix epoch.
    pub time_ms: u64,
    /// What is wrong.
    pub message: String,
}

/// The keys of the records that the disk of a hub or a connector names.
pub fn list_audit_evidence(gateway: &GatewayConfig) -> Vec<String> {
    let path = gateway.state_directory.join(INVENTORY_COPY_NAME);
    let policy = load_stored_policy(gateway);
    let verified = load_inventory_copy(&path, gateway.policy_key);
    verified.map(|it| list_named_records(&it, policy.as_ref())).unwrap_or_default()
}

/// The records by their keys. A value that is not the record of its key is `None`.
type Records = BTreeMap<String, Option<SignedRecord>>;

/// The keys that operators have had.
struct KnownKeys {
    operators: Operators,
    /// The policy keys from before the first operator was added.
    shared_keys: Vec<[u8; 32]>,
}

impl Store {
    /// Reads and verifies every record. `evidence` has the keys that hubs report, each with the hub.
    /// While the store cannot be read, the result has this operator's copy, and that problem.
    pub fn read_audit_trail(&self, evidence: &[(String, String)]) -> anyhow::Result<AuditTrail> {
        let mut trail = AuditTrail::default();
        let copy = self.open_audit_copy()?;
        let copied = read_records(&copy)?;
        // A record is written before the state that names it, so it is read after that.
        let read_store = || {
            let verified = self.read_inventory_state()?.verified;
            let policy = self.read_policy_state()?.into_newest();
            anyhow::Ok((verified, policy, Some(read_records(&*self.backend)?)))
        };
        let (verified, policy, stored) = read_store().or_else(|error| {
            let message = format!("this is only this operator's copy of the trail: {error:#}");
            trail.add_problem(get_unix_time().as_millis() as u64, message);
            anyhow::Ok((
                self.load_known_inventory(&mut self.lock_cache()).ok_or(error)?,
                None,
                None,
            ))
        })?;
        let policy = policy.filter(|it| it.verify(&verified.get_first_key()).is_ok());
        let keys = KnownKeys::new(&verified, policy.as_ref());
        let mut records = BTreeMap::new();
        for (key, record) in stored.iter().flatten().chain(&copied) {
            records.extend(record.as_ref().filter(|it| keys.has_signer(it)).map(|it| (key, it)));
        }
        let mut records = Vec::from_iter(records.into_values());
        records.sort_by_key(|it| it.record.time_ms);

        let named = list_named_records(&verified, policy.as_ref());
        let parents = records.iter().filter_map(|it| get_transition(it)).flat_map(|it| &it.parents);
        let mut witnesses = BTreeMap::from_iter(evidence.iter().map(|(key, hub)| (key, &**hub)));
        witnesses.extend(copied.keys().map(|key| (key, "this operator's copy")));
        witnesses.extend(parents.map(|key| (key, "a later record")));
        witnesses.extend(named.iter().map(|key| (key, "the signed policy or inventory")));
        if let Some(stored) = &stored {
            trail.check_stored_records(stored, &witnesses, &keys);
            let states = verified.list_heads().into_iter().filter_map(StateId::from_commit);
            trail.check_continuity(&records, states.chain(policy.iter().map(StateId::from_policy)));
        }
        for signed in records {
            let is_confirmed = witnesses.contains_key(&signed.key);
            if is_confirmed && copied.get(&signed.key).is_none_or(Option::is_none) {
                copy.write(&signed.key, &signed.bytes)?;
            }
            match AuditEntry::new(signed, is_confirmed) {
                Some(entry) => trail.records.push(entry),
                None => {
                    let Record { time_ms, operator, .. } = &signed.record;
                    trail.add_problem(
                        *time_ms,
                        format!("the record {} by {operator:?} is malformed", signed.key),
                    );
                }
            }
        }
        if stored.is_some() {
            trail.check_operator_keys(&keys.operators);
        }
        Ok(trail)
    }

    /// Writes the records of this operator's copy that are missing or changed in the store, and returns
    /// their count. `key` must be an administrator's.
    pub fn repair_audit_trail(&self, key: &SigningKey) -> anyhow::Result<usize> {
        self.identify_operator(key, OperatorRole::Administrator)?;
        let stored = read_records(&*self.backend)?;
        let mut lost =
            Vec::from_iter(read_records(&self.open_audit_copy()?)?.into_values().flatten());
        lost.retain(|it| stored.get(&it.key).is_none_or(Option::is_none));
        lost.iter().try_for_each(|it| self.backend.write(&it.key, &it.bytes))?;
        Ok(lost.len())
    }

    /// For each of `policies`, the operator whose own key has signed its record.
    pub fn find_authors(&self, policies: &[SignedPolicy]) -> anyhow::Result<Vec<Option<String>>> {
        let keys = KnownKeys::new(&self.read_inventory_state()?.verified, None);
        let find_author = |policy| {
            let key = get_record_key(policy).filter(|key| parse_number(key).is_some());
            let entry = key.map(|key| self.backend.read_untrusted(key)).transpose()?.flatten();
            let signed = entry.and_then(|entry| SignedRecord::verify(entry.value).ok());
            let is_matching = |signed: &SignedRecord| {
                keys.has_signer(signed)
                    && get_transition(signed).map(|it| it.after)
                        == Some(StateId::from_policy(policy))
            };
            Ok(signed.filter(is_matching).map(|it| it.record.operator))
        };
        policies.iter().map(find_author).collect()
    }
}

impl KnownKeys {
    fn new(verified: &VerifiedInventory, policy: Option<&SignedPolicy>) -> Self {
        let (operators, newest) = (verified.select_operators(policy), verified.get_newest());
        let policy_keys = newest.get_key_chain().list_retired_keys().into_iter();
        let first_listed_key = operators.0.first().map(|entry| entry.key.signing);
        let shared_keys = (policy_keys.chain([newest.signer]).map(|key| key.to_bytes()))
            .take_while(|key| Some(*key) != first_listed_key);
        Self { shared_keys: shared_keys.collect(), operators }
    }

    /// Whether the operator that the record names has had the key that signed it.
    fn has_signer(&self, signed: &SignedRecord) -> bool {
        let Record { operator, operator_key, .. } = &signed.record;
        self.operators.find_entry(operator_key).is_some_and(|entry| entry.name == *operator)
            || operator == FIRST_ADMINISTRATOR && self.shared_keys.contains(&operator_key.signing)
    }
}

impl AuditTrail {
    /// Whether the administrator `name` was removed after the last renewal of the store's credentials.
    pub fn has_removal_without_renewal(&self, name: &str) -> bool {
        let records = self.records.iter().rev().take_while(|it| it.action != RENEWAL_ACTION);
        let changes = records.flat_map(|it| &it.changes);
        let role = Some(OperatorRole::Administrator.to_string());
        changes
            .filter(|it| it.kind == OPERATOR_KIND && is_same_name(&it.name, name))
            .any(|change| change.fields.iter().any(|it| it.before == role))
    }

    fn add_problem(&mut self, time_ms: u64, message: String) {
        self.problems.push(AuditProblem { time_ms, message });
    }

    /// `witnesses` says who names each key.
    fn check_stored_records(
        &mut self,
        stored: &Records,
        witnesses: &BTreeMap<&String, &str>,
        keys: &KnownKeys,
    ) {
        for key in BTreeSet::from_iter(stored.keys().chain(witnesses.keys().copied())) {
            let cause = match stored.get(key) {
                None => format!("is missing in the store, although {} has it", witnesses[key]),
                Some(None) => "was changed".to_owned(),
                Some(Some(signed)) if keys.has_signer(signed) => continue,
                Some(Some(signed)) => {
                    format!("is forged: its key is not one of {:?}", signed.record.operator)
                }
            };
            let number = parse_number(key).unwrap_or(u64::MAX);
            let time = format_time(Duration::from_millis(number));
            // The number of a request is that of the commit before it, and the next commit names it.
            let (relation, time_ms) = match key.starts_with(AUDIT_PREFIX) {
                true => ("of", number),
                false => {
                    let has_parent = |it: &&SignedRecord| {
                        get_transition(it).is_some_and(|it| it.parents.contains(key))
                    };
                    let child = stored.values().flatten().find(has_parent);
                    (
                        "from after",
                        child.map_or(get_unix_time().as_millis() as u64, |it| it.record.time_ms),
                    )
                }
            };
            self.add_problem(time_ms, format!("the record {key} {relation} {time} {cause}"));
        }
    }

    /// Every state since the first record of its kind must be the result of a record.
    fn check_continuity(
        &mut self,
        records: &[&SignedRecord],
        current_states: impl Iterator<Item = StateId>,
    ) {
        let (mut results, mut kinds, mut states) = (HashSet::new(), HashSet::new(), Vec::new());
        for signed in records {
            let Some(Transition { before, after, .. }) = get_transition(signed) else { continue };
            results.insert(*after);
            if !kinds.insert(discriminant(after)) {
                states.extend(before.map(|state| (state, signed.record.time_ms)));
            }
        }
        let now_ms = get_unix_time().as_millis() as u64;
        let current_states = current_states.filter(|state| kinds.contains(&discriminant(state)));
        states.extend(current_states.map(|state| (state, now_ms)));
        for (state, time_ms) in states.into_iter().filter(|it| results.insert(it.0)) {
            let subject = match state {
                StateId::Policy(version, _) => format!("policy version {version}"),
                StateId::Inventory(sequence, _) => {
                    format!("the inventory of {}", format_time(Duration::from_millis(sequence)))
                }
            };
            self.add_problem(time_ms, format!("{subject} has no record in the store"));
        }
    }

    /// Each operator's key must have a record, and only that operator may sign the one of a second key.
    fn check_operator_keys(&mut self, operators: &Operators) {
        let mut keys_by_name = HashMap::<&str, Vec<&str>>::new();
        for AuditEntry { operator, changes, .. } in &self.records {
            for Change { name, fields, .. } in changes.iter().filter(|it| it.kind == OPERATOR_KIND)
            {
                let keys = keys_by_name.entry(name).or_default();
                if operator == name || keys.is_empty() && name != FIRST_ADMINISTRATOR {
                    let fields = fields.iter().filter(|it| it.field == KEY_FIELD);
                    keys.extend(fields.filter_map(|it| it.after.as_deref()));
                }
            }
        }
        for entry in &operators.0 {
            let (name, key) = (entry.name.as_str(), entry.key.to_string());
            if keys_by_name.get(name).is_none_or(|keys| !keys.contains(&&*key)) {
                let message = format!("no valid record gives the operator {name:?} the key {key}");
                self.problems.push(AuditProblem { time_ms: entry.changed_at, message });
            }
        }
    }
}

impl AuditEntry {
    fn new(SignedRecord { record, key, .. }: &SignedRecord, is_confirmed: bool) -> Option<Self> {
        let (action, changes) = match &record.content {
            Content::Commit(transition) => (&*transition.action, transition.decode_changes()?),
            Content::Request { request, .. } => describe_request(request),
        };
        Some(Self {
            id: key.clone(),
            time: format_time(Duration::from_millis(record.time_ms)),
            time_ms: record.time_ms,
            operator: record.operator.clone(),
            action: action.to_owned(),
            is_confirmed,
            changes,
        })
    }
}

fn read_records(backend: &dyn Backend) -> anyhow::Result<Records> {
    let mut records = Records::new();
    for prefix in [AUDIT_PREFIX, REQUEST_PREFIX] {
        let names = backend.list_names(prefix).context("cannot list the audit records")?;
        // The values can exceed the size of one response, and are then read one by one.
        let entries = backend.read_prefix(prefix).unwrap_or_default().into_iter();
        let verified = entries.filter_map(|entry| SignedRecord::verify(entry.value).ok());
        let mut verified: HashMap<_, _> = verified.map(|it| (it.key.clone(), it)).collect();
        for key in names.iter().map(|name| format!("{prefix}{name}")) {
            if let Some(signed) = verified.remove(&key) {
                records.insert(key, Some(signed));
            } else if parse_number(&key).is_some()
                && let Some(entry) = backend.read_untrusted(&key)?
            {
                let signed = SignedRecord::verify(entry.value).ok().filter(|it| it.key == key);
                records.insert(key, signed);
            }
        }
    }
    Ok(records)
}

fn get_transition(signed: &SignedRecord) -> Option<&Transition> {
    match &signed.record.content {
        Content::Commit(transition) => Some(transition),
        Content::Request { .. } => None,
    }
}

/// The number in a record's key, or `None` if `key` has another form.
fn parse_number(key: &str) -> Option<u64> {
    let name = key.strip_prefix(AUDIT_PREFIX).or_else(|| key.strip_prefix(REQUEST_PREFIX))?;
    let (number, hash) = name.split_once('-')?;
    hash.bytes().all(|byte| byte.is_ascii_hexdigit()).then(|| number.parse().ok())?
}
