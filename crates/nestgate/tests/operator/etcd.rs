//! The store on real etcd members. It needs `etcd` and `etcdctl` in `PATH`.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use nestgate_control::config::{ConfigFile, ConnectorConfig, OperatorConfig, read_key_file};
use nestgate_control::store::{EtcdMember, StartOptions, Store, load_stored_inventory};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::cluster::Cluster;
use crate::fixture::{
    Fixture, Process, allocate_address, assert_nothing_is_served, wait_for_event, wait_for_version,
    wait_until,
};
use crate::operators::assert_helpdesk_enrolls_a_shop;
use crate::shops::build_inventory;
use crate::store::{
    check_client, check_concurrent_inventory_updates, check_concurrent_pushes, copy_files,
    has_shop_count,
};

/// Starts a new cluster, and gives it policy version 1 and one shop.
fn start_cluster(member_count: usize) -> (Fixture, Vec<Process>) {
    let options: String =
        (0..member_count).map(|_| format!(" --etcd {}", allocate_address())).collect();
    let fixture = Fixture::new(&format!(
        "{options} --hub {} --hub {}",
        allocate_address(),
        allocate_address()
    ));
    let members = (1..=member_count)
        .map(|number| {
            fixture.start_process(&format!("store run etcd/member-{number} --new-cluster"))
        })
        .collect();
    wait_until("every member votes", || count_promotions(&fixture) == member_count);
    for number in 1..=member_count {
        let command = format!("store backup etcd/member-{number} empty.db");
        wait_until("every member serves", || fixture.is_successful(&command));
    }
    fixture.assert_output("policy push policy.toml", 0, "pushed version 1");
    fixture.run_command("shops import shops.csv");
    (fixture, members)
}

fn wait_for_quorum(fixture: &Fixture) {
    wait_until("etcd has a leader", || fixture.is_successful("shops list"));
}

#[test]
fn etcd_numbers_concurrent_pushes_and_serves_workers() {
    let (fixture, _members) = start_cluster(3);
    check_concurrent_pushes(&fixture);
    check_client(&fixture);
    check_concurrent_inventory_updates(&fixture);
    let log = fixture.read_file("processes.log");
    assert!(!log.contains("gRPC-gateway proxy request"), "etcd warns about each request");
}

#[test]
fn etcd_holds_the_largest_inventory() {
    let (fixture, _members) = start_cluster(1);
    fixture.write_file("large.csv", build_inventory(19_999));
    fixture.assert_output("shops import large.csv", 0, "19999 added");
    assert_eq!(fixture.run_command("shops list").lines().count(), 1 + 20_000);
    fixture.write_file("extra.csv", "name,prefixes\nextra,192.0.2.0/24\n");
    fixture.assert_output("shops import extra.csv", 2, "line 2: shop \"extra\": exceeds the limit");
}

#[test]
fn credentials_of_another_cluster_are_refused() {
    let (fixture, _members) = start_cluster(1);
    let other = Fixture::new(&format!("--etcd {}", allocate_address()));
    for names in [&["etcd.pem", "etcd.key"][..], &["etcd-ca.pem"]] {
        let paths: Vec<_> = names.iter().map(|name| format!("etcd/client/{name}")).collect();
        let originals: Vec<_> = paths.iter().map(|path| fixture.read_file(path)).collect();
        paths.iter().for_each(|path| fixture.write_file(path, other.read_file(path)));
        fixture.assert_output("policy show", 2, "no etcd member completed the request");
        paths.iter().zip(originals).for_each(|(path, text)| fixture.write_file(path, text));
        fixture.run_command("policy show");
    }
}

#[test]
fn paused_member_is_skipped_and_a_minority_serves_nothing() {
    let (fixture, members) = start_cluster(3);
    let running = fixture.start_client("hub-1", 1);
    wait_for_version(&running[0], 1);
    members[0].send_signal("STOP");
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 2");
    wait_for_version(&running[0], 2);

    // Member 1 has version 1, and may still act as the leader.
    members[1].send_signal("STOP");
    members[2].send_signal("STOP");
    members[0].send_signal("CONT");
    let starting = fixture.start_client("hub-2", 1);
    assert_nothing_is_served(&starting[0]);
    members[1].send_signal("CONT");
    wait_for_version(&starting[0], 2);
}

