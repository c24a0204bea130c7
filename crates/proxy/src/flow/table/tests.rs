//! Two flow tables, joined without a network.

use std::sync::Arc;
use std::time::Duration;

use nestgate_wire::FlowTuple;

use super::*;
use crate::flow::budget::{ResourceBudget, Resources};

const SHOP: usize = 0;
const CONNECTOR: usize = 1;

struct Pair {
    now: Timestamp,
    tables: [FlowTable; 2],
    /// The flows that have ended at each end.
    ends: [Vec<(FlowId, FlowEnd)>; 2],
}

impl Pair {
    fn new() -> Self {
        let tables = [Side::Shop, Side::Connector].map(FlowTable::new);
        Self { now: Timestamp::ZERO, tables, ends: Default::default() }
    }

    /// Advances 100 ms, and moves all unsent bytes in both directions.
    fn exchange(&mut self) {
        self.now += Duration::from_millis(100);
        for (from, to) in [(SHOP, CONNECTOR), (CONNECTOR, SHOP)] {
            let [sender, receiver] = self.tables.get_disjoint_mut([from, to]).unwrap();
            sender.run_maintenance(self.now);
            sender.announce_deliveries();
            let ids: Vec<_> =
                [FlowId::CONTROL].into_iter().chain(sender.flows.keys().copied()).collect();
            for id in ids {
                let send = &mut sender.get_stream_mut(id).unwrap().send;
                while let Some(range) = send.take_unsent(0, 1 << 16) {
                    let mut bytes = Vec::new();
                    send.copy_range(range.clone(), &mut bytes);
                    receiver.receive_chunk(self.now, id, range.start, bytes.into()).unwrap();
                }
                while let Some(event) = receiver.events.pop_front() {
                    match event {
                        SessionEvent::Opened(id, _)
                            if receiver.accept_flow(id, create_profile(Class::Bulk)).is_err() =>
                        {
                            receiver.reset_flow(id, ResetReason::LimitReached);
                        }
                        SessionEvent::Closed(summary, end) => {
                            self.ends[to].push((summary.flow, end))
                        }
                        _ => {}
                    }
                }
            }
        }
    }

    /// Delivers the readable bytes of a flow at the connector, and returns their number.
    fn deliver(&mut self, id: FlowId) -> usize {
        let table = &mut self.tables[CONNECTOR];
        let length = table.peek_stream(id).unwrap().0.iter().map(|slice| slice.len()).sum();
        table.consume_stream(id, length);
        table.confirm_delivery(id, u64::MAX, true);
        length
    }
}

fn create_profile(class: Class) -> FlowProfile {
    FlowProfile { class, ..Flow::new(Timestamp::ZERO).profile }
}

/// Opens a stream, and sends its opening at once.
fn open_stream(table: &mut FlowTable, device: u8, class: Class) -> Result<FlowId, Limit> {
    request_stream(table, device, class).map(|id| table.release_opening(id))
}

fn request_stream(table: &mut FlowTable, device: u8, class: Class) -> Result<FlowId, Limit> {
    let source = ([192, 0, 2, device], 1).into();
    let tuple = FlowTuple { source, destination: source };
    let opening = FlowOpening {
        transport: Transport::Tcp,
        tuple,
        dscp: 0,
        opener_group: None,
        forward_client: None,
        has_alternative: false,
    };
    table.open_flow(table.advanced_at, opening, create_profile(class))
}

/// Opens streams until one is refused, and returns their number.
fn exhaust_flows(table: &mut FlowTable, device: u8, class: Class) -> usize {
    std::iter::from_fn(|| open_stream(table, device, class).ok()).count()
}

fn fill_stream(table: &mut FlowTable, id: FlowId) {
    while let capacity @ 1.. = table.poll_write_capacity(id) {
        table.write_stream(id, &vec![0; capacity]);
    }
}

fn create_budget(flow_count: usize, memory: usize) -> Arc<ResourceBudget> {
    Arc::new(ResourceBudget::new(Resources { flow_count, memory }))
}

#[test]
fn no_number_of_bulk_openers_takes_the_reserve_or_a_whole_connector() {
    let budget = create_budget(8000, usize::MAX / 2);
    let mut tables: Vec<_> = (0..20).map(|_| FlowTable::new(Side::Connector)).collect();
    tables.iter_mut().for_each(|table| table.set_budget(budget.clone()));
    assert_eq!(exhaust_flows(&mut tables[0], 0, Class::Bulk), 7000 * 2 / 5);
    for (index, table) in tables.iter_mut().enumerate() {
        (0..=255).for_each(|device| _ = exhaust_flows(table, device, Class::Bulk));
        if index == 0 {
            assert_eq!(table.get_flow_count(), 7000 * 2 / 3 + 1);
        }
    }
    assert_eq!(budget.get_usage().flow_count, 7000);
    assert_eq!(exhaust_flows(&mut tables[19], 0, Class::Payment), 1000 * 2 / 5);
    drop(tables);
    assert_eq!(budget.get_usage(), Resources::default());
}

