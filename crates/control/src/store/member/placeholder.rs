//! Replaces the members that have not started since a restore with placeholders.
//!
//! Such a member may have the data of an earlier restore of the same backup, and so the same
//! identifiers, with which it could win an election. Once it is removed, etcd refuses its messages,
//! also after a restart without a quorum. Its placeholder is a voter with the same address and a new
//! identifier, so a write still needs a majority of all members.

use std::time::Instant;

use serde_json::{Value, json};
use tracing::{debug, warn};

use super::recovery::{MEMBER_START_TIMEOUT, RETRY_DELAY, list_members, probe_address};
use super::{EtcdMember, format_peer_url};
use crate::config::EtcdConfig;
use crate::store::POLICY_KEY;
use crate::store::backend::Backend;
use crate::store::etcd::EtcdBackend;

/// The Raft term of restored data. With pre-vote, only an election or a leader raises it.
const INITIAL_TERM: u64 = 1;

impl EtcdMember {
    /// Does nothing unless this running member's cluster counts as restored.
    pub(super) fn replace_unrestored_members(&self) -> anyhow::Result<()> {
        let cluster = self.connect_to_member(self.addresses[self.index])?;
        if !cluster.read_untrusted(POLICY_KEY)?.is_some_and(|entry| entry.is_restored) {
            return Ok(());
        }
        let deadline = Instant::now() + MEMBER_START_TIMEOUT;
        // The list does not distinguish a placeholder, so only a later start replaces one again.
        let initial_members = list_members(&cluster)?;
        let is_absent =
            |it: &&Value| is_unstarted(it) && initial_members.iter().any(|m| m["ID"] == it["ID"]);
        loop {
            let members = list_members(&cluster)?;
            let mut urls = self.addresses.iter().copied().map(format_peer_url);
            let missing_url = urls.find(|url| members.iter().all(|it| it["peerURLs"][0] != *url));
            let (method, request) = match (missing_url, members.iter().find(is_absent)) {
                (Some(url), _) => ("cluster/member/add", json!({ "peerURLs": [url] })),
                (None, Some(member)) if Instant::now() >= deadline => {
                    let url = &member["peerURLs"][0];
                    warn!("removing {url}, which has not started since the restore");
                    ("cluster/member/remove", json!({ "ID": member["ID"] }))
                }
                (None, Some(_)) => {
                    std::thread::sleep(RETRY_DELAY);
                    continue;
                }
                // Members store that a change is committed only together with the next entry.
                (None, None) => return cluster.commit_barrier(),
            };
            // The other members make the same changes, and only the first attempt succeeds.
            if let Err(error) = cluster.call_method(method, &request)
                && list_members(&cluster)? == members
            {
                return Err(error);
            }
        }
    }

    /// Returns the initial cluster with which this stopped member can start as its placeholder, which
    /// needs no quorum. Its data must be the original. If that has never left the initial term, the
    /// member has cast no vote and acknowledged no entry, under either identifier.
    pub(super) fn find_own_placeholder(&self) -> anyhow::Result<Option<String>> {
        let addresses = self.list_peer_addresses().into_iter();
        for address in addresses.filter(|it| probe_address(*it).is_listening()) {
            let endpoints = vec![format_peer_url(address)];
            let peer = EtcdBackend::new(&EtcdConfig { endpoints, ..self.get_peer_credentials() })?;
            let members = peer.read_local_members().inspect_err(|error| {
                debug!("cannot read the member list of {address}: {error:#}");
            });
            let members = members.unwrap_or_default();
            if let Some(entry) = self.find_own_entry(&members).filter(|it| is_unstarted(it)) {
                let is_replaced = self
                    .read_data()
                    .is_ok_and(|data| data.term <= INITIAL_TERM && entry["id"] != data.member_id);
                return Ok(is_replaced.then(|| self.format_listed_members(&members)));
            }
        }
        Ok(None)
    }
}

/// A restore clears the client URLs, and a voter publishes its own when it first has a quorum.
fn is_unstarted(member: &Value) -> bool {
    member["clientURLs"][0].is_null() && member["isLearner"] != true
}
