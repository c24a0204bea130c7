//! Runs the nodes of one window on the threads of the pool.
//!
//! Hubs and connectors advance in steps of their one-way delay, and exchange packets between steps.
//! Those steps are the critical path, so a thread takes a shop only when it finds none of them.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};

use nestgate_wire::Timestamp;
use rayon::prelude::*;

use super::engine::get_datacenter_index;
use super::log::set_log_context;
use super::node::{Environment, Node};

/// The packets per step of hubs and connectors above which running them in parallel is faster.
const PARALLEL_STEP_PACKETS: usize = 12;

#[derive(Default)]
pub(super) struct WindowRunner {
    /// Whether hubs and connectors had enough work for several threads in the previous window.
    is_datacenter_busy: bool,
}

/// The steps of hubs and connectors in one window.
struct Steps<'a> {
    environment: &'a Environment,
    window_end: Timestamp,
    step_count: usize,
    packet_count: usize,
}

/// What the threads of one window share.
struct StepState<'a> {
    /// `None` while a thread exchanges the packets of a step.
    steps: Option<Steps<'a>>,
    /// `None` after the last step, or after a panic.
    step_end: Option<Timestamp>,
    /// The hubs and connectors that have not started the step, and those that have completed it.
    pending_nodes: Vec<&'a mut Node>,
    completed_nodes: Vec<&'a mut Node>,
    /// Each with the end of its run.
    shops: Vec<(&'a mut Node, Timestamp)>,
}

impl WindowRunner {
    /// Runs `datacenter` through `window`, and each of `shops` until its own end time.
    pub(super) fn run_window(
        &mut self,
        environment: &Environment,
        window: Range<Timestamp>,
        mut datacenter: Vec<&mut Node>,
        shops: Vec<(&mut Node, Timestamp)>,
    ) {
        let mut steps =
            Steps { environment, window_end: window.end, step_count: 0, packet_count: 0 };
        let run_shop = |(shop, end): (&mut Node, Timestamp)| {
            let run = &environment.deployment.plan.scenario.run;
            set_log_context(run.to_seconds(window.start), shop.gateway);
            shop.interfaces.run_downlinks(
                &environment.deployment.plan,
                window.start,
                &mut shop.inbox,
            );
            shop.run_until(environment, end);
        };
        if rayon::current_num_threads() == 1 {
            steps.run_serially(&mut datacenter);
            shops.into_iter().for_each(run_shop);
        } else if self.is_datacenter_busy {
            steps = run_in_parallel(steps, datacenter, shops, &run_shop);
        } else {
            rayon::join(
                || steps.run_serially(&mut datacenter),
                || shops.into_par_iter().with_max_len(4).for_each(run_shop),
            );
        }
        self.is_datacenter_busy = steps.packet_count > steps.step_count * PARALLEL_STEP_PACKETS;
    }
}

fn run_in_parallel<'a>(
    steps: Steps<'a>,
    datacenter: Vec<&'a mut Node>,
    shops: Vec<(&'a mut Node, Timestamp)>,
    run_shop: &(impl Fn((&mut Node, Timestamp)) + Sync),
) -> Steps<'a> {
    let (environment, node_count) = (steps.environment, datacenter.len());
    let step_state = Mutex::new(StepState {
        step_end: Some(steps.window_end),
        steps: Some(steps),
        pending_nodes: Vec::new(),
        completed_nodes: datacenter,
        shops,
    });
    let step_started = Condvar::new();
    let lock_board = || -> MutexGuard<'_, StepState<'a>> {
        step_state.lock().unwrap_or_else(PoisonError::into_inner)
    };
    let run_tasks = || {
        let mut step_state = lock_board();
        loop {
            if step_state.completed_nodes.len() == node_count
                && let Some(mut steps) = step_state.steps.take()
            {
                let mut nodes = std::mem::take(&mut step_state.completed_nodes);
                drop(step_state);
                // Connectors come last, so they start first: they take longer than hubs.
                nodes.sort_by_key(|node| get_datacenter_index(environment, node.gateway));
                let step_end = steps.start_next(&mut nodes);
                step_state = lock_board();
                step_state.step_end = step_state.step_end.and(step_end);
                step_state.steps = Some(steps);
                step_state.pending_nodes = nodes;
                step_started.notify_all();
            } else if let Some(step_end) = step_state.step_end
                && let Some(node) = step_state.pending_nodes.pop()
            {
                drop(step_state);
                node.run_until(environment, step_end);
                step_state = lock_board();
                step_state.completed_nodes.push(node);
            } else if let Some(shop) = step_state.shops.pop() {
                drop(step_state);
                run_shop(shop);
                step_state = lock_board();
            } else if step_state.step_end.is_some() {
                step_state = step_started.wait(step_state).unwrap_or_else(PoisonError::into_inner);
            } else {
                return;
            }
        }
    };
    let run_or_abort = || {
        // The other threads would wait for ever for the step of a thread that has panicked.
        if let Err(panic) = catch_unwind(AssertUnwindSafe(&run_tasks)) {
            let mut step_state = lock_board();
            step_state.steps = None;
            step_state.step_end = None;
            step_started.notify_all();
            resume_unwind(panic);
        }
    };
    rayon::scope(|scope| {
        (0..rayon::current_num_threads()).for_each(|_| scope.spawn(|_| run_or_abort()));
    });
    lock_board().steps.take().expect("every exchange has ended")
}

impl Steps<'_> {
    fn run_serially(&mut self, nodes: &mut [&mut Node]) {
        while let Some(step_end) = self.start_next(nodes) {
            nodes.iter_mut().for_each(|node| node.run_until(self.environment, step_end));
        }
    }

    /// Passes on the packets of the previous step. Returns the end of the next one, if the window
    /// has work left. `nodes` are the hubs, then the connectors.
    fn start_next(&mut self, nodes: &mut [&mut Node]) -> Option<Timestamp> {
        for index in 0..nodes.len() {
            let mut inputs = std::mem::take(&mut nodes[index].outbox.datacenter_inputs);
            self.packet_count += inputs.len();
            for (time, target, input) in inputs.drain(..) {
                nodes[get_datacenter_index(self.environment, target)].inbox.push(time, input);
            }
            nodes[index].outbox.datacenter_inputs = inputs;
        }
        let start = nodes.iter().map(|node| node.get_next_time()).min()?;
        self.step_count += usize::from(start < self.window_end);
        (start < self.window_end)
            .then(|| self.window_end.min(start + self.environment.datacenter_delay))
    }
}
