//! Replaces the state machine of a shop or a connector, as `nestgate upgrade` does.

use super::{Environment, Node};

impl Node {
    /// The sockets, and the input that waits in them, pass to the new process at once. A stopped or
    /// paused gateway does not answer the request.
    pub(super) fn upgrade_process(&mut self, environment: &Environment) {
        let process = self.process.as_mut().filter(|_| !self.is_paused);
        let edge = process.and_then(|process| process.machine.get_edge());
        let Some(Ok(state)) = edge.map(|edge| edge.export_state()) else { return };
        self.record_counters(self.now);
        self.start_count = self.start_count.wrapping_add(1);
        let now = self.clock.to_local(self.now);
        let mut machine = environment.deployment.create_machine(
            now,
            self.gateway,
            self.start_count,
            self.disk.clone(),
        );
        if let (Some(edge), Some(process)) = (machine.get_edge(), &mut self.process) {
            edge.import_state(now, state).expect("both processes have the same configuration");
            process.machine = machine;
            process.timeout = self.now;
        }
    }
}