/// Stops member 1, copies its data to `old-data`, and lets it catch up again.
fn copy_data_of_first_member(fixture: &Fixture, members: &mut [Process]) {
    members[0].kill();
    copy_files(fixture, "etcd/member-1/data", "old-data");
    restart_first_member(fixture, members);
}

fn start_member(fixture: &Fixture, number: usize) -> Process {
    fixture.start_process(&format!("store run etcd/member-{number}"))
}

#[track_caller]
fn restart_first_member(fixture: &Fixture, members: &mut [Process]) {
    let expected = count_promotions(fixture) + 1;
    members[0] = start_member(fixture, 1);
    wait_until("the learner is promoted", || count_promotions(fixture) == expected);
}

fn count_promotions(fixture: &Fixture) -> usize {
    fixture.read_file("processes.log").matches("the member votes").count()
}

#[test]
fn member_with_a_lost_or_rolled_back_disk_catches_up_before_it_votes() {
    let (fixture, mut members) = start_cluster(3);
    fixture.assert_output("store run etcd/member-1", 2, "the member runs");
    copy_data_of_first_member(&fixture, &mut members);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 2");
    for is_lost in [false, true] {
        members[0].kill();
        fs::remove_dir_all(fixture.get_path("etcd/member-1/data/etcd")).unwrap();
        if !is_lost {
            copy_files(&fixture, "old-data/etcd", "etcd/member-1/data/etcd");
        }
        restart_first_member(&fixture, &mut members);
    }
    // The majority now depends on the vote of member 1.
    members[1].kill();
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 3");
}

#[test]
fn old_copy_and_lagging_member_cannot_form_a_majority() {
    let (fixture, mut members) = start_cluster(3);
    copy_data_of_first_member(&fixture, &mut members);
    members[1].kill();
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 2");
    members.iter_mut().for_each(Process::kill);
    fs::remove_dir_all(fixture.get_path("etcd/member-1/data")).unwrap();
    copy_files(&fixture, "old-data", "etcd/member-1/data");

    // Only member 3 still has version 2.
    let _members = [1, 2].map(|number| start_member(&fixture, number));
    wait_until("member 1 waits", || fixture.read_file("processes.log").contains("is a copy"));
    fixture.assert_output("policy status", 2, "no etcd member completed the request");
    let _member = start_member(&fixture, 3);
    wait_for_quorum(&fixture);
    fixture.assert_output("policy status", 0, "current version: 2");
}

/// Waits until etcd itself listens. `store run` also binds the port briefly, and resets connections.
fn wait_for_listener(fixture: &Fixture, number: usize) {
    let mut address = get_member_address(fixture, number);
    address.set_port(address.port() + 1);
    let exchange_bytes = || {
        let mut stream = TcpStream::connect(address)?;
        stream.write_all(b"no TLS record")?;
        stream.shutdown(Shutdown::Write)?;
        stream.read_to_end(&mut Vec::new())
    };
    wait_until("etcd listens", || exchange_bytes().is_ok());
}

/// Starts member 1 as after the rollback of a snapshot, which no file's metadata reveals.
fn start_first_member_from_snapshot(fixture: &Fixture) -> Process {
    fs::remove_dir_all(fixture.get_path("etcd/member-1/data")).unwrap();
    copy_files(fixture, "old-data", "etcd/member-1/data");
    fixture.start_process("store run etcd/member-1 --trust-disk")
}

