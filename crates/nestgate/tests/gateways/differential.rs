//! Runs seeded random sequences of socket operations through plain routers and through nestgate,
//! and compares what the applications observe. `docs/transparency.md` lists the exceptions.
//!
//! A sequence is a list of steps. The calls of one step follow each other without a pause, and
//! their results do not depend on the round-trip time. The next step starts when the network has
//! delivered the effects.

mod tcp;
mod udp;

use std::fmt::{Debug, Write};
use std::net::{IpAddr, SocketAddr};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, thread};

use nix::errno::Errno;
use rand::rngs::Xoshiro256PlusPlus as Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use socket2::{Domain, Protocol, Socket, Type};

use crate::cluster::*;
use crate::network::*;
use crate::pauses::run_probe;

const DEFAULT_SEQUENCE_COUNT: u64 = 200;
const MAX_STEP_COUNT: usize = 14;
const THREAD_COUNT: u64 = 20;
/// Each host has this many further addresses, and the seed selects one. It is a multiple of
/// [`THREAD_COUNT`], so concurrent sequences share no address.
const ADDRESS_COUNT: u64 = 200;
const FIRST_HOST_NUMBER: u64 = 10;
/// No host answers ARP or neighbour discovery for this host number.
const ABSENT_HOST_NUMBER: u64 = 250;
/// The last router has no route to this host number.
const UNROUTED_HOST_NUMBER: u64 = 251;
/// Every host's firewall rejects this port as administratively prohibited.
const PROHIBITED_PORT: u16 = 9;
/// Neither the congestion window nor pacing may hold back a FIN, which an abort would discard.
const TCP_OPTIONS: &str = "initcwnd 40 congctl reno";
/// The test stops after this many differences, because each costs [`EFFECT_TIMEOUT`].
const MAX_DIFFERENCE_COUNT: usize = 40;
/// How long nestgate may take to show the state that the routers showed.
const EFFECT_TIMEOUT: Duration = Duration::from_secs(5);
/// The routers have delivered a step's effects when the state stays the same for this long.
const QUIET_TIME: Duration = Duration::from_millis(5);
/// Like [`QUIET_TIME`], after the last step, and for confirming the reference of a difference.
const LONG_QUIET_TIME: Duration = Duration::from_millis(250);

#[test]
fn sequences_agree_with_a_router_under_a_static_route() {
    compare_sequences(PoolRoute::Static(0));
}

#[test]
fn sequences_agree_with_a_router_under_ecmp() {
    compare_sequences(PoolRoute::Ecmp);
}

/// The sockets of one sequence.
trait Conversation {
    type Step: Debug + PartialEq;
    /// What the applications can observe between two steps.
    type State: Debug + PartialEq;

    /// Selects the next step from the state under the routers.
    fn draw_step(&mut self, rng: &mut Rng) -> Self::Step;

    /// Returns the result of each call.
    fn apply_step(&mut self, step: &Self::Step) -> Vec<String>;

    fn observe_state(&mut self) -> Self::State;

    /// Whether datagrams that expire during a pause can lead to `_actual` instead of `_expected`.
    fn can_result_from_expiry(_expected: &Self::State, _actual: &Self::State) -> bool {
        false
    }
}

/// The first step of a replay whose effects differ from the routers'.
struct Difference {
    description: String,
    can_result_from_expiry: bool,
}

/// A step, the results of its calls, and the state after it.
type Trace<C> = Vec<(<C as Conversation>::Step, Vec<String>, <C as Conversation>::State)>;

/// One end of a sequence.
#[derive(Clone, Copy)]
struct Host<'a> {
    namespace: &'a Namespace,
    /// The host's address in [`DEVICES`] or [`SERVERS`].
    first_address: &'static str,
    number: u64,
}

impl Host<'_> {
    fn get_address(&self, port: u16) -> SocketAddr {
        SocketAddr::new(replace_host_number(self.first_address, self.number), port)
    }

    fn is_server(&self) -> bool {
        SERVERS.as_flattened().contains(&self.first_address)
    }

    fn is_ipv6(&self) -> bool {
        self.get_address(0).is_ipv6()
    }

    fn bind_socket(&self, kind: Type, protocol: Protocol, port: u16) -> Socket {
        let domain = Domain::for_address(self.get_address(port));
        let socket = self.namespace.enter(|| Socket::new(domain, kind, Some(protocol))).unwrap();
        socket.set_reuse_address(kind == Type::STREAM).unwrap();
        socket.bind(&self.get_address(port).into()).unwrap();
        socket
    }

    fn set_dscp(&self, socket: &Socket, dscp: u8) {
        let set_option = if self.is_ipv6() { Socket::set_tclass_v6 } else { Socket::set_tos_v4 };
        set_option(socket, u32::from(dscp) << 2).unwrap();
    }
}