#[test]
fn closed_flow_frees_its_share_at_once() {
    let mut table = FlowTable::new(Side::Shop);
    assert_eq!(exhaust_flows(&mut table, 1, Class::Payment), MAX_FLOWS / 2);
    table.reset_flow(FlowId(2), ResetReason::Application);
    assert_eq!(exhaust_flows(&mut table, 1, Class::Payment), 1);
}

#[test]
fn class_on_one_path_reads_less_ahead() {
    let mut table = FlowTable::new(Side::Shop);
    table.is_single_path[Class::Bulk as usize] = true;
    let ids = [Class::Bulk, Class::Video].map(|class| open_stream(&mut table, 1, class).unwrap());
    assert_eq!(ids.map(|id| table.poll_write_capacity(id)), [76 << 10, 128 << 10]);
}

#[test]
fn window_grows_only_with_deliveries() {
    let mut pair = Pair::new();
    pair.tables[SHOP].read_ahead = [100 << 20; 4];
    let [stalled, healthy] =
        [1, 1].map(|device| open_stream(&mut pair.tables[SHOP], device, Class::Bulk).unwrap());
    let mut largest_delivery = 0;
    for _ in 0..12 {
        [stalled, healthy].into_iter().for_each(|id| fill_stream(&mut pair.tables[SHOP], id));
        pair.exchange();
        largest_delivery = pair.deliver(healthy).max(largest_delivery);
    }
    assert_eq!((pair.deliver(stalled), largest_delivery), (320 << 10, 8 << 20));
}

#[test]
fn receiver_shrinks_the_windows_of_one_owner_and_then_refuses_it() {
    let (mut pair, budget) = (Pair::new(), create_budget(1 << 20, 20 << 20));
    pair.tables[CONNECTOR].set_budget(budget.clone());
    let mut ids = Vec::new();
    while pair.ends[SHOP].is_empty() {
        ids.push(open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap());
        ids.iter().for_each(|&id| fill_stream(&mut pair.tables[SHOP], id));
        pair.exchange();
    }
    assert_eq!(pair.ends[SHOP], [(ids[ids.len() - 1], FlowEnd::Reset(ResetReason::LimitReached))]);
    assert!(pair.tables[SHOP].is_peer_full(pair.now, Class::Bulk));
    assert!(budget.get_usage().memory < 8 << 20, "{:?}", budget.get_usage());
    assert_eq!(pair.deliver(ids[ids.len() - 3]), 32 << 10);
    let other = open_stream(&mut pair.tables[SHOP], 2, Class::Bulk).unwrap();
    for _ in 0..3 {
        fill_stream(&mut pair.tables[SHOP], other);
        pair.exchange();
    }
    assert_eq!(pair.deliver(other), 320 << 10);
}

#[test]
fn idle_flows_that_all_fill_lose_only_their_owners_excess() {
    let (mut pair, budget) = (Pair::new(), create_budget(1 << 20, 20 << 20));
    let table = &mut pair.tables[SHOP];
    table.set_budget(budget.clone());
    let bystander = open_stream(table, 2, Class::Bulk).unwrap();
    let ids: Vec<_> = std::iter::from_fn(|| open_stream(table, 1, Class::Bulk).ok()).collect();
    assert!(ids.len() >= 373, "only {} idle flows are admitted", ids.len());
    [bystander].iter().chain(&ids).for_each(|&id| fill_stream(table, id));
    table.run_maintenance(Timestamp::ZERO);
    assert!((17 << 20..=20 << 20).contains(&budget.get_usage().memory), "{:?}", budget.get_usage());
    assert_eq!(table.get_flow_count(), ids.len() + 1);
    let newcomers = [(); 40].map(|()| open_stream(table, 3, Class::Bulk).unwrap());
    assert!(table.poll_write_capacity(newcomers[0]) >= 32 << 10);
    for _ in 0..10 {
        newcomers.into_iter().for_each(|id| fill_stream(&mut pair.tables[SHOP], id));
        pair.exchange();
        let usage = budget.get_usage();
        assert!((19 << 20..=20 << 20).contains(&usage.memory), "{usage:?}");
    }
    assert!(!pair.ends[CONNECTOR].is_empty());
    assert!(pair.ends[CONNECTOR].iter().all(|(id, _)| ids.contains(id)));
}