#[test]
fn rolled_back_snapshot_elects_no_member_that_lacks_a_confirmed_push() {
    let (fixture, mut members) = start_cluster(3);
    members[2].kill();
    wait_for_quorum(&fixture);
    members[0].send_signal("STOP");
    copy_files(&fixture, "etcd/member-1/data", "old-data");
    members[0].send_signal("CONT");
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 2");
    members[0].kill();

    // Only member 2 has version 2. It pauses for less than an election may take, and fails as soon
    // as member 1 takes part in Raft.
    members[1].send_signal("STOP");
    members[2] = start_member(&fixture, 3);
    wait_for_listener(&fixture, 3);
    let previous_count = count_promotions(&fixture);
    members[0] = start_first_member_from_snapshot(&fixture);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(Duration::from_secs(2));
            members[1].send_signal("CONT");
        });
        wait_for_listener(&fixture, 1);
        let log = fixture.get_path("etcd/member-3/data/etcd/member/wal");
        let search = Command::new("grep").args(["-rqa", "/nestgate/history/1"]).arg(log).status();
        assert!(search.unwrap().success(), "members 1 and 3 are a majority without version 2");
    });
    members[1].kill();
    members[1] = start_member(&fixture, 2);
    wait_until("a member votes", || count_promotions(&fixture) > previous_count);
    wait_for_quorum(&fixture);
    fixture.assert_output("policy status", 0, "current version: 2");
}

#[test]
fn member_with_a_rolled_back_snapshot_recovers_unaided() {
    let (fixture, mut members) = start_cluster(3);
    copy_data_of_first_member(&fixture, &mut members);
    // The second round also has the identifier of a removed member, if the first has rejoined.
    for version in [2, 3] {
        fixture.assert_output("policy push policy.toml", 0, &format!("pushed version {version}"));
        members[0].kill();
        let expected = count_promotions(&fixture) + 1;
        members[0] = start_first_member_from_snapshot(&fixture);
        wait_until("the member votes", || count_promotions(&fixture) == expected);
    }
    members[1].kill();
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 4");
}

#[test]
fn disk_that_is_lost_during_another_members_restart_loses_nothing() {
    let (fixture, mut members) = start_cluster(3);
    members[0].kill();
    members[0] = start_member(&fixture, 1);
    wait_for_listener(&fixture, 1);
    drop(members);
    fs::remove_dir_all(fixture.get_path("etcd/member-2/data")).unwrap();
    let _members = [1, 2, 3].map(|number| start_member(&fixture, number));
    wait_until("the store serves", || fixture.is_successful("policy show 1"));
}

#[test]
fn promotion_of_a_learner_outlasts_a_power_failure() {
    let (fixture, mut members) = start_cluster(3);
    members[0].kill();
    fs::remove_dir_all(fixture.get_path("etcd/member-1/data")).unwrap();
    restart_first_member(&fixture, &mut members);
    drop(members);
    let _members = [1, 3].map(|number| start_member(&fixture, number));
    wait_until("the store serves", || fixture.is_successful("policy show 1"));
}

#[test]
fn cluster_restarts_after_every_member_is_killed() {
    let (fixture, members) = start_cluster(3);
    drop(members);
    let _members = [1, 2, 3].map(|number| start_member(&fixture, number));
    wait_for_quorum(&fixture);
    fixture.assert_output("policy push policy.toml", 0, "pushed version 2");
}

#[test]
fn new_cluster_gets_no_saved_state_of_the_previous_one() {
    let (fixture, members) = start_cluster(3);
    wait_until("member 1 has the push", || {
        run_etcdctl(&fixture, "hub-1", "put /nestgate/acknowledgements/other 1").is_ok()
    });
    drop(members);
    // Without a quorum, the member keeps the state that it has saved.
    let member = EtcdMember::load(&fixture.get_path("etcd/member-1")).unwrap();
    member.prepare_start(StartOptions::default()).unwrap();
    assert!(fixture.get_path("etcd/member-1/data/salvaged").exists());
    let expected = count_promotions(&fixture) + 3;
    let _members = [1, 2, 3].map(|number| {
        fs::remove_dir_all(fixture.get_path(&format!("etcd/member-{number}/data/etcd"))).unwrap();
        fixture.start_process(&format!("store run etcd/member-{number} --new-cluster"))
    });
    wait_until("every member votes", || count_promotions(&fixture) == expected);
    assert!(!fixture.read_file("processes.log").contains("the other members have lost"));
}

