//! Compares the data of two members.
//!
//! Raft takes two logs for equal if they have the same term at one index. After a rolled-back disk or
//! a repeated restore, two leaders can have had that term, and the members then diverge without an error.

use serde_json::{Value, json};

use super::{BARRIER_KEY, EtcdBackend, WRITE_TIMEOUT, encode_key, encode_range, get_integer};
use crate::store::policies::HISTORY_PREFIX;

impl EtcdBackend {
    /// The term of the last entry that the cluster has committed.
    pub(in crate::store) fn read_raft_term(&self) -> anyhow::Result<u64> {
        self.read_header_field("raft_term")
    }

    /// Whether `other` has the same keys with the same revisions, and the same policy and inventory.
    /// Both must have a single endpoint. Writes may continue meanwhile.
    pub(in crate::store) fn has_same_data(&self, other: &Self) -> anyhow::Result<bool> {
        // Each read is linearizable, so members with one log return revisions in order.
        let earliest = other.read_header_field("revision")?;
        let revision = self.read_header_field("revision")?;
        let latest = other.read_header_field("revision")?;
        Ok((earliest..=latest).contains(&revision)
            && self.list_entries(revision)? == other.list_entries(revision)?)
    }

    pub(in crate::store) fn read_header_field(&self, name: &str) -> anyhow::Result<u64> {
        let response = self.call_method("kv/range", &json!({ "key": encode_key(BARRIER_KEY) }))?;
        Ok(get_integer(&response["header"][name]))
    }

    /// It omits the history of the policy, for which etcd would load up to 256 MB.
    fn list_entries(&self, revision: u64) -> anyhow::Result<Vec<Value>> {
        let history = encode_range(HISTORY_PREFIX);
        let ranges = [
            json!({ "key": encode_key(""), "range_end": history["key"], "keys_only": true }),
            json!({ "key": history["range_end"], "range_end": encode_key("~"), "keys_only": true }),
            encode_range("state/"),
        ];
        let read_entries = |mut request: Value| {
            request["revision"] = revision.to_string().into();
            Ok(self.call_method_within("kv/range", &request, WRITE_TIMEOUT)?["kvs"].take())
        };
        ranges.into_iter().map(read_entries).collect()
    }
}
