//! The main thread's notifications. Changes that arrive together get one update of the kernel's rules,
//! which can take a second with thousands of shops.

use std::collections::VecDeque;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use super::Notification;

pub(super) struct NotificationQueue {
    receiver: Receiver<Notification>,
    /// Later arrivals wait for the next batch, so that a series of changes cannot postpone the update.
    batch: VecDeque<Notification>,
}

impl NotificationQueue {
    pub(super) fn new(receiver: Receiver<Notification>) -> Self {
        Self { receiver, batch: VecDeque::new() }
    }

    pub(super) fn receive_notification(&mut self, timeout: Duration) -> Option<Notification> {
        if self.batch.is_empty() {
            self.batch.extend(self.receiver.recv_timeout(timeout));
            self.batch.extend(self.receiver.try_iter());
        }
        self.batch.pop_front()
    }

    /// Whether the next notification would outdate an update of the rules.
    pub(super) fn has_rule_input(&self) -> bool {
        use Notification::{RosterChanged, RuleEvent, TableDamaged};
        matches!(self.batch.front(), Some(RosterChanged(_) | RuleEvent(_) | TableDamaged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changes_that_arrive_together_get_one_update_before_later_ones() {
        let (sender, receiver) = std::sync::mpsc::channel();
        let mut queue = NotificationQueue::new(receiver);
        let send_change = || sender.send(Notification::TableDamaged).unwrap();
        (0..3).for_each(|_| send_change());
        let are_updates_due = [(); 6].map(|()| {
            assert!(queue.receive_notification(Duration::ZERO).is_some());
            send_change();
            !queue.has_rule_input()
        });
        assert_eq!(are_updates_due, [false, false, true, false, false, true]);
    }
}
