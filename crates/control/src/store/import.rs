//! Merges a CSV file, as spreadsheets save it, into the inventory.

mod header;
mod table;

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, anyhow, bail, ensure};
use ipnet::IpNet;
use nestgate_policy::{MAX_SHOPS, normalize_name, parse_prefix, validate_name};
use nestgate_wire::PublicKey;
use serde::Serialize;

pub use self::header::build_label_name;
pub(super) use self::header::find_uplink_label;
use self::header::{Column, parse_header, split_prefixes};
use super::inventory::GatewayConflict;
use super::labels::MAX_LABEL_COUNT;
use super::{Assignments, FieldChange, Identity, Inventory, InventoryShop, list_field_changes};

/// The group of a new shop from a file with no `group` column.
const DEFAULT_GROUP: &str = "default";

/// How a file is read.
#[derive(Clone, Debug, Default)]
pub struct ImportOptions {
    /// The headers of columns to skip. Their labels are removed.
    pub ignored_columns: Vec<String>,
    /// The headers of further columns with prefixes.
    pub prefix_columns: Vec<String>,
    /// Whether the shops and the labels that the file lacks are removed.
    pub is_complete: bool,
}

/// The parsed rows of an inventory file.
#[derive(Clone, Debug)]
pub struct ShopImport {
    rows: Vec<Row>,
    is_complete: bool,
    /// What the operator should know about the interpretation of the columns.
    pub notices: Vec<String>,
}

/// The effect of an import.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ImportSummary {
    /// The shops that differ afterwards.
    pub changes: Vec<ShopChange>,
    /// How many shops were already as listed.
    pub unchanged: usize,
    /// Of all rows, how many have a shop that remains revoked.
    pub revoked: usize,
    /// The groups that had no shop before, in normalized form.
    pub new_groups: Vec<String>,
    /// The labels that no shop had before.
    pub new_labels: Vec<String>,
}

/// The effect of an import on one shop.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct ShopChange {
    /// The shop's name.
    pub name: String,
    /// What happens to it.
    pub change: ChangeKind,
    /// Its fields that change.
    pub fields: Vec<FieldChange>,
}

/// What an import does to a shop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    /// It was absent or removed.
    Added,
    /// Its group, prefixes, key or labels change.
    Updated,
    /// The file lacks it.
    Removed,
}

