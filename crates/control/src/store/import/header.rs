//! What each column of an inventory file means.

use anyhow::{bail, ensure};
use nestgate_policy::parse_prefix;
use strsim::damerau_levenshtein;

use super::ImportOptions;
use super::table::Record;
use crate::store::labels::{
    MAX_LABEL_COUNT, MAX_LABEL_NAME_BYTES, MAX_LABEL_VALUE_BYTES, join_words,
};

const PREFIX_WORDS: [&str; 4] = ["prefixes", "prefix", "subnets", "subnet"];
/// The accepted headers of each column, without case, spaces and punctuation.
const HEADERS: [(Column, &[&str]); 4] = [
    (Column::Name, &["name", "shop", "shopname"]),
    (Column::Group, &["group"]),
    (Column::Prefixes, &["prefixes", "prefix", "lanprefixes", "lanprefix", "subnets", "subnet"]),
    (Column::Key, &["key", "publickey"]),
];
/// With one of these words, a header such as "WAN subnet" is not about the shop's LANs.
const FOREIGN_PREFIX_WORDS: [&str; 6] = ["wan", "uplink", "public", "mask", "old", "previous"];
/// The properties of an uplink, each with its other names.
const UPLINK_PROPERTIES: [&[&str]; 2] = [&["carrier", "isp", "provider"], &["circuit"]];
/// The words that select an uplink, each with its other names.
const UPLINK_SELECTORS: [&[&str]; 7] = [
    &["fiber", "fibre"],
    &["lte", "4g", "5g", "mobile", "cellular"],
    &["satellite", "sat"],
    &["uplink_1", "1", "primary", "uplink1", "link1"],
    &["uplink_2", "2", "secondary", "backup", "uplink2", "link2"],
    &["uplink_3", "3", "uplink3", "link3"],
    &["uplink_4", "4", "uplink4", "link4"],
];
/// The words that add nothing to the header of an uplink's property.
const FILLER_WORDS: [&str; 8] = ["uplink", "wan", "link", "name", "id", "no", "number", "ref"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Column {
    Name,
    Group,
    Prefixes,
    Key,
    Label(String),
    /// The caller has named it. It removes the label with this name.
    Ignored(String),
    /// It exceeds a limit of labels, which the text describes.
    Skipped(String),
    /// It has no header, so its cells must be empty.
    Unnamed,
}

/// Whether `cells` has a column of names and one of prefixes, or if `accepts_similar`, their misspellings.
pub(super) fn is_header(
    cells: &[String],
    prefix_columns: &[String],
    accepts_similar: bool,
) -> bool {
    let has_column = |column: Column| {
        cells.iter().any(|cell| {
            let is_qualified = column == Column::Prefixes
                && (has_prefix_word(cell) || contains_header(prefix_columns, cell));
            find_column(cell).as_ref() == Some(&column)
                || is_qualified
                || accepts_similar && find_similar_header(cell, &column).is_some()
        })
    };
    has_column(Column::Name) && has_column(Column::Prefixes)
}

/// `rows` decide whether a column such as "Phone prefix" has prefixes, and whether one fits in a label.
pub(super) fn parse_header(
    cells: &[String],
    rows: &[Record],
    options: &ImportOptions,
) -> anyhow::Result<Vec<Column>> {
    for header in &options.prefix_columns {
        ensure!(
            contains_header(cells, header),
            "no column has the header {header:?} of --prefix-column"
        );
    }
    let list_values = |index: usize| {
        rows.iter().filter_map(move |(line, cells)| Some((*line, cells.get(index)?.as_str())))
    };
    let has_prefixes = |index| {
        let mut texts = list_values(index).flat_map(|(_, value)| split_prefixes(value));
        texts.any(|text| text.contains('/') && parse_prefix(text).is_ok())
    };
    let classify_cell = |(index, cell): (usize, &String)| match find_column(cell) {
        _ if contains_header(&options.ignored_columns, cell) => {
            Column::Ignored(build_label_name(cell))
        }
        _ if contains_header(&options.prefix_columns, cell) => Column::Prefixes,
        Some(column) => column,
        None if cell.is_empty() => Column::Unnamed,
        None if has_prefix_word(cell) && has_prefixes(index) => Column::Prefixes,
        None => Column::Label(build_label_name(cell)),
    };
    let mut columns = Vec::from_iter(cells.iter().enumerate().map(classify_cell));
    for (index, cell) in cells.iter().enumerate() {
        let is_repeated = columns[..index].contains(&columns[index]);
        let is_unique = matches!(columns[index], Column::Name | Column::Group | Column::Key)
            || matches!(columns[index], Column::Label(_)) && find_uplink_label(cell).is_some();
        ensure!(
            !is_repeated || !is_unique,
            "the column {cell:?} has the same meaning as an earlier one"
        );
        let Column::Label(name) = &columns[index] else { continue };
        let is_possible = |column: &&Column| {
            let is_further =
                **column == Column::Prefixes && !is_foreign(cell) && has_prefixes(index);
            is_further || !columns.contains(column)
        };
        let mut candidates = HEADERS.iter().map(|(column, _)| column).filter(is_possible);
        let similar = candidates.find_map(|column| find_similar_header(cell, column));
        if let Some(expected) = similar.map(str::to_owned).or_else(|| correct_uplink_header(cell)) {
            bail!(
                "unknown column {cell:?}: rename it to {expected:?}, or to skip it, pass \
                 --ignore-column {cell:?}"
            );
        }
        let labels = columns[..index].iter().filter(|it| matches!(it, Column::Label(_)));
        let long_value = list_values(index).find(|(_, value)| value.len() > MAX_LABEL_VALUE_BYTES);
        let cause = if is_repeated {
            "an earlier column has the same header".to_owned()
        } else if !(1..=MAX_LABEL_NAME_BYTES).contains(&name.len()) {
            format!(
                "the name of a label has 1 to {MAX_LABEL_NAME_BYTES} bytes of letters and digits"
            )
        } else if labels.count() >= MAX_LABEL_COUNT {
            format!("the limit is {MAX_LABEL_COUNT} labels")
        } else if let Some((line, _)) = long_value {
            format!("its cell on line {line} has over {MAX_LABEL_VALUE_BYTES} bytes")
        } else {
            continue;
        };
        ensure!(
            find_uplink_label(cell).is_none(),
            "the column {cell:?} cannot be a label: {cause}"
        );
        columns[index] = Column::Skipped(cause);
    }
    Ok(columns)
}

/// The name of the label that a column with `header` gives, such as `lte_carrier` for "ISP (4G)".
pub fn build_label_name(header: &str) -> String {
    find_uplink_label(header).unwrap_or_else(|| join_words(header))
}

pub(super) fn split_prefixes(cell: &str) -> impl Iterator<Item = &str> {
    let texts =
        cell.split(|character: char| character.is_whitespace() || ",;|".contains(character));
    texts.filter(|text| !text.is_empty())
}

/// The label of a header that names a property of an uplink, and at most one uplink.
pub(in crate::store) fn find_uplink_label(header: &str) -> Option<String> {
    let (mut property, mut selector) = (None, None);
    for word in list_words(header).iter().filter(|word| !FILLER_WORDS.contains(&word.as_str())) {
        let find_name = |names: &[&[&'static str]], word: &str| {
            names.iter().find(|names| names.contains(&word)).map(|names| names[0])
        };
        // The number can follow the property directly, as in "ISP2".
        let (letters, digits) = word.split_at(word.trim_end_matches(char::is_numeric).len());
        let (new_property, selector_word) = match find_name(&UPLINK_PROPERTIES, letters) {
            Some(name) => (Some(name), digits),
            None => (None, word.as_str()),
        };
        // An interface's name, such as "wwan0", is a selector as it is.
        let is_interface = !letters.is_empty() && !digits.is_empty();
        let new_selector =
            find_name(&UPLINK_SELECTORS, selector_word).or(is_interface.then_some(selector_word));
        if new_property.is_some_and(|name| property.replace(name).is_some())
            || !selector_word.is_empty() && selector.replace(new_selector?.to_owned()).is_some()
        {
            return None;
        }
    }
    let property = property?;
    Some(selector.map_or(property.to_owned(), |selector| format!("{selector}_{property}")))
}

/// The label of the uplink's property that `header` has with one misspelt word.
fn correct_uplink_header(header: &str) -> Option<String> {
    let words = list_words(header);
    // Alone, words such as "Courier" and "Cashier" are two edits from "carrier".
    let max_distance = words.len().min(2);
    let names = ["carrier", "circuit", "fiber", "satellite"];
    let mut corrections = (0..words.len()).flat_map(|index| names.map(|name| (index, name)));
    let corrected = corrections.find_map(|(index, name)| {
        let mut words = words.clone();
        let word = std::mem::replace(&mut words[index], name.to_owned());
        let limit = if name == "fiber" { 1 } else { max_distance };
        (damerau_levenshtein(&word, name) <= limit).then(|| find_uplink_label(&words.join(" ")))?
    });
    corrected.filter(|_| find_uplink_label(header).is_none()).map(|name| name.replace('_', " "))
}

fn find_column(header: &str) -> Option<Column> {
    let header = normalize_header(header);
    let unnumbered = header.trim_end_matches(char::is_numeric);
    let is_match = |(column, names): &&(Column, &[&str])| {
        names.contains(&if *column == Column::Prefixes { unnumbered } else { &header })
    };
    HEADERS.iter().find(is_match).map(|(column, _)| column.clone())
}

/// Whether `header` is like "Till subnet".
fn has_prefix_word(header: &str) -> bool {
    let is_prefix_word =
        |word: &String| PREFIX_WORDS.contains(&word.trim_end_matches(char::is_numeric));
    list_words(header).iter().any(is_prefix_word) && !is_foreign(header)
}

fn is_foreign(header: &str) -> bool {
    let words = list_words(header);
    words.iter().any(|word| FOREIGN_PREFIX_WORDS.contains(&word.trim_end_matches(char::is_numeric)))
}

/// The usual header of `column`, if `header` may be a misspelling or a longer name of it.
fn find_similar_header(header: &str, column: &Column) -> Option<&'static str> {
    let texts = [list_words(header), vec![normalize_header(header)]].concat();
    // One edit in a short name, and two from five letters on, as in "Grupo".
    let is_similar = |name: &&str| {
        let max_distance = if name.len() < 5 { 1 } else { 2 };
        texts.iter().any(|it| it.ends_with(name) || damerau_levenshtein(it, name) <= max_distance)
    };
    let (_, names) = HEADERS.iter().find(|(other, _)| other == column)?;
    names.iter().any(is_similar).then_some(names[0])
}

fn contains_header(headers: &[String], header: &str) -> bool {
    headers.iter().any(|other| normalize_header(other) == normalize_header(header))
}

fn list_words(header: &str) -> Vec<String> {
    join_words(header).split('_').map(str::to_owned).collect()
}

fn normalize_header(header: &str) -> String {
    join_words(header).replace('_', "")
}
