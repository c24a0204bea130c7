//! Conditional writes.
//!
//! An attempt that timed out may have been committed, and its retry then fails the comparison. So
//! each transaction also reads what shows whether that happened.

use std::sync::atomic::Ordering;

use anyhow::Context;
use serde_json::{Value, json};

use super::{EtcdBackend, encode_key};
use crate::store::backend::Precondition;

const RECEIPT_PREFIX: &str = "receipts/";
/// A receipt stays for this many revisions, which take 15 minutes at the highest rate of enrollments.
const RETAINED_REVISION_COUNT: u64 = 200_000;

impl EtcdBackend {
    /// It recognizes an earlier attempt by the value's nonce, so only until the key's next write.
    pub(super) fn swap_value(
        &self,
        key: &str,
        expected: Option<u64>,
        value: &[u8],
    ) -> anyhow::Result<bool> {
        let value = self.encode_value(value);
        let comparisons = [self.build_comparison(key, expected)];
        let response = self.run_transaction(&comparisons, &[build_put(key, &value)], key)?;
        Ok(response["succeeded"] == true || get_failure_pair(&response)["value"] == value)
    }

    /// It recognizes an earlier attempt by a receipt, a key that the same transaction creates.
    pub(super) fn swap_value_with_receipt(
        &self,
        key: &str,
        value: &[u8],
        preconditions: &[Precondition],
    ) -> anyhow::Result<bool> {
        let revision = self.revision.load(Ordering::Relaxed);
        let receipt = format!("{}-{:016x}", build_receipt_key(revision), rand::random::<u64>());
        let end = build_receipt_key(revision.saturating_sub(RETAINED_REVISION_COUNT));
        let range = json!({ "key": encode_key(RECEIPT_PREFIX), "range_end": encode_key(&end) });
        let operations = [
            build_put(key, &self.encode_value(value)),
            build_put(&receipt, ""),
            json!({ "request_delete_range": range }),
        ];
        let comparisons: Vec<_> =
            preconditions.iter().map(|it| self.build_comparison(&it.key, it.revision)).collect();
        let response = self.run_transaction(&comparisons, &operations, &receipt)?;
        Ok(response["succeeded"] == true || !get_failure_pair(&response).is_null())
    }

    /// Reads `failure_key` if a comparison fails.
    fn run_transaction(
        &self,
        comparisons: &[Value],
        operations: &[Value],
        failure_key: &str,
    ) -> anyhow::Result<Value> {
        let request = json!({
            "compare": comparisons,
            "success": operations,
            "failure": [{ "request_range": { "key": encode_key(failure_key) } }],
        });
        self.call_method("kv/txn", &request).context("the write may or may not be committed")
    }

    fn build_comparison(&self, key: &str, expected: Option<u64>) -> Value {
        // etcd compares an absent key as revision 0.
        let cluster_id = self.cluster_id.load(Ordering::Relaxed);
        let revision = expected.map_or(0, |revision| (revision ^ cluster_id) as i64).to_string();
        json!({ "key": encode_key(key), "target": "MOD", "result": "EQUAL", "mod_revision": revision })
    }
}

fn build_put(key: &str, encoded_value: &str) -> Value {
    json!({ "request_put": { "key": encode_key(key), "value": encoded_value } })
}

fn get_failure_pair(response: &Value) -> &Value {
    &response["responses"][0]["response_range"]["kvs"][0]
}

fn build_receipt_key(revision: u64) -> String {
    format!("{RECEIPT_PREFIX}{revision:020}")
}
