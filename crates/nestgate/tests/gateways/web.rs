//! `nestgate web` in a real browser, on the deployment that `init` writes.

use std::fmt::Write;
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use nestgate_control::status_tls::StatusCertificate;
use nestgate_runtime::admin::http::{Request, Response, start_server};
use nestgate_runtime::config::GatewayConfig;
use nestgate_wire::SecretKey;

use crate::browser::Browser;
use crate::cluster::*;
use crate::network::*;

const ADDRESS: &str = "127.0.0.1:9470";
const MARKUP_NAME: &str = "<img src=x onerror=alert(1)> & 'Malmö' #1?a=%41";
const MARKUP_GROUP: &str = "</title><script>alert(2)</script>";

impl Network {
    fn read_token(&self) -> String {
        fs::read_to_string(self.get_directory().join("metrics.token")).unwrap().trim().to_owned()
    }

    /// Starts `nestgate web`, and returns a URL with the password.
    fn start_web_server(&mut self) -> String {
        let mut command = Command::new(NESTGATE);
        command.arg("web").current_dir(self.get_directory());
        self.processes.insert("web", self.internet.enter(|| command.spawn()).unwrap());
        wait_until("it listens", || self.internet.enter(|| TcpStream::connect(ADDRESS)).is_ok());
        let password: String =
            form_urlencoded::byte_serialize(self.read_token().as_bytes()).collect();
        format!("http://operator:{password}@{ADDRESS}/")
    }

    /// Enrolls a shop that does not run for each name and group. The group is also its carrier.
    fn add_shops(&self, shops: impl Iterator<Item = (String, String)>) {
        let mut text =
            "name,group,prefixes,key,region,fiber carrier,fiber circuit,lte carrier,lte circuit\n"
                .to_owned();
        for (index, (name, group)) in shops.enumerate() {
            let key = SecretKey::from_seed(rand::random()).derive_public_key();
            let prefix = format!("10.{}.{}.0/24", 129 + index / 256, index % 256);
            let labels = format!(
                "area {},{group},F-{index:08},mobile {},L-{index:08}",
                index % 50,
                index % 3
            );
            writeln!(text, "{name},{group},{prefix},{key},{labels}").unwrap();
        }
        fs::write(self.get_directory().join("more.csv"), text).unwrap();
        self.run_nestgate("shops import more.csv");
    }
}

/// Reloads `url` until it has a row with every text of each element of `expected`.
#[track_caller]
fn wait_for_rows(browser: &mut Browser, url: &str, expected: &[&[&str]]) {
    let mut previous_rows = Vec::new();
    wait_until(&format!("{url} shows {expected:?}"), || {
        std::thread::sleep(Duration::from_millis(200));
        browser.open_url(url);
        let rows = browser.list_rows();
        if std::mem::replace(&mut previous_rows, rows.clone()) != rows {
            eprintln!("{}", rows.join("\n"));
        }
        expected.iter().all(|parts| rows.iter().any(|row| parts.iter().all(|it| row.contains(it))))
    });
}

