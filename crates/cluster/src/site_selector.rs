//! Decides in which site a shop opens its flows: its *home* site.

#[cfg(test)]
mod tests;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use nestgate_wire::{MAX_PATHS, Timestamp};
use rand::RngExt;
use rand::rngs::StdRng;
use serde::{Deserialize, Serialize};

use crate::cells::Site;
use crate::load::{LoadHistory, MOVE_DELAY, RETURN_DELAY};
use crate::site_order::{SiteId, SiteOrder};

/// A site overtakes another if its RTT is this much lower, in seconds.
const HYSTERESIS: f32 = 0.0015;
/// The site that the hash prefers counts as this much nearer, so that equally near sites share the
/// shops in proportion to their connectors. A shop thus loses at most 4 ms.
const HASH_BIAS: f32 = 0.0025;
/// Above this RTT, in seconds, both grow in proportion to it, as a satellite link's jitter does.
const MAX_UNSCALED_RTT: f32 = 0.1;
/// A shop measures all sites again after a random time up to its uptime, within this range.
const PROBE_INTERVAL: Range<Duration> = Duration::from_secs(60)..Duration::from_secs(1800);
/// The interval is this many times the longest while only metered uplinks work.
const METERED_INTERVAL_FACTOR: u32 = 12;
/// A probe dials the sites for this long.
const PROBE_TIME: Duration = Duration::from_secs(2);

/// The state of a site's hubs or of its connectors, worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Condition {
    /// None is known to work.
    #[default]
    Failed,
    /// Those that work have no capacity.
    Full,
    /// One works, and has capacity.
    Available,
}

/// What a shop's tunnels show of one site.
#[derive(Clone, Copy, Default)]
pub struct Observation {
    /// The least base RTT to its hubs, for each uplink that reaches one.
    pub rtts: [Option<Duration>; MAX_PATHS],
    /// Whether those rest on several samples. With fewer, jitter inflates them.
    pub has_settled_rtts: bool,
    /// The state of its hubs.
    pub hubs: Condition,
    /// The state of its connectors.
    pub connectors: Condition,
}

/// What a probe of the sites would cost.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ProbeCost {
    /// An unmetered uplink works.
    Unmetered,
    /// Only metered uplinks work.
    Metered,
    /// Their budgets are used up.
    OverBudget,
}

/// Why a shop is in its home site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteReason {
    /// The site rule of its group lists it first.
    SiteRule,
    /// It is the nearest.
    Nearest,
    /// No other site has connectors of the service that decides.
    OnlySite,
    /// The connectors have no sites, so the hash has chosen among all hubs.
    Hash,
    /// The preferred site does not work.
    PreferredFailed,
    /// The preferred site is full, or has recently been.
    PreferredFull,
    /// The shop waits for its random delay, and then moves to another site.
    Moving,
}

impl fmt::Display for SiteReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::SiteRule => "the group's site rule lists it first",
            Self::Nearest => "it is the nearest, to within 4 ms",
            Self::OnlySite => "no other site has connectors of the deciding service",
            Self::Hash => "the connectors have no `site`, so the hash chooses among all hubs",
            Self::PreferredFailed => "the preferred site does not work",
            Self::PreferredFull => "the preferred site is full, or was in the last minute",
            Self::Moving => "the shop moves to a better site after a random delay",
        })
    }
}

/// A shop's choice of site, as operators see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteStatus {
    /// The name of the home site.
    pub home: String,
    /// Why it is that one.
    pub reason: SiteReason,
    /// The name of each site with its latest base RTT in milliseconds, most preferred first.
    pub ranking: Vec<(String, Option<f32>)>,
}

impl SiteStatus {
    /// The sites with their RTTs, such as `north (10.2 ms), south`.
    pub fn describe_ranking(&self) -> String {
        let sites = self.ranking.iter().map(|(name, rtt_ms)| {
            rtt_ms.map_or(name.clone(), |rtt_ms| format!("{name} ({rtt_ms:.1} ms)"))
        });
        Vec::from_iter(sites).join(", ")
    }
}

struct SiteState {
    site: Site,
    /// Whether the hash prefers it to the other unlisted sites.
    has_bias: bool,
    /// The latest measurements, which outlast the tunnels.
    rtts: [Option<Duration>; MAX_PATHS],
    hubs: Condition,
    connectors: Condition,
    load: LoadHistory,
    is_watched: bool,
    is_dialled: bool,
}

impl SiteState {
    fn is_candidate(&self) -> bool {
        !self.site.connectors.is_empty()
    }

    fn is_ranked_by_rtt(&self) -> bool {
        self.is_candidate() && !self.site.is_listed
    }
}

/// Ranks the sites, and moves to the best available one after a random delay.
#[derive(Default)]
pub struct SiteSelector {
    /// Most preferred first, whatever their conditions.
    ranking: Vec<SiteState>,
    /// `None` until the shop has started to use a site. The first of the ranking then stands for it.
    home: Option<SiteId>,
    /// The target of a move, and its time.
    planned: Option<(SiteId, Timestamp)>,
    started_at: Option<Timestamp>,
    probed_at: Timestamp,
    /// The fraction of the probe interval after which the next probe starts.
    probe_fraction: f32,
}

