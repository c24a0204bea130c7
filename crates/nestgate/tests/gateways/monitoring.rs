//! `status`, `doctor`, and metrics as a real Prometheus sees them.

use std::fs;
use std::process::{Command, Stdio};

use nestgate_control::deployment::Deployment;
use nestgate_runtime::config::write_private_file;
use serde_json::{Value, json};

use crate::cluster::*;

/// A token of release 0.1.0, which needs no TLS.
const PLAIN_TOKEN: &str = "0123456789abcdef";
const MONITORING_DIRECTORY: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/monitoring");

/// Starts a cluster whose hubs and connector serve HTTP on port 9464.
fn start_monitored_cluster(token_file: &str) -> Cluster {
    let mut cluster = Cluster::create(|Deployment { hubs, connectors, .. }| {
        let hubs = hubs.iter_mut().map(|hub| (hub.listen.ip(), &mut hub.gateway));
        for (ip, gateway) in hubs.chain([([10, 4, 0, 2].into(), &mut connectors[0].gateway)]) {
            gateway.metrics_address = Some((ip, 9464).into());
            gateway.metrics_token_file = Some(format!("../{token_file}").into());
        }
    });
    write_private_file(&cluster.directory.path().join("token"), PLAIN_TOKEN).unwrap();
    cluster.start_all_gateways();
    cluster
}

#[test]
fn status_shows_one_gateway_or_the_fleet_and_needs_the_token() {
    let cluster = start_monitored_cluster("token");
    let directory = cluster.directory.path().display();
    let run_status = |options: &str| {
        let script = format!("cd {directory}; {NESTGATE} status {options} 2>&1 || echo exit $?");
        cluster.hub.run_script(&script)
    };
    // The path must fail while it is idle, after the start-up probes.
    std::thread::sleep(std::time::Duration::from_secs(2));
    cluster.shop.run_script("ip link set lte down");
    let fleet_options = "--fleet operator.toml --token-file token";
    wait_until("the fleet shows the fault", || {
        run_status(fleet_options).contains("lte down  an uplink is down")
    });
    wait_until("the shop names the uplink and the cause", || {
        let output = run_status("--config shop/config.toml");
        output.lines().any(|line| line.contains(" lte ") && line.contains("silent"))
    });
    let explanation = cluster.hub.run_script(&format!(
        "cd {directory}; {NESTGATE} explain --from 10.1.0.2 --to 10.9.0.2:{VOICE_PORT} --protocol udp \
            --gateway shop/config.toml"
    ));
    let has_line = |start: &str, end: &str| {
        explanation.lines().any(|line| line.trim().starts_with(start) && line.ends_with(end))
    };
    assert!(
        has_line("class:   voice", "matches") && has_line("lte", "it has failed"),
        "{explanation}"
    );
    let output = run_status("--config shop/config.toml --json --watch | head -2");
    assert_eq!(output.lines().filter(|line| line.contains("\"workers\"")).count(), 2, "{output}");
    let output = run_status(&format!("{fleet_options} --json"));
    let snapshots: Value = serde_json::from_str(output.lines().next().unwrap()).unwrap();
    assert_eq!(snapshots[1]["workers"][1]["policy_version"], 1);

    write_private_file(&cluster.directory.path().join("wrong"), &PLAIN_TOKEN.to_uppercase())
        .unwrap();
    for (options, expected) in [
        ("--remote 10.5.0.1:9464", "401 Unauthorized"),
        // The hubs' certificate is not that of these tokens, so they must get neither.
        ("--fleet operator.toml --token-file wrong", "it may have another token"),
        ("--fleet operator.toml", "it may have another token"),
    ] {
        let output = run_status(options);
        assert!(output.contains(expected) && output.ends_with("exit 2\n"), "{output}");
    }
    let curl = "curl -sk --noproxy '*' -o /dev/null -w 'code %{http_code}' --oauth2-bearer";
    for scheme in ["http", "https"] {
        let wrong_token = PLAIN_TOKEN.to_uppercase();
        let output = cluster
            .hub
            .run_script(&format!("{curl} {wrong_token} {scheme}://10.5.0.1:9464/status"));
        assert!(output.contains("code 401"), "{scheme}: {output}");
    }
}

