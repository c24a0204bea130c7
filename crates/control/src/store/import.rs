//! Merges a CSV file, as spreadsheets save it, into the inventory.

use std::collections::{BTreeSet, HashMap};

use anyhow::{Context, anyhow, bail, ensure};
use ipnet::IpNet;
use nestgate_policy::{MAX_SHOPS, normalize_name, parse_prefix, validate_name};
use nestgate_wire::PublicKey;

use super::inventory::GatewayConflict;
use super::{Assignments, Identity, Inventory, InventoryShop};

/// The group of a new shop from a file with no `group` column.
const DEFAULT_GROUP: &str = "default";
/// The separators that spreadsheets use, depending on locale and export format.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// The accepted headers of each column, without case, spaces and punctuation.
const HEADERS: [(Column, &[&str]); 4] = [
    (Column::Name, &["name", "shop", "shopname"]),
    (Column::Group, &["group"]),
    (Column::Prefixes, &["prefixes", "prefix", "lanprefixes", "lanprefix", "subnets", "subnet"]),
    (Column::Key, &["key", "publickey"]),
];

/// The parsed rows of an inventory file.
#[derive(Clone, Debug)]
pub struct ShopImport {
    rows: Vec<Row>,
    /// The headers of the unknown columns that were skipped, besides those that the caller named.
    pub skipped_headers: Vec<String>,
}

/// How many rows had each effect.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ImportSummary {
    /// Shops that were not in the inventory.
    pub added: usize,
    /// Shops whose group, prefixes or key changed.
    pub updated: usize,
    /// Shops that were already as listed.
    pub unchanged: usize,
    /// Of all rows, those whose shop remains revoked.
    pub revoked: usize,
    /// The groups that had no shop before, in normalized form.
    pub new_groups: Vec<String>,
}

impl ShopImport {
    /// Parses `text`. Rows above the header and empty rows are skipped. An unknown column is skipped too,
    /// unless it resembles a missing one and is not in `ignored_columns`. Every error names its line.
    pub fn parse(text: &str, ignored_columns: &[String]) -> anyhow::Result<Self> {
        let text = text.replace("\r\n", "\n").replace('\r', "\n");
        let find_table = |accepts_similar: bool| {
            DELIMITERS.into_iter().find_map(|delimiter| {
                let mut records = read_records(&text, delimiter);
                let header = records.find(|(_, cells)| {
                    let get_column = |cell: &String| {
                        let similar = accepts_similar.then(|| find_similar_header(cell, cells));
                        find_column(similar.flatten().unwrap_or(cell))
                    };
                    let has_column =
                        |column| cells.iter().any(|cell| get_column(cell) == Some(column));
                    has_column(Column::Name) && has_column(Column::Prefixes)
                })?;
                Some((delimiter, header, records))
            })
        };
        // In the second case, `parse_header` names the misspelt column.
        let table = find_table(false).or_else(|| find_table(true));
        let (delimiter, (header_line, header), records) =
            table.context("no row is a header with the columns `name` and `prefixes`")?;
        check_quotes(&text, delimiter)?;
        let columns = parse_header(&header, ignored_columns)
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
        ensure!(!rows.is_empty(), "no shop follows the header on line {header_line}");
        let unknown = header.into_iter().zip(columns).filter(|(_, it)| *it == Column::Unknown);
        Ok(Self { rows, skipped_headers: unknown.map(|(header, _)| header).collect() })
    }

