//! Obtains, persists and applies policy versions, for every role.

mod delta;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nestgate_policy::{
    MAX_SIGNED_POLICY_BYTES, Policy, PolicyError, Roster, SignedPolicy, VersionAction,
    VersionTracker,
};
use nestgate_tunnel::Tunnel;
use nestgate_wire::{GatewayId, PolicyVersion, Timestamp};

use self::delta::{apply_delta, compute_delta};
use crate::message::{MAX_PART_COUNT, Message, compute_part_count, get_control_rtt};
use crate::{Event, GatewaySettings, StoreEvent, StoreRequest};

/// The time after which an unanswered read of the store is repeated.
const READ_TIMEOUT: Duration = Duration::from_millis(500);
/// The least time between two reads, so that shops that start together share them.
const READ_SPACING: Duration = Duration::from_millis(20);
/// The bytes in one part of a policy.
const PART_LENGTH: usize = 1100;
/// A request counts as lost after the base RTT plus this allowance for queues.
const RETRY_MARGIN: Duration = Duration::from_millis(50);

pub(crate) struct PolicyAgent {
    name: String,
    tracker: VersionTracker,
    policy: Option<Arc<Policy>>,
    /// Whether the previous process has handed over a policy. It may not be in force yet.
    has_imported_policy: bool,
    pub(crate) roster: Option<Arc<Roster>>,
    /// A shop leaves the store to its hub.
    shop: Option<GatewayId>,
    next_request_id: u64,
    /// When the latest read began, and whether it is unanswered.
    latest_read: (Timestamp, bool),
    /// The version before the newest one, and the delta between them. A shop keeps none.
    delta: Option<(PolicyVersion, Vec<u8>)>,
}

impl PolicyAgent {
    pub(crate) fn new(settings: &GatewaySettings) -> Self {
        Self {
            name: settings.name.clone(),
            tracker: VersionTracker::new(settings.policy_key, settings.stored_policy.clone()),
            policy: None,
            has_imported_policy: false,
            roster: None,
            shop: None,
            next_request_id: 0,
            latest_read: (Timestamp::ZERO, false),
            delta: None,
        }
    }

    /// A shop's agent, which applies a staged version's candidate if `shop` is a canary.
    pub(crate) fn for_shop(settings: &GatewaySettings, shop: GatewayId) -> Self {
        Self { shop: Some(shop), ..Self::new(settings) }
    }

    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub(crate) fn get_policy_key(&self) -> nestgate_policy::VerifyingKey {
        self.tracker.find_current_key()
    }

    /// The operators of the newest verified version.
    pub(crate) fn get_operators(&self) -> Option<&nestgate_policy::Operators> {
        Some(&self.tracker.get_newest()?.get_metadata()?.operators)
    }

    /// The policy in force.
    pub(crate) fn get_policy(&self) -> Option<&Arc<Policy>> {
        self.policy.as_ref()
    }

    /// The version in force; `None` also under an unversioned policy.
    pub(crate) fn get_version(&self) -> Option<PolicyVersion> {
        self.policy.as_ref().map(|policy| policy.version()).filter(|version| version.0 > 0)
    }

    /// Puts a policy with version 0 in force until the first confirmed version replaces it.
    pub(crate) fn set_unversioned_policy(&mut self, policy: Policy) {
        self.policy = Some(Arc::new(policy));
    }

    /// The version of the newest verified policy, in force or not; 0 if there is none.
    pub(crate) fn get_newest_version(&self) -> PolicyVersion {
        self.tracker.get_newest().map_or(PolicyVersion(0), SignedPolicy::version)
    }

    /// The newest verified policy, in force or not.
    pub(crate) fn get_newest_policy(&self) -> Option<&Arc<Policy>> {
        self.tracker.get_newest_policy()
    }

    /// The newest signed policy, once a version is in force or has been imported.
    pub(crate) fn export_policy(&self) -> Option<bytes::Bytes> {
        let is_usable = self.has_imported_policy || self.get_version().is_some();
        let signed = self.tracker.get_newest().filter(|_| is_usable)?;
        Some(signed.as_bytes().to_vec().into())
    }

    /// Takes the policy of the process that this one replaces. That process has confirmed its
    /// versions and has acknowledged none above this one, so no read of the store is needed.
    pub(crate) fn import_policy(
        &mut self,
        bytes: &[u8],
    ) -> Result<(), nestgate_policy::PolicyError> {
        let signed = SignedPolicy::from_bytes(bytes.to_vec())?;
        self.tracker.handle_confirmation(signed.version());
        self.tracker.handle_candidate(signed)?;
        self.has_imported_policy = true;
        Ok(())
    }

