use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use nestgate_wire::{Role, Transport};

use super::*;
use crate::history::{ApplicationEvent, GatewayEvent};
use crate::scenario::{PoolRoute, Scenario};

fn record_history(seed: u64, thread_count: usize, log_path: Option<PathBuf>) -> Vec<Record> {
    let text = include_str!("../../../../scenarios/hub-faults.toml");
    let mut scenario = Scenario::parse(text, Path::new("test.toml")).unwrap();
    scenario.shops.iter_mut().for_each(|group| group.count = 1);
    scenario.seed = seed;
    scenario.run.warmup_s = 2.0;
    scenario.run.duration_s = 14.0;
    simulate_history(scenario, thread_count, log_path)
}

fn simulate_history(
    scenario: Scenario,
    thread_count: usize,
    log_path: Option<PathBuf>,
) -> Vec<Record> {
    let options = SimOptions {
        thread_count: Some(thread_count),
        log_filter: log_path.as_ref().map(|_| "debug".to_owned()),
        log_path,
        ..SimOptions::new(Stack::find("coupled").unwrap())
    };
    let mut history = Vec::new();
    let mut sink = |record| {
        history.push(record);
        Ok(())
    };
    simulate(Arc::new(Plan::new(scenario).unwrap()), &options, &mut sink, &|_| ()).unwrap();
    history
}

#[test]
fn one_seed_gives_one_history_for_any_thread_count_and_log_level() {
    let history = record_history(1, 1, None);
    let is_completed_payment = |record: &Record| {
        matches!(record, Record::Application { event: ApplicationEvent::Payment(payment), .. }
            if payment.completion.is_some())
    };
    let is_exit = |record: &Record| {
        matches!(record, Record::Gateway { event: GatewayEvent::UnexpectedExit(_), .. })
    };
    assert!(history.iter().any(is_completed_payment));
    assert_eq!(history.iter().find(|record| is_exit(record)), None);
    let log = tempfile::NamedTempFile::new().unwrap();
    assert!(history == record_history(1, 4, Some(log.path().to_owned())));
    assert!(history != record_history(2, 1, None));
}

/// With this load, hubs and connectors run on several threads.
#[test]
fn busy_datacenter_gives_one_history_for_any_thread_count() {
    let text = include_str!("../../../../scenarios/fleet.toml");
    let mut scenario = Scenario::parse(text, Path::new("test.toml")).unwrap();
    scenario.shops.iter_mut().for_each(|group| group.count = 3);
    scenario.hubs.count = 3;
    scenario.faults = Vec::new();
    scenario.run.warmup_s = 0.0;
    scenario.run.duration_s = 2.0;
    let [serial, parallel] = [1, 4].map(|count| simulate_history(scenario.clone(), count, None));
    assert!(serial.len() > 1000 && serial == parallel);
}

/// Each call has a flow only at its shop's connector, and routed TCP has none at all.
#[test]
fn pool_passes_packets_to_the_connector_of_their_shop() {
    let list_connectors = |route| {
        let text = include_str!("../../../../scenarios/field/wrong-connector.toml");
        let mut scenario = Scenario::parse(text, Path::new("test.toml")).unwrap();
        (scenario.run.duration_s, scenario.faults, scenario.checks) = (1.0, Vec::new(), Vec::new());
        scenario.connectors.as_mut().unwrap().route = route;
        // The shops have chosen their connectors by then.
        scenario.traffic.values_mut().for_each(|traffic| traffic.start_s = Some(0.0));
        let mut connectors = BTreeMap::<_, BTreeSet<_>>::new();
        for record in simulate_history(scenario, 1, None) {
            if let Record::Gateway { gateway, event: GatewayEvent::Flow { shop, record }, .. } =
                record
                && gateway.role == Role::Connector
            {
                assert_eq!(record.transport, Transport::Udp);
                connectors.entry(shop).or_default().insert(gateway.index);
            }
        }
        Vec::from_iter(connectors.into_values())
    };
    for route in [PoolRoute::Static, PoolRoute::Ecmp] {
        let connectors = list_connectors(Some(route));
        assert!(
            connectors.len() == 6 && connectors.iter().all(|it| it.len() == 1),
            "{connectors:?}"
        );
        assert!(connectors.iter().any(|it| !it.contains(&0)), "{connectors:?}");
    }
    // A server on a connector's own host opens its call there.
    assert!(list_connectors(None).iter().any(|it| it.len() == 2));
}