impl SiteSelector {
    /// Takes the result of [`list_sites`](crate::list_sites), and keeps what is known about those
    /// sites. A shop that has flows gives their site as `home`.
    pub fn set_sites(&mut self, sites: Vec<Site>, home: Option<SiteId>) {
        let mut previous = std::mem::take(&mut self.ranking);
        let find_position = |id| previous.iter().position(|it| it.site.id == id);
        let first_unlisted = sites.iter().position(|site| !site.is_listed);
        let mut sites = Vec::from_iter(sites.into_iter().enumerate());
        // The hysteresis needs the previous ranking.
        sites.sort_by_key(|(index, site)| match (site.is_listed, site.connectors.is_empty()) {
            (true, _) => (0, *index),
            (false, false) => {
                (1, find_position(site.id).filter(|_| home.is_some()).unwrap_or(usize::MAX))
            }
            (false, true) => (2, *index),
        });
        for (index, site) in sites {
            let known = previous.extract_if(.., |it| it.site.id == site.id).next();
            let (rtts, load) = known.map(|it| (it.rtts, it.load)).unwrap_or_default();
            self.ranking.push(SiteState {
                site,
                has_bias: Some(index) == first_unlisted,
                rtts,
                hubs: Condition::Available,
                connectors: Condition::Available,
                load,
                is_watched: false,
                is_dialled: false,
            });
        }
        self.home = home.filter(|&id| {
            self.has_choice() && self.ranking.iter().any(|it| it.site.id == id && it.is_candidate())
        });
    }

    /// The home site, once the shop has chosen among several.
    pub fn get_chosen_home(&self) -> Option<SiteId> {
        self.home
    }

    /// All sites in the order of their use: the home site first, and failed or full ones last.
    pub fn list_sites(&self) -> Vec<&Site> {
        let home = self.get_home_position();
        let mut sites = Vec::from_iter(self.ranking.iter().enumerate());
        sites.sort_by_key(|&(position, it)| {
            (position != home, position < home && it.connectors != Condition::Available)
        });
        sites.into_iter().map(|(_, it)| &it.site).collect()
    }

    /// The same order, for the shop's connectors.
    pub fn get_order(&self) -> SiteOrder {
        SiteOrder(self.list_sites().iter().map(|site| site.id).collect())
    }

    /// Whether several sites can be the home site.
    pub fn has_choice(&self) -> bool {
        self.ranking.first().is_some_and(SiteState::is_candidate)
            && self.ranking.iter().filter(|it| it.is_candidate()).count() > 1
    }

    /// Whether the first choice waits for the RTT of a site.
    pub fn is_measuring(&self) -> bool {
        self.has_choice()
            && self.ranking[0].is_ranked_by_rtt()
            && self.ranking.iter().any(|it| it.is_candidate() && it.rtts == [None; MAX_PATHS])
    }

    /// The other sites whose connectors' states [`update`](Self::update) needs.
    pub fn iter_watched(&self) -> impl Iterator<Item = &Site> {
        self.ranking.iter().filter(|it| it.is_watched).map(|it| &it.site)
    }

    /// The other sites to which [`update`](Self::update) needs a tunnel.
    pub fn iter_dialled(&self) -> impl Iterator<Item = &Site> {
        self.ranking.iter().filter(|it| it.is_dialled).map(|it| &it.site)
    }

    /// Takes new observations, and returns whether the shop has moved. Until it `has_started` to use a
    /// site, it follows the ranking at once.
    pub fn update(
        &mut self,
        now: Timestamp,
        has_started: bool,
        cost: ProbeCost,
        observe_site: impl Fn(&Site) -> Observation,
        rng: &mut StdRng,
    ) -> bool {
        if !self.has_choice() {
            return false;
        }
        if has_started {
            self.home.get_or_insert(self.ranking[0].site.id);
        }
        for state in self.ranking.iter_mut().filter(|it| it.is_candidate()) {
            let Observation { rtts, has_settled_rtts, hubs, connectors } =
                observe_site(&state.site);
            for (known, rtt) in state.rtts.iter_mut().zip(rtts).filter(|it| it.1.is_some()) {
                if has_settled_rtts || known.is_none() || rtt < *known {
                    *known = rtt;
                }
            }
            (state.hubs, state.connectors) = (hubs, connectors);
            // Hubs report the connectors of a site that has just returned as slow, which is no overload.
            let is_tracked = self.home == Some(state.site.id) || !state.load.has_capacity(now);
            state.load.record_state(now, is_tracked && hubs.min(connectors) == Condition::Full);
        }
        self.rank_by_rtt();
        let is_probing = self.update_probe(now, cost, rng);
        let home = self.get_home_position();
        let mut target = None;
        for (position, state) in self.ranking.iter_mut().enumerate() {
            let is_other = position != home && state.is_candidate();
            let is_unmeasured = state.is_ranked_by_rtt() && state.rtts == [None; MAX_PATHS];
            let is_of_interest = is_other && (target.is_none() || is_unmeasured);
            let is_open = state.connectors == Condition::Available
                && (position == home || state.load.has_capacity(now));
            state.is_watched = is_of_interest || (is_other && is_probing);
            state.is_dialled = (is_of_interest && is_open && cost != ProbeCost::OverBudget)
                || (is_other && is_probing);
            if state.is_candidate() && is_open && state.hubs == Condition::Available {
                target.get_or_insert(position);
            }
        }
        let Some(target) = target.filter(|&it| it != home && has_started) else {
            self.planned = None;
            return false;
        };
        // A hub that is full or has failed is first replaced within its site.
        let is_urgent = self.ranking[home].connectors != Condition::Available;
        let delays = if is_urgent { MOVE_DELAY } else { RETURN_DELAY };
        let target = self.ranking[target].site.id;
        self.planned.take_if(|&mut (site, at)| site != target || at > now + delays.end);
        self.planned.get_or_insert_with(|| (target, now + rng.random_range(delays)));
        let is_due = self.planned.take_if(|(_, at)| now >= *at).is_some();
        if is_due {
            self.home = Some(target);
        }
        is_due
    }

