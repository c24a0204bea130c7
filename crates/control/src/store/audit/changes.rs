//! The values before and after a change, as the audit trail shows them.

use std::time::{Duration, UNIX_EPOCH};

use nestgate_policy::{OperatorEntry, Operators, SignedPolicy, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::store::requests::Request;
use crate::store::{
    EnrollmentToken, FieldChange, Inventory, InventoryShop, hash_to_hex, list_field_changes,
};

pub(super) const OPERATOR_KIND: &str = "operator";
pub(super) const KEY_FIELD: &str = "key";
const SHOP_KIND: &str = "shop";
const POLICY_KIND: &str = "policy";
/// How many characters of a token's hash a record has.
const FINGERPRINT_LENGTH: usize = 16;
/// The last second of the year 9999, which is the last that RFC 3339 can express.
const MAX_UNIX_TIME: Duration = Duration::from_secs(253_402_300_799);

/// What a record changes in one shop, one operator or the policy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// `shop`, `operator`, `policy` or `store`.
    pub kind: String,
    /// The name of the shop or the operator.
    pub name: String,
    /// The fields that differ.
    pub fields: Vec<FieldChange>,
}

/// Each field's name and value. An empty value is absent.
type Fields = Vec<(String, String)>;

impl Change {
    /// Returns `None` if no field differs.
    fn compare(kind: &str, name: &str, values: [Fields; 2]) -> Option<Self> {
        Self::new(kind, name, compare_fields(values))
    }

    /// A change that has no previous value.
    fn from_event(kind: &str, name: &str, field: &str, value: &str) -> Self {
        let field =
            FieldChange { field: field.to_owned(), before: None, after: Some(value.to_owned()) };
        Self { kind: kind.to_owned(), name: name.to_owned(), fields: vec![field] }
    }

    fn new(kind: &str, name: &str, fields: Vec<FieldChange>) -> Option<Self> {
        (!fields.is_empty()).then(|| Self { kind: kind.to_owned(), name: name.to_owned(), fields })
    }
}

/// `before` and `after` have the same fields, in the same order.
fn compare_fields([before, after]: [Fields; 2]) -> Vec<FieldChange> {
    let mut previous_values = before.into_iter().map(|(_, value)| value);
    let changes = after.into_iter().map(|(field, value)| {
        let [before, after] =
            [previous_values.next(), Some(value)].map(|it| it.filter(|it| !it.is_empty()));
        FieldChange { field, before, after }
    });
    changes.filter(|it| it.before != it.after).collect()
}

/// Every difference between the shops of two inventories. A shop keeps its index, also when it is removed.
pub(in crate::store) fn describe_shop_changes(
    before: &Inventory,
    after: &Inventory,
) -> Vec<Change> {
    let describe_shop = |(index, shop): (usize, &InventoryShop)| {
        let previous = before.shops.get(index);
        let sides =
            [(previous, before.disputes.get(&index)), (Some(shop), after.disputes.get(&index))];
        if sides[0] == sides[1] {
            return None;
        }
        let other_fields = sides.map(|(shop, disputed_key)| {
            build_fields([
                ("name", previous.and(shop).map(|it| it.name.clone()).unwrap_or_default()),
                ("token", describe_token(shop.and_then(|it| it.token))),
                ("disputed_key", disputed_key.map(ToString::to_string).unwrap_or_default()),
            ])
        });
        let fields = [list_field_changes(previous, shop), compare_fields(other_fields)].concat();
        Change::new(SHOP_KIND, &shop.name, fields)
    };
    after.shops.iter().enumerate().filter_map(describe_shop).collect()
}

/// The rotation of the policy key.
pub(in crate::store) fn describe_rotation(keys: [VerifyingKey; 2]) -> Option<Change> {
    Change::compare(POLICY_KIND, "", keys.map(|key| build_fields([(KEY_FIELD, key.to_string())])))
}

/// Every difference between the current keys and roles of two lists.
pub(in crate::store) fn describe_operator_changes(
    before: &Operators,
    after: &Operators,
) -> Vec<Change> {
    let list_fields = |operators: &Operators, name: &str| {
        let entry = operators.0.iter().find(|entry| entry.name == name && entry.role.is_some());
        build_fields([
            ("role", entry.and_then(|it| it.role).map(|it| it.to_string()).unwrap_or_default()),
            (KEY_FIELD, entry.map(|it| it.key.to_string()).unwrap_or_default()),
        ])
    };
    let describe_entry = |OperatorEntry { name, .. }: &OperatorEntry| {
        Change::compare(OPERATOR_KIND, name, [before, after].map(|it| list_fields(it, name)))
    };
    let mut changes = Vec::new();
    for change in after.0.iter().filter_map(describe_entry) {
        changes.extend((!changes.contains(&change)).then_some(change));
    }
    changes
}

