//! What a push or a rollback does to the set of hubs and connectors, and to their keys.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use nestgate_policy::{HubEntry, Policy, PolicyError, Service};
use nestgate_wire::{PolicyVersion, PublicKey, Role};
use toml_edit::{Array, DocumentMut, Item};

use super::Operator;

/// A `[[hub]]` or `[[connector]]` entry.
#[derive(PartialEq)]
struct GatewayEntry<'a> {
    role: Role,
    name: &'a str,
    key: PublicKey,
    site: Option<&'a str>,
    hub: Option<&'a HubEntry>,
}

/// Describes each entry that `next` adds, removes or changes.
pub(super) fn describe_gateway_changes(
    operator: &Operator,
    current: &Policy,
    next: &Policy,
) -> anyhow::Result<Vec<String>> {
    let [old_entries, new_entries] = [current, next].map(list_gateways);
    let is_new_key = |key: &PublicKey| old_entries.iter().all(|old| old.key != *key);
    let new_keys: Vec<_> = new_entries.iter().map(|new| new.key).filter(is_new_key).collect();
    let last_versions = find_last_versions(operator, &new_keys)?;
    let removed = old_entries.iter().filter(|old| old.find_same_name(&new_entries).is_none());
    let removals = removed.map(|old| format!("removes {} {}", old.role, old.name));
    let others = new_entries.iter().filter(|new| !old_entries.contains(new)).map(|new| {
        let action = match new.find_same_name(&old_entries) {
            None => "adds",
            Some(old) if old.key != new.key => "replaces the key of",
            Some(_) if new.hub.is_none() => "changes the site of",
            Some(_) => "changes the addresses, site or workers of",
        };
        let note = last_versions.get(&new.key).map(|version| {
            format!(", and trusts a key again that was removed after version {version}")
        });
        format!("{action} {} {}{}", new.role, new.name, note.unwrap_or_default())
    });
    Ok(removals.chain(others).collect())
}

/// Returns `earlier_text` with the hubs and connectors of `current_text`. Comments are preserved.
pub(super) fn keep_current_gateways(
    (earlier, earlier_text): (&Policy, &str),
    (current, current_text): (&Policy, &str),
) -> anyhow::Result<String> {
    if list_gateways(earlier) == list_gateways(current) {
        return Ok(earlier_text.to_owned());
    }
    let mut document: DocumentMut = earlier_text.parse()?;
    let mut current_document: DocumentMut = current_text.parse()?;
    for name in ["hub", "connector"] {
        let replaced = document.remove(name);
        let Some(mut entries) = current_document.remove(name) else { continue };
        let first_table = replaced.as_ref().and_then(|item| item.as_array_of_tables()?.get(0));
        let position = first_table.and_then(|table| table.position());
        for table in entries.as_array_of_tables_mut().into_iter().flat_map(|it| it.iter_mut()) {
            table.set_position(position);
        }
        document.insert(name, entries);
    }
    for (index, service) in earlier.services().iter().enumerate() {
        let pool = select_pool(service, earlier, current)?;
        if pool != service.connectors {
            document["service"][index]["connectors"] = Item::from(Array::from_iter(pool));
        }
    }
    let text = document.to_string();
    Policy::parse(current.version(), &text).with_context(|| {
        format!("the rules of version {} do not fit the current gateways", earlier.version())
    })?;
    Ok(text)
}

/// The connectors of `service` in `earlier` that still exist, and those that have joined the policy
/// and this service since. If that leaves none, the service keeps its current connectors.
fn select_pool(
    service: &Service,
    earlier: &Policy,
    current: &Policy,
) -> anyhow::Result<Vec<String>> {
    let has_connector =
        |policy: &Policy, name: &String| policy.connectors().iter().any(|it| it.name == *name);
    let current_service = current.services().iter().find(|it| it.name == service.name);
    let current_pool = current_service.map_or(&[][..], |service| &service.connectors);
    let remaining = service.connectors.iter().filter(|name| has_connector(current, name));
    let added = current_pool.iter().filter(|name| !has_connector(earlier, name));
    let pool: Vec<_> = remaining.chain(added).cloned().collect();
    let pool = if pool.is_empty() { current_pool.to_vec() } else { pool };
    let version = earlier.version();
    ensure!(
        !pool.is_empty(),
        "every connector of the service {:?} in version {version} has been removed; edit the output \
         of `policy show {version}` and push it, or pass --restore-gateways",
        service.name
    );
    Ok(pool)
}

impl GatewayEntry<'_> {
    fn find_same_name<'a>(&self, entries: &'a [Self]) -> Option<&'a Self> {
        entries.iter().find(|other| (other.role, other.name) == (self.role, self.name))
    }
}

fn list_gateways(policy: &Policy) -> Vec<GatewayEntry<'_>> {
    let hubs = policy.hubs().iter().map(|hub| GatewayEntry {
        role: Role::Hub,
        name: &hub.name,
        key: hub.key,
        site: Some(&hub.site),
        hub: Some(hub),
    });
    let connectors = policy.connectors().iter().map(|connector| GatewayEntry {
        role: Role::Connector,
        name: &connector.name,
        key: connector.key,
        site: connector.site.as_deref(),
        hub: None,
    });
    hubs.chain(connectors).collect()
}

/// The newest superseded version that lists each of `keys`, if the store has one.
fn find_last_versions(
    operator: &Operator,
    keys: &[PublicKey],
) -> anyhow::Result<HashMap<PublicKey, PolicyVersion>> {
    let mut last_versions = HashMap::new();
    for version in if keys.is_empty() { Vec::new() } else { operator.store.list_history()? } {
        // A damaged version in the history must not block the push that replaces a gateway.
        let signed = operator.store.find_superseded_policy(version)?;
        let policy = match signed.map(|signed| operator.verify_policy(&signed)) {
            Some(Ok(policy)) => policy,
            Some(Err(error)) if !error.is::<PolicyError>() => return Err(error),
            _ => continue,
        };
        for entry in list_gateways(&policy).iter().filter(|entry| keys.contains(&entry.key)) {
            last_versions.entry(entry.key).or_insert(version);
        }
    }
    Ok(last_versions)
}