    pub(crate) fn is_confirmed(&self) -> bool {
        self.tracker.is_confirmed()
    }

    pub(crate) fn handle_confirmation(&mut self, version: PolicyVersion) {
        self.tracker.handle_confirmation(version);
    }

    /// See [`VersionTracker::hold_acknowledgement`].
    pub(crate) fn hold_acknowledgement(&mut self, is_held: bool) {
        self.tracker.hold_acknowledgement(is_held);
    }

    /// The identifier that the next read of the store will have.
    pub(crate) fn get_next_request_id(&self) -> u64 {
        self.next_request_id
    }

    /// Starts a read of the store if one is due, and returns when to call again.
    pub(crate) fn request_read(
        &mut self,
        now: Timestamp,
        events: &mut VecDeque<Event>,
    ) -> Timestamp {
        let (started_at, is_unanswered) = self.latest_read;
        let due_at = started_at + if is_unanswered { READ_TIMEOUT } else { READ_SPACING };
        if now < due_at && self.next_request_id > 0 {
            return due_at;
        }
        events
            .push_back(Event::Store(StoreRequest::ReadPolicy { request_id: self.next_request_id }));
        self.next_request_id += 1;
        self.latest_read = (now, true);
        now + READ_TIMEOUT
    }

    /// Returns the request identifier and version of a completed read.
    pub(crate) fn handle_store_event(&mut self, event: StoreEvent) -> Option<(u64, PolicyVersion)> {
        match event {
            StoreEvent::PolicyRead { request_id, policy } => {
                let version = policy.version();
                self.latest_read.1 &= request_id + 1 != self.next_request_id;
                self.handle_candidate(policy).then(|| self.tracker.handle_confirmation(version))?;
                return Some((request_id, version));
            }
            StoreEvent::PolicyChanged(policy) => drop(self.handle_candidate(policy)),
            StoreEvent::HostResolved { .. } => {}
            StoreEvent::RosterChanged(roster) => self.roster = Some(roster),
            StoreEvent::PolicyPersisted(version) => self.tracker.handle_persisted(version),
            StoreEvent::RulesInstalled(version) => self.tracker.handle_installed(version),
        }
        None
    }

    /// Returns a policy that must be applied now. The caller applies it, then calls
    /// [`announce_policy`](Self::announce_policy), and then this again for the acknowledgement.
    pub(crate) fn poll_policy(&mut self, events: &mut VecDeque<Event>) -> Option<Arc<Policy>> {
        loop {
            match self.tracker.poll_action()? {
                VersionAction::Persist(signed) => {
                    events.push_back(Event::Store(StoreRequest::PersistPolicy(signed)))
                }
                VersionAction::Apply(policy) => {
                    let selected = self.shop.map_or(&policy, |shop| policy.select_for_shop(shop));
                    return Some(self.policy.insert(selected.clone()).clone());
                }
                VersionAction::Acknowledge(version) => self.acknowledge_version(version, events),
            }
        }
    }

    /// Announces the policy in force. A shop gives its group.
    pub(crate) fn announce_policy(&self, group: Option<&str>, events: &mut VecDeque<Event>) {
        let Some(policy) = self.policy.clone() else { return };
        let version = policy.version();
        tracing::debug!(%version, "policy applied");
        events.push_back(Event::PolicyApplied { policy, group: group.map(str::to_owned) });
    }

    pub(crate) fn get_acknowledged_version(&self) -> Option<PolicyVersion> {
        self.tracker.get_acknowledged()
    }

    fn acknowledge_version(&self, version: PolicyVersion, events: &mut VecDeque<Event>) {
        events.push_back(Event::PolicyAcknowledged(version));
        if self.shop.is_none() {
            events.push_back(Event::Store(StoreRequest::RecordAcknowledgement {
                gateway: self.name.clone(),
                version,
            }));
        }
    }