#[test]
fn abort_waits_for_a_reader_that_is_not_blocked() {
    // What the receiver writes, and the tenths of a second after which it is reset without reading.
    // A single byte is written again and again.
    for (written_length, expected_time) in
        [(0, None), (7, Some(9000)), (1, Some(200)), (usize::MAX, Some(20))]
    {
        let mut pair = Pair::new();
        let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
        pair.tables[SHOP].write_stream(id, b"answer");
        pair.tables[SHOP].abort_stream(id, true);
        pair.exchange();
        let mut reset_time = None;
        for time in 1..10_000 {
            match written_length {
                usize::MAX => fill_stream(&mut pair.tables[CONNECTOR], id),
                length if time == 1 || length == 1 => {
                    pair.tables[CONNECTOR].write_stream(id, &vec![0; length])
                }
                _ => {}
            }
            pair.exchange();
            reset_time = reset_time.or((!pair.ends[SHOP].is_empty()).then_some(time));
        }
        assert_eq!(reset_time, expected_time);
        if expected_time.is_none() {
            assert_eq!(pair.deliver(id), 6);
            (0..2).for_each(|_| pair.exchange());
        }
        let expected = vec![(id, FlowEnd::Reset(ResetReason::Application))];
        assert_eq!(pair.ends, [expected.clone(), expected]);
    }
}

#[test]
fn delivered_stream_holds_no_receive_buffer() {
    let mut pair = Pair::new();
    let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
    fill_stream(&mut pair.tables[SHOP], id);
    pair.exchange();
    assert!(pair.deliver(id) > 100_000);
    assert_eq!(pair.tables[CONNECTOR].flows[&id].stream.get_memory(), 0);
}

#[test]
fn flow_that_a_slower_path_skips_keeps_its_turn() {
    let mut table = FlowTable::new(Side::Shop);
    let [short, long] = [100, 4000].map(|length| {
        let id = open_stream(&mut table, 1, Class::Video).unwrap();
        table.get_stream_mut(id).unwrap().send.append(&vec![0; length]);
        round_robin::schedule_flow(&mut table.schedules, id, table.flows.get_mut(&id).unwrap());
        id
    });
    assert_eq!(table.find_sendable_flow(Class::Video, 2000), Some(long));
    assert_eq!(table.find_sendable_flow(Class::Video, 0), Some(short));
}

/// Gives the connector's `table` the opening of flow `id`, as if a shop had sent it.
fn receive_opening(table: &mut FlowTable, id: FlowId) {
    let source = ([192, 0, 2, 1], 1).into();
    let tuple = FlowTuple { source, destination: source };
    let opening = FlowOpening {
        transport: Transport::Tcp,
        tuple,
        dscp: 0,
        opener_group: None,
        forward_client: None,
        has_alternative: false,
    };
    let mut bytes = Vec::new();
    nestgate_wire::encode_record(&ControlMessage::Open(id, opening), &mut bytes);
    let offset = table.control.get_received_offset();
    table.receive_chunk(Timestamp::ZERO, FlowId::CONTROL, offset, bytes.into()).unwrap();
}

#[test]
fn eviction_resets_the_largest_owner_of_all_sessions() {
    let budget = create_budget(100, 4 << 20);
    let mut tables = [(); 2].map(|()| FlowTable::new(Side::Connector));
    for (table, length) in tables.iter_mut().zip([7 << 19, 1 << 20]) {
        table.set_budget(budget.clone());
        receive_opening(table, FlowId(2));
        table.receive_chunk(Timestamp::ZERO, FlowId(2), 0, vec![0; length].into()).unwrap();
        table.run_maintenance(Timestamp::ZERO);
    }
    tables[0].run_maintenance(Timestamp::ZERO);
    assert_eq!(tables.each_ref().map(FlowTable::get_flow_count), [0, 1]);
}

#[test]
fn flow_that_is_evicted_before_its_opening_is_refused() {
    let mut table = FlowTable::new(Side::Connector);
    table.set_budget(create_budget(100, 1 << 20));
    table.receive_chunk(Timestamp::ZERO, FlowId(2), 0, vec![0; 3 << 20].into()).unwrap();
    assert_eq!(table.buffered_bytes, 0);
    receive_opening(&mut table, FlowId(2));
    assert_eq!((table.get_flow_count(), table.events.len()), (0, 0));
}

