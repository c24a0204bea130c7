//! Adds distances and site rules to a scenario of another family.

use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::scenario::{Scenario, Site, derive_seed};

/// The side of the square that holds the sites. It is small beside the limits of the other families.
const MAX_DISTANCE_MS: f64 = 15.0;
/// On such a link, the distance decides whether a call is carried, which the checks do not know.
const MARGINAL_RTT_MS: Range<f64> = 95.0..140.0;

/// Draws scenarios with `generate` until one has hubs and connectors in several sites.
pub(super) fn generate_scenario(seed: u64, generate: fn(u64) -> Scenario) -> Scenario {
    let has_sites = |scenario: &Scenario| {
        scenario.hubs.sites > 1
            && scenario.connectors.is_none_or(|pool| pool.count > 1)
            && scenario.links.values().all(|link| !MARGINAL_RTT_MS.contains(&link.base_rtt_ms))
    };
    // A TOML integer has 63 bits.
    let seeds = (0..).map(|attempt| derive_seed(seed, "sites", attempt) >> 1);
    let mut scenario = seeds.map(generate).find(has_sites).expect("the seeds never end");
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
    for _ in 0..scenario.hubs.sites {
        let position_ms = [(); 2].map(|()| rng.random_range(0.0..MAX_DISTANCE_MS).round());
        scenario.sites.push(Site { position_ms });
    }
    for group in &mut scenario.shops {
        let mut sites = Vec::from_iter(0..scenario.hubs.sites);
        sites.shuffle(&mut rng);
        sites.truncate(rng.random_range(1..=sites.len()));
        group.prefer_sites = rng.random_bool(0.4).then_some(sites);
    }
    Scenario { name: format!("sites-{seed}"), ..scenario }
}