    /// `None` while the shop has no policy.
    pub fn get_status(&self) -> Option<SiteStatus> {
        let (first, home) = (self.ranking.first()?, &self.ranking[self.get_home_position()]);
        let reason = match first.connectors {
            _ if self.planned.is_some() => SiteReason::Moving,
            _ if first.site.id == home.site.id => match first.site.is_listed {
                true => SiteReason::SiteRule,
                false if self.has_choice() => SiteReason::Nearest,
                false if first.is_candidate() => SiteReason::OnlySite,
                false => SiteReason::Hash,
            },
            Condition::Failed => SiteReason::PreferredFailed,
            Condition::Available if first.is_dialled && first.hubs == Condition::Failed => {
                SiteReason::PreferredFailed
            }
            Condition::Full | Condition::Available => SiteReason::PreferredFull,
        };
        let uplink = self.find_reference_uplink();
        let ranking = self
            .ranking
            .iter()
            .map(|it| (it.site.name.clone(), it.rtts[uplink].map(|rtt| rtt.as_secs_f32() * 1e3)));
        Some(SiteStatus { home: home.site.name.clone(), reason, ranking: ranking.collect() })
    }

    fn get_home_position(&self) -> usize {
        self.ranking.iter().position(|it| Some(it.site.id) == self.home).unwrap_or(0)
    }

    /// The uplink with the least RTT to any site. It stays the reference while it is down, so that a
    /// short outage moves no flows.
    fn find_reference_uplink(&self) -> usize {
        let get_rtt = |uplink: usize| self.ranking.iter().filter_map(|it| it.rtts[uplink]).min();
        (0..MAX_PATHS).min_by_key(|&uplink| get_rtt(uplink).unwrap_or(Duration::MAX)).unwrap_or(0)
    }

    fn rank_by_rtt(&mut self) {
        let uplink = self.find_reference_uplink();
        let get_rtt = |it: &SiteState| it.rtts[uplink].map_or(f32::INFINITY, |it| it.as_secs_f32());
        let Some(min_rtt) = self.ranking.iter().filter_map(|it| it.rtts[uplink]).min() else {
            return;
        };
        let scale = (min_rtt.as_secs_f32() / MAX_UNSCALED_RTT).max(1.0);
        let get_cost = |it: &SiteState| get_rtt(it) / scale - f32::from(it.has_bias) * HASH_BIAS;
        let start = self.ranking.iter().take_while(|it| it.site.is_listed).count();
        let end = start + self.ranking[start..].iter().filter(|it| it.is_candidate()).count();
        for position in start..end {
            let rest = &mut self.ranking[position..end];
            let best = (0..rest.len())
                .min_by(|&left, &right| get_cost(&rest[left]).total_cmp(&get_cost(&rest[right])));
            if let Some(best) =
                best.filter(|&it| get_cost(&rest[it]) + HYSTERESIS < get_cost(&rest[0]))
            {
                rest[..=best].rotate_right(1);
            }
        }
    }

    /// Returns whether all sites must be dialled now. Distances change, and in a partition only a
    /// site's own hubs know that its connectors work.
    fn update_probe(&mut self, now: Timestamp, cost: ProbeCost, rng: &mut StdRng) -> bool {
        let interval = match cost {
            ProbeCost::Unmetered => {
                let uptime = self.probed_at - self.started_at.unwrap_or(now);
                uptime.clamp(PROBE_INTERVAL.start, PROBE_INTERVAL.end)
            }
            ProbeCost::Metered => METERED_INTERVAL_FACTOR * PROBE_INTERVAL.end,
            ProbeCost::OverBudget => return false,
        };
        if self.started_at.is_none()
            || now >= self.probed_at + interval.mul_f32(self.probe_fraction)
        {
            self.started_at.get_or_insert(now);
            (self.probed_at, self.probe_fraction) = (now, rng.random_range(0.5..1.0));
        }
        let has_question = self.get_home_position() > 0
            || self.ranking.iter().filter(|it| it.is_ranked_by_rtt()).count() > 1;
        has_question && now < self.probed_at + PROBE_TIME
    }
}
