//! Compares the delays from a shop to its connectors through each of its hubs.

use nestgate_tunnel::Path;
use nestgate_wire::{Class, GatewayId, MAX_PATHS, MAX_REALTIME_DELAY, Timestamp};

use super::hub_link::{HubLink, SessionConnector};

/// From this RTT between shop and connector, in seconds, a short queue expires a call's datagrams.
const MAX_CALL_RTT: f32 = MAX_REALTIME_DELAY - 0.01;
/// The RTT that another hub must save: if it is then fast enough for calls, and otherwise.
const MIN_GAINS: [f32; 2] = [0.03, 0.1];
/// A hub stays slower until its RTT or the other's gain is this far below those values.
const HYSTERESIS: f32 = 0.015;

/// The result for one hub.
#[derive(Clone, Copy, Default)]
pub(super) struct RouteComparison {
    /// Whether it is too slow for calls to a connector, and another hub is clearly faster.
    pub(super) is_slower: bool,
    /// Whether a further hub could avoid its slow leg.
    pub(super) needs_replacement: bool,
    slow_since: Option<Timestamp>,
}

/// Updates [`HubLink::routes`] for the sessions with `connectors`. `permitted_classes` is indexed
/// by uplink and class.
pub(super) fn compare_routes(
    now: Timestamp,
    links: &mut [HubLink],
    connectors: &[SessionConnector],
    permitted_classes: &[[bool; 4]; MAX_PATHS],
) {
    for index in 0..links.len() {
        let (link, previous) = (&links[index], links[index].routes);
        let others = links.iter().filter(|other| {
            other.dialer.hub != link.dialer.hub
                && other.is_healthy()
                && other.get_impairment().is_none()
        });
        let margin = get_margin(link);
        let uplinks = select_voice_uplinks(link, permitted_classes);
        let paths =
            (0..MAX_PATHS).filter(|&it| uplinks[it]).filter_map(|it| link.dialer.get_path(it));
        let path_rtt = paths.map(Path::get_base_rtt).min().unwrap_or_default().as_secs_f32();
        let leg_rtt =
            connectors.iter().filter_map(|it| get_leg_rtt(link, it.id)).fold(0.0, f32::max);
        let is_slow = path_rtt + leg_rtt >= MAX_CALL_RTT - margin;
        let slow_since = is_slow.then(|| previous.slow_since.unwrap_or(now));
        let is_slower = slow_since.is_some_and(|since| {
            others.clone().any(|other| {
                measure_path_rtt(now, link, other, &uplinks, since).is_some_and(|other_rtt| {
                    is_route_slower((link, path_rtt), (other, other_rtt), connectors)
                })
            })
        });
        let needs_replacement =
            is_slow && leg_rtt >= MIN_GAINS[usize::from(path_rtt >= MAX_CALL_RTT)];
        links[index].routes = RouteComparison { is_slower, needs_replacement, slow_since };
    }
}

/// For each uplink: whether it reaches `link` and may carry voice. If none does, all that reach it count.
fn select_voice_uplinks(
    link: &HubLink,
    permitted_classes: &[[bool; 4]; MAX_PATHS],
) -> [bool; MAX_PATHS] {
    let working: [bool; MAX_PATHS] = std::array::from_fn(|uplink| link.is_path_up(uplink));
    let permitted = std::array::from_fn(|uplink| {
        working[uplink] && permitted_classes[uplink][Class::Voice as usize]
    });
    if permitted.contains(&true) { permitted } else { working }
}

/// Whether the first hub is too slow for calls to one of `connectors`, and the second clearly faster.
/// Each comes with the RTT of a path to it, in seconds.
pub(super) fn is_route_slower(
    (link, path_rtt): (&HubLink, f32),
    (other, other_rtt): (&HubLink, f32),
    connectors: &[SessionConnector],
) -> bool {
    let rtts = connectors.iter().filter_map(|it| {
        let other_leg = get_leg_rtt(other, it.id).unwrap_or(f32::INFINITY);
        Some((path_rtt + get_leg_rtt(link, it.id)?, other_rtt + other_leg))
    });
    is_other_faster(rtts, get_margin(link))
}

fn get_margin(link: &HubLink) -> f32 {
    if link.routes.is_slower { HYSTERESIS } else { 0.0 }
}

/// `rtts` has the RTT to each connector through a hub, and through another. The other must clearly
/// improve a slow one, and must not slow another's calls, or the two hubs would alternate.
fn is_other_faster(mut rtts: impl Iterator<Item = (f32, f32)> + Clone, margin: f32) -> bool {
    let has_gain = rtts.clone().any(|(rtt, other_rtt)| {
        let min_gain = MIN_GAINS[usize::from(other_rtt >= MAX_CALL_RTT + margin)];
        rtt >= MAX_CALL_RTT - margin && rtt - other_rtt >= min_gain - margin
    });
    has_gain && rtts.all(|(rtt, other_rtt)| other_rtt < MAX_CALL_RTT || other_rtt <= rtt)
}

/// The least RTT to `other` on `uplinks`, which also reach `link`. A slower uplink affects both hubs,
/// so only measurements after `since` count, with the delay that `other` still takes for a queue.
fn measure_path_rtt(
    now: Timestamp,
    link: &HubLink,
    other: &HubLink,
    uplinks: &[bool; MAX_PATHS],
    since: Timestamp,
) -> Option<f32> {
    let tunnel = other.dialer.tunnel.as_ref().filter(|_| other.answered_at > since)?;
    let paths = tunnel.iter_paths().filter(|(uplink, path)| {
        path.is_up() && path.get_progress_time() > Some(since) && uplinks[*uplink]
    });
    let signals = paths.map(|(_, path)| path.get_signal(now));
    let rtts = signals.map(|it| if link.routes.is_slower { it.base_rtt } else { it.get_rtt() });
    rtts.min_by(f32::total_cmp)
}

/// In seconds; `None` if the hub does not reach `connector`.
fn get_leg_rtt(link: &HubLink, connector: GatewayId) -> Option<f32> {
    let report = link.find_report(connector).filter(|report| report.state.is_reachable())?;
    Some(report.rtt_micros as f32 / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_hub_is_faster_only_with_a_clear_gain_and_no_loss_for_calls() {
        for (rtts, expected) in [
            (&[(0.42, 0.02)][..], true),
            (&[(0.15, 0.11)], true),
            (&[(0.12, 0.02)], false),
            (&[(0.135, 0.125)], false),
            (&[(0.65, 0.6)], false),
            (&[(0.42, 0.02), (0.02, 0.06)], true),
            (&[(0.42, 0.02), (0.02, 0.42)], false),
            (&[(0.42, 0.02), (0.02, f32::INFINITY)], false),
        ] {
            assert_eq!(is_other_faster(rtts.iter().copied(), 0.0), expected, "{rtts:?}");
        }
    }
}
