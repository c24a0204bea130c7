//! `nestgate diagnose`: a shop's own status, throughput tests and captures, through its hubs.

use std::fs::File;
use std::io::Write;
use std::net::IpAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use nestgate_control::store::{Actor, Store};
use nestgate_node::DiagnosticMessage;
use nestgate_policy::{HubAddress, OperatorRole, ShopRecord, SigningKey, is_same_name};
use nestgate_runtime::admin::{Snapshot, relay_diagnostic};
use nestgate_runtime::diagnostics::{
    Capture, CaptureOptions, Credentials, MAX_CAPTURE_COUNT, MAX_CAPTURE_DURATION,
    MAX_TEST_DURATION, Operation, Relay, Throughput, ThroughputOptions, UplinkThroughput,
    run_diagnosis,
};

use super::{Operator, OperatorArguments, submit_request};
use crate::output::{format_table, join_items, print_line};
use crate::status::sampler::Sampler;

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    operator: OperatorArguments,
    /// The shop's name.
    shop: String,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show what `nestgate status` shows on the shop's host.
    Status {
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Measure each uplink in both directions. The exit status is 1 if a test fails.
    Throughput(ThroughputArguments),
    /// Write the headers of the LAN's packets, without payload, to a pcap file.
    Capture(CaptureArguments),
}

#[derive(clap::Args)]
struct ThroughputArguments {
    /// Test only this uplink. Repeatable. Default: all that are not metered.
    #[arg(long, value_name = "NAME")]
    uplink: Vec<String>,
    /// The length of each direction, from 1s to 30s.
    #[arg(long, value_name = "DURATION", default_value = "5s")]
    #[arg(value_parser = |text: &str| parse_duration(text, MAX_TEST_DURATION))]
    duration: Duration,
    /// End each direction of a metered uplink after about this many megabytes.
    #[arg(long, value_name = "MB", default_value_t = 20)]
    metered_limit_mb: u32,
    /// Print JSON.
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct CaptureArguments {
    /// The file to write.
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// Read this interface of the shop's host. Default: those of the LAN.
    #[arg(long, value_name = "NAME")]
    interface: Option<String>,
    /// Select the packets from or to this address.
    #[arg(long, value_name = "ADDRESS")]
    host: Option<IpAddr>,
    /// Select the TCP and UDP packets from or to this port.
    #[arg(long)]
    port: Option<u16>,
    /// End after this long, from 1s to 5m.
    #[arg(long, value_name = "DURATION", default_value = "10s")]
    #[arg(value_parser = |text: &str| parse_duration(text, MAX_CAPTURE_DURATION))]
    duration: Duration,
    /// End after this many packets, at most 10000.
    #[arg(long, default_value_t = 1000)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=i64::from(MAX_CAPTURE_COUNT)))]
    count: u32,
}

/// One shop, and the way to it.
struct RemoteShop<'a> {
    relay: HubRelay<'a>,
    store: &'a Store,
    key: SigningKey,
    actor: Actor,
}

struct HubRelay<'a> {
    sampler: &'a Sampler,
    shop: &'a ShopRecord,
    /// The hub that relayed the last response.
    hub: Option<HubAddress>,
}

pub(super) fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let operator = Operator::open(&arguments.operator)?;
    let sampler = Sampler::for_fleet(&operator.config, None)?;
    let shop = sampler.fleet.find_shop(&arguments.shop)?;
    let relay = HubRelay { sampler: &sampler, shop, hub: None };
    let (store, key) = (&operator.store, operator.read_signing_key()?);
    let actor = store.identify_operator(&key, OperatorRole::Helpdesk)?;
    let mut shop = RemoteShop { relay, store, key, actor };
    match arguments.command {
        Command::Status { json } => crate::status::print_snapshots(|| shop.fetch_snapshot(), json),
        Command::Throughput(arguments) => test_uplinks(&mut shop, &arguments),
        Command::Capture(arguments) => capture_headers(&mut shop, arguments),
    }
}

