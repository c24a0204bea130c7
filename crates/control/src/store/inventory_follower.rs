//! Keeps a gateway's view of the inventory current. It reads every shop and claim only after the
//! operator has changed the inventory, and otherwise only the new claims.

use std::sync::Arc;

use super::Store;
use super::backend::AnnouncementCursor;
use super::claim::Claim;
use super::enrolled_inventory::EnrolledInventory;
use super::signed_inventory::InventoryState;

/// The inventory with its enrollments, as of the last [`Store::update_view`].
pub(crate) struct InventoryView {
    pub(super) enrolled: EnrolledInventory,
    inventory_revision: Option<u64>,
    cursor: AnnouncementCursor,
}

impl InventoryView {
    /// At most 16 prefixes that cover those of all shops.
    pub(crate) fn compute_shop_ranges(&self) -> Vec<ipnet::IpNet> {
        nestgate_policy::summarize_prefixes(&self.enrolled.inventory.list_prefixes())
    }
}

/// What [`Store::update_view`] has found.
pub(super) enum ViewChange {
    None,
    NewClaims,
    /// Everything was read again.
    Reloaded(Box<InventoryState>),
}

impl Store {
    /// Like [`update_view`](Self::update_view), for a caller that needs no result.
    pub(crate) fn refresh_view(&self, view: &mut Option<InventoryView>) -> anyhow::Result<()> {
        self.update_view(view).map(drop)
    }

    /// Makes `view` include the inventory and the announced claims that the store had when the call
    /// began.
    pub(super) fn update_view<'a>(
        &self,
        view: &'a mut Option<InventoryView>,
    ) -> anyhow::Result<(&'a EnrolledInventory, ViewChange)> {
        let announcements = self.backend.read_announcements(view.as_ref().map(|it| it.cursor))?;
        let inventory_revision = announcements.inventory_revision;
        let current = view.take().filter(|view| view.inventory_revision == inventory_revision);
        let updated = current.zip(announcements.records).and_then(|(mut view, records)| {
            let change = self.apply_records(&mut view.enrolled, &records)?;
            Some((view.enrolled, change))
        });
        let (enrolled, change) = if let Some(updated) = updated {
            updated
        } else {
            let state = self.read_inventory_state()?;
            (state.verified.apply_claims(), ViewChange::Reloaded(Box::new(state)))
        };
        let cursor = announcements.cursor;
        Ok((&view.insert(InventoryView { enrolled, inventory_revision, cursor }).enrolled, change))
    }

    /// Returns `None` if only a full read gives the same result as on every other gateway.
    fn apply_records(
        &self,
        enrolled: &mut EnrolledInventory,
        records: &[Vec<u8>],
    ) -> Option<ViewChange> {
        let mut change = ViewChange::None;
        for record in records {
            let claim = Claim::decode_announcement(record)?;
            let token = enrolled.find_token(&claim.token_key);
            let Some((index, _)) = token.filter(|(_, token)| !token.is_used) else { continue };
            if !claim.is_authentic() || !enrolled.is_key_usable(index, claim.device_key) {
                return None;
            }
            enrolled.apply_claim(index, claim.device_key);
            Arc::make_mut(self.lock_cache().verified.as_mut()?)
                .claims
                .insert(claim.token_key, claim);
            change = ViewChange::NewClaims;
        }
        Some(change)
    }
}