#[test]
fn restored_cluster_serves_nothing_until_the_next_push() {
    let (fixture, members) = start_cluster(1);
    fixture.run_command("store backup etcd/member-1 snapshot.db");
    fixture.run_command("policy push policy.toml --version 5");
    drop(members);
    fixture.assert_output("store restore etcd/member-1 snapshot.db", 2, "is not empty");
    fs::remove_dir_all(fixture.get_path("etcd/member-1/data")).unwrap();
    fixture.run_command("store restore etcd/member-1 snapshot.db");
    let _member = fixture.start_process("store run etcd/member-1");
    wait_for_quorum(&fixture);

    let handles = fixture.start_client("hub-1", 1);
    assert_nothing_is_served(&handles[0]);
    fixture.assert_output("policy status", 2, "restored from a backup at version 1");
    fixture.assert_output("policy push policy.toml --after-restore 5", 0, "pushed version 6");
    wait_for_version(&handles[0], 6);
}

/// Runs `etcdctl` with the login and the file `input` in `directory`, and returns its error message.
/// It presents the operator's certificate, because the request filter refuses gRPC with a gateway's.
pub(crate) fn run_etcdctl(
    fixture: &Fixture,
    directory: &str,
    arguments: &str,
) -> Result<(), String> {
    run_etcdctl_with_certificate(fixture, "etcd/client", directory, arguments)
}

