use std::collections::VecDeque;

use nestgate_control::store::start_store_client;
use nestgate_node::{ReceivedPacket, Transmit};
use nestgate_policy::SigningKey;

use super::*;
use crate::config::GatewayConfig;

/// A state machine that has only a queue of events.
struct EventQueue(VecDeque<Event>);

impl Gateway for EventQueue {
    fn handle_packet(&mut self, _: Timestamp, _: ReceivedPacket<'_>) {}

    fn handle_store_event(&mut self, _: Timestamp, _: StoreEvent) {}

    fn advance(&mut self, _: Timestamp) {}

    fn poll_event(&mut self) -> Option<Event> {
        self.0.pop_front()
    }

    fn poll_transmit(&mut self, _: Timestamp, _: &mut Vec<u8>) -> Option<Transmit> {
        None
    }

    fn poll_timeout(&self) -> Timestamp {
        Timestamp::MAX
    }

    fn start_drain(&mut self, _: Timestamp, _: Duration) {}

    fn get_status(&self, _: Timestamp) -> Status {
        unreachable!("the test requests no status")
    }
}

/// The names of the methods that the event loop has called.
impl Applications<EventQueue> for Vec<&str> {
    fn handle_event(&mut self, _: &mut EventQueue, _: Event) -> Option<Event> {
        self.push("handle_event");
        None
    }

    fn send_state(&mut self, _: &mut EventQueue, _: &Channel) -> anyhow::Result<()> {
        self.push("send_state");
        Ok(())
    }
}

#[test]
fn queued_events_are_handled_before_the_state_is_exported() {
    let directory = tempfile::tempdir().unwrap();
    let policy_key = SigningKey::from_seed([1; 32]).derive_verifying_key();
    let mut config = GatewayConfig::new(Role::Shop, "shop", policy_key);
    config.state_directory = directory.path().into();
    let stores = start_store_client(&config, None, vec![Box::new(|| ())]).unwrap();
    let event_loop = EventLoop::new(&[], Role::Shop).unwrap();
    event_loop.get_handle().send_command(Command::Export(ExportRequest::create_committed()));
    let mut gateway = EventQueue([Event::PacketUndelivered { quote: Vec::new() }].into());
    let mut calls = Vec::new();
    event_loop.run(&mut gateway, &mut calls, &stores[0], drop).unwrap();
    assert_eq!(calls, ["handle_event", "send_state"]);
}