#[test]
fn scan_delays_neither_a_payment_nor_another_devices_opening() {
    let mut pair = Pair::new();
    let shop = &mut pair.tables[SHOP];
    exhaust_requests(shop, 1);
    let other = request_stream(shop, 2, Class::Bulk).unwrap();
    let payment = request_stream(shop, 1, Class::Payment).unwrap();
    assert!(shop.control.send.get_length() < 1300 && !shop.is_provisional(payment));
    shop.release_elastic_messages(200);
    assert!(
        shop.events.iter().any(|it| matches!(it, SessionEvent::Renumbered(id, _) if *id == other))
    );
    shop.release_deferred_messages();
    pair.exchange();
    assert!(
        pair.tables[SHOP].flows.keys().all(|id| id.0 <= pair.tables[CONNECTOR].highest_remote_id)
    );
}

/// Requests bulk streams until one is refused.
fn exhaust_requests(table: &mut FlowTable, device: u8) {
    while request_stream(table, device, Class::Bulk).is_ok() {}
}

#[test]
fn attempts_that_end_during_an_outage_leave_no_backlog() {
    for class in Class::ALL {
        let mut table = FlowTable::new(Side::Shop);
        table.is_peer_unreachable = true;
        for _ in 0..30_000 {
            let id = request_stream(&mut table, 1, class).unwrap();
            table.reset_flow(id, ResetReason::ConnectTimeout);
        }
        let waiting = request_stream(&mut table, 1, Class::Payment).unwrap();
        table.is_peer_unreachable = false;
        table.release_urgent_openings();
        assert!(table.flows.keys().all(|&id| !table.is_provisional(id)), "{waiting:?}");
        table.release_deferred_messages();
        assert!(table.control.send.get_length() < 17_000, "{class:?}");
    }
}

#[test]
fn refusals_of_a_scan_wait_and_all_arrive() {
    let mut pair = Pair::new();
    let ids: Vec<_> =
        (0..2000).map(|_| open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap()).collect();
    pair.exchange();
    let connector = &mut pair.tables[CONNECTOR];
    ids.iter().for_each(|&id| connector.reset_flow(id, ResetReason::ConnectFailed));
    assert!(connector.control.send.get_length() < 1300);
    connector.release_deferred_messages();
    pair.exchange();
    assert_eq!(pair.ends[SHOP].len(), ids.len());
}

#[test]
fn first_write_sends_a_waiting_opening() {
    let mut pair = Pair::new();
    let shop = &mut pair.tables[SHOP];
    let id = (0..100).map(|_| request_stream(shop, 1, Class::Bulk).unwrap()).last().unwrap();
    shop.write_stream(id, b"request");
    let Some(&SessionEvent::Renumbered(_, id)) = shop.events.back() else { panic!("{id:?}") };
    pair.exchange();
    assert_eq!(pair.deliver(id), 7);
}

/// Runs a writer with endless input for 15 minutes. Returns its longest wait in seconds.
fn write_without_deliveries(pair: &mut Pair, id: FlowId) -> u32 {
    let (mut wait, mut longest_wait) = (0, 0);
    for _ in 0..900 {
        pair.now += Duration::from_secs(1);
        let table = &mut pair.tables[SHOP];
        table.advanced_at = pair.now;
        table.run_maintenance(pair.now);
        wait = if table.poll_write_capacity(id) > 0 { 0 } else { wait + 1 };
        longest_wait = longest_wait.max(wait);
        fill_stream(table, id);
    }
    longest_wait
}

#[test]
fn blocked_writer_continues_before_its_host_discards_a_closed_socket() {
    for (is_outage, expected_length) in [(false, 9 << 17), (true, 68 << 17)] {
        let mut pair = Pair::new();
        let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
        pair.tables[SHOP].is_peer_unreachable = is_outage;
        assert!(write_without_deliveries(&mut pair, id) <= 100);
        assert_eq!(pair.tables[SHOP].flows[&id].stream.send.get_length(), expected_length);
        pair.tables[SHOP].finish_stream(id);
        pair.tables[SHOP].is_peer_unreachable = false;
        // The receiver gets no more than a window, however much the sender holds.
        for _ in 0..20 {
            pair.exchange();
            pair.tables[SHOP].wake_writer(pair.now, id);
        }
        let mut length = pair.deliver(id);
        assert_eq!(length, 320 << 10);
        for _ in 0..200 {
            pair.exchange();
            length += pair.deliver(id);
        }
        assert_eq!(length, expected_length);
        assert!(pair.tables[SHOP].is_finish_acknowledged(id));
    }
}

#[test]
fn blocked_writer_takes_no_memory_that_others_need() {
    let (mut pair, budget) = (Pair::new(), create_budget(100, 2 << 20));
    pair.tables[SHOP].set_budget(budget.clone());
    pair.tables[SHOP].is_peer_unreachable = true;
    let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
    write_without_deliveries(&mut pair, id);
    assert!(budget.get_usage().memory < 1 << 20, "{:?}", budget.get_usage());
    assert!(open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).is_ok());
}

