//! Tells each shop's active hub what only the connector knows: what the voice toward that shop gets, and
//! whether a candidate stops its traffic.

use std::time::Duration;

use nestgate_wire::{Class, ClassCounters, GatewayId, Timestamp};
use rustc_hash::FxHashMap;

use super::Connector;
use crate::LossCounts;
use crate::health::{REPORT_INTERVAL, RecentVoice};
use crate::message::Message;

/// A hub keeps a report for two of the shops' intervals, so a lost one leaves no gap.
const VOICE_REPORT_INTERVAL: Duration = REPORT_INTERVAL.checked_div(2).expect("2 is not zero");

#[derive(Default)]
pub(super) struct VoiceReporter {
    /// The shops that this worker has sent voice to.
    shops: FxHashMap<GatewayId, RecentVoice>,
    reported_at: Timestamp,
}

impl Connector {
    pub(super) fn report_voice(&mut self, now: Timestamp) {
        while let Some((shop, call)) = self.sessions.calls.poll_unreported(now) {
            self.send_to_active_hub(shop, &Message::DownstreamCall { shop, call });
        }
        let previous_time = self.reporter.reported_at;
        if now - previous_time < VOICE_REPORT_INTERVAL {
            return;
        }
        self.reporter.reported_at = now;
        self.report_candidate_denials();
        self.reporter.shops.retain(|shop, _| self.sessions.find_index(*shop).is_some());
        for index in self.sessions.list_indexes() {
            let peer = &self.sessions.peers[index];
            let mut counters = [ClassCounters::default(); 4];
            peer.session.add_counters(&mut counters);
            let totals = LossCounts::from_datagrams(&counters[Class::Voice as usize]);
            if totals.sent == 0 {
                continue;
            }
            let shop = peer.id;
            let counts = self.reporter.shops.entry(shop).or_insert_with(|| {
                let mut counts = RecentVoice::default();
                counts.record_totals(previous_time, LossCounts::default());
                counts
            });
            counts.record_totals(now, totals);
            let recent = counts.get_counts();
            if recent.sent > 0 {
                self.send_to_active_hub(shop, &Message::DownstreamVoice { shop, recent });
            }
        }
    }

    fn report_candidate_denials(&mut self) {
        for (shop, version) in Vec::from_iter(self.sessions.iter_candidate_denials()) {
            let message = Message::CandidateDenial { shop, version };
            // A denied flow opens no session, so the shop's hub can be unknown.
            if self.find_active_leg(shop).is_some() {
                self.send_to_active_hub(shop, &message);
            } else {
                self.hubs.send_message(&message, |_| true);
            }
        }
    }

    fn find_active_leg(&self, shop: GatewayId) -> Option<usize> {
        self.sessions.peers[self.sessions.find_index(shop)?].state.leg
    }

    fn send_to_active_hub(&mut self, shop: GatewayId, message: &Message) {
        let leg = self.find_active_leg(shop);
        if let Some(path) = leg.and_then(|leg| self.hubs.schedule_path(leg)) {
            message.send_on(path);
        }
    }
}
