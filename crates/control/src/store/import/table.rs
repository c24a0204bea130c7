//! Splits a CSV file, as spreadsheets save it, into a header and rows.

use anyhow::{Context, bail};

use super::header::is_header;

/// The separators that spreadsheets use, depending on locale and export format.
const DELIMITERS: [u8; 4] = *b",;\t|";
/// The most rows in which the header is searched.
const MAX_HEADER_ROW: usize = 1000;

/// A line number, and the trimmed cells of the row that starts there.
pub(super) type Record = (u64, Vec<String>);

/// Returns the header and the rows below it that are not empty. `text` has only `\n` as line ends.
pub(super) fn read_table(
    text: &str,
    prefix_columns: &[String],
) -> anyhow::Result<(Record, Vec<Record>)> {
    let find_table = |accepts_similar: bool| {
        DELIMITERS.into_iter().find_map(|delimiter| {
            let mut records = read_records(text, delimiter);
            let header = (records.by_ref().take(MAX_HEADER_ROW))
                .find(|(_, cells)| is_header(cells, prefix_columns, accepts_similar))?;
            Some((delimiter, header, records))
        })
    };
    // In the second case, the caller's check of the header names the misspelt column.
    let table = find_table(false).or_else(|| find_table(true));
    let (delimiter, header, records) = table.context(
        "no row is a header with the columns `name` and `prefixes`; --prefix-column names another header for the prefixes",
    )?;
    check_quotes(text, delimiter)?;
    Ok((header, records.collect()))
}

/// Yields each row that is not empty.
fn read_records(text: &str, delimiter: u8) -> impl Iterator<Item = Record> {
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
