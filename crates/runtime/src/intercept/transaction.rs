//! Runs nftables transactions of any size.
//!
//! A transaction is one netlink message, and in a user namespace `nft` cannot raise the limit of
//! about 200 kB. A larger one is then split. Its sets and long chains are filled under new names,
//! which no packet reaches, and one last transaction switches the hooks to them
//! (`journal/user-namespaces.md`).

use std::collections::{BTreeMap, BTreeSet};

use ipnet::IpNet;

use super::run_tool;
use crate::netlink::nftables::{NftablesSocket, TableName};

/// The most bytes of one step, and upper estimates for its parts. `wmem_default` is 212,992.
const MAX_STEP_BYTES: usize = 180_000;
const ELEMENT_BYTES: usize = 72;
const COMMAND_BYTES: usize = 1000;
/// A longer chain or anonymous list is filled before the commit.
const MAX_INLINE_LENGTH: usize = 10;

/// What one run of `nft` does.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Step {
    /// Creates objects that no packet reaches.
    Preparation,
    /// Changes the treatment of packets. Its text has the line `table NAME` or `flush table NAME`
    /// for each table that it changes.
    Commit,
}

pub(super) fn run_transaction(transaction: &str) -> anyhow::Result<()> {
    run_in_steps(transaction, |_, text| run_nft(text))
}

pub(super) fn run_nft(text: &str) -> anyhow::Result<()> {
    run_tool("nft", &["-f", "-"], text).map(drop)
}

/// Applies `transaction` atomically, with one or more calls of `run_step`.
pub(super) fn run_in_steps(
    transaction: &str,
    mut run_step: impl FnMut(Step, &str) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    match run_step(Step::Commit, transaction) {
        Err(error) if is_too_long(&error) => {}
        result => return result,
    }
    let socket = NftablesSocket::open()?;
    let split = SplitTransaction::new(transaction, socket.read_generation()?);
    split.list_steps().iter().try_for_each(|text| run_step(Step::Preparation, text))?;
    run_step(Step::Commit, &split.build_commit(&socket)?)
}

/// Fails if the kernel would refuse `transaction`. Of a split one, it checks the commit and the first
/// rule of each long chain.
pub(super) fn check_transaction(transaction: &str) -> anyhow::Result<()> {
    let check_text = |text: &str| run_tool("nft", &["--check", "-f", "-"], text).map(drop);
    match check_text(transaction) {
        Err(error) if is_too_long(&error) => {}
        result => return result,
    }
    let split = SplitTransaction::new(transaction, 0);
    let declarations = split.tables.values().flat_map(|table| &table.declarations);
    let definitions = split.tables.values().map(|table| &table.definitions);
    let mut rules = Vec::from_iter(split.tables.values().flat_map(|table| &table.additions));
    rules.retain(|command| command.starts_with("add rule"));
    rules.dedup_by_key(|command| Vec::from_iter(command.split(' ').take(5)));
    check_text(&String::from_iter(declarations.chain(rules).chain(definitions).map(String::as_str)))
}

fn is_too_long(error: &anyhow::Error) -> bool {
    error.to_string().contains("Message too long")
}

/// A transaction in the line format of [`ruleset`](super::ruleset), split into steps.
struct SplitTransaction<'a> {
    tables: BTreeMap<TableName<'a>, SplitTable>,
    /// The tables that the transaction deletes, and does not define again.
    deleted_tables: Vec<&'a str>,
}

#[derive(Default)]
struct SplitTable {
    name: String,
    /// Makes the names of the prepared objects differ from those in use.
    generation: u32,
    /// The commands that create the prepared objects, and those that these refer to.
    declarations: Vec<String>,
    /// The commands that fill the prepared objects.
    additions: Vec<String>,
    /// The table's block in the commit.
    definitions: String,
    /// The prepared name of each interval set.
    set_names: BTreeMap<String, String>,
    /// The chains and sets that the table has after the commit.
    prepared_names: BTreeSet<String>,
    defined_names: BTreeSet<String>,
}

impl<'a> SplitTransaction<'a> {
    fn new(transaction: &'a str, generation: u32) -> Self {
        let (mut tables, mut deleted_tables) = (BTreeMap::new(), Vec::new());
        let mut lines = transaction.lines();
        while let Some(line) = lines.next() {
            deleted_tables.extend(line.strip_prefix("delete table "));
            if let ["table", family, name, "{"] = line.splitn(5, ' ').collect::<Vec<_>>()[..] {
                let name = TableName(family, name);
                tables.insert(name, SplitTable::parse_block(name, generation, &mut lines));
            }
        }
        deleted_tables.retain(|deleted| tables.values().all(|table| table.name != *deleted));
        Self { tables, deleted_tables }
    }

    fn list_steps(&self) -> Vec<String> {
        let (mut steps, mut step_bytes) = (Vec::<String>::new(), MAX_STEP_BYTES);
        for command in
            self.tables.values().flat_map(|it| it.declarations.iter().chain(&it.additions))
        {
            let bytes = COMMAND_BYTES + ELEMENT_BYTES * command.matches(',').count();
            step_bytes += bytes;
            match steps.last_mut().filter(|_| step_bytes <= MAX_STEP_BYTES) {
                Some(step) => step.push_str(command),
                None => {
                    steps.push(command.clone());
                    step_bytes = bytes;
                }
            }
        }
        steps
    }

