//! Relays the messages of an operator's diagnosis to a shop, and holds the shop's responses until
//! the operator collects them. They are encrypted from end to end.

use std::collections::VecDeque;

use nestgate_wire::GatewayId;

use super::Hub;
use crate::message::{DiagnosticMessage, MAX_PART_COUNT, Message};

/// The most exchanges for which a worker holds responses. A new one replaces the least recently used.
const MAX_EXCHANGE_COUNT: usize = 32;

/// The exchanges that operators have used, with the most recent last.
#[derive(Default)]
pub(super) struct DiagnosticRelay(VecDeque<Exchange>);

struct Exchange {
    id: u64,
    shop: GatewayId,
    responses: Vec<DiagnosticMessage>,
}

impl DiagnosticRelay {
    pub(super) fn handle_response(&mut self, shop: GatewayId, message: DiagnosticMessage) {
        let exchange = self.0.iter_mut().find(|it| (it.shop, it.id) == (shop, message.exchange_id));
        if let Some(exchange) = exchange.filter(|it| it.responses.len() < MAX_PART_COUNT.into()) {
            exchange.responses.push(message);
        }
    }
}

impl Hub {
    /// Sends `request` to `shop`. Returns `false` if this worker has no working path to it.
    pub fn relay_diagnostic(&mut self, shop: GatewayId, request: DiagnosticMessage) -> bool {
        let is_working =
            |&index: &usize| self.shops.peers[index].tunnel.find_control_path().is_some();
        let Some(index) = self.shops.find_index(shop).filter(is_working) else { return false };
        let (id, exchanges) = (request.exchange_id, &mut self.diagnostics.0);
        let position = exchanges.iter().position(|it| (it.shop, it.id) == (shop, id));
        let known = position.and_then(|position| exchanges.remove(position));
        if exchanges.len() == MAX_EXCHANGE_COUNT {
            exchanges.pop_front();
        }
        exchanges.push_back(known.unwrap_or(Exchange { id, shop, responses: Vec::new() }));
        Message::Diagnostic(request).send(&mut self.shops.schedule_peer(index).tunnel);
        true
    }

    /// Removes the responses that have arrived in an exchange.
    pub fn take_diagnostic_responses(&mut self, exchange_id: u64) -> Vec<DiagnosticMessage> {
        let exchange = self.diagnostics.0.iter_mut().find(|it| it.id == exchange_id);
        exchange.map(|exchange| std::mem::take(&mut exchange.responses)).unwrap_or_default()
    }
}
