use nestgate_wire::split_record;

use super::receiver::DatagramReceiver;
use super::*;

const FLOW: FlowId = FlowId(2);
const VOICE: FlowProfile = FlowProfile { class: Class::Voice, realtime: true, early_accept: false };
const TRANSIT_TIME: TransitTime =
    TransitTime { age_bound: Duration::from_millis(50), queue_delay: Duration::from_millis(10) };

fn make_time(millis: u64) -> Timestamp {
    Timestamp::ZERO + Duration::from_millis(millis)
}

/// A sender whose peer has the same clock, with one datagram of each length received at time 0.
fn make_sender(lengths: &[usize]) -> DatagramSender {
    let mut sender = DatagramSender::default();
    sender.peer_clock.record_sample(Arrival::default(), 0, None);
    for &length in lengths {
        sender.push(make_time(0), FLOW, VOICE, make_time(0), 0xb9, &vec![7; length]).unwrap();
    }
    sender
}

fn pop_decoded(sender: &mut DatagramSender, millis: u64) -> Option<(ApplicationHeader, Bytes)> {
    let mut frame = Vec::new();
    sender.pop_frame(make_time(millis), Class::Voice, TRANSIT_TIME)?.encode(&mut frame);
    let Ok((Some(DatagramHeader::Application(header)), payload)) = split_record(&frame) else {
        panic!("expected an application header");
    };
    Some((header, Bytes::copy_from_slice(payload)))
}

#[test]
fn fragments_are_delivered_once_with_the_deadline_and_traffic_class() {
    let (mut sender, mut receiver) = (make_sender(&[3000]), DatagramReceiver::default());
    let frames: Vec<_> = std::iter::from_fn(|| pop_decoded(&mut sender, 0)).collect();
    assert_eq!(frames.len(), 3);
    let received: Vec<_> = (frames.iter().chain(&frames).cloned())
        .filter_map(|(header, payload)| {
            Some(sender.make_received(header, receiver.receive(header, payload, true)?))
        })
        .collect();
    let [datagram] = &received[..] else { panic!("received {} datagrams", received.len()) };
    assert_eq!((&datagram.payload[..], datagram.traffic_class), (&[7; 3000][..], 0xb9));
    assert!((make_time(147)..=make_time(148)).contains(&datagram.deadline));
}

#[test]
fn reordered_and_interleaved_fragments_are_reassembled() {
    let (mut sender, mut receiver) = (make_sender(&[]), DatagramReceiver::default());
    let payloads = [3000, 3001].map(|length| Vec::from_iter((0..=250).cycle().take(length)));
    for payload in &payloads {
        sender.push(make_time(0), FLOW, VOICE, make_time(0), 0, payload).unwrap();
    }
    let frames: Vec<_> = std::iter::from_fn(|| pop_decoded(&mut sender, 0)).collect();
    let arrivals = [2, 5, 0, 0, 3, 1, 2, 4].map(|index| frames[index].clone());
    let received = arrivals
        .into_iter()
        .filter_map(|(header, payload)| receiver.receive(header, payload, true));
    assert_eq!(Vec::from_iter(received), payloads);
}

#[test]
fn upgrades_do_not_postpone_a_refusal() {
    let mut sender = make_sender(&[100]);
    pop_decoded(&mut sender, 0).unwrap();
    for millis in [300, 600, 900] {
        let state = std::mem::take(&mut sender).export_state();
        sender.import_state(make_time(millis), state);
    }
    assert_eq!(sender.poll_timeout(), make_time(978));

    let released_state = DatagramState { receipt_deadlines: Vec::new(), ..sender.export_state() };
    sender.import_state(make_time(900), released_state);
    assert_eq!(sender.poll_timeout(), make_time(900) + RECEIPT_TIMEOUT);
}

#[test]
fn overtaken_datagram_is_dropped_only_if_it_is_realtime() {
    for realtime in [false, true] {
        let (mut sender, mut receiver) = (make_sender(&[10, 10]), DatagramReceiver::default());
        let [first, second] = [(); 2].map(|()| pop_decoded(&mut sender, 0).unwrap());
        assert!(receiver.receive(second.0, second.1, realtime).is_some());
        assert_eq!(receiver.receive(first.0, first.1, realtime).is_none(), realtime);
    }
}