impl ShopImport {
    /// Parses `text`. Rows above the header and empty rows are skipped. An unknown column is a label,
    /// unless it resembles a known one. Every error names its line.
    pub fn parse(text: &str, options: &ImportOptions) -> anyhow::Result<Self> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let ((header_line, header), records) = table::read_table(&text, &options.prefix_columns)?;
        let Some((last_line, last_cells)) = records.last() else {
            bail!("no shop follows the header on line {header_line}")
        };
        ensure!(
            !options.is_complete || text.ends_with('\n') || last_cells.len() >= header.len(),
            "line {last_line}: the file ends within this row, so it may be truncated"
        );
        let columns = parse_header(&header, &records, options)
            .with_context(|| format!("line {header_line}"))?;
        let mut rows = Vec::new();
        let mut lines_by_name = HashMap::new();
        for (line, cells) in records {
            let row = parse_row(line, &cells, &columns).with_context(|| format!("line {line}"))?;
            if let Some(other) = lines_by_name.insert(normalize_name(&row.name), line) {
                bail!("line {line}: shop {:?} is also on line {other}", row.name);
            }
            ensure!(rows.len() < MAX_SHOPS, "line {line}: the limit is {MAX_SHOPS} shops");
            rows.push(row);
        }
        let (mut notices, mut prefix_headers) = (Vec::new(), Vec::new());
        for (header, column) in header.iter().zip(columns) {
            match column {
                Column::Skipped(cause) => {
                    notices.push(format!("ignoring the column {header:?}: {cause}"))
                }
                Column::Prefixes => prefix_headers.push(header),
                _ => {}
            }
        }
        if prefix_headers.len() > 1 {
            notices.push(format!("reading prefixes from the columns {prefix_headers:?}"));
        }
        Ok(Self { rows, is_complete: options.is_complete, notices })
    }

    /// Adds or updates each listed shop, and removes the others if the file is complete. After an
    /// error, `inventory` must be discarded.
    pub fn merge_into(&self, inventory: &mut Inventory) -> anyhow::Result<ImportSummary> {
        let find_index = inventory.build_index_lookup();
        let indexes = Vec::from_iter(self.rows.iter().map(|row| find_index(&row.name)));
        let listed_indexes = BTreeSet::from_iter(indexes.iter().flatten().copied());
        let unlisted =
            Vec::from_iter((0..inventory.shops.len()).filter(|it| !listed_indexes.contains(it)));
        let (old_groups, old_labels) = (list_groups(inventory), list_label_names(inventory));
        let mut summary = ImportSummary::default();
        for index in unlisted.iter().copied().filter(|_| self.is_complete) {
            let shop = inventory.shops[index].clone();
            if !shop.is_removed() {
                inventory.remove_shop(index);
                let fields = list_field_changes(Some(&shop), &inventory.shops[index]);
                summary.changes.push(ShopChange {
                    name: shop.name,
                    change: ChangeKind::Removed,
                    fields,
                });
            }
        }
        // In a full inventory, a new shop takes the entry of a removed one.
        let mut free_indexes = unlisted;
        free_indexes.retain(|index| inventory.shops[*index].is_removed());
        let mut lines_by_index = HashMap::new();
        for (row, index) in self.rows.iter().zip(indexes) {
            let existing = index.map(|index| &inventory.shops[index]);
            let shop = merge_row(row, existing, self.is_complete, inventory)
                .with_context(|| format!("line {}", row.line))?;
            summary.revoked += usize::from(shop.identity == Identity::Revoked);
            if existing == Some(&shop) {
                summary.unchanged += 1;
            } else {
                let existing = existing.filter(|shop| !shop.is_removed());
                let change = existing.map_or(ChangeKind::Added, |_| ChangeKind::Updated);
                let fields = list_field_changes(existing, &shop);
                summary.changes.push(ShopChange { name: shop.name.clone(), change, fields });
            }
            let count = inventory.shops.len();
            let index = index.or_else(|| free_indexes.pop_if(|_| count >= MAX_SHOPS));
            lines_by_index.insert(index.unwrap_or(count), row.line);
            match index {
                Some(index) => inventory.shops[index] = shop,
                None => inventory.shops.push(shop),
            }
        }
        inventory.build_roster().map_err(|error| {
            let indexes = [Some(error.index), error.other_index];
            match indexes.iter().flatten().find_map(|index| lines_by_index.get(index)) {
                Some(line) => anyhow!("line {line}: {error}"),
                None => error.into(),
            }
        })?;
        let labels = list_label_names(inventory);
        ensure!(
            labels.len() <= MAX_LABEL_COUNT,
            "the inventory would have over {MAX_LABEL_COUNT} labels: {labels:?}; skip columns with --ignore-column"
        );
        summary.new_labels = labels.difference(&old_labels).cloned().collect();
        summary.new_groups = list_groups(inventory).difference(&old_groups).cloned().collect();
        Ok(summary)
    }

    /// The shops that the file lists.
    pub fn list_assignments(&self) -> Assignments {
        Assignments::for_listings(self.rows.iter().map(|row| &row.name))
    }

    /// Adds the line to an error about a shop that the file lists.
    pub fn locate_error(&self, error: anyhow::Error) -> anyhow::Error {
        let name = error.downcast_ref::<GatewayConflict>().map(|error| normalize_name(&error.name));
        match self.rows.iter().find(|row| Some(normalize_name(&row.name)) == name) {
            Some(row) => error.context(format!("line {}", row.line)),
            None => error,
        }
    }
}

#[derive(Clone, Debug)]
struct Row {
    line: u64,
    name: String,
    group: Option<String>,
    prefixes: Vec<IpNet>,
    key: Option<PublicKey>,
    /// An empty value removes the label.
    labels: Vec<(String, String)>,
}

fn list_groups(inventory: &Inventory) -> BTreeSet<String> {
    let shops = inventory.shops.iter().filter(|shop| !shop.is_removed());
    BTreeSet::from_iter(shops.map(|shop| shop.group.as_str()))
        .into_iter()
        .map(normalize_name)
        .collect()
}