fn run_etcdctl_with_certificate(
    fixture: &Fixture,
    certificate_directory: &str,
    directory: &str,
    arguments: &str,
) -> Result<(), String> {
    let mut command = Command::new("etcdctl");
    command.current_dir(fixture.get_path(certificate_directory)).args(arguments.split(' '));
    command.args(["--cacert=etcd-ca.pem", "--cert=etcd.pem", "--key=etcd.key", "--endpoints"]);
    command.arg(get_member_address(fixture, 1).to_string());
    if let Ok(login) = fs::read_to_string(fixture.get_path(directory).join("etcd.login")) {
        command.env("ETCDCTL_USER", login.trim());
    }
    if let Ok(input) = fs::File::open(fixture.get_path(directory).join("input")) {
        command.stdin(input);
    }
    let output = command.output().unwrap();
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

/// Whether member 1 accepts the files `{name}.pem` and `{name}.key` on its client port plus `port_offset`.
pub(crate) fn is_certificate_accepted(fixture: &Fixture, name: &str, port_offset: u16) -> bool {
    let mut address = get_member_address(fixture, 1);
    address.set_port(address.port() + port_offset);
    let mut command = Command::new("openssl");
    command.args(["s_client", "-tls1_2", "-connect", &address.to_string()]);
    command.args(["-cert", &format!("{name}.pem"), "-key", &format!("{name}.key")]);
    command.current_dir(fixture.get_path("")).output().unwrap().status.success()
}

fn get_member_address(fixture: &Fixture, number: usize) -> SocketAddr {
    let text = fixture.read_file(&format!("etcd/member-{number}/member.toml"));
    text.split('"').nth(1).unwrap().parse().unwrap()
}

#[test]
fn hub_credentials_change_neither_the_state_nor_the_cluster() {
    let (fixture, _members) = start_cluster(1);
    run_etcdctl(&fixture, "hub-1", "get /nestgate/state/policy").unwrap();
    for arguments in [
        "put /nestgate/state/inventory forged",
        "del /nestgate/state/policy",
        "del --prefix /nestgate/inventory/",
        "member add other --learner --peer-urls=https://127.0.0.1:1",
        "auth disable",
    ] {
        let message = run_etcdctl(&fixture, "hub-1", arguments).unwrap_err();
        assert!(message.contains("permission denied"), "{arguments}: {message}");
    }
    let delete_policy_as_hub = || {
        let arguments = "--command-timeout=2s del /nestgate/state/policy";
        let message =
            run_etcdctl_with_certificate(&fixture, "hub-1", "hub-1", arguments).unwrap_err();
        assert!(!message.contains("no such file"), "{message}");
        fixture.assert_output("policy show", 0, "[[hub]]");
    };
    delete_policy_as_hub();
    for key in ["enrollments/other", "acknowledgements/other", "state/enrollment"] {
        run_etcdctl(&fixture, "hub-1", &format!("put /nestgate/{key} malformed")).unwrap();
    }
    fixture.assert_output("shops list", 0, "enrolled");
    wait_for_version(&fixture.start_client("hub-2", 1)[0], 1);
    fs::remove_file(fixture.get_path("hub-1/etcd.login")).unwrap();
    run_etcdctl(&fixture, "hub-1", "get /nestgate/state/policy").unwrap_err();
    delete_policy_as_hub();

    let can_reach_peer_port = |name| is_certificate_accepted(&fixture, name, 1);
    assert!(can_reach_peer_port("etcd/member-1/peer") && !can_reach_peer_port("hub-1/etcd"));
}

#[test]
fn member_that_cannot_start_keeps_its_data_and_blocks_no_other() {
    let (fixture, mut members) = start_cluster(5);
    members[1].kill();
    let data = fixture.get_path("etcd/member-2/data");
    let output =
        fixture.build_command("store run etcd/member-2").env("PATH", "/absent").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot run etcd"), "{output:?}");
    let certificate = fixture.read_file("etcd/member-2/peer.pem");
    fixture.write_file("etcd/member-2/peer.pem", "");
    fixture.assert_output("store run etcd/member-2", 2, "its data is unchanged");
    fixture.write_file("etcd/member-2/peer.pem", certificate);
    assert!(data.join("etcd/member/wal").exists());

    // The member is added as a learner, and its host fails before etcd starts.
    fs::remove_file(data.join("identity")).unwrap();
    let member = EtcdMember::load(&fixture.get_path("etcd/member-2")).unwrap();
    member.prepare_start(StartOptions::default()).unwrap();
    assert!(data.join("etcd.previous/member/wal").exists());
    members[0].kill();
    fs::remove_dir_all(fixture.get_path("etcd/member-1/data")).unwrap();
    restart_first_member(&fixture, &mut members);
    members[1] = start_member(&fixture, 2);
    wait_until("member 2 votes", || count_promotions(&fixture) == 7);
    assert!(!data.join("etcd.previous").exists());
}

#[test]
fn member_exits_with_its_request_filter() {
    let (fixture, mut members) = start_cluster(1);
    let pid = members[0].0.id();
    let children = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
    let is_filter = |child: &&str| {
        fs::read_to_string(format!("/proc/{child}/cmdline"))
            .is_ok_and(|it| it.contains("\0filter\0"))
    };
    let filter = children.split_whitespace().find(is_filter).unwrap();
    kill(Pid::from_raw(filter.parse().unwrap()), Signal::SIGKILL).unwrap();
    wait_until("etcd exits", || members[0].0.try_wait().unwrap().is_some());
    members[0] = start_member(&fixture, 1);
    wait_for_quorum(&fixture);
}

#[test]
fn oversized_enrollment_prefix_hides_no_shop() {
    let (fixture, _members) = start_cluster(1);
    let _hub = fixture.start_gateway("hub-1");
    fixture.write_file("north.csv", "name,prefixes\nnorth,10.1.0.0/24\n");
    fixture.run_command("shops import north.csv");
    fixture.write_file("token", fixture.run_command("shops token north"));
    wait_until("the device enrolls", || fixture.is_successful("enroll north --token-file token"));
    fixture.write_file("hub-1/input", vec![b'x'; 2_000_000]);
    for index in 0..26 {
        run_etcdctl(&fixture, "hub-1", &format!("put /nestgate/enrollments/{index}")).unwrap();
    }
    wait_for_event(&fixture.start_client("hub-2", 1)[0], |event| has_shop_count(event, 2));
}

#[test]
fn enrollments_reach_running_hubs_with_or_without_their_log_records() {
    let (fixture, _members) = start_cluster(1);
    let _hub = fixture.start_gateway("hub-1");
    fixture.write_file("new.csv", "name,prefixes\na,10.1.0.0/24\nb,10.1.1.0/24\nc,10.1.2.0/24\n");
    fixture.run_command("shops import new.csv");
    for name in ["a", "b", "c"] {
        fixture.write_file(name, fixture.run_command(&format!("shops token {name}")));
    }
    let running = fixture.start_client("hub-2", 1);
    wait_for_event(&running[0], |event| has_shop_count(event, 1));
    wait_until("the device enrolls", || fixture.is_successful("enroll first --token-file a"));
    wait_for_event(&running[0], |event| has_shop_count(event, 2));
    // Only the claim of `a`, which the operator has not signed yet, has this key.
    fs::remove_file(fixture.get_path("first/config.toml")).unwrap();
    fixture.assert_output("enroll first --token-file b", 2, "key is revoked or in use");

    // A hub of the previous release writes no record.
    let paused = fixture.start_gateway("connector-1");
    let count_keys = || {
        let config = fixture.get_path("connector-1/config.toml");
        let inventory = load_stored_inventory(&ConnectorConfig::load(&config).unwrap().gateway);
        inventory.map_or(0, |it| it.build_roster().unwrap().iter().len())
    };
    wait_until("the connector has the first enrollment", || count_keys() == 2);
    paused.send_signal("STOP");
    fixture.run_command("enroll second --token-file b");
    run_etcdctl(&fixture, "hub-1", "del --prefix /nestgate/enrollments/~").unwrap();
    fixture.run_command("enroll third --token-file c");
    paused.send_signal("CONT");
    wait_until("the connector has every enrollment", || count_keys() == 4);
}

#[test]
fn credentials_are_renewed_while_the_store_and_a_hub_run() {
    let (fixture, mut members) = start_cluster(3);
    let running = fixture.start_client("hub-1", 1);
    copy_files(&fixture, "hub-1", "old-hub");
    fixture.run_command("store renew-credentials renewed");
    for (arguments, expected) in [
        ("switch renewed/gateway hub-1", "`trust` must come first"),
        ("finish renewed/gateway hub-1", "`switch` must come first"),
        ("trust renewed/client hub-1", "is for nestgate-operator"),
        ("trust renewed/member-2 etcd/member-1", "is not for the member"),
    ] {
        fixture.assert_output(&format!("store install-credentials {arguments}"), 2, expected);
    }
    let mut version = 1;
    for step in ["trust", "switch", "finish"] {
        let install_credentials = |source: &str, destination: &str| {
            let command =
                format!("store install-credentials {step} renewed/{source} {destination}");
            fixture.run_command(&command);
        };
        for (index, member) in members.iter_mut().enumerate() {
            let name = format!("member-{}", index + 1);
            install_credentials(&name, &format!("etcd/{name}"));
            let expected = count_promotions(&fixture) + 1;
            member.kill();
            *member = start_member(&fixture, index + 1);
            wait_until("the learner is promoted", || count_promotions(&fixture) == expected);
            // The clients are behind two members, and ahead of the third.
            if index == 1 {
                install_credentials("gateway", "hub-1");
                install_credentials("client", "etcd/client");
            }
            version += 1;
            fixture.run_command(&format!("policy push policy.toml --version {version}"));
            wait_for_version(&running[0], version);
        }
    }
    run_etcdctl(&fixture, "hub-1", "get /nestgate/state/policy").unwrap();
    assert!(is_certificate_accepted(&fixture, "hub-1/etcd", 0));
    assert!(!is_certificate_accepted(&fixture, "old-hub/etcd", 0));
}

#[test]
fn helpdesk_enrolls_a_pending_shop_with_etcd() {
    let cluster = Cluster::new(&format!("--shops 0 --etcd {}", allocate_address()));
    let _member = cluster.fixture.start_process("store run etcd/member-1 --new-cluster");
    wait_for_quorum(&cluster.fixture);
    cluster.fixture.run_command("policy push policy.toml");
    assert_helpdesk_enrolls_a_shop(&cluster);
}

#[test]
fn credentials_of_a_helpdesk_only_read_and_a_removal_ends_each_role() {
    let (fixture, mut members) = start_cluster(1);
    for (name, role) in [("kim", "helpdesk"), ("lee", "administrator"), ("val", "viewer")] {
        fixture.add_operator(name, role);
    }
    let directory = "kim/etcd/client";
    run_etcdctl(&fixture, directory, "get --prefix /nestgate/audit/").unwrap();
    for arguments in [
        "del --prefix /nestgate/audit/",
        "del --prefix /nestgate/requests/",
        "put /nestgate/requests/other forged",
        "put /nestgate/enrollments/other forged",
        "put /nestgate/acknowledgements/other forged",
        "put /nestgate/state/policy forged",
        "auth disable",
    ] {
        let message = run_etcdctl(&fixture, directory, arguments).unwrap_err();
        assert!(message.contains("permission denied"), "{arguments}: {message}");
    }
    run_etcdctl(&fixture, "hub-1", "del --prefix /nestgate/audit/").unwrap_err();
    fixture.assert_output_as("lee", "operators remove kim", 0, "removed kim");
    fixture.assert_output_as("kim", "shops list", 2, "authentication failed");

    fixture.assert_output_as("lee", "operators remove admin", 0, "Wrote renewed");
    assert!(!fixture.get_path("renewed/reader/etcd.login").exists());
    for step in ["trust", "switch", "finish"] {
        for paths in [
            "member-1 etcd/member-1",
            "client lee/etcd/client",
            "gateway lee/etcd/gateway",
            "reader val/etcd/client",
        ] {
            fixture.run_command(&format!("store install-credentials {step} renewed/{paths}"));
        }
    }
    members[0].kill();
    members[0] = start_member(&fixture, 1);
    wait_until("the store serves", || {
        fixture.is_successful("policy show --config val/operator.toml")
    });
    assert!(!is_certificate_accepted(&fixture, "etcd/client/etcd", 0));
    fixture.assert_output_as("lee", "policy push policy.toml", 0, "pushed version");
    fixture.assert_output_as("val", "audit", 0, "  lee  remove-operator");
    fixture.assert_output_as("val", "audit", 0, "  lee  renew-credentials");

    // The removed administrator becomes a viewer, and still has the password.
    let key = fixture.run_command("operators create-key");
    let command = format!("operators add admin-2 --role viewer --key {key} --output admin-2");
    fixture.assert_output_as("lee", &command, 0, "has the role viewer");
    let administrator = OperatorConfig::load(&fixture.get_path("lee/operator.toml")).unwrap();
    let key = read_key_file(&administrator.signing_key_file).unwrap();
    for name in ["val", "admin-2"] {
        let login = fixture.get_path(name).join("etcd/client/etcd.login");
        fs::copy(fixture.get_path("etcd/client/etcd.login"), login).unwrap();
        let config = OperatorConfig::load(&fixture.get_path(name).join("operator.toml")).unwrap();
        let store = Store::open_as_operator(&config).unwrap();
        store.read_policy().unwrap();
        let error = format!("{:#}", store.record_renewal(&key).unwrap_err());
        assert!(error.contains("may only read keys"), "{error}");
    }
}

#[test]
fn repeated_removal_of_an_administrator_renews_the_credentials_once() {
    let (fixture, _members) = start_cluster(1);
    fixture.add_operator("lee", "administrator");
    // The first command ends after its commit.
    let key = read_key_file(&fixture.get_path("policy.key")).unwrap();
    fixture.open_store().remove_operator(&key, "lee").unwrap();
    fixture.assert_output("operators remove lee", 0, "Wrote renewed");
    assert!(!fixture.run_command("operators remove lee").contains("Wrote"));
}