#[test]
fn datagram_leaves_only_with_time_for_its_path() {
    assert!(pop_decoded(&mut make_sender(&[10]), 72).is_some());
    assert!(pop_decoded(&mut make_sender(&[10]), 73).is_none());
}

#[test]
fn every_datagram_has_exactly_one_outcome() {
    let mut sender = make_sender(&[100, 101, 102, 103]);
    for _ in 0..3 {
        pop_decoded(&mut sender, 0).unwrap();
    }
    for (first, expired) in [(0, false), (1, true), (1, false)] {
        sender.handle_receipt(DatagramReceipt { first, count: 1, expired });
    }
    sender.expire_queued(make_time(148));
    assert_eq!(sender.poll_timeout(), make_time(978));
    sender.handle_timeout(make_time(978));
    sender.handle_receipt(DatagramReceipt { first: 0, count: u64::MAX, expired: false });
    let expected = ClassCounters {
        datagrams_delivered: 1,
        datagrams_expired: 2,
        datagrams_lost: 1,
        ..ClassCounters::default()
    };
    assert_eq!(sender.outcomes.counters[Class::Voice as usize], expected);
    let lengths = sender.outcomes.undelivered.iter().map(|datagram| datagram.length);
    assert_eq!(lengths.collect::<Vec<_>>(), [101, 103, 102]);
}

#[test]
fn new_process_reports_the_undelivered_datagrams_of_its_predecessor() {
    let mut predecessor = make_sender(&[100, 101, 102]);
    for _ in 0..2 {
        pop_decoded(&mut predecessor, 0).unwrap();
    }
    let mut sender = DatagramSender::default();
    sender.import_state(make_time(10), predecessor.export_state());
    sender.handle_receipt(DatagramReceipt { first: 1, count: 1, expired: false });
    sender.handle_timeout(make_time(1000));
    let lengths = sender.outcomes.undelivered.iter().map(|datagram| datagram.length);
    assert_eq!(lengths.collect::<Vec<_>>(), [100, 102]);
    sender.push(make_time(1000), FLOW, VOICE, make_time(1000), 0, &[7]).unwrap();
    assert_eq!(pop_decoded(&mut sender, 1000).unwrap().0.sequence, 3);
}

/// The two ends apply a policy version at different times, so only the sender may see real time.
#[test]
fn copy_is_dropped_although_the_receiver_has_no_realtime_rule() {
    let (mut sender, mut receiver) = (make_sender(&[10, 11, 12]), DatagramReceiver::default());
    let frames = [(); 3].map(|()| pop_decoded(&mut sender, 0).unwrap());
    let arrivals = [0, 0, 2, 1, 0, 1, 2].map(|index| frames[index].clone());
    let lengths = arrivals
        .into_iter()
        .filter_map(|(header, payload)| Some(receiver.receive(header, payload, false)?.len()));
    assert_eq!(lengths.collect::<Vec<_>>(), [10, 12, 11]);
}

#[test]
fn realtime_flow_keeps_its_order_when_its_class_changes() {
    let mut sender = make_sender(&[]);
    let video = FlowProfile { class: Class::Video, ..VOICE };
    sender.push(make_time(0), FLOW, video, make_time(0), 0, &[7; 10]).unwrap();
    sender.push(make_time(1), FLOW, VOICE, make_time(1), 0, &[7; 11]).unwrap();
    assert_eq!(pop_decoded(&mut sender, 1).unwrap().1.len(), 11);
    assert!(sender.pop_frame(make_time(2), Class::Video, TRANSIT_TIME).is_none());
    assert_eq!(sender.outcomes.undelivered[0].length, 10);
}

#[test]
fn estimates_drop_no_newly_queued_datagram_that_has_the_age_of_an_earlier_hop() {
    for (age_ms, wait_ms, is_sent) in
        [(75, 19, true), (75, 20, false), (97, 0, true), (98, 0, false)]
    {
        let mut sender = make_sender(&[]);
        sender.push(make_time(age_ms), FLOW, VOICE, make_time(0), 0, &[7]).unwrap();
        let frame = pop_decoded(&mut sender, age_ms + wait_ms);
        assert_eq!(frame.is_some(), is_sent, "age_ms = {age_ms}, wait_ms = {wait_ms}");
        assert_eq!(sender.outcomes.undelivered.is_empty(), is_sent);
    }
}