fn list_label_names(inventory: &Inventory) -> BTreeSet<String> {
    let names = inventory.shops.iter().flat_map(|shop| shop.labels.iter().map(|(name, _)| name));
    BTreeSet::from_iter(names).into_iter().map(str::to_owned).collect()
}

fn parse_row(line: u64, cells: &[String], columns: &[Column]) -> anyhow::Result<Row> {
    for (index, cell) in cells.iter().enumerate().filter(|(_, cell)| !cell.is_empty()) {
        let has_header = columns.get(index).is_some_and(|column| *column != Column::Unnamed);
        ensure!(has_header, "{cell:?} is in column {}, which has no header", index + 1);
    }
    let get_cell = |expected| {
        let index = columns.iter().position(|column| *column == expected)?;
        Some(cells.get(index).map_or("", String::as_str))
    };
    let parse_name = |text: &str| validate_name(text).map(|()| text.to_owned());
    let name = parse_name(get_cell(Column::Name).unwrap_or_default());
    let name = name.map_err(|cause| anyhow!("name: {cause}"))?;
    let group = get_cell(Column::Group).map(parse_name).transpose();
    let group = group.map_err(|cause| anyhow!("group: {cause}"))?;
    let (mut prefixes, mut labels) = (Vec::new(), Vec::new());
    for (index, column) in columns.iter().enumerate() {
        let cell = cells.get(index).map_or("", String::as_str);
        match column {
            // Spreadsheets mark a LAN that a shop lacks in these ways.
            Column::Prefixes
                if ["-", "\u{2013}", "n/a", "none"].contains(&&*cell.to_lowercase()) => {}
            Column::Prefixes => prefixes.extend(split_prefixes(cell).map(parse_prefix)),
            Column::Label(name) => {
                let words = cell.split(|it: char| it.is_whitespace() || it.is_control());
                labels.push((
                    name.clone(),
                    Vec::from_iter(words.filter(|it| !it.is_empty())).join(" "),
                ));
            }
            Column::Ignored(name) => labels.insert(0, (name.clone(), String::new())),
            _ => {}
        }
    }
    let prefixes: Result<Vec<_>, _> = prefixes.into_iter().collect();
    let prefixes = prefixes.map_err(|cause| anyhow!("prefixes: {cause}"))?;
    ensure!(!prefixes.is_empty(), "prefixes: shop {name:?} has none");
    let key = get_cell(Column::Key).filter(|text| !text.is_empty()).map(str::parse);
    Ok(Row { line, name, group, prefixes, key: key.transpose().context("key")?, labels })
}

fn merge_row(
    row: &Row,
    existing: Option<&InventoryShop>,
    is_complete: bool,
    inventory: &Inventory,
) -> anyhow::Result<InventoryShop> {
    let previous = existing.map_or(Identity::Pending, |shop| shop.identity);
    let identity = match (previous, row.key) {
        (_, None) if existing.is_some_and(InventoryShop::is_removed) => Identity::Pending,
        (_, None) => previous,
        // An old file must not undo a revocation.
        (Identity::Revoked, Some(key)) if inventory.revoked_keys.contains(&key) => previous,
        (Identity::Enrolled(current), Some(key)) if key != current => {
            bail!("shop {:?} has another key; empty the cell, or revoke the shop first", row.name)
        }
        (_, Some(key)) => Identity::Enrolled(key),
    };
    let group = row.group.as_ref().or(existing.map(|shop| &shop.group));
    // Another order of the columns changes nothing.
    let reordered = existing.filter(|shop| {
        shop.prefixes.len() == row.prefixes.len()
            && shop.prefixes.iter().all(|it| row.prefixes.contains(it))
    });
    let kept_labels = existing.filter(|_| !is_complete).into_iter().flat_map(|it| it.labels.iter());
    let labels = row.labels.iter().map(|(name, value)| (name.as_str(), value.as_str()));
    Ok(InventoryShop {
        labels: kept_labels.chain(labels).collect(),
        // Acknowledgements are recorded under the spelling of the first import.
        name: existing.map_or(&row.name, |shop| &shop.name).clone(),
        group: group.map_or(DEFAULT_GROUP, String::as_str).to_owned(),
        prefixes: reordered.map_or(&row.prefixes, |shop| &shop.prefixes).clone(),
        identity,
        token: existing.and_then(|shop| shop.token).filter(|_| identity == previous),
    })
}
