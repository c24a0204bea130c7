//! The shop's entry in the inventory, which its active hub reports.
//!
//! A hub that is cut off from the store reports an outdated entry, so the shop never takes one from
//! an older inventory than that of the entry it has.

use nestgate_policy::InventoryVersion;

use super::Shop;
use crate::message::{Answer, ShopProfile, compute_profile_hash};
use crate::{Event, InventorySource, ShopAddresses};

/// Where the shop's entry is from.
#[derive(Default)]
pub(super) struct ProfileHistory {
    source: Option<InventorySource>,
    /// The entry on the disk, until a hub has answered.
    pub(super) stored: Option<ShopProfile>,
}

impl Shop {
    /// Takes the last [`Event::ShopAddresses`] of an earlier run. The shop uses it if its hub has an
    /// older inventory.
    pub fn restore_addresses(&mut self, addresses: ShopAddresses) {
        let ShopAddresses { own_prefixes: prefixes, shop_ranges, group, source } = addresses;
        let stored = group.map(|group| ShopProfile { group, prefixes, shop_ranges });
        self.profile_history =
            ProfileHistory { source: source.filter(|_| stored.is_some()), stored };
    }

    /// Takes the entry from the `answer` of the active hub at `position`. Returns whether it has changed.
    pub(super) fn update_profile(&mut self, position: usize, answer: &mut Answer) -> bool {
        let link = &self.hubs.links[position];
        let source = InventorySource { hub: link.dialer.hub, version: answer.inventory_version };
        let known_version = self.profile_history.source.map(|known| known.version);
        let profile = match answer.profile.take() {
            Some(_) if self.is_outdated(source.version) => {
                self.profile_history.stored.take().filter(|_| self.profile.is_none())
            }
            Some(profile) => {
                self.profile_history = ProfileHistory { source: Some(source), stored: None };
                Some(profile)
            }
            None => {
                // The hub omits the entry whose hash the query had.
                let has_same_entry = answer.query_number == link.query_count && !link.needs_query;
                let is_newer = known_version.unwrap_or_default().is_older_than(source.version);
                if has_same_entry && is_newer && self.profile.is_some() {
                    self.profile_history.source = Some(source);
                }
                None
            }
        };
        let profile = profile.filter(|profile| self.profile.as_ref() != Some(profile));
        let has_changed = profile.is_some();
        if has_changed {
            self.profile = profile;
            self.hubs.links.iter_mut().for_each(|link| link.needs_query = true);
        }
        if has_changed || self.profile_history.source.map(|it| it.version) != known_version {
            self.announce_profile();
        }
        has_changed
    }

    pub(super) fn announce_profile(&mut self) {
        let Some(profile) = &self.profile else { return };
        self.profile_hash = compute_profile_hash(profile);
        self.sessions.events.push_back(Event::ShopAddresses(ShopAddresses {
            own_prefixes: profile.prefixes.clone(),
            shop_ranges: profile.shop_ranges.clone(),
            group: Some(profile.group.clone()),
            source: self.profile_history.source,
        }));
    }

    /// A hub can report any version, so its report counts only while the policy lists that hub.
    fn is_outdated(&self, version: InventoryVersion) -> bool {
        let Some(known) = self.profile_history.source else { return false };
        let is_listed = || {
            let policy = self.policy.get_newest_policy();
            policy.is_none_or(|it| it.hubs().iter().any(|hub| hub.key.derive_id() == known.hub))
        };
        // The hubs of earlier releases report no version.
        version != InventoryVersion::default()
            && version.is_older_than(known.version)
            && is_listed()
    }
}