/// The versions, the canaries in `inventory`, and each run of lines that differs in the text or in theirs.
pub(in crate::store) fn describe_push(
    before: Option<&SignedPolicy>,
    after: &SignedPolicy,
    inventory: &Inventory,
) -> Option<Change> {
    let policies = [before, Some(after)];
    let mut fields = policies.map(|policy| {
        let version = policy.map(|it| it.version().to_string()).unwrap_or_default();
        let stage = policy.and_then(|it| it.get_metadata()?.stage.as_ref());
        let canaries = inventory.shops.iter().filter(|shop| {
            stage.zip(shop.get_key()).is_some_and(|(it, key)| it.canaries.contains(key.derive_id()))
        });
        let canaries = Vec::from_iter(canaries.map(|shop| shop.name.as_str())).join(", ");
        build_fields([("version", version), ("canaries", canaries)])
    });
    let metadata = after.get_metadata();
    let descriptions = ["", metadata.map_or("", |it| &it.description)];
    for (fields, description) in fields.iter_mut().zip(descriptions) {
        fields.push(("description".to_owned(), description.to_owned()));
    }
    let texts = policies.map(|it| it.and_then(|it| it.get_text().ok()).unwrap_or_default());
    let stage = metadata.and_then(|it| it.stage.as_ref());
    let staged = stage.map(|stage| ("staged line", [texts[1], &stage.text]));
    for (label, texts) in [("line", texts)].into_iter().chain(staged) {
        let lines = texts.map(|text| Vec::from_iter(text.split_inclusive('\n')));
        for hunk in similar::TextDiff::from_slices(&lines[0], &lines[1]).grouped_ops(0) {
            let (first, last) = (hunk[0], hunk[hunk.len() - 1]);
            let field = format!("{label} {}", first.new_range().start + 1);
            let old_lines = &lines[0][first.old_range().start..last.old_range().end];
            let new_lines = &lines[1][first.new_range().start..last.new_range().end];
            fields[0].push((field.clone(), old_lines.concat()));
            fields[1].push((field, new_lines.concat()));
        }
    }
    Change::compare(POLICY_KIND, "", fields)
}

/// `command` is the JSON text that the shop gets.
pub(in crate::store) fn describe_capture(shop: &str, command: &str) -> Change {
    let value: serde_json::Value = serde_json::from_str(command).unwrap_or_default();
    let options = value.pointer("/operation/capture").map(ToString::to_string);
    Change::from_event(SHOP_KIND, shop, "capture", options.as_deref().unwrap_or(command))
}

pub(in crate::store) fn describe_renewal() -> Change {
    Change::from_event("store", "", "credentials", "renewed")
}

/// The action of `request`, and its changes.
pub(super) fn describe_request(request: &Request) -> (&'static str, Vec<Change>) {
    match request {
        Request::Capture { shop, command, .. } => {
            ("capture", vec![describe_capture(shop, command)])
        }
        Request::Tokens { grants, .. } => {
            let changes = grants.iter().filter_map(|grant| {
                let tokens = [grant.previous, Some(grant.token)];
                let fields = tokens.map(|it| build_fields([("token", describe_token(it))]));
                Change::compare(SHOP_KIND, &grant.shop, fields)
            });
            ("token", changes.collect())
        }
    }
}

/// Formats `time`, which counts from the Unix epoch, as RFC 3339 in UTC.
pub(super) fn format_time(time: Duration) -> String {
    humantime::format_rfc3339_seconds(UNIX_EPOCH + time.min(MAX_UNIX_TIME)).to_string()
}

fn describe_token(token: Option<EnrollmentToken>) -> String {
    let Some(token) = token.filter(|token| !token.is_used) else { return String::new() };
    let expiry = format_time(Duration::from_secs(token.expires_at));
    format!("{} until {expiry}", &hash_to_hex(&token.public_key)[..FINGERPRINT_LENGTH])
}

fn build_fields<const COUNT: usize>(fields: [(&str, String); COUNT]) -> Fields {
    fields.into_iter().map(|(name, value)| (name.to_owned(), value)).collect()
}