#[test]
fn outage_leaves_the_memory_to_the_sockets_that_can_still_fill() {
    let budget = create_budget(1000, 36 << 20);
    let mut shops = [(); 10].map(|()| {
        let mut table = FlowTable::new(Side::Connector);
        table.set_budget(budget.clone());
        let ids = [(); 20].map(|()| open_stream(&mut table, 1, Class::Bulk).unwrap());
        table.is_peer_unreachable = true;
        table.run_maintenance(Timestamp::ZERO);
        (table, ids)
    });
    for seconds in 0..10 {
        for (table, ids) in &mut shops {
            table.run_maintenance(Timestamp::ZERO + Duration::from_secs(seconds));
            ids.iter().for_each(|&id| fill_stream(table, id));
        }
    }
    assert!(budget.get_usage().memory <= 36 << 20, "{:?}", budget.get_usage());
    assert_eq!(budget.get_usage().flow_count, 200);
}

#[test]
fn forwarded_abort_has_no_timeout() {
    let mut pair = Pair::new();
    let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
    pair.tables[SHOP].write_stream(id, b"answer");
    pair.exchange();
    assert!(!pair.tables[CONNECTOR].forward_abort(id));
    pair.tables[SHOP].abort_stream(id, true);
    pair.exchange();
    assert!(pair.tables[CONNECTOR].forward_abort(id));
    fill_stream(&mut pair.tables[CONNECTOR], id);
    (0..9000).for_each(|_| pair.exchange());
    assert_eq!(pair.deliver(id), 6);
}

#[test]
fn writer_with_the_largest_window_continues_while_its_reader_pauses() {
    let mut pair = Pair::new();
    pair.tables[SHOP].read_ahead = [100 << 20; 4];
    let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
    for _ in 0..12 {
        fill_stream(&mut pair.tables[SHOP], id);
        pair.exchange();
        pair.deliver(id);
    }
    pair.exchange();
    assert!(write_without_deliveries(&mut pair, id) <= 100);
}

#[test]
fn withheld_bytes_stay_withheld_in_a_new_process() {
    let mut pair = Pair::new();
    let id = open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap();
    write_without_deliveries(&mut pair, id);
    let length = pair.tables[SHOP].flows[&id].stream.send.get_length();
    let state = pair.tables[SHOP].export_state();
    pair.tables[SHOP] = FlowTable::new(Side::Shop);
    pair.tables[SHOP].import_state(pair.now, state);
    let deliveries = [(); 30].map(|()| {
        pair.exchange();
        pair.deliver(id)
    });
    assert_eq!((deliveries[0], deliveries.iter().sum()), (128 << 10, length));
}

#[test]
fn streams_that_fill_before_an_outage_is_detected_stay_within_the_limit() {
    let budget = create_budget(1 << 20, 32 << 20);
    let mut shops = [(); 14].map(|()| {
        let mut table = FlowTable::new(Side::Connector);
        table.set_budget(budget.clone());
        let ids: Vec<_> =
            std::iter::from_fn(|| open_stream(&mut table, 1, Class::Bulk).ok()).collect();
        table.run_maintenance(Timestamp::ZERO);
        (table, ids)
    });
    let flow_count = budget.get_usage().flow_count;
    assert!(flow_count > 800, "{flow_count}");
    for seconds in 0..200 {
        for (table, ids) in &mut shops {
            ids.iter().for_each(|&id| fill_stream(table, id));
        }
        for (table, _) in &mut shops {
            table.is_peer_unreachable = seconds >= 2;
            table.run_maintenance(Timestamp::ZERO + Duration::from_secs(seconds));
            assert!(budget.get_usage().memory <= 32 << 20, "{:?}", budget.get_usage());
        }
    }
    assert_eq!(budget.get_usage().flow_count, flow_count);
}

#[test]
fn outage_causes_no_eviction_in_any_session() {
    let budget = create_budget(100, 4 << 20);
    let mut tables = [(); 2].map(|()| FlowTable::new(Side::Connector));
    tables[0].is_peer_unreachable = true;
    for (table, length) in tables.iter_mut().zip([7 << 19, 1 << 20]) {
        table.set_budget(budget.clone());
        receive_opening(table, FlowId(2));
        table.receive_chunk(Timestamp::ZERO, FlowId(2), 0, vec![0; length].into()).unwrap();
    }
    for (seconds, expected_counts) in [(0, [1, 1]), (4, [1, 1]), (5, [0, 1])] {
        let now = Timestamp::ZERO + Duration::from_secs(seconds);
        tables.iter_mut().for_each(|table| table.run_maintenance(now));
        assert_eq!(tables.each_ref().map(FlowTable::get_flow_count), expected_counts);
        tables[0].is_peer_unreachable = false;
    }
}

