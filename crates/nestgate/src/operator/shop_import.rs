//! `nestgate shops import`.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use nestgate_control::config::read_text_file;
use nestgate_control::store::{
    ChangeKind, ImportOptions, ImportSummary, Inventory, ShopChange, ShopImport,
};

use super::Operator;
use crate::output::{join_items, print_line};

/// Without `--max-removals`, an import removes at most this many shops, and a tenth of a small fleet.
const DEFAULT_MAX_REMOVALS: usize = 10;

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// A table with the columns name and prefixes, and optionally group, key and labels.
    file: PathBuf,
    /// Skip the column with this header, even if it resembles a known one. Repeatable.
    #[arg(long, value_name = "HEADER")]
    ignore_column: Vec<String>,
    /// Also read prefixes from the column with this header. Repeatable.
    #[arg(long, value_name = "HEADER")]
    prefix_column: Vec<String>,
    /// Remove the shops and the labels that the file lacks. A removed shop's key is revoked for good.
    #[arg(long)]
    remove_missing: bool,
    /// The most shops to remove. Default: a tenth of the shops, at least 1 and at most 10.
    #[arg(long, value_name = "COUNT", requires = "remove_missing")]
    max_removals: Option<usize>,
    /// Show each field that would change, without changing the store.
    #[arg(long)]
    dry_run: bool,
    /// Print the changes as JSON.
    #[arg(long)]
    json: bool,
}

pub(super) fn import_shops(operator: &Operator, arguments: &Arguments) -> anyhow::Result<()> {
    let describe_failure = || format!("nothing was imported: {}", arguments.file.display());
    let options = ImportOptions {
        ignored_columns: arguments.ignore_column.clone(),
        prefix_columns: arguments.prefix_column.clone(),
        is_complete: arguments.remove_missing,
    };
    let text = read_text_file(&arguments.file)?;
    let import = ShopImport::parse(&text, &options).with_context(describe_failure)?;
    import.notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
    let store = &operator.store;
    // It returns the summary, and whether that has an acceptable number of removals.
    let merge_rows = |inventory: &mut Inventory| {
        let shop_count = inventory.shops.iter().filter(|shop| !shop.is_removed()).count();
        let summary = import.merge_into(inventory)?;
        store.validate_inventory(inventory).map_err(|error| import.locate_error(error))?;
        let result = check_removals(&summary, shop_count, arguments.max_removals);
        anyhow::Ok((summary, result))
    };
    if arguments.dry_run {
        let (summary, result) =
            merge_rows(&mut store.read_inventory()?).with_context(describe_failure)?;
        print_summary(&summary, arguments)?;
        return result.with_context(describe_failure);
    }
    let key = operator.read_signing_key()?;
    let summary = store.assign_shops(&key, &import.list_assignments(), |inventory| {
        let merged = merge_rows(inventory).and_then(|(summary, result)| result.map(|()| summary));
        merged.with_context(describe_failure)
    })?;
    print_summary(&summary, arguments)
}

/// A truncated or filtered file looks like one of a smaller fleet, and a revocation is permanent.
fn check_removals(
    summary: &ImportSummary,
    shop_count: usize,
    limit: Option<usize>,
) -> anyhow::Result<()> {
    let limit = limit.unwrap_or((shop_count / 10).clamp(1, DEFAULT_MAX_REMOVALS));
    let count = list_names(summary, ChangeKind::Removed).len();
    ensure!(
        count <= limit,
        "the file lacks {count} of {shop_count} shops, and the limit is {limit}; check that it is \
         complete, list them with --dry-run, and pass --max-removals {count} to revoke their keys"
    );
    Ok(())
}

fn list_names(summary: &ImportSummary, kind: ChangeKind) -> Vec<&str> {
    summary.changes.iter().filter(|it| it.change == kind).map(|it| it.name.as_str()).collect()
}

fn print_summary(summary: &ImportSummary, arguments: &Arguments) -> anyhow::Result<()> {
    let ImportSummary { changes, unchanged, revoked, new_groups, new_labels } = summary;
    if *revoked > 0 {
        eprintln!("warning: listed shops that remain revoked: {revoked}");
    }
    // A misspelled group would escape the rules of the intended one.
    for (subject, names) in [("groups", new_groups), ("labels", new_labels)] {
        if !names.is_empty() {
            eprintln!("new {subject}: {names:?}");
        }
    }
    if arguments.json {
        return print_line(serde_json::to_string(summary)?);
    }
    let is_shown = |it: &&ShopChange| arguments.dry_run || it.change == ChangeKind::Removed;
    let lines = String::from_iter(changes.iter().filter(is_shown).map(describe_change));
    let [added, updated, removed] = [ChangeKind::Added, ChangeKind::Updated, ChangeKind::Removed]
        .map(|kind| list_names(summary, kind).len());
    let prefix = if arguments.dry_run { "dry run: " } else { "" };
    let suffix =
        if arguments.remove_missing { format!(", {removed} removed") } else { String::new() };
    print_line(format_args!(
        "{lines}{prefix}{added} added, {updated} updated, {unchanged} unchanged{suffix}"
    ))
}

/// One line for an added or a removed shop, and one for each field of an updated one.
fn describe_change(ShopChange { name, change, fields }: &ShopChange) -> String {
    let quote_value =
        |value: &Option<String>| value.as_ref().map_or("none".to_owned(), |it| format!("{it:?}"));
    if *change == ChangeKind::Updated {
        let lines = fields.iter().map(|it| {
            format!(
                "~ {name}: {}: {} -> {}\n",
                it.field,
                quote_value(&it.before),
                quote_value(&it.after)
            )
        });
        return lines.collect();
    }
    let is_added = *change == ChangeKind::Added;
    let values = fields.iter().map(|it| {
        format!("{}={}", it.field, quote_value(if is_added { &it.after } else { &it.before }))
    });
    format!("{} {name}: {}\n", if is_added { '+' } else { '-' }, join_items(values, " "))
}
