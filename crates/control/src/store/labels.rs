//! The further columns of the operator's spreadsheet, by which status and metrics group shops.
//!
//! No gateway enforces a label, and release 0.2.1 knows none. So they are not part of a shop's
//! stored form: a commit's record signs them as one table. See `journal/labels.md`.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use anyhow::ensure;
use nestgate_policy::normalize_name;
use nestgate_wire::LinkKind;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::InventoryShop;

/// The most label names in one inventory.
pub(super) const MAX_LABEL_COUNT: usize = 32;
pub(super) const MAX_LABEL_NAME_BYTES: usize = 64;
pub(super) const MAX_LABEL_VALUE_BYTES: usize = 256;
/// The largest encoded table, which has each distinct text once.
const MAX_TABLE_BYTES: usize = 4 << 20;

/// The distinct texts, and for each shop the indexes of its labels' names and values.
type Table<'a> = (Vec<&'a str>, Vec<Vec<[usize; 2]>>);

/// The labels of one shop, sorted by name. A clone shares them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Labels(Arc<[(Arc<str>, Arc<str>)]>);

impl Labels {
    /// The value of the label `name`.
    pub fn get(&self, name: &str) -> Option<&str> {
        self.iter().find(|label| label.0 == name).map(|label| label.1)
    }

    /// Each name with its value.
    pub fn iter(&self) -> impl Iterator<Item = (&str, &str)> + Clone {
        self.0.iter().map(|(name, value)| (&**name, &**value))
    }

    /// The `carrier` or the `circuit` of the uplink with `index` and `name`. `kind` is `None` unless
    /// it is the shop's first uplink of its kind.
    pub fn find_uplink_property(
        &self,
        property: &str,
        index: usize,
        name: Option<&str>,
        kind: Option<LinkKind>,
    ) -> Option<&str> {
        let name = std::cell::LazyCell::new(|| name.map(join_words).unwrap_or_default());
        let has_number = |selector: &str, prefix: &str| {
            selector.strip_prefix(prefix).and_then(|it| it.parse().ok()) == Some(index + 1)
        };
        let labels = self.iter().filter_map(|(label, value)| {
            let selector = label.strip_suffix(property)?;
            let rank = match selector.strip_suffix('_') {
                None => (selector.is_empty() && index == 0).then_some(3),
                Some(it) if kind.is_some_and(|kind| kind.as_str() == it) => Some(2),
                Some(it) if *name == it => Some(0),
                // Interfaces with such names can be numbered from 0.
                Some(it) if has_number(it, "wan") => (!name.starts_with("wan")).then_some(1),
                Some(it) => has_number(it, "uplink_").then_some(1),
            };
            Some((rank?, value))
        });
        labels.min().map(|(_, value)| value)
    }

    /// The carriers of a shop whose uplinks are unknown.
    pub fn iter_carriers(&self) -> impl Iterator<Item = &str> {
        let is_uplink_label = |name: &str| super::import::find_uplink_label(name).is_some();
        let labels =
            self.iter().filter(move |(name, _)| name.ends_with("carrier") && is_uplink_label(name));
        labels.map(|(_, value)| value)
    }
}

/// A later value of a name replaces an earlier one, and an empty value removes the label.
impl<'a> FromIterator<(&'a str, &'a str)> for Labels {
    fn from_iter<I: IntoIterator<Item = (&'a str, &'a str)>>(labels: I) -> Self {
        let labels = BTreeMap::from_iter(labels).into_iter().filter(|it| !it.1.is_empty());
        Self(labels.map(|(name, value)| (name.into(), value.into())).collect())
    }
}

impl Serialize for Labels {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iter())
    }
}

impl<'de> Deserialize<'de> for Labels {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let labels = BTreeMap::<String, String>::deserialize(deserializer)?;
        Ok(labels.iter().map(|(name, value)| (name.as_str(), value.as_str())).collect())
    }
}

/// The words of a header in lower case, joined by `_`.
pub(super) fn join_words(header: &str) -> String {
    let header = normalize_name(header);
    let words = header.split(|character: char| !character.is_alphanumeric());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join("_")
}

/// Encodes the labels of `shops`. The table is empty if no shop has one.
pub(super) fn encode_table(shops: &[InventoryShop]) -> anyhow::Result<Vec<u8>> {
    let Some(last) = shops.iter().rposition(|shop| !shop.labels.0.is_empty()) else {
        return Ok(Vec::new());
    };
    let (mut table, mut indexes) = (Table::default(), HashMap::new());
    for shop in &shops[..=last] {
        let mut intern_text = |text| {
            *indexes.entry(text).or_insert_with(|| {
                table.0.push(text);
                table.0.len() - 1
            })
        };
        let row = shop.labels.iter().map(|(name, value)| [name, value].map(&mut intern_text));
        table.1.push(row.collect());
    }
    let bytes = postcard::to_vec(&table)?;
    ensure!(
        bytes.len() <= MAX_TABLE_BYTES,
        "the labels take {} bytes, and the limit is {MAX_TABLE_BYTES}; skip long columns with --ignore-column",
        bytes.len()
    );
    Ok(bytes)
}

/// Gives `shops` the labels in the table `bytes`.
pub(super) fn apply_table(bytes: &[u8], shops: &mut [InventoryShop]) {
    let (texts, rows): Table<'_> = postcard::from_bytes(bytes).unwrap_or_default();
    let texts = Vec::from_iter(texts.into_iter().map(Arc::<str>::from));
    let get_label =
        |[name, value]: [usize; 2]| texts.get(name).cloned().zip(texts.get(value).cloned());
    for (shop, row) in shops.iter_mut().zip(rows) {
        shop.labels = Labels(row.into_iter().filter_map(get_label).collect());
    }
}

#[test]
fn uplink_has_the_carrier_of_its_name_then_its_number_then_its_kind() {
    let headers = ["ISP (wan1)", "Carrier 3", "Fibre provider", "Carrier", "Parcel carrier"];
    let names = headers.map(super::build_label_name);
    let labels = Labels::from_iter(names.iter().map(String::as_str).zip(headers));
    for (index, name, kind, expected) in [
        (1, "wan1", Some(LinkKind::Fiber), Some("ISP (wan1)")),
        (0, "eth0", Some(LinkKind::Fiber), Some("ISP (wan1)")),
        (2, "eth2", Some(LinkKind::Fiber), Some("Carrier 3")),
        (0, "wan0", Some(LinkKind::Fiber), Some("Fibre provider")),
        (0, "wan0", Some(LinkKind::Lte), Some("Carrier")),
        (1, "eth1", None, None),
    ] {
        assert_eq!(
            labels.find_uplink_property("carrier", index, Some(name), kind),
            expected,
            "{name}"
        );
    }
    assert_eq!(labels.iter_carriers().count(), 4);
}
