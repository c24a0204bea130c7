//! Lines and tables on standard output.

use std::io::{ErrorKind, Write};

use anyhow::Context;
use comfy_table::Table;
use comfy_table::presets::NOTHING;

/// Writes a line to standard output. A reader that has stopped, such as `head`, is no error.
pub fn print_line(text: impl std::fmt::Display) -> anyhow::Result<()> {
    match writeln!(std::io::stdout(), "{text}") {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Formats `rows` in left-aligned columns. `header` separates its columns with `|`.
pub(crate) fn format_table(
    header: &str,
    rows: impl IntoIterator<Item: IntoIterator<Item: Into<String>>>,
) -> String {
    // Shops write some of the cells, and must not control the operator's terminal.
    let clean_cell =
        |cell: String| cell.replace(|it: char| it.is_control() && it != '\n', "\u{fffd}");
    let rows = rows
        .into_iter()
        .map(|row| row.into_iter().map(|it| clean_cell(it.into())).collect::<Vec<_>>());
    let mut table = Table::new();
    table.load_style(NOTHING).set_header(header.split('|')).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub(crate) fn join_items(
    items: impl IntoIterator<Item = impl ToString>,
    separator: &str,
) -> String {
    items.into_iter().map(|item| item.to_string()).collect::<Vec<_>>().join(separator)
}