fn test_uplinks(
    shop: &mut RemoteShop<'_>,
    arguments: &ThroughputArguments,
) -> anyhow::Result<ExitCode> {
    let Snapshot { uplinks, workers, .. } = shop.fetch_snapshot()?;
    let paths = workers.iter().flat_map(|worker| &worker.tunnels).flat_map(|tunnel| &tunnel.paths);
    for name in &arguments.uplink {
        ensure!(
            uplinks.iter().any(|uplink| is_same_name(&uplink.name, name)),
            "the shop has no uplink named {name:?}, only {:?}",
            Vec::from_iter(
                uplinks.iter().map(|uplink| &uplink.name).filter(|name| !name.is_empty())
            )
        );
    }
    let (mut results, mut has_failed) = (Vec::new(), false);
    for (index, uplink) in uplinks.iter().enumerate().filter(|(_, it)| !it.name.is_empty()) {
        let is_metered = uplink.budget_bytes.is_some()
            || paths.clone().any(|path| path.index == index && path.is_metered);
        let (name, is_default) = (uplink.name.escape_debug(), arguments.uplink.is_empty());
        if is_default && is_metered {
            eprintln!("skipping the metered uplink {name}; pass --uplink {name} to test it");
        } else if is_default || arguments.uplink.iter().any(|it| is_same_name(it, &uplink.name)) {
            let max_bytes = is_metered.then_some(u64::from(arguments.metered_limit_mb) * 1_000_000);
            let ThroughputArguments { duration, .. } = *arguments;
            let options = ThroughputOptions { uplink: uplink.name.clone(), duration, max_bytes };
            match shop.run_operation(Operation::Throughput(options)) {
                Ok(bytes) => results.push(serde_json::from_slice::<UplinkThroughput>(&bytes)?),
                Err(error) => {
                    eprintln!("error: uplink {name}: {error:#}");
                    has_failed = true;
                }
            }
        }
    }
    let format_rate = |it: &Throughput| {
        format!("{:.1}{}", it.mbit, if it.is_truncated { " (ended by the MB limit)" } else { "" })
    };
    let rows = results.iter().map(|UplinkThroughput { uplink, hub, base_rtt_ms, up, down }| {
        let used_mb = format!("{:.1}", (up.used_bytes as f64 + down.used_bytes as f64) / 1e6);
        let rtt_ms = format!("{base_rtt_ms:.1}");
        [uplink.clone(), hub.clone(), rtt_ms, format_rate(up), format_rate(down), used_mb]
    });
    match arguments.json {
        true => print_line(serde_json::to_string(&results)?)?,
        false if results.is_empty() => {}
        false => print_line(format_table("UPLINK|HUB|RTT ms|UP Mbit/s|DOWN Mbit/s|USED MB", rows))?,
    }
    Ok(ExitCode::from(u8::from(has_failed || results.is_empty())))
}

fn capture_headers(
    shop: &mut RemoteShop<'_>,
    arguments: CaptureArguments,
) -> anyhow::Result<ExitCode> {
    let CaptureArguments { output, interface, host, port, duration, count } = arguments;
    let describe_output = || format!("cannot write {}", output.display());
    // An earlier capture in the file survives a failure.
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&output);
    let mut file = file.with_context(describe_output)?;
    let options = CaptureOptions { interface, host, port, duration, max_count: count };
    let bytes = shop.run_operation(Operation::Capture(options))?;
    let (capture, _): (Capture, _) =
        nestgate_wire::decode_message(&bytes).context("the capture is malformed")?;
    if file.metadata()?.is_file() {
        file.set_len(0).with_context(describe_output)?;
    }
    file.write_all(&capture.pcap).with_context(describe_output)?;
    eprintln!(
        "wrote the headers of {} packets on {} to {}; the shop's kernel dropped {}",
        capture.packet_count,
        join_items(capture.interfaces.iter().map(|name| name.escape_debug()), ", "),
        output.display(),
        capture.dropped_count
    );
    Ok(ExitCode::SUCCESS)
}

fn parse_duration(text: &str, max: Duration) -> anyhow::Result<Duration> {
    let duration = crate::duration::parse_duration(text)?;
    let range = Duration::from_secs(1)..=max;
    ensure!(range.contains(&duration), "expected 1s to {}", humantime::format_duration(max));
    Ok(duration)
}