#[test]
fn token_of_a_new_deployment_works_only_over_tls() {
    let cluster = start_monitored_cluster("metrics.token");
    let directory = cluster.directory.path().display();
    let curl = "curl -sS --noproxy '*' --cacert metrics.pem --connect-to ::10.5.0.1:9464 \
        -o /dev/null -w 'code %{http_code}'";
    let bearer = "--oauth2-bearer $(cat metrics.token)";
    for (command, expected) in [
        (format!("{curl} {bearer} https://nestgate/status"), "code 200"),
        (format!("{curl} https://nestgate/status"), "code 401"),
        (format!("{curl} {bearer} http://nestgate/status"), "code 000"),
        (format!("{NESTGATE} status --remote 10.5.0.1:9464"), "pass its token with --token-file"),
    ] {
        let output = cluster.hub.run_script(&format!("cd {directory}; {command} 2>&1 || true"));
        assert!(output.contains(expected), "{command}: {output}");
    }
}

#[test]
fn prometheus_scrapes_every_metric_of_the_dashboard_and_evaluates_the_alerts() {
    let mut cluster = start_monitored_cluster("metrics.token");
    let config = json!({
        "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
        "rule_files": [format!("{MONITORING_DIRECTORY}/alerts.yml")],
        "scrape_configs": [{
            "job_name": "nestgate",
            "authorization": { "credentials_file": "metrics.token" },
            "scheme": "https",
            "tls_config": { "ca_file": "metrics.pem", "server_name": "nestgate" },
            "static_configs": [{ "targets": ["10.5.0.1:9464", "[fd05::1]:9464", "10.4.0.2:9464"] }],
        }],
    });
    fs::write(cluster.directory.path().join("prometheus.yml"), config.to_string()).unwrap();
    let mut command = Command::new("prometheus");
    command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data"]);
    command.current_dir(cluster.directory.path()).stderr(Stdio::null());
    cluster.processes.insert("prometheus", cluster.hub.enter(|| command.spawn()).unwrap());
    let has_result = |cluster: &Cluster, query: &str| {
        let arguments = ["query", "instant", "http://127.0.0.1:9090", query];
        let output = cluster.hub.run_program("promtool", &arguments);
        output.status.success() && String::from_utf8_lossy(&output.stdout).contains("=>")
    };

    wait_until("all gateways are scraped", || {
        has_result(&cluster, "count(nestgate_policy_version == 1) == 3")
    });
    wait_until("the shop is healthy", || has_result(&cluster, "nestgate_shop_health == 0"));
    assert!(has_result(&cluster, r#"absent(ALERTS{alertname!="NestgateShopOffline"})"#));
    // The offline alert is pending between the first scrapes of the standby and of the active hub.
    wait_until("no alert is pending", || has_result(&cluster, "absent(ALERTS)"));
    cluster.shop.run_script("ip link set lte down");
    wait_until("an alert is pending", || {
        has_result(&cluster, r#"ALERTS{alertname="NestgatePathsDown",kind="lte"}"#)
    });
    let directory = cluster.directory.path().display();
    cluster.hub.run_script(&format!(
        "cd {directory}; {NESTGATE} policy show > next.toml
        printf '[[uplink]]\nkind = \"lte\"\nmonthly_budget_mb = 0' >> next.toml
        {NESTGATE} policy push next.toml"
    ));
    wait_until("the hubs' metrics raise the budget alert", || {
        has_result(
            &cluster,
            r#"ALERTS{alertname="NestgateBudgetNearlyUsed",shop="shop",kind="lte"}"#,
        )
    });
    let queries = ["dashboard", "fleet", "shop"].into_iter().flat_map(list_queries);
    let (absence_queries, other_queries): (Vec<_>, Vec<_>) =
        queries.partition(|query| query.contains("unless"));
    other_queries.iter().for_each(|query| wait_until(query, || has_result(&cluster, query)));
    assert!(absence_queries.len() == 1 && !has_result(&cluster, &absence_queries[0]));

    // A new Prometheus and new hubs have never seen the shop, as after an outage of any length.
    for name in ["prometheus", "shop", "hub-0", "hub-1"] {
        cluster.send_signal(name, nix::sys::signal::Signal::SIGKILL);
        cluster.wait_for_exit(name);
    }
    fs::remove_dir_all(cluster.directory.path().join("data")).unwrap();
    ["hub-0", "hub-1"].into_iter().for_each(|name| cluster.start_gateway(name));
    cluster.processes.insert("prometheus", cluster.hub.enter(|| command.spawn()).unwrap());
    let alert = r#"ALERTS{alertname="NestgateShopOffline",shop="shop"}"#;
    wait_until("the shop is reported as absent", || {
        has_result(&cluster, &absence_queries[0]) && has_result(&cluster, alert)
    });
    let directory = cluster.directory.path().display();
    cluster.hub.run_script(&format!("cd {directory}; {NESTGATE} shops revoke shop"));
    wait_until("the alert ends for a revoked shop", || {
        has_result(&cluster, &format!("absent({alert})"))
    });
}

/// The query of each panel of a dashboard, with its variables filled in.
fn list_queries(name: &str) -> Vec<String> {
    let dashboard = fs::read(format!("{MONITORING_DIRECTORY}/grafana-{name}.json")).unwrap();
    let dashboard: Value = serde_json::from_slice(&dashboard).unwrap();
    let queries = dashboard["panels"].as_array().unwrap().iter().map(|panel| {
        let query = panel["targets"][0]["expr"].as_str().unwrap();
        query.replace("$instance", ".*").replace("$shop", "shop").replace("$__rate_interval", "1m")
    });
    queries.collect()
}

#[test]
fn doctor_names_each_fault_of_a_host() {
    let cluster = Cluster::create(|deployment| deployment.hubs[1].workers = 3);
    let run_doctor = |namespace: &Namespace, name: &str| {
        let config = cluster.deployment.get_config_path(name);
        let output =
            namespace.run_program(NESTGATE, &["doctor", "--config", config.to_str().unwrap()]);
        (output.status.code().unwrap(), String::from_utf8(output.stdout).unwrap())
    };
    let (status, output) = run_doctor(&cluster.shop, "shop");
    assert!(status == 0 && output.contains("leaves in clear; start the gateway"), "{output}");
    let config = cluster.deployment.get_config_path("shop");
    cluster.shop.run_script(&format!("{NESTGATE} guard --config {}", config.display()));
    let (status, output) = run_doctor(&cluster.shop, "shop");
    assert!(status == 0 && output.lines().all(|line| line.starts_with("ok")), "{output}");
    cluster.connector.run_script("echo 0 > /proc/sys/net/ipv4/tcp_tw_reuse");
    let (status, output) = run_doctor(&cluster.connector, "connector");
    assert!(status == 0 && output.contains("net.ipv4.tcp_tw_reuse=1"), "{output}");

    cluster.shop.run_script(
        "ip route del default dev lte; ip -6 route del default dev lte
        echo 1 > /proc/sys/net/ipv4/conf/fiber/rp_filter; echo 0 > /proc/sys/net/ipv4/ip_forward",
    );
    let (_, output) = run_doctor(&cluster.shop, "shop");
    for expected in ["uplink lte: no route", "fiber.rp_filter=2", "net.ipv4.ip_forward=1"] {
        assert!(output.contains(expected), "{output}");
    }
    let _occupied = cluster.hub.bind_udp("fd05::1", 4501);
    let (status, output) = run_doctor(&cluster.hub, "hub-1");
    assert!(status == 1 && output.contains("[fd05::1]:4501: cannot listen"), "{output}");
    assert!(output.contains("`workers` is 2 in the policy but 3 here"), "{output}");
}
