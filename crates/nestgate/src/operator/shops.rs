//! `nestgate shops`.

use std::time::Duration;

use nestgate_control::enrollment::issue_token;
use nestgate_control::store::{Assignments, Identity, Inventory};
use nestgate_policy::OperatorRole;
use serde_json::json;

use super::{Operator, OperatorArguments, submit_request};
use crate::output::{format_table, join_items, print_line};
use crate::status::sampler::Sampler;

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
    Import(super::shop_import::Arguments),
    /// List the shops.
    List {
        /// Also list the shops that an import has removed.
        #[arg(long)]
        all: bool,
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
        Command::Import(arguments) => super::shop_import::import_shops(&operator, &arguments),
        Command::List { all, json } => list_shops(&operator, all, json),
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

fn list_shops(operator: &Operator, includes_removed: bool, json: bool) -> anyhow::Result<()> {
    let inventory = operator.store.read_inventory()?;
    let acknowledgements = operator.store.read_acknowledgements(&inventory.build_roster()?)?;
    let entries = inventory.shops.iter().enumerate();
    let entries =
        entries.filter(|(_, shop)| includes_removed || !shop.is_removed()).map(|(index, shop)| {
            let disputed_key = inventory.disputes.get(&index);
            let (state, key) = match disputed_key {
                Some(_) => ("disputed", None),
                None => (shop.get_state_name(), shop.get_key()),
            };
            (shop, state, [key, disputed_key.copied()], acknowledgements.get(&shop.name))
        });
    if json {
        let entries = entries.map(|(shop, state, [key, disputed_key], version)| {
            let open_token = shop.token.filter(|token| !token.is_used);
            json!({
                "name": shop.name, "group": shop.group, "state": state, "prefixes": shop.prefixes,
                "key": key, "disputed_key": disputed_key, "acknowledged": version,
                "token_expires_at": open_token.map(|token| token.expires_at), "labels": shop.labels,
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
    let (store, key) = (&operator.store, operator.read_signing_key()?);
    let issue_tokens = |inventory: &mut Inventory| {
        let indexes = match name {
            Some(name) => vec![inventory.find_index(name)?],
            None => (0..inventory.shops.len())
                .filter(|index| inventory.shops[*index].identity == Identity::Pending)
                .collect(),
        };
        if let Some(shop) =
            indexes.iter().map(|it| &inventory.shops[*it]).find(|it| it.is_removed())
        {
            anyhow::bail!("shop {:?} was removed; import it again first", shop.name);
        }
        let rows = indexes.into_iter().map(|index| {
            let token = issue_token(inventory, index, &policy, policy_key, lifetime);
            [inventory.shops[index].name.clone(), token.to_text()]
        });
        Ok(rows.collect::<Vec<_>>())
    };
    let rows = if store.identify_operator(&key, OperatorRole::Helpdesk)?.policy_key.is_some() {
        store.update_inventory(&key, issue_tokens)?
    } else {
        let hubs = Sampler::for_fleet(&operator.config, None)?;
        store.request_tokens(&key, &|request| submit_request(&hubs, request), issue_tokens)?
    };
    if let (Some(_), [[_, token]]) = (name, &rows[..]) {
        return print_line(token);
    }
    let mut writer = csv::Writer::from_writer(std::io::stdout());
    writer.write_record(["name", "token"])?;
    rows.iter().try_for_each(|row| writer.write_record(row))?;
    Ok(writer.flush()?)
}