#[test]
fn pages_show_sites_worst_shops_links_calls_and_events_with_names_as_text() {
    let mut network = Network::create(PoolRoute::Static(0));
    network.add_shops([(MARKUP_NAME.to_owned(), MARKUP_GROUP.to_owned())].into_iter());
    network.start_all_gateways();
    let url = network.start_web_server();
    network.make_call(0, Duration::from_secs(2));
    network.shops[0].run_script("ip link set lte down");
    let browser = &mut Browser::start(&network.internet);

    let worst: &[&str] = &["shop-1\tdegraded", "lte down", "an uplink is down"];
    let group: &[&str] = &["default\t3\t0\t0\t0\t1\t0\t2"];
    wait_for_rows(browser, &url, &[worst, &["hub-1\trunning"], &["hub-2\trunning"], group]);
    browser.save_screenshot("fleet");
    let rows = browser.list_rows();
    let worst_rows = &rows[rows.iter().position(|row| row.starts_with("Shop\t")).unwrap()..];
    assert!(
        worst_rows[1].starts_with("shop-1") && worst_rows[2].starts_with(MARKUP_NAME),
        "{rows:?}"
    );
    for start in [&format!("{MARKUP_GROUP}\t0\t"), "datacentre\tup", "connector-1\tup"] {
        assert!(rows.iter().any(|row| row.starts_with(start)), "no {start:?} in {rows:?}");
    }
    let count_injected = "document.querySelectorAll('img, script').length";
    assert_eq!(browser.evaluate_script(count_injected), 0);
    for (link, heading) in [(MARKUP_GROUP, "Shops"), (MARKUP_NAME, MARKUP_NAME)] {
        browser.click_link(link);
        assert_eq!(browser.evaluate_script("document.querySelector('h1').textContent"), heading);
        assert_eq!(browser.evaluate_script(count_injected), 0);
    }

    browser
        .run_navigation("document.forms[0].elements[0].value = 'OP-1'; document.forms[0].submit()");
    assert_eq!(browser.list_rows().len(), 2);
    browser.click_link("shop-1");
    let shop_url = browser.evaluate_script("location.href");
    let expected: [&[&str]; 5] = [
        &["fiber\tup"],
        &["lte\tdown"],
        &["\tup\t10.128.0.2:12000"],
        &["\tdown\t10.128.0.2:12000"],
        &["uplink failed", "kind=lte"],
    ];
    wait_for_rows(browser, shop_url.as_str().unwrap(), &expected);
    browser.save_screenshot("shop");

    network.kill_gateway("hub-2");
    wait_for_rows(browser, &url, &[&["hub-2\tdoes not answer"]]);
    let token = network.read_token();
    for (options, expected) in
        [("-u a:b".to_owned(), "401"), (format!("-X POST -u a:{token}"), "404")]
    {
        let script =
            format!("curl --noproxy '*' -so /dev/null -w '%{{http_code}}' {options} {ADDRESS}");
        assert_eq!(network.internet.run_script(&script), expected);
    }
}

/// One sample a minute for half of the last day. The link is full for one hour in six.
fn build_day_of_load(half: usize) -> serde_json::Value {
    let start_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as usize - 86_400_000;
    let samples = (half * 720..(half + 1) * 720).map(|minute| {
        let is_full = minute / 60 % 6 == 3;
        let kbit = if is_full { 20_000 } else { minute * 37 % 5000 };
        let load = serde_json::json!({
            "byte_count": kbit * 7500, "peak_kbit": (2 * kbit).min(20_000), "capacity_kbit": 20_000,
            "full_ms": if is_full { 60_000 } else { 0 }, "full_after_ms": 0,
        });
        let uplinks = [(0, "fiber"), (1, "lte")].map(|(index, kind)| serde_json::json!({ "index": index, "kind": kind, "up": load, "down": load }));
        let sample = serde_json::json!({ "duration_ms": 60_000, "uplinks": uplinks, "talkers": [] });
        serde_json::json!({ "unix_ms": start_ms + minute * 60_000, "sample": sample })
    });
    serde_json::json!({ "hub": HUB_NAMES[half], "events": [], "load": { "samples": Vec::from_iter(samples) } })
}

