//! Puts the uplinks of the [`UplinkPlan`](super::uplink_plan::UplinkPlan) and their budgets into effect.

use std::time::Duration;

use nestgate_policy::UplinkConfig;
use nestgate_tunnel::{Path, Tunnel};
use nestgate_wire::{Class, MAX_PATHS, Timestamp};

use super::Shop;
use crate::message::Uplink;
use crate::shop_event::ShopEvent;
use crate::uplinks::{find_lowest_class, get_budget_bytes};
use crate::{Event, UplinkReading};

/// The time between pings while a change is tested. An idle metered path otherwise gets one in 15 s.
const TEST_INTERVAL: Duration = Duration::from_millis(500);

impl Shop {
    /// Takes what the driver has measured on the socket with each index. It keeps video and bulk
    /// off an uplink that nears its monthly budget, as if the policy denied them.
    pub fn set_uplink_readings(&mut self, now: Timestamp, readings: [UplinkReading; MAX_PATHS]) {
        let previous = std::mem::replace(&mut self.uplink_readings, readings);
        // The next keepalive of an unused metered uplink can be over a minute away.
        self.ping_paths(|index| readings[index].is_link_down != previous[index].is_link_down);
        self.control_at = now;
    }

    /// Takes each destination of the host's main routing table, with its interface. No policy can
    /// then make an uplink of an interface that leads to the shop's own prefixes.
    pub fn set_host_routes(&mut self, routes: Vec<(ipnet::IpNet, String)>) {
        self.uplink_plan.host_routes = routes;
    }

    /// Starts the change to the uplinks of the policy in force.
    pub(super) fn plan_uplinks(&mut self, now: Timestamp) {
        let policy = self.policy.get_version().and(self.policy.get_policy());
        let Some((policy, profile)) = policy.zip(self.profile.as_ref()) else { return };
        let overrides = policy.select_uplink_entries(self.policy.get_name(), &profile.group);
        if self.uplink_plan.set_overrides(now, overrides, &profile.prefixes) {
            self.ping_paths(|_| true);
        }
        self.update_uplinks(now);
    }

    pub(super) fn update_uplinks(&mut self, now: Timestamp) {
        let denies_payments = self.list_payment_denials();
        let progress_times = std::array::from_fn(|index| {
            let links = self.hubs.links.iter().filter(|link| link.answer.is_some());
            let paths = links.filter_map(|link| link.dialer.get_path(index));
            let paths = paths.filter(|path| path.is_up() && !denies_payments[index]);
            paths.filter_map(Path::get_progress_time).max()
        });
        self.uplink_plan.advance(now, progress_times);
        if self.uplink_plan.is_testing_uplinks() {
            self.ping_paths(|index| {
                progress_times[index].is_some_and(|at| now - at > TEST_INTERVAL)
            });
        }
        self.policy.hold_acknowledgement(
            self.uplink_plan.is_pending() || self.is_version_from_removed_hub(),
        );
        if let Some(change) = self.uplink_plan.poll_change() {
            self.reporter.schedule_report();
            // The path of a closed socket counts as working until a packet is lost on it.
            self.ping_paths(|index| change.sockets[index].is_none());
            self.sessions.events.push_back(Event::UplinksChanged(Box::new(change)));
        }
        self.apply_uplinks(now);
        let is_absent = |index: usize| self.uplink_readings[index].is_interface_absent;
        let problem = self.uplink_plan.describe_problem(now, is_absent, |index| {
            if denies_payments[index] { "may not carry payments" } else { "reaches no hub" }
        });
        if problem != self.reporter.report.uplink_problem {
            self.reporter.report.uplink_problem.clone_from(&problem);
            if let Some((cause, version)) = problem.zip(self.policy.get_version()) {
                self.record_event(now, ShopEvent::UplinksRetained { version, cause });
            }
        }
    }

    /// For each index: whether link rules keep payments off its uplink, and permit another one.
    fn list_payment_denials(&self) -> [bool; MAX_PATHS] {
        let permissions = self.uplink_plan.list_uplinks().map(|uplink| {
            let (policy, profile) = self.policy.get_policy().zip(self.profile.as_ref())?;
            Some(policy.get_link_preference(&profile.group, Class::Payment, uplink?.kind).is_some())
        });
        permissions.map(|it| it == Some(false) && permissions.contains(&Some(true)))
    }

    fn ping_paths(&mut self, is_selected: impl Fn(usize) -> bool) {
        let tunnels = self.hubs.links.iter_mut().flat_map(|link| &mut link.dialer.tunnel);
        let paths = tunnels.flat_map(Tunnel::iter_paths_mut);
        paths.filter(|(index, _)| is_selected(*index)).for_each(|(_, path)| path.send_ping());
    }

    /// Tells the tunnels, the sessions and the hubs what has changed.
    fn apply_uplinks(&mut self, now: Timestamp) {
        let metered_sockets = self.uplink_plan.list_metered_sockets();
        let has_new_sockets =
            std::mem::replace(&mut self.identity.metered_sockets, metered_sockets)
                != self.identity.metered_sockets;
        let uplinks = describe_uplinks(self.uplink_plan.list_uplinks(), self.uplink_readings);
        let previous = std::mem::replace(&mut self.uplinks, uplinks);
        if previous == uplinks && !has_new_sockets {
            return;
        }
        for (uplink, (old, new)) in previous.into_iter().zip(uplinks).enumerate() {
            let get_metering = |it: Option<Uplink>| it.map(|it| (it.kind, it.metered));
            if let Some(Uplink { kind, metered, .. }) = new.or(old)
                && get_metering(old) != get_metering(new)
            {
                let enabled = new.is_some();
                let name = self.uplink_plan.get_uplink_name(uplink).to_owned();
                self.record_event(
                    now,
                    ShopEvent::UplinkConfigured { uplink, kind, metered, enabled, name },
                );
            }
            if let Some(Uplink { kind, lowest_class, .. }) = new
                && lowest_class != old.map_or(Class::Bulk, |old| old.lowest_class)
            {
                self.record_event(now, ShopEvent::BudgetChanged { uplink, kind, lowest_class });
            }
            if old.is_none() {
                self.reporter.clear_downlink(uplink);
            }
            if new.is_none() {
                self.uplink_readings[uplink] = UplinkReading::default();
            }
        }
        for link in &mut self.hubs.links {
            link.dialer.update_paths(now, &self.identity);
            link.needs_query = true;
        }
        for index in self.sessions.list_indexes() {
            self.sessions.peers[index].uplinks = uplinks;
            self.sessions.apply_policy(now, index);
        }
    }
}

/// What hubs and connectors know about `uplinks`.
pub(super) fn describe_uplinks(
    uplinks: [Option<&UplinkConfig>; MAX_PATHS],
    readings: [UplinkReading; MAX_PATHS],
) -> [Option<Uplink>; MAX_PATHS] {
    std::array::from_fn(|index| {
        let uplink = uplinks[index]?;
        let lowest_class = find_lowest_class(readings[index].used_bytes, get_budget_bytes(uplink));
        Some(Uplink { kind: uplink.kind, metered: uplink.metered, lowest_class })
    })
}