#[test]
fn fast_streams_that_pause_together_fit_the_receivers_memory() {
    let mut pair = Pair::new();
    pair.tables[SHOP].read_ahead = [100 << 20; 4];
    pair.tables[CONNECTOR].set_budget(create_budget(100, 32 << 20));
    let ids = [(); 12].map(|()| open_stream(&mut pair.tables[SHOP], 1, Class::Bulk).unwrap());
    for round in 0..20 {
        ids.into_iter().for_each(|id| fill_stream(&mut pair.tables[SHOP], id));
        pair.exchange();
        assert_eq!(pair.tables[CONNECTOR].get_flow_count(), ids.len());
        if round < 15 {
            assert!(ids.map(|id| pair.deliver(id)).iter().sum::<usize>() > 0 || round % 2 == 1);
        }
    }
}

#[test]
fn writer_beside_idle_streams_or_after_urgent_bytes_continues_in_an_outage() {
    for (idle_count, mark_count) in [(4000, 0), (0, 2)] {
        let mut pair = Pair::new();
        let table = &mut pair.tables[SHOP];
        (0..idle_count).for_each(|_| _ = open_stream(table, 2, Class::Bulk).unwrap());
        let id = open_stream(table, 1, Class::Bulk).unwrap();
        (0..mark_count).for_each(|_| table.mark_out_of_band(id));
        table.is_peer_unreachable = true;
        assert!(write_without_deliveries(&mut pair, id) <= 100);
        let table = &mut pair.tables[SHOP];
        assert!(table.flows[&id].stream.send.get_length() > 7 << 20);
        // No byte leaves before the peer has all marks.
        for _ in 0..mark_count {
            table.wake_writer(pair.now, id);
            assert_eq!(table.flows[&id].stream.send.get_unsent_length(), 0);
            table.flows.get_mut(&id).unwrap().window.confirm_out_of_band_mark();
        }
        table.wake_writer(pair.now, id);
        assert_eq!(table.flows[&id].stream.send.get_unsent_length(), 128 << 10);
    }
}

#[test]
fn socket_buffer_grows_with_a_burst_only_while_memory_is_ample() {
    for (memory, length, expected_size) in
        [(64 << 20, 100, 40 << 10), (64 << 20, 5000, 128 << 10), (512 << 10, 5000, 20 << 10)]
    {
        let mut table = FlowTable::new(Side::Shop);
        table.set_budget(create_budget(100, memory));
        let id = open_stream(&mut table, 1, Class::Bulk).unwrap();
        table.write_stream(id, &vec![0; length]);
        assert_eq!(table.get_socket_buffer_size(id), Some(expected_size));
    }
}

#[test]
fn requested_socket_buffers_need_deliveries_and_fit_half_of_the_memory_limit() {
    const SIZE: usize = 256 << 10;
    let mut table = FlowTable::new(Side::Connector);
    table.set_budget(create_budget(1000, 64 << 20));
    let ids = Vec::from_iter((0..200).map(|_| open_stream(&mut table, 1, Class::Bulk).unwrap()));
    table.run_maintenance(Timestamp::ZERO);
    for (delivered_length, expected_counts) in [(1000, 0..1), (100_000, 100..128)] {
        for &id in &ids {
            table.request_socket_buffer(id, SIZE);
            let window = &mut table.flows.get_mut(&id).unwrap().window;
            window.record_delivery(Timestamp::ZERO, delivered_length);
            table.apply_window(Timestamp::ZERO, id);
        }
        let count =
            ids.iter().filter(|&&id| table.get_socket_buffer_size(id) == Some(SIZE)).count();
        assert!(expected_counts.contains(&count), "{count} after {delivered_length} bytes");
    }
}

#[test]
fn idle_streams_of_an_earlier_release_are_neither_evicted_nor_in_the_way() {
    for (memory, admits_stream) in [(64 << 20, true), (16 << 20, false)] {
        let mut table = FlowTable::new(Side::Connector);
        for _ in 0..1000 {
            let id = open_stream(&mut table, 1, Class::Bulk).unwrap();
            table.flows.get_mut(&id).unwrap().window = Window::with_burst_buffer();
        }
        table.set_budget(create_budget(1 << 20, memory));
        table.run_maintenance(Timestamp::ZERO);
        assert_eq!(table.get_flow_count(), 1000);
        if admits_stream {
            let id = open_stream(&mut table, 2, Class::Bulk).unwrap();
            assert_eq!(table.poll_write_capacity(id), 128 << 10);
            table.flows.get_mut(&id).unwrap().window.record_delivery(Timestamp::ZERO, 4 << 20);
            table.apply_window(Timestamp::ZERO, id);
            assert!(table.get_socket_buffer_size(id) >= Some(256 << 10));
        }
    }
}