impl RemoteShop<'_> {
    fn run_operation(&mut self, operation: Operation) -> anyhow::Result<Vec<u8>> {
        let Self { relay, store, key, actor } = self;
        let HubRelay { sampler, shop, .. } = *relay;
        let record_capture = &|hash: &[u8], command: &str| {
            let submit = &|request: &[u8]| submit_request(sampler, request);
            let receipt = match actor.policy_key {
                Some(_) => store.record_capture(key, &shop.name, command).map(|()| None),
                None => store.request_capture(key, submit, &shop.name, (hash, command)),
            };
            receipt.context("cannot record the capture in the audit trail")
        };
        let result =
            run_diagnosis(relay, &shop.key, &Credentials { key, actor, record_capture }, operation);
        result.map_err(|error| match error.to_string().contains("current policy key") {
            true if actor.policy_key.is_none() => anyhow::anyhow!(
                "the shop {:?} cannot enforce the role helpdesk; upgrade it from release 0.2.1, or wait until it has the current policy",
                shop.name
            ),
            _ => error.context(shop.name.clone()),
        })
    }

    fn fetch_snapshot(&mut self) -> anyhow::Result<Snapshot> {
        Ok(serde_json::from_slice(&self.run_operation(Operation::Status)?)?)
    }
}

impl Relay for HubRelay<'_> {
    /// Uses every hub until one has relayed a response, and again when that one fails to.
    fn exchange_messages(&mut self, request: &DiagnosticMessage) -> anyhow::Result<Vec<Vec<u8>>> {
        let id = self.shop.key.derive_id();
        let send_request = |hub: &HubAddress, token: Option<&str>| {
            (hub.clone(), relay_diagnostic(hub, token, id, request))
        };
        let result = self.hub.take().map(|hub| send_request(&hub, self.sampler.token.as_deref()));
        let results = match result {
            Some(result @ (_, Ok(Some(_)))) => vec![result],
            _ => self.sampler.query_hubs(send_request),
        };
        let (mut is_reachable, mut causes) = (false, vec!["no hub reaches the shop".to_owned()]);
        for (hub, result) in results {
            match result {
                Ok(Some(responses)) if !responses.is_empty() => {
                    self.hub = Some(hub);
                    return Ok(responses);
                }
                Ok(responses) => is_reachable |= responses.is_some(),
                Err(error) => causes.push(format!("{error:#}")),
            }
        }
        if !is_reachable {
            bail!("{}", causes.join("; "));
        }
        Ok(Vec::new())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::net::TcpListener;

    use nestgate_wire::SecretKey;

    use super::*;
    use crate::status::sampler::Target;

    /// Starts a status port that answers every request with `status` and the JSON `body`.
    fn start_hub_stub(status: u16, body: &'static str) -> HubAddress {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().flatten() {
                BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
                let length = body.len();
                _ = write!(stream, "HTTP/1.1 {status} \r\ncontent-length: {length}\r\n\r\n{body}");
            }
        });
        address.into()
    }

    /// An error in the first exchange of an operation would end the command.
    #[test]
    fn exchange_uses_another_hub_if_the_previous_relay_fails() {
        let key = SecretKey::from_seed([1; 32]).derive_public_key();
        let shop = ShopRecord { name: "shop".into(), key, group: "all".into(), prefixes: vec![] };
        let request = DiagnosticMessage { exchange_id: 1, is_last: true, bytes: vec![1] };
        // `null` says that the hub does not reach the shop.
        for previous in [start_hub_stub(503, ""), start_hub_stub(200, "null")] {
            let other = start_hub_stub(200, "[[7]]");
            let targets = [previous.clone(), other.clone()].map(Target::Remote).into();
            let sampler = Sampler { targets, ..Sampler::default() };
            let mut relay = HubRelay { sampler: &sampler, shop: &shop, hub: Some(previous) };
            assert_eq!(relay.exchange_messages(&request).unwrap(), [[7]]);
            assert_eq!(relay.hub, Some(other));
        }
    }
}
