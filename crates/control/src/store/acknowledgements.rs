//! The versions that gateways have acknowledged.
//!
//! A shop's name outlasts its device. So a table has a second entry for each shop, under its name
//! and the identifier of its key. A hub or a connector has a second one too, which release 0.2.1 lacks.

use std::collections::BTreeMap;

use nestgate_policy::{Policy, Roster};
use nestgate_wire::{PolicyVersion, PublicKey};

use super::{ACKNOWLEDGEMENT_PREFIX, Store, decode_record, encode_record, hash_to_hex, retry_swap};

/// Follows the name in a device's entry. No name has a control character.
const SEPARATOR: char = '\0';

/// The highest acknowledged version of each gateway, by name.
pub type Acknowledgements = BTreeMap<String, PolicyVersion>;

impl Store {
    /// The highest version that any hub or connector reports for each gateway. For a shop in
    /// `roster`, that excludes the versions of its previous devices.
    pub fn read_acknowledgements(&self, roster: &Roster) -> anyhow::Result<Acknowledgements> {
        let mut merged = self.read_merged_tables()?;
        for shop in roster.iter() {
            let own_version = merged.remove(&format_device(&shop.name, shop.key));
            let prefix = format!("{}{SEPARATOR}", shop.name);
            let others = merged.range(prefix.clone()..).take_while(|it| it.0.starts_with(&prefix));
            let other_version = others.map(|(_, version)| *version).max();
            let by_name = merged.remove(&shop.name).filter(|it| Some(*it) > other_version);
            merged.extend(own_version.max(by_name).map(|version| (shop.name.clone(), version)));
        }
        merged.retain(|name, _| !name.contains(SEPARATOR));
        Ok(merged)
    }

    /// Fails if a hub or a connector has acknowledged its last version with release 0.2.1, which would
    /// not admit a device that has enrolled with a helpdesk operator's token.
    pub(super) fn check_request_support(&self) -> anyhow::Result<()> {
        let (signed, versions) = (self.read_policy()?, self.read_merged_tables()?);
        let policy = Policy::parse(signed.version(), signed.get_text()?)?;
        let hubs = policy.hubs().iter().map(|hub| ("hub", &hub.name));
        let gateways = hubs.chain(policy.connectors().iter().map(|it| ("connector", &it.name)));
        let outdated = gateways
            .filter(|(_, name)| versions.get(*name) > versions.get(&format_release_entry(name)));
        let names = Vec::from_iter(outdated.map(|(role, name)| format!("the {role} {name:?}")));
        anyhow::ensure!(
            names.is_empty(),
            "release 0.2.1 cannot enforce the role helpdesk; first upgrade {}",
            names.join(", ")
        );
        Ok(())
    }

    fn read_merged_tables(&self) -> anyhow::Result<Acknowledgements> {
        let mut merged = Acknowledgements::new();
        for entry in self.backend.read_prefix(ACKNOWLEDGEMENT_PREFIX)? {
            merge_acknowledgements(
                &mut merged,
                decode_record::<Acknowledgements>(&entry.value).unwrap_or_default(),
            );
        }
        Ok(merged)
    }

    /// Adds to the table of the gateway named `reporter`, which is that table's only writer.
    pub(super) fn record_acknowledgements(
        &self,
        reporter: &str,
        batch: &Acknowledgements,
    ) -> anyhow::Result<()> {
        // Names can contain any character; keys are also file names.
        let key = format!("{ACKNOWLEDGEMENT_PREFIX}{}", hash_to_hex(reporter.as_bytes()));
        let batch = self.add_device_entries(batch);
        retry_swap(&key, || {
            let entry = self.backend.read_untrusted(&key)?;
            let revision = entry.as_ref().map(|entry| entry.revision);
            let mut table =
                entry.and_then(|entry| decode_record(&entry.value).ok()).unwrap_or_default();
            merge_acknowledgements(&mut table, batch.clone());
            Ok(self.backend.replace_value(&key, revision, &encode_record(&table)?)?.then_some(()))
        })
    }

    fn add_device_entries(&self, batch: &Acknowledgements) -> Acknowledgements {
        let verified = self.lock_cache().verified.clone();
        let shops = verified.map(|it| it.build_inventory().shops).unwrap_or_default();
        let devices = shops.iter().filter_map(|shop| {
            let version = *batch.get(&shop.name)?;
            Some((format_device(&shop.name, shop.get_key()?), version))
        });
        devices.chain(batch.clone()).collect()
    }
}

pub(super) fn merge_acknowledgements(
    table: &mut Acknowledgements,
    updates: impl IntoIterator<Item = (String, PolicyVersion)>,
) {
    for (gateway, version) in updates {
        let highest = table.entry(gateway).or_default();
        *highest = version.max(*highest);
    }
}

/// The name under which the hub or the connector `name` repeats its own version.
pub(super) fn format_release_entry(name: &str) -> String {
    format!("{name}{SEPARATOR}0.3")
}

fn format_device(name: &str, key: PublicKey) -> String {
    format!("{name}{SEPARATOR}{:08x}", key.derive_id().0)
}
