//! A log of the latest announcements, so that a reader's cost follows the number of new claims.
//!
//! etcd filters a range by revision only after it has read every key in it. So each announcement
//! also writes its record under a key that sorts by the revision which its writer saw last. The
//! count of writes of [`ENROLLMENT_KEY`] tells a reader whether it has found every record.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering;

use serde_json::{Value, json};

use super::{EtcdBackend, RESPONSE_TIMEOUT, decode_entry, encode_key, get_integer, get_revision};
use crate::store::backend::{AnnouncementCursor, Announcements};
use crate::store::{CLAIM_PREFIX, ENROLLMENT_KEY, INVENTORY_KEY};

/// A reader finds a record if at most this many other writes preceded it since its writer's last
/// request. Each of 24 hubs has at most an enrollment and an acknowledgement in progress.
const MAX_REVISION_LAG: u64 = 64;
/// A record stays for this many revisions: 20 s of enrollments at 50 a second.
const RETAINED_REVISION_COUNT: u64 = 2048;

impl EtcdBackend {
    pub(super) fn append_announcement(&self, record: &[u8]) -> anyhow::Result<()> {
        let revision = self.revision.load(Ordering::Relaxed);
        let key = format!("{}-{:016x}", build_key(revision), rand::random::<u64>());
        let end = build_key(revision.saturating_sub(RETAINED_REVISION_COUNT).max(1));
        let request = json!({ "success": [
            { "request_put": { "key": encode_key(ENROLLMENT_KEY), "value": self.encode_value(&[]) } },
            { "request_put": { "key": encode_key(&key), "value": self.encode_value(record) } },
            { "request_delete_range": { "key": encode_key(&build_key(0)), "range_end": encode_key(&end) } },
        ] });
        self.call_method("kv/txn", &request).map(drop)
    }

    pub(super) fn read_announcement_log(
        &self,
        since: Option<AnnouncementCursor>,
    ) -> anyhow::Result<Announcements> {
        let mut ranges = vec![
            json!({ "key": encode_key(ENROLLMENT_KEY), "keys_only": true }),
            json!({ "key": encode_key(INVENTORY_KEY) }),
        ];
        ranges.extend(since.map(|since| {
            json!({
                "key": encode_key(&build_key(since.revision.saturating_sub(MAX_REVISION_LAG))),
                "range_end": encode_key(&build_key(u64::MAX)),
                "min_mod_revision": (since.revision + 1).to_string(),
            })
        }));
        let requests: Vec<_> =
            ranges.iter().map(|range| json!({ "request_range": range })).collect();
        let request = json!({ "success": requests });
        let responses = match self.call_method_within("kv/txn", &request, RESPONSE_TIMEOUT) {
            Ok(response) => [0, 1, 2].map(|it| response["responses"][it]["response_range"].clone()),
            // Any hub can fill the log beyond the size of one response, and etcd 3.4.16 refuses every
            // transaction when it is full. Without the log, new announcements cause a full read.
            Err(_) => {
                let read_range = |index| self.call_method("kv/range", &ranges[index]);
                [read_range(0)?, read_range(1)?, Value::Null]
            }
        };
        let cluster_id = self.cluster_id.load(Ordering::Relaxed);
        let [latest, inventory, log] = responses.each_ref().map(|response| &response["kvs"]);
        let cursor = AnnouncementCursor {
            epoch: get_integer(&latest[0]["create_revision"]) ^ cluster_id,
            revision: get_integer(&latest[0]["mod_revision"]),
            count: get_integer(&latest[0]["version"]),
        };
        let pairs = log.as_array().into_iter().flatten();
        let records: Vec<_> =
            pairs.filter_map(|pair| Some(decode_entry(pair, cluster_id).ok()?.value)).collect();
        let is_complete = since.is_some_and(|since| {
            since.epoch == cursor.epoch && since.count + records.len() as u64 == cursor.count
        });
        Ok(Announcements {
            cursor,
            records: is_complete.then_some(records),
            // A revision can recur after a rollback, but the value has a nonce.
            inventory_revision: inventory.get(0).map(|pair| {
                let hasher = BuildHasherDefault::<DefaultHasher>::default();
                get_revision(pair, cluster_id) ^ hasher.hash_one(pair["value"].as_str())
            }),
        })
    }
}

/// `~` sorts after the digits with which the key of a claim starts.
fn build_key(revision: u64) -> String {
    format!("{CLAIM_PREFIX}~{revision:020}")
}