fn compare_sequences(route: PoolRoute) {
    let read_variable = |name| env::var(name).ok().map(|text| text.parse::<u64>().unwrap());
    let sequence_count = read_variable("NESTGATE_SEQUENCE_COUNT").unwrap_or(DEFAULT_SEQUENCE_COUNT);
    let default_seed = if matches!(route, PoolRoute::Ecmp) { 1_000_000 } else { 0 };
    let first_seed = read_variable("NESTGATE_FIRST_SEED").unwrap_or(default_seed);
    let networks = [Network::create_plain(route), Network::start(route)];
    networks.iter().for_each(configure_hosts);
    let (compared_count, difference_count) = (AtomicUsize::new(0), AtomicUsize::new(0));
    let compare_seeds = |offset| {
        let seeds =
            (first_seed + offset..first_seed + sequence_count).step_by(THREAD_COUNT as usize);
        for seed in
            seeds.take_while(|_| difference_count.load(Ordering::Relaxed) < MAX_DIFFERENCE_COUNT)
        {
            compared_count.fetch_add(1, Ordering::Relaxed);
            if let Err(description) = compare_seed(&networks, seed) {
                difference_count.fetch_add(1, Ordering::Relaxed);
                println!("\nseed {seed}, {route:?}: {description}");
            }
        }
    };
    thread::scope(|scope| {
        (0..THREAD_COUNT).for_each(|offset| _ = scope.spawn(move || compare_seeds(offset)));
    });
    println!("{route:?}: {difference_count:?} of {compared_count:?} sequences differ");
    let list_drops = |name| {
        let statuses = networks[1].fetch_statuses(name).into_iter();
        format!("{name}: {:?}\n", Vec::from_iter(statuses.map(|status| status.drops)))
    };
    let names = HUB_NAMES.into_iter().chain(CONNECTOR_NAMES).chain(SHOP_NAMES);
    assert_eq!(difference_count.into_inner(), 0, "{}", String::from_iter(names.map(list_drops)));
}

/// Adds the sequences' addresses, and removes what makes a result depend on other sequences.
fn configure_hosts(network: &Network) {
    // Without its rate limits, the kernel sends every ICMP error.
    let unlimit_icmp = "cd /proc/sys/net; echo 0 | tee ipv4/icmp_ratemask ipv6/icmp/ratelimit
        echo 255 > ipv6/icmp/ratemask";
    let lans = (0..DEVICES.len()).map(|it| (&network.lans[it], &network.shops[it], DEVICES[it]));
    let servers = (0..SERVERS.len()).map(|it| (&network.servers[it], &network.router, SERVERS[it]));
    for (host, router, addresses) in lans.chain(servers) {
        let mut commands = String::new();
        for address in addresses {
            for number in FIRST_HOST_NUMBER..FIRST_HOST_NUMBER + ADDRESS_COUNT {
                commands +=
                    &format!("address add {} dev eth0\n", replace_host_number(address, number));
            }
            // The host knows the path's MTU, which it would learn from its first large packet.
            let next_hop = replace_host_number(address, 1);
            commands += &format!(
                "route replace default via {next_hop} metric 1 mtu {TUNNEL_MTU} {TCP_OPTIONS}\n"
            );
            let unrouted = replace_host_number(address, UNROUTED_HOST_NUMBER);
            router.run_script(&format!("ip route add unreachable {unrouted}"));
        }
        host.run_script(&format!(
            "{unlimit_icmp}; echo '{commands}' | ip -batch -
            nft 'table inet host {{ chain input {{ type filter hook input priority filter
                meta l4proto {{ tcp, udp }} th dport {PROHIBITED_PORT} reject with icmpx admin-prohibited; }}; }}'"
        ));
        // Three probes detect an absent host in 0.3 s.
        router.run_script(&format!(
            "{unlimit_icmp}; for path in ipv?/neigh/lan ipv?/neigh/server-?; do
                [ ! -d $path ] || echo 100 > $path/retrans_time_ms; done"
        ));
    }
}

