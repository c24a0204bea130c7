//! One step of a lookup: whose answers count, which of them are valid, and whom to ask again.

use std::time::Duration;

use nestgate_wire::{DropCause, GatewayId, Timestamp};

use super::Ownership;
use crate::PacketHeaders;
use crate::lookup::{FlowPresence, FlowStatus, LookupKey, LookupKind, Question, Respondent};

/// The longest wait of a TCP packet, which covers an upgrade, and of any other, whose sender must
/// get its error within 2 s.
const STREAM_HOLD_TIME: Duration = Duration::from_secs(5);
const DATAGRAM_HOLD_TIME: Duration = Duration::from_millis(1500);
/// A question is repeated after a quarter of the time that its lookup has taken, within this range.
const RETRY_INTERVALS: [Duration; 2] = [Duration::from_millis(20), Duration::from_millis(250)];
/// How much longer than an RTT the first datagram of a flow waits for a less preferred connector.
const ANSWER_MARGIN: Duration = Duration::from_millis(50);
/// How long an answer counts, unless it names the owner. An owner that has lost the flow since
/// passes its packets on.
const ANSWER_LIFETIME: Duration = Duration::from_secs(1);
/// The time between lookups for a datagram flow that has an owner. They shorten such a detour.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);

/// One attempt to decide a lookup.
pub(super) struct LookupAttempt {
    pub(super) key: LookupKey,
    pub(super) headers: PacketHeaders,
    pub(super) shop: GatewayId,
    pub(super) own_status: FlowStatus,
    /// When its packet arrived at this connector, or when it began if it has none.
    pub(super) started_at: Timestamp,
    /// Whether the application is on this connector's host, so that no other may open the flow.
    pub(super) is_from_host: bool,
}

impl LookupAttempt {
    fn build_question(&self, now: Timestamp) -> Question {
        let traffic_class = self.headers.traffic_class;
        Question { key: self.key, traffic_class, sent_nanos: now.as_nanos() }
    }

    pub(super) fn has_expired(&self, now: Timestamp) -> bool {
        let is_datagram = self.key.kind == LookupKind::Datagram;
        now - self.started_at >= if is_datagram { DATAGRAM_HOLD_TIME } else { STREAM_HOLD_TIME }
    }
}

impl Ownership {
    /// A connector that passes a packet does not have its flow, whatever it has answered before.
    pub(super) fn record_sender(
        &mut self,
        now: Timestamp,
        attempt: &LookupAttempt,
        sender: GatewayId,
    ) {
        let Ok(lookup) = self.lookups.open_lookup(now, attempt.key) else { return };
        lookup.answers.retain(|answer| answer.connector != sender);
    }

    /// The reachable connector that has answered that it owns the flow.
    pub(super) fn find_known_owner(
        &mut self,
        now: Timestamp,
        attempt: &LookupAttempt,
    ) -> Option<GatewayId> {
        let LookupAttempt { key, shop, .. } = *attempt;
        self.lookups.find_lookup(&key)?;
        let lookup = self.lookups.open_lookup(now, key).ok()?;
        let owners = lookup.answers.iter().filter(|answer| {
            answer.status.is_conclusive(key.kind)
                && self.pool.get_rtt(answer.connector, shop).is_some()
        });
        let owner = owners.min_by_key(|it| it.status.presence != FlowPresence::Open)?.connector;
        if key.kind == LookupKind::Datagram && now - lookup.queried_at >= REFRESH_INTERVAL {
            lookup.queried_at = now;
            for answer in &lookup.answers {
                self.pool.send_question(answer.connector, shop, attempt.build_question(now));
            }
        }
        Some(owner)
    }

    /// The connectors whose answers count, with `candidates` first.
    pub(super) fn list_respondents(
        &self,
        now: Timestamp,
        attempt: &LookupAttempt,
        candidates: &[GatewayId],
    ) -> Vec<Respondent> {
        let LookupAttempt { key, shop, own_status, started_at, is_from_host, .. } = *attempt;
        let (lookup, own_id) = (self.lookups.find_lookup(&key), self.pool.get_id());
        // A connector of another pool has the connection if a newer policy has added it to this one.
        let others = self.pool.iter_connectors().filter(|id| {
            !candidates.contains(id) && (*id == own_id || key.kind == LookupKind::Segment)
        });
        let build_respondent = |id: GatewayId| {
            let is_candidate = candidates.contains(&id);
            let mut respondent = Respondent {
                id,
                is_candidate,
                is_reachable: true,
                is_awaited: true,
                is_overdue: false,
                status: Some(own_status),
                is_fresh: true,
            };
            if id == own_id {
                return Some(respondent);
            }
            let (member, rtt) = (self.pool.find_member(id, shop), self.pool.get_rtt(id, shop));
            let source_ports = member.map(|member| member.source_ports);
            let can_have_flow = match source_ports {
                Some((first, last)) if key.kind == LookupKind::SourcePort => {
                    (first..=last).contains(&key.tuple.destination.port())
                }
                Some(_) => true,
                None => is_candidate,
            };
            let answer = lookup.and_then(|lookup| lookup.find_answer(id)).filter(|answer| {
                now - answer.queried_at < ANSWER_LIFETIME || answer.status.is_conclusive(key.kind)
            });
            respondent.is_reachable = rtt.is_some();
            respondent.is_awaited = rtt.is_some() || !self.pool.has_failed(now, id, shop);
            respondent.is_overdue = now - started_at > rtt.unwrap_or_default() + ANSWER_MARGIN;
            respondent.status = answer.map(|it| FlowStatus {
                can_open: it.status.can_open && !is_from_host,
                ..it.status
            });
            respondent.is_fresh = answer.is_some_and(|it| it.queried_at >= started_at);
            can_have_flow.then_some(respondent)
        };
        candidates.iter().copied().chain(others).filter_map(build_respondent).collect()
    }

    /// Asks the `respondents` that have not answered, and suspends the lookup.
    pub(super) fn ask_respondents(
        &mut self,
        now: Timestamp,
        attempt: &LookupAttempt,
        respondents: &[Respondent],
    ) -> Result<(), DropCause> {
        let lookup = self.lookups.open_lookup(now, attempt.key)?;
        let interval =
            ((now - attempt.started_at) / 4).clamp(RETRY_INTERVALS[0], RETRY_INTERVALS[1]);
        if lookup.queried_at < attempt.started_at || now - lookup.queried_at >= interval {
            lookup.queried_at = now;
            let own_id = self.pool.get_id();
            for respondent in respondents.iter().filter(|it| it.id != own_id) {
                let is_final = respondent
                    .get_fresh_status()
                    .is_some_and(|status| status.presence != FlowPresence::Answering);
                if !is_final {
                    self.pool.send_question(
                        respondent.id,
                        attempt.shop,
                        attempt.build_question(now),
                    );
                }
            }
        }
        let retry_at = lookup.queried_at + interval;
        self.lookups.suspend_lookup(attempt.key, retry_at);
        Ok(())
    }
}