/// Opens a stream of `class`, whose first 100 bytes the connector's driver writes to its socket.
fn consume_first_bytes(pair: &mut Pair, class: Class) -> (FlowId, Confirmation) {
    let id = open_stream(&mut pair.tables[SHOP], 1, class).unwrap();
    pair.tables[SHOP].write_stream(id, &[7; 100]);
    pair.exchange();
    pair.tables[CONNECTOR].set_profile(id, create_profile(class));
    (id, pair.tables[CONNECTOR].consume_stream(id, 100))
}

#[test]
fn report_waits_once_for_deferred_confirmations_and_acknowledges_only_confirmed_bytes() {
    let mut pair = Pair::new();
    assert_eq!(consume_first_bytes(&mut pair, Class::Payment).1, Confirmation::Immediate);
    assert!(!pair.tables[CONNECTOR].request_confirmations(Duration::ZERO));
    let (id, confirmation) = consume_first_bytes(&mut pair, Class::Video);
    assert_eq!(confirmation, Confirmation::Deferred);
    pair.tables[SHOP].write_stream(id, &[7; 50]);
    pair.exchange();
    assert_eq!(pair.tables[SHOP].get_acknowledged_length(id), Some(0));

    let table = &mut pair.tables[CONNECTOR];
    assert!(table.has_unannounced_deliveries() && table.request_confirmations(Duration::ZERO));
    let expected = [SessionEvent::ConfirmationRequested(id), SessionEvent::Readable(id)];
    assert_eq!(Vec::from_iter(table.events.drain(..)), expected);
    table.confirm_delivery(id, 60, false);
    // A further write does not postpone that report again, and the next report asks for it.
    table.consume_stream(id, 50);
    assert_eq!([(); 2].map(|()| table.request_confirmations(Duration::ZERO)), [false, true]);
    pair.exchange();
    assert_eq!(pair.tables[SHOP].get_acknowledged_length(id), Some(60));
}

#[test]
fn reset_of_the_sender_requests_a_deferred_confirmation_at_once() {
    let mut pair = Pair::new();
    let (id, _) = consume_first_bytes(&mut pair, Class::Bulk);
    let table = &mut pair.tables[CONNECTOR];
    table.handle_abort(pair.now, id, Some(200));
    assert_eq!(table.events.pop_front(), Some(SessionEvent::ConfirmationRequested(id)));
    table.receive_chunk(pair.now, id, 100, vec![7; 100].into()).unwrap();
    assert_eq!(table.consume_stream(id, 100), Confirmation::Immediate);
}

#[test]
fn bytes_that_no_driver_reads_do_not_keep_their_packet() {
    let mut pair = Pair::new();
    let (open_id, _) = consume_first_bytes(&mut pair, Class::Bulk);
    let (table, packet) = (&mut pair.tables[CONNECTOR], bytes::Bytes::from(vec![100; 1000]));
    // A flow without its opening, a chunk behind a gap, and the start of a control message.
    let control_offset = table.control.get_received_offset();
    for (id, offset) in [(FlowId(100), 0), (open_id, 200), (FlowId::CONTROL, control_offset)] {
        table.receive_chunk(pair.now, id, offset, packet.slice(..10)).unwrap();
        assert!(packet.is_unique(), "{id:?}");
    }
    table.receive_chunk(pair.now, open_id, 100, packet.slice(..10)).unwrap();
    assert!(!packet.is_unique());
    table.release_packets(open_id);
    assert!(packet.is_unique());
}

/// Passes the connector a packet with chunks of `lengths`, and returns the bytes that its driver writes.
fn receive_packet(table: &mut FlowTable, lengths: &[(FlowId, usize)]) -> Vec<(FlowId, usize)> {
    receive_chunks(table, lengths, false)
}

fn receive_chunks(
    table: &mut FlowTable,
    lengths: &[(FlowId, usize)],
    is_drained: bool,
) -> Vec<(FlowId, usize)> {
    let mut packet = Vec::new();
    for &(id, length) in lengths {
        let offset = table.flows[&id].stream.get_received_offset();
        crate::chunk::encode_chunk_header(id, offset, length, &mut packet);
        packet.resize(packet.len() + length, 7);
    }
    table.receive_chunks(table.advanced_at, packet.into(), is_drained).unwrap();
    write_readable_streams(table)
}