/// First the hubs are real and have full history files. Then servers replace them that answer with
/// a copy of a real shop's status for every shop.
#[test]
#[ignore = "a benchmark"]
fn pages_are_timed_with_a_large_fleet() {
    let shop_count = std::env::var("SHOP_COUNT").map_or(19_980, |it| it.parse().unwrap());
    let mut network = Network::create(PoolRoute::Static(0));
    network.add_shops(
        (0..shop_count).map(|it| (format!("store-{it}"), format!("region-{}", it % 20))),
    );
    let time_command = |network: &Network, command: &str| {
        let mut times = [(); 5].map(|()| {
            let started_at = Instant::now();
            network.internet.run_script(&format!(
                "cd {}; {command} > /dev/null",
                network.get_directory().display()
            ));
            started_at.elapsed()
        });
        times.sort();
        println!("{command}: median {:.0?}, maximum {:.0?}", times[2], times[4]);
    };
    time_command(&network, &format!("{NESTGATE} shops import more.csv"));
    time_command(&network, &format!("{NESTGATE} shops import more.csv --dry-run"));
    let timestamp = humantime::format_rfc3339_micros(SystemTime::now()).to_string();
    let build_line = |index: usize| {
        let line = serde_json::json!({
            "timestamp": timestamp, "message": "uplink failed", "shop": format!("store-{}", index % 1000),
            "uplink": index, "kind": "fiber", "cause": "nothing arrives from the peer on this uplink",
        });
        format!("{line}\n")
    };
    let history: String = (0..(63 << 20) / build_line(100_999).len()).map(build_line).collect();
    let configs = HUB_NAMES.map(|hub| GatewayConfig::load(&network.get_config_path(hub)).unwrap());
    for config in &configs {
        fs::create_dir_all(config.state_directory.join("load")).unwrap();
        for name in (0..32).flat_map(|shard| [format!("load/{shard}"), format!("load/{shard}.1")]) {
            fs::write(
                config.state_directory.join(name),
                format!("0 {};\n", "A".repeat(125)).repeat(32_000),
            )
            .unwrap();
        }
        for name in ["history.jsonl", "history.1.jsonl"] {
            fs::write(config.state_directory.join(name), &history).unwrap();
        }
    }
    network.start_all_gateways();
    let url = network.start_web_server();
    let browser = &mut Browser::start(&network.internet);
    let print_times = |browser: &mut Browser, path: &str| {
        let mut times = [(); 20].map(|()| {
            std::thread::sleep(Duration::from_millis(300));
            browser.open_url(&format!("{url}{path}"))
        });
        times.sort_by(f64::total_cmp);
        let row_count = browser.list_rows().len();
        println!(
            "/{path}: median {:.0} ms, maximum {:.0} ms, {row_count} rows",
            times[10], times[19]
        );
    };
    print_times(browser, "shop?name=store-7");
    let address = configs[0].metrics_address.unwrap();
    time_command(
        &network,
        &format!("curl --noproxy '*' -fsku a:$(cat metrics.token) https://{address}/metrics"),
    );

    let mut snapshot = network.fetch_snapshot(network.find_active_hub("shop-1")).unwrap();
    let tunnels = snapshot.workers.iter().flat_map(|worker| &worker.tunnels);
    // A worker that the shop has left without notice lists it too.
    let template = tunnels.filter(|tunnel| tunnel.peer == "shop-1" && tunnel.active);
    let template =
        template.min_by_key(|it| it.health.as_ref().map(|it| it.silence_ms)).unwrap().clone();
    snapshot.workers.truncate(1);
    for (hub, config) in configs.iter().enumerate() {
        network.kill_gateway(&config.name);
        let tunnels = (0..shop_count).map(|index| nestgate_node::TunnelStatus {
            peer: format!("store-{index}"),
            active: index % 2 == hub,
            health: template.health.clone().filter(|_| index % 2 == hub),
            ..template.clone()
        });
        (snapshot.workers[0].name, snapshot.workers[0].tunnels) =
            (config.name.clone(), tunnels.collect());
        let body = serde_json::to_vec(&snapshot).unwrap();
        let listener =
            network.hubs[hub].enter(|| TcpListener::bind(config.metrics_address.unwrap()));
        let history = serde_json::to_vec(&build_day_of_load(hub)).unwrap();
        let answer = move |request: &Request| {
            Ok(Response::new(
                "application/json",
                if request.route == "GET /history" { history.clone() } else { body.clone() },
            ))
        };
        let certificate = StatusCertificate::from_token(Some(&network.read_token())).unwrap();
        let tls_config = certificate.map(|it| it.into_server_config().unwrap());
        start_server(Arc::new(listener.unwrap()), None, tls_config, 1, Default::default(), answer)
            .unwrap();
    }
    let row = format!("region-1\t{0}\t0\t0\t0\t0\t0\t{0}", shop_count / 20);
    wait_for_rows(browser, &url, &[&[&row], &[&row.replace("region-1", "region-0")]]);
    browser.save_screenshot("large-fleet");
    for path in ["", "shops", "shops?name=99", "labels?by=region", "shop?name=store-7"] {
        print_times(browser, path);
    }
    browser.save_screenshot("day-of-load");
    time_command(&network, &format!("{NESTGATE} status --fleet operator.toml"));
}
