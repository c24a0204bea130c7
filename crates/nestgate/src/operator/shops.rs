//! `nestgate shops`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use nestgate_control::config::read_text_file;
use nestgate_control::enrollment::issue_token;
use nestgate_control::store::{Assignments, Identity, ImportSummary, Inventory, ShopImport};
use serde_json::json;

use super::{Operator, OperatorArguments};
use crate::output::{format_table, join_items, print_line};

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Add or update the shops in a CSV file: all of them, or none if a row is invalid.
    Import {
        /// A table with the columns name and prefixes, and optionally group and key.
        file: PathBuf,
        /// Skip the column with this header, even if it resembles a known one. Repeatable.
        #[arg(long, value_name = "HEADER")]
        ignore_column: Vec<String>,
        /// Report the effect without changing the store.
        #[arg(long)]
        dry_run: bool,
    },
    /// List the shops.
    List {
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Revoke shops' keys and tokens. Hubs close their tunnels.
    Revoke {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
    },
    /// End the suspension of disputed shops.
    ///
    /// A shop is disputed if a hub reports an enrollment with a token that you have replaced. Accept it
    /// if the store was rolled back, and the key in `shops list --json` is your device's. Otherwise
    /// reject it: the token has leaked, and a hub or a connector may be stolen.
    #[command(group = clap::ArgGroup::new("decision").required(true))]
    Resolve {
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        /// Enroll the disputed key, revoke the shop's previous one, and withdraw its token.
        #[arg(long, group = "decision")]
        accept: bool,
        /// Keep the shop's previous key and its token.
        #[arg(long, group = "decision")]
        reject: bool,
    },
    /// Issue one-time enrollment tokens. Each replaces its shop's previous token.
    Token {
        /// The shop whose token is printed.
        #[arg(required_unless_present = "all_pending", conflicts_with = "all_pending")]
        name: Option<String>,
        /// Issue a token for every shop that has no key, and print CSV.
        #[arg(long)]
        all_pending: bool,
        /// How long the token is valid.
        #[arg(long, value_name = "DURATION", default_value = "7days")]
        #[arg(value_parser = crate::duration::parse_duration)]
        lifetime: Duration,
    },
}

pub(super) fn run_command(arguments: Arguments) -> anyhow::Result<()> {
    let operator = Operator::open(&arguments.operator)?;
    match arguments.command {
        Command::Import { file, ignore_column, dry_run } => {
            import_shops(&operator, &file, &ignore_column, dry_run)
        }
        Command::List { json } => list_shops(&operator, json),
        Command::Revoke { names } => {
            let key = operator.read_signing_key()?;
            operator.store.assign_shops(
                &key,
                &Assignments::for_revocations(&names),
                |inventory| {
                    for name in &names {
                        inventory.revoke_shop(inventory.find_index(name)?);
                    }
                    Ok(())
                },
            )?;
            print_line(format_args!("revoked {}", names.join(", ")))
        }
        Command::Resolve { names, accept, .. } => {
            operator.store.update_inventory(&operator.read_signing_key()?, |inventory| {
                (names.iter())
                    .try_for_each(|it| inventory.resolve_dispute(inventory.find_index(it)?, accept))
            })?;
            print_line(format_args!("resolved {}", names.join(", ")))
        }
        Command::Token { name, lifetime, .. } => issue_tokens(&operator, name.as_deref(), lifetime),
    }
}

fn import_shops(
    operator: &Operator,
    file: &Path,
    ignored_columns: &[String],
    dry_run: bool,
) -> anyhow::Result<()> {
    let describe_failure = || format!("nothing was imported: {}", file.display());
    let text = read_text_file(file)?;
    let import = ShopImport::parse(&text, ignored_columns).with_context(describe_failure)?;
    for header in &import.skipped_headers {
        eprintln!("notice: ignoring the column {header:?}");
    }
    let store = &operator.store;
    let merge_rows = |inventory: &mut Inventory| {
        let summary = import.merge_into(inventory)?;
        store.validate_inventory(inventory).map_err(|error| import.locate_error(error))?;
        anyhow::Ok(summary)
    };
    let merge_rows =
        |inventory: &mut Inventory| merge_rows(inventory).with_context(describe_failure);
    let ImportSummary { added, updated, unchanged, revoked, new_groups } = if dry_run {
        merge_rows(&mut store.read_inventory()?)?
    } else {
        store.assign_shops(&operator.read_signing_key()?, &import.list_assignments(), merge_rows)?
    };
    if revoked > 0 {
        eprintln!("warning: listed shops that remain revoked: {revoked}");
    }
    if !new_groups.is_empty() {
        // A misspelled group would escape the rules of the intended one.
        eprintln!("new groups: {new_groups:?}");
    }
    let prefix = if dry_run { "dry run: " } else { "" };
    print_line(format_args!("{prefix}{added} added, {updated} updated, {unchanged} unchanged"))
}

fn list_shops(operator: &Operator, json: bool) -> anyhow::Result<()> {
    let inventory = operator.store.read_inventory()?;
    let acknowledgements = operator.store.read_acknowledgements(&inventory.build_roster()?)?;
    let entries = inventory.shops.iter().enumerate().map(|(index, shop)| {
        let disputed_key = inventory.disputes.get(&index);
        let (state, key) = match shop.identity {
            _ if disputed_key.is_some() => ("disputed", None),
            Identity::Pending => ("pending", None),
            Identity::Enrolled(key) => ("enrolled", Some(key)),
            Identity::Revoked => ("revoked", None),
        };
        (shop, state, [key, disputed_key.copied()], acknowledgements.get(&shop.name))
    });
    if json {
        let entries = entries.map(|(shop, state, [key, disputed_key], version)| {
            let open_token = shop.token.filter(|token| !token.is_used);
            json!({
                "name": shop.name, "group": shop.group, "state": state, "prefixes": shop.prefixes,
                "key": key, "disputed_key": disputed_key, "acknowledged": version,
                "token_expires_at": open_token.map(|token| token.expires_at),
            })
        });
        return print_line(entries.collect::<serde_json::Value>());
    }
    let rows = entries.map(|(shop, state, _, version)| {
        let version = version.map_or("-".to_owned(), ToString::to_string);
        let prefixes = join_items(&shop.prefixes, " ");
        [shop.name.clone(), shop.group.clone(), state.to_owned(), version, prefixes]
    });
    print_line(format_table("NAME|GROUP|STATE|POLICY|PREFIXES", rows))
}

/// Issues a token for the shop named `name`, or for every pending shop.
fn issue_tokens(operator: &Operator, name: Option<&str>, lifetime: Duration) -> anyhow::Result<()> {
    // Tokens must be replaced before a restored store serves enrollments again.
    let policy = operator.verify_policy(&operator.store.read_newest_policy()?)?;
    let policy_key = operator.read_current_key()?;
    let rows = operator.store.update_inventory(&operator.read_signing_key()?, |inventory| {
        let indexes = match name {
            Some(name) => vec![inventory.find_index(name)?],
            None => (0..inventory.shops.len())
                .filter(|index| inventory.shops[*index].identity == Identity::Pending)
                .collect(),
        };
        let rows = indexes.into_iter().map(|index| {
            let token = issue_token(inventory, index, &policy, policy_key, lifetime);
            [inventory.shops[index].name.clone(), token.to_text()]
        });
        Ok(rows.collect::<Vec<_>>())
    })?;
    if let (Some(_), [[_, token]]) = (name, &rows[..]) {
        return print_line(token);
    }
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    writer.write_record(["name", "token"])?;
    rows.iter().try_for_each(|row| writer.write_record(row))?;
    Ok(writer.flush()?)
}