fn write_readable_streams(table: &mut FlowTable) -> Vec<(FlowId, usize)> {
    let mut writes = Vec::new();
    while let Some(event) = table.events.pop_front() {
        if let SessionEvent::Readable(id) = event {
            let length = table.flows[&id].stream.readable.get_length();
            table.consume_stream(id, length);
            writes.push((id, length));
        }
    }
    writes
}

#[test]
fn busy_receiver_joins_the_parts_of_a_one_way_chunk_until_the_next_report() {
    const BATCH_TIME: Duration = Duration::from_millis(4);
    let mut pair = Pair::new();
    let [a, b] = [(); 2].map(|()| consume_first_bytes(&mut pair, Class::Video).0);
    let table = &mut pair.tables[CONNECTOR];
    let send_report = |table: &mut FlowTable, batch_time| {
        while table.request_confirmations(batch_time) {}
        write_readable_streams(table)
    };
    send_report(table, BATCH_TIME);
    for id in [a, b].repeat(32) {
        assert_eq!(receive_packet(table, &[(id, 5000)]), [(id, 5000)]);
    }
    assert_eq!(receive_packet(table, &[(a, 14_000)]), []);
    assert_eq!(receive_packet(table, &[(a, 2000), (b, 12_000)]), [(a, 16_000)]);
    assert_eq!(send_report(table, BATCH_TIME), [(b, 12_000)]);

    // A drained sender, a long write, a short packet, an answer, a reset and an idle worker each end
    // the wait.
    assert_eq!(receive_chunks(table, &[(a, 14_000)], true), [(a, 14_000)]);
    assert_eq!(receive_packet(table, &[(a, 20_000)]), []);
    assert_eq!(receive_packet(table, &[(a, 20_000)]), [(a, 40_000)]);
    assert_eq!(receive_packet(table, &[(a, 1000)]), [(a, 1000)]);
    table.write_stream(a, b"answer");
    assert_eq!(receive_packet(table, &[(a, 5000)]), [(a, 5000)]);
    send_report(table, Duration::ZERO);
    assert_eq!(receive_packet(table, &[(b, 5000)]), [(b, 5000)]);
    send_report(table, BATCH_TIME);
    assert_eq!(receive_packet(table, &[(b, 5000)]), []);
    table.handle_abort(pair.now, b, None);
    assert_eq!(write_readable_streams(table), [(b, 5000)]);
}

/// Makes the shop's streams one-way toward a full receiver, with all their bytes in flight.
fn start_one_way_streams(table: &mut FlowTable, ids: &[FlowId]) {
    for id in ids.repeat(33) {
        table.write_stream(id, &[0; 2000]);
        while table.flows.get_mut(&id).unwrap().stream.send.take_unsent(0, 1 << 20).is_some() {}
    }
    assert_eq!(table.find_sendable_flow(Class::Video, 0), None);
    table.coalescer.peer_batch_time = Duration::from_millis(8);
}

#[test]
fn deferred_stream_is_released_when_its_window_is_full() {
    let mut pair = Pair::new();
    let id = consume_first_bytes(&mut pair, Class::Video).0;
    let table = &mut pair.tables[SHOP];
    start_one_way_streams(table, &[id]);
    table.flows.get_mut(&id).unwrap().window.limit = 100_000;
    let sendable_flows = [10_000, 10_000].map(|length| {
        table.write_stream(id, &vec![0; length]);
        table.find_sendable_flow(Class::Video, 0)
    });
    assert_eq!(sendable_flows, [None, Some(id)]);
}

#[test]
fn deferred_streams_keep_their_phases_unless_they_fit_one_packet() {
    for (length, offset_millis, expected_millis) in
        [(40_000, 100, [320, 420]), (10_000, 100, [320, 320]), (10_000, 200, [320, 520])]
    {
        let mut pair = Pair::new();
        let ids = [(); 2].map(|()| consume_first_bytes(&mut pair, Class::Video).0);
        let (table, start) = (&mut pair.tables[SHOP], pair.now);
        start_one_way_streams(table, &ids);
        let mut released_millis = [None; 2];
        for millis in (0..600).step_by(10) {
            table.advanced_at = start + Duration::from_millis(millis);
            for (id, _) in ids.into_iter().zip([0, offset_millis]).filter(|it| it.1 == millis) {
                table.write_stream(id, &vec![0; length]);
            }
            table.release_deferred(table.advanced_at);
            for (id, time) in ids.iter().zip(&mut released_millis) {
                *time = time.or(table.flows[id].stream.is_scheduled.then_some(millis));
            }
        }
        assert_eq!(released_millis, expected_millis.map(Some), "{length} bytes");
    }
}