    /// Empties the kernel's other chains, deletes its unused objects, and adds the definitions.
    fn build_commit(&self, socket: &NftablesSocket) -> anyhow::Result<String> {
        let deletions = self.deleted_tables.iter();
        let mut text =
            String::from_iter(deletions.map(|it| format!("table {it}\ndelete table {it}\n")));
        for (&name, table) in &self.tables {
            let chains = &socket.list_chains(name)? - &table.prepared_names;
            let sets = &socket.list_sets(name, 0)? - &table.prepared_names;
            text += &format!("table {name}\n");
            text.extend(chains.iter().map(|chain| format!("flush chain {name} {chain}\n")));
            for (kind, objects) in [("chain", chains), ("set", sets)] {
                let unused = objects.difference(&table.defined_names);
                text.extend(unused.map(|object| format!("delete {kind} {name} {object}\n")));
            }
            text += &table.definitions;
        }
        Ok(text)
    }
}

impl SplitTable {
    /// Consumes `lines` up to the end of the table's block. Sets precede the rules that use them.
    fn parse_block<'a>(
        name: TableName<'_>,
        generation: u32,
        lines: &mut impl Iterator<Item = &'a str>,
    ) -> Self {
        let mut table = Self { name: name.to_string(), generation, ..Self::default() };
        table.declarations.push(format!("table {name}\n"));
        table.definitions = format!("table {name} {{\n");
        while let Some(line) = lines.next().filter(|line| *line != "}") {
            let mut words = line.splitn(3, ' ');
            let [kind, object, body] = std::array::from_fn(|_| words.next().unwrap_or_default());
            if let Some(rest) = body.strip_prefix("{ type ")
                && let Some((key_type, rest)) = rest.split_once("; flags interval;")
            {
                let list = rest.split(['{', '}']).nth(1).filter(|_| rest.contains('{'));
                let prepared = table.prepare_set(object, key_type, list.unwrap_or_default());
                table.set_names.insert(format!("@{object}"), prepared);
                continue;
            }
            table.defined_names.insert(object.to_owned());
            table.definitions += &format!("{line}\n");
            if kind == "set" {
                table.declarations.push(format!("add set {name} {object} {body}\n"));
            } else if kind == "chain" && !body.ends_with('}') {
                let rules = lines.by_ref().take_while(|line| *line != "}");
                let mut rules = Vec::from_iter(rules.map(|rule| table.replace_sets(rule)));
                if rules.len() > MAX_INLINE_LENGTH {
                    rules = vec![format!("goto {}", table.prepare_chain(object, &rules))];
                }
                table.definitions += &format!("{}\n}}\n", rules.join("\n"));
            }
        }
        table.definitions += "}\n";
        table
    }

    /// Returns the operand for a new set with the elements in `list`.
    fn prepare_set(&mut self, set: &str, key_type: &str, list: &str) -> String {
        let (table, name) = (&self.name, format!("{set}_{}", self.generation));
        self.declarations
            .push(format!("add set {table} {name} {{ type {key_type}; flags interval; }}\n"));
        let elements = Vec::from_iter(list.split_terminator(','));
        let chunks = elements.chunks((MAX_STEP_BYTES - COMMAND_BYTES) / ELEMENT_BYTES);
        self.additions
            .extend(chunks.map(|it| format!("add element {table} {name} {{{}}}\n", it.join(","))));
        self.prepared_names.insert(name.clone());
        format!("@{name}")
    }

    /// Returns the name of a new chain with `rules`.
    fn prepare_chain(&mut self, chain: &str, rules: &[String]) -> String {
        let (table, name) = (&self.name, format!("{chain}_{}", self.generation));
        let targets = rules.iter().filter_map(|rule| {
            rule.rsplit_once("goto ").or(rule.rsplit_once("jump ")).map(|(_, target)| target)
        });
        let chains = BTreeSet::from_iter(targets.chain([name.as_str()]));
        self.declarations.extend(chains.iter().map(|it| format!("add chain {table} {it}\n")));
        self.additions.extend(rules.iter().map(|it| format!("add rule {table} {name} {it}\n")));
        self.prepared_names.insert(name.clone());
        name
    }

    /// Makes `rule` use the prepared sets, and one for each of its long lists of prefixes.
    fn replace_sets(&mut self, rule: &str) -> String {
        let words = rule.split(' ').map(|it| self.set_names.get(it).map_or(it, String::as_str));
        let mut result = Vec::from_iter(words).join(" ");
        for list in rule.split(['{', '}']).filter(|it| it.matches(',').count() > MAX_INLINE_LENGTH)
        {
            let key_type = match list.split(',').next().map(|it| it.trim().parse()) {
                Some(Ok(IpNet::V4(_))) => "ipv4_addr",
                Some(Ok(IpNet::V6(_))) => "ipv6_addr",
                _ => continue,
            };
            let anonymous = format!("{{{list}}}");
            if !self.set_names.contains_key(&anonymous) {
                let name = format!("list{}", self.set_names.len());
                let prepared = self.prepare_set(&name, key_type, list);
                self.set_names.insert(anonymous.clone(), prepared);
            }
            result = result.replace(&anonymous, &self.set_names[&anonymous]);
        }
        result
    }
}
