//! The shop's part of the state that a new process receives.

use nestgate_wire::{Attachment, Timestamp};

use super::{ConnectorView, Shop};
use crate::{EdgeState, Event, ShopAddresses};

impl Shop {
    pub(super) fn export_role_state(&mut self) -> EdgeState {
        let mut state = self.sessions.export_state(&self.policy);
        state.shop_profile.clone_from(&self.profile);
        state.attachment = self.attachment;
        state
    }

    /// The first run of the control loop then applies the policy to the sessions.
    pub(super) fn import_role_state(&mut self, now: Timestamp, mut state: EdgeState) {
        self.profile = state.shop_profile.take();
        if let Some(profile) = &self.profile {
            self.profile_hash = profile.compute_hash();
            self.sessions.events.push_back(Event::ShopAddresses(ShopAddresses {
                own_prefixes: profile.prefixes.clone(),
                shop_ranges: profile.shop_ranges.clone(),
            }));
        }
        self.attachment = state.attachment.map(|attachment| Attachment {
            counter: attachment.counter + 1,
            graceful: false,
            ..attachment
        });
        self.sessions.import_state(now, state, || ConnectorView::new(now));
        for (_, peer) in &mut self.sessions.peers {
            peer.uplinks = self.uplinks;
            if let Some(attachment) = self.attachment {
                peer.session.set_attachment(now, attachment);
            }
            // Without a confirmed policy, a session exists only under the fallback policy.
            if let Some((_, applies_at)) = &mut self.fallback {
                *applies_at = now;
            }
        }
    }
}