    /// Adds or updates each listed shop, and leaves the others as they are. After an error,
    /// `inventory` must be discarded.
    pub fn merge_into(&self, inventory: &mut Inventory) -> anyhow::Result<ImportSummary> {
        let find_index = inventory.build_index_lookup();
        let mut lines_by_index = HashMap::new();
        let list_groups = |inventory: &Inventory| -> BTreeSet<_> {
            inventory.shops.iter().map(|shop| normalize_name(&shop.group)).collect()
        };
        let old_groups = list_groups(inventory);
        let mut summary = ImportSummary::default();
        for row in &self.rows {
            let index = find_index(&row.name);
            let shop = merge_row(row, index.map(|index: usize| &inventory.shops[index]), inventory)
                .with_context(|| format!("line {}", row.line))?;
            summary.revoked += usize::from(shop.identity == Identity::Revoked);
            lines_by_index.insert(index.unwrap_or(inventory.shops.len()), row.line);
            match index {
                Some(index) if inventory.shops[index] == shop => summary.unchanged += 1,
                Some(index) => {
                    inventory.shops[index] = shop;
                    summary.updated += 1;
                }
                None => {
                    inventory.shops.push(shop);
                    summary.added += 1;
                }
            }
        }
        inventory.build_roster().map_err(|error| {
            let indexes = [Some(error.index), error.other_index];
            match indexes.iter().flatten().find_map(|index| lines_by_index.get(index)) {
                Some(line) => anyhow!("line {line}: {error}"),
                None => error.into(),
            }
        })?;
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
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Column {
    Name,
    Group,
    Prefixes,
    Key,
    /// The caller has named it.
    Ignored,
    Unknown,
    /// It has no header, so its cells must be empty.
    Unnamed,
}

/// Yields the line number and the trimmed cells of each row that is not empty.
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = (u64, Vec<String>)> {
    let mut builder = csv::ReaderBuilder::new();
    builder.delimiter(delimiter).has_headers(false).flexible(true).trim(csv::Trim::All);
    // Reading valid UTF-8 from memory, with any number of cells per row, cannot fail.
    let records = builder.from_reader(text.as_bytes()).into_records().flatten();
    records.filter(|record| record.iter().any(|cell| !cell.is_empty())).map(|record| {
        // A record's position precedes the blank lines that the reader skipped to reach it.
        let line = record.position().map_or(0, |position| {
            let rest = text.bytes().skip(position.byte() as usize);
            position.line() + rest.take_while(|byte| *byte == b'\n').count() as u64
        });
        (line, record.iter().map(str::to_owned).collect())
    })
}

/// Rejects a quoted cell that takes in the following rows, which the `csv` crate reads silently:
/// one that the file ends in, or one of several lines that ends at the opening quote of another.
fn check_quotes(text: &str, delimiter: u8) -> anyhow::Result<()> {
    let separators = [char::from(delimiter), '\n'];
    let mut rest = text;
    loop {
        if let Some(content) = rest.strip_prefix('"') {
            let mut quotes = content.match_indices('"').map(|(index, _)| index + 1);
            let mut end = quotes.next();
            while end.is_some_and(|end| content[end..].starts_with('"')) {
                end = quotes.nth(1);
            }
            let end = end.filter(|end| {
                let next = content[*end..].trim_start_matches(' ').chars().next();
                next.is_none_or(|it| separators.contains(&it)) || !content[..*end].contains('\n')
            });
            let Some(end) = end else {
                let line = 1 + text[..text.len() - rest.len()].matches('\n').count();
                bail!("line {line}: a cell starts with a quote that is not closed");
            };
            rest = &content[end..];
        }
        match rest.split_once(separators) {
            Some((_, next_cell)) => rest = next_cell,
            None => return Ok(()),
        }
    }
}

fn parse_header(cells: &[String], ignored_columns: &[String]) -> anyhow::Result<Vec<Column>> {
    let mut columns = Vec::new();
    for cell in cells {
        let is_ignored =
            ignored_columns.iter().any(|name| normalize_header(name) == normalize_header(cell));
        let column = match find_column(cell) {
            _ if is_ignored => Column::Ignored,
            Some(column) if columns.contains(&column) => {
                bail!("the column {cell:?} has the same meaning as an earlier one")
            }
            Some(column) => column,
            None if cell.is_empty() => Column::Unnamed,
            None => match find_similar_header(cell, cells) {
                Some(expected) => bail!(
                    "unknown column {cell:?}: rename it to {expected:?}, or to skip it, pass \
                     --ignore-column {cell:?}"
                ),
                None => Column::Unknown,
            },
        };
        columns.push(column);
    }
    Ok(columns)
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
    let prefixes = get_cell(Column::Prefixes)
        .unwrap_or_default()
        .split(|character: char| character.is_whitespace() || ",;|".contains(character))
        .filter(|text| !text.is_empty())
        .map(parse_prefix)
        .collect::<Result<Vec<_>, _>>()
        .map_err(|cause| anyhow!("prefixes: {cause}"))?;
    ensure!(!prefixes.is_empty(), "prefixes: shop {name:?} has none");
    let key = get_cell(Column::Key).filter(|text| !text.is_empty()).map(str::parse);
    Ok(Row { line, name, group, prefixes, key: key.transpose().context("key")? })
}

fn merge_row(
    row: &Row,
    existing: Option<&InventoryShop>,
    inventory: &Inventory,
) -> anyhow::Result<InventoryShop> {
    let previous = existing.map_or(Identity::Pending, |shop| shop.identity);
    let identity = match (previous, row.key) {
        (_, None) => previous,
        // An old file must not undo a revocation.
        (Identity::Revoked, Some(key)) if inventory.revoked_keys.contains(&key) => previous,
        (Identity::Enrolled(current), Some(key)) if key != current => {
            bail!("shop {:?} has another key; empty the cell, or revoke the shop first", row.name)
        }
        (_, Some(key)) => Identity::Enrolled(key),
    };
    let group = row.group.as_ref().or(existing.map(|shop| &shop.group));
    Ok(InventoryShop {
        // Acknowledgements are recorded under the spelling of the first import.
        name: existing.map_or(&row.name, |shop| &shop.name).clone(),
        group: group.map_or(DEFAULT_GROUP, String::as_str).to_owned(),
        prefixes: row.prefixes.clone(),
        identity,
        token: existing.and_then(|shop| shop.token).filter(|_| identity == previous),
    })
}

fn find_column(header: &str) -> Option<Column> {
    let header = normalize_header(header);
    HEADERS.iter().find(|(_, names)| names.contains(&header.as_str())).map(|(column, _)| *column)
}

/// The column that `header` may be a misspelling or a longer name of, if `headers` lacks it.
fn find_similar_header(header: &str, headers: &[String]) -> Option<&'static str> {
    let words = header.split(|character: char| !character.is_alphanumeric());
    let texts: Vec<_> = words.chain([header]).map(normalize_header).collect();
    // One edit in a short name, and two from five letters on, as in "Grupo".
    let is_similar = |name: &&str| {
        let max_distance = if name.len() < 5 { 1 } else { 2 };
        texts.iter().any(|text| {
            text.ends_with(name) || strsim::damerau_levenshtein(text, name) <= max_distance
        })
    };
    let is_missing = |column| headers.iter().all(|other| find_column(other) != Some(column));
    let mut missing = HEADERS.iter().filter(|(column, _)| is_missing(*column));
    missing.find(|(_, names)| names.iter().any(is_similar)).map(|(_, names)| names[0])
}

fn normalize_header(header: &str) -> String {
    normalize_name(header).chars().filter(|character| character.is_alphanumeric()).collect()
}