    /// Asks a peer that holds `offered` for the next parts, if that version is newer and no
    /// request for it is outstanding.
    pub(crate) fn request_parts(
        &self,
        now: Timestamp,
        download: &mut PolicyDownload,
        offered: PolicyVersion,
        tunnel: &mut Tunnel,
    ) {
        let is_outstanding = offered <= download.version && now < download.retry_at;
        if offered > self.get_newest_version() && !is_outstanding {
            if download.version != offered {
                let base_version = self.tracker.get_newest().map(SignedPolicy::version);
                *download = PolicyDownload::new(offered, base_version);
            }
            let part_count = compute_part_count(tunnel);
            download.requested_end = download.bytes.len() + usize::from(part_count) * PART_LENGTH;
            download.retry_at = now + get_control_rtt(tunnel) + RETRY_MARGIN;
            let (offset, base_version) = (download.bytes.len() as u32, download.base_version);
            Message::PolicyRequest { version: offered, offset, part_count, base_version }
                .send(tunnel);
        }
    }

    /// Takes a `PolicyRequest` or `PolicyPart`, and ignores other messages.
    pub(crate) fn handle_transfer(
        &mut self,
        now: Timestamp,
        message: Message,
        download: &mut PolicyDownload,
        tunnel: &mut Tunnel,
    ) {
        match message {
            Message::PolicyRequest { version, offset, part_count, base_version } => {
                let Some(signed) =
                    self.tracker.get_newest().filter(|signed| signed.version() == version)
                else {
                    return;
                };
                let (base_version, content) = match &self.delta {
                    Some((base, delta)) if base_version == Some(*base) => {
                        (base_version, &delta[..])
                    }
                    _ => (None, signed.as_bytes()),
                };
                let (length, rest) = (content.len() as u32, content.get(offset as usize..));
                let parts = rest.unwrap_or_default().chunks(PART_LENGTH);
                for (index, part) in parts.take(part_count.min(MAX_PART_COUNT).into()).enumerate() {
                    let offset = offset + (index * PART_LENGTH) as u32;
                    let bytes = part.to_vec();
                    Message::PolicyPart { version, length, offset, bytes, base_version }
                        .send(tunnel);
                }
            }
            Message::PolicyPart { version, length, offset, bytes, base_version } => {
                // This peer has no delta.
                if version == download.version
                    && download.base_version.take_if(|_| base_version.is_none()).is_some()
                {
                    download.bytes.clear();
                }
                let is_next = (version, base_version, offset as usize)
                    == (download.version, download.base_version, download.bytes.len());
                if !is_next || length as usize > MAX_SIGNED_POLICY_BYTES {
                    return;
                }
                download.bytes.extend(bytes);
                if download.bytes.len() >= length as usize {
                    // If the result is invalid, the next request asks for the whole policy.
                    self.finish_download(std::mem::replace(
                        download,
                        PolicyDownload::new(version, None),
                    ));
                } else if download.bytes.len() >= download.requested_end {
                    download.retry_at = now;
                    self.request_parts(now, download, version, tunnel);
                }
            }
            _ => {}
        }
    }

    fn finish_download(&mut self, download: PolicyDownload) {
        let bytes = match download.base_version.and(self.tracker.get_newest()) {
            Some(base) if base.version() >= download.version => return,
            Some(base) => apply_delta(base.as_bytes(), &download.bytes),
            None => Some(download.bytes),
        };
        match bytes.ok_or(PolicyError::Malformed).and_then(SignedPolicy::from_bytes) {
            Ok(signed) => drop(self.handle_candidate(signed)),
            Err(error) => {
                tracing::warn!(%error, version = %download.version, "received a malformed policy")
            }
        }
    }

    /// Returns whether the policy is valid or not newer.
    fn handle_candidate(&mut self, signed: SignedPolicy) -> bool {
        let version = signed.version();
        let previous = self.tracker.get_newest().filter(|it| it.version() < version).cloned();
        if let Err(error) = self.tracker.handle_candidate(signed.clone()) {
            tracing::warn!(%error, %version, "rejected a policy");
            return false;
        }
        if let Some(base) = previous.filter(|_| self.shop.is_none()) {
            let delta = compute_delta(base.as_bytes(), signed.as_bytes());
            self.delta = (delta.len() < signed.as_bytes().len()).then_some((base.version(), delta));
        }
        true
    }
}

/// The parts of a policy received from one peer.
#[derive(Default)]
pub(crate) struct PolicyDownload {
    version: PolicyVersion,
    /// If present, `bytes` are a delta from this version.
    base_version: Option<PolicyVersion>,
    bytes: Vec<u8>,
    requested_end: usize,
    retry_at: Timestamp,
}

impl PolicyDownload {
    fn new(version: PolicyVersion, base_version: Option<PolicyVersion>) -> Self {
        Self { version, base_version, ..Self::default() }
    }
}