fn compare_seed(networks: &[Network; 2], seed: u64) -> Result<(), String> {
    let mut rng = Rng::seed_from_u64(seed);
    let [shop, server, family] =
        [DEVICES.len(), SERVERS.len(), 2].map(|count| rng.random_range(0..count));
    let is_opened_by_shop = rng.random();
    let number = FIRST_HOST_NUMBER + seed % ADDRESS_COUNT;
    let hosts = networks.each_ref().map(|network| {
        let device =
            Host { namespace: &network.lans[shop], first_address: DEVICES[shop][family], number };
        let server = Host {
            namespace: &network.servers[server],
            first_address: SERVERS[server][family],
            number,
        };
        if is_opened_by_shop { [device, server] } else { [server, device] }
    });
    let result = if rng.random() {
        compare_conversations(&rng, |index| tcp::Connection::new(hosts[index]))
    } else {
        compare_conversations(&rng, |index| udp::Exchange::new(hosts[index]))
    };
    let [first, second] = hosts[0].map(|host| host.get_address(0).ip());
    result.map_err(|description| format!("side 0 is {first}, side 1 is {second}\n{description}"))
}

/// `create_conversation` takes 0 for the routers and 1 for nestgate.
fn compare_conversations<C: Conversation>(
    rng: &Rng,
    create_conversation: impl Fn(usize) -> C,
) -> Result<(), String> {
    let trace = record_trace(create_conversation(0), rng.clone(), QUIET_TIME);
    let replay = |trace: &Trace<C>| {
        run_probe(|| match replay_trace(create_conversation(1), trace) {
            Err(Difference { description, can_result_from_expiry: true }) => Err(description),
            result => Ok(result.map_err(|difference| difference.description)),
        })?
    };
    replay(&trace).or_else(|description| {
        // nestgate gets a second attempt only if the routers' first trace was incomplete.
        let slow_trace = record_trace(create_conversation(0), rng.clone(), LONG_QUIET_TIME);
        if slow_trace == trace { Err(description) } else { replay(&slow_trace) }
    })
}

fn record_trace<C: Conversation>(
    mut conversation: C,
    mut rng: Rng,
    quiet_time: Duration,
) -> Trace<C> {
    let mut trace = Vec::new();
    for _ in 0..rng.random_range(3..=MAX_STEP_COUNT) {
        let step = conversation.draw_step(&mut rng);
        let results = conversation.apply_step(&step);
        let mut state = conversation.observe_state();
        loop {
            thread::sleep(quiet_time);
            if std::mem::replace(&mut state, conversation.observe_state()) == state {
                break;
            }
        }
        trace.push((step, results, state));
    }
    trace
}

fn replay_trace<C: Conversation>(mut conversation: C, trace: &Trace<C>) -> Result<(), Difference> {
    let mut history = String::new();
    for (index, (step, expected_results, expected_state)) in trace.iter().enumerate() {
        writeln!(history, "  {step:?}").unwrap();
        let results = conversation.apply_step(step);
        let build_difference = |description, state: &C::State| Difference {
            description,
            can_result_from_expiry: C::can_result_from_expiry(expected_state, state),
        };
        check_equal(&history, expected_results, &results)
            .map_err(|description| build_difference(description, &conversation.observe_state()))?;
        let deadline = Instant::now() + EFFECT_TIMEOUT;
        while conversation.observe_state() != *expected_state && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(2));
        }
        thread::sleep(if index + 1 == trace.len() { LONG_QUIET_TIME } else { QUIET_TIME });
        let state = conversation.observe_state();
        check_equal(&history, expected_state, &state)
            .map_err(|description| build_difference(description, &state))?;
    }
    Ok(())
}

fn check_equal<T: Debug + PartialEq>(
    history: &str,
    expected: &T,
    actual: &T,
) -> Result<(), String> {
    if expected == actual {
        return Ok(());
    }
    Err(format!("{history}  router:   {expected:?}\n  nestgate: {actual:?}"))
}

/// Replaces the host number 2 of an address in [`DEVICES`] or [`SERVERS`].
fn replace_host_number(address: &str, number: u64) -> IpAddr {
    format!("{}{number}", address.strip_suffix('2').unwrap()).parse().unwrap()
}

fn choose_item<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    *items.choose(rng).unwrap()
}

/// The policy of `nestgate init` classifies 46 as voice and 34 as video, and has no rule for 10.
fn draw_dscp(rng: &mut Rng) -> u8 {
    choose_item(rng, &[0, 0, 0, 10, 34, 46])
}

fn format_result(result: io::Result<impl Debug>) -> String {
    match result.map_err(Errno::try_from) {
        Ok(value) => format!("{value:?}"),
        Err(Ok(errno)) => format!("{errno:?}"),
        Err(Err(error)) => error.to_string(),
    }
}
