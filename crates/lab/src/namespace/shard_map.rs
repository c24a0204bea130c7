//! Which emulator thread, and with it which core, serves which shop.

use std::ops::Range;
use std::sync::Arc;

use nestgate_wire::Class;

use crate::scenario::{Direction, Plan};

/// Shops whose indices are equal modulo this share a shard. The packet socket's filter holds one
/// entry per bucket, and its 8-bit jump offsets allow no more.
pub(super) const BUCKET_COUNT: usize = 256;
/// The CPU time of an idle shop and of one call, in Mbit/s of stream payload that cost the same.
/// Both were fitted to `failover-storm` and `hub-share`; an error only makes the cores' load uneven.
const IDLE_SHOP_LOAD: f64 = 0.3;
const CALL_LOAD: f64 = 1.5;

/// The emulator's threads on one machine. The shop shards come first.
#[derive(Clone, Debug)]
pub(super) struct ShardMap {
    /// The number of shards that deliver to shops.
    pub(super) shop_shard_count: usize,
    /// The number that deliver to hubs and connectors. With 0, the shop shards do that too.
    datacenter_shard_count: usize,
    /// The shop shard of each bucket.
    pub(super) buckets: Arc<[usize; BUCKET_COUNT]>,
}

impl ShardMap {
    /// Balances the estimated load of `shops`: the heaviest remaining bucket goes to the least
    /// loaded shard.
    pub(super) fn new(
        plan: &Plan,
        shops: &[usize],
        shop_shard_count: usize,
        datacenter_shard_count: usize,
    ) -> Self {
        // Buckets whose shops are on other machines are spread too.
        let mut bucket_loads: [_; BUCKET_COUNT] =
            std::array::from_fn(|bucket| (bucket, f64::EPSILON));
        for &shop in shops {
            bucket_loads[shop % BUCKET_COUNT].1 += estimate_load(plan, shop);
        }
        bucket_loads.sort_by(|first, second| second.1.total_cmp(&first.1));
        let mut shard_loads = vec![0.0_f64; shop_shard_count];
        let mut buckets = [0; BUCKET_COUNT];
        for (bucket, load) in bucket_loads {
            let shard = (0..shop_shard_count)
                .min_by(|&first, &second| shard_loads[first].total_cmp(&shard_loads[second]))
                .expect("there is at least one shard");
            shard_loads[shard] += load;
            buckets[bucket] = shard;
        }
        Self { shop_shard_count, datacenter_shard_count, buckets: Arc::new(buckets) }
    }

    pub(super) fn count_shards(&self) -> usize {
        self.shop_shard_count + self.datacenter_shard_count
    }

    /// Returns the shards that deliver to hubs and connectors.
    pub(super) fn get_datacenter_shards(&self) -> Range<usize> {
        let first_shard = if self.datacenter_shard_count > 0 { self.shop_shard_count } else { 0 };
        first_shard..self.count_shards()
    }

    /// Returns the shard that runs one direction of a shop's uplinks.
    pub(super) fn get_shard(&self, shop: usize, direction: Direction) -> usize {
        let bucket = shop % BUCKET_COUNT;
        match direction {
            Direction::Up if self.datacenter_shard_count > 0 => {
                self.shop_shard_count + bucket % self.datacenter_shard_count
            }
            Direction::Up | Direction::Down => self.buckets[bucket],
        }
    }
}

/// Estimates the CPU time of a shop with its generator and links, in the unit of [`CALL_LOAD`].
pub(super) fn estimate_load(plan: &Plan, shop: usize) -> f64 {
    let (call_count, stream_mbit) = estimate_traffic(plan, shop);
    IDLE_SHOP_LOAD + CALL_LOAD * call_count as f64 + stream_mbit
}

/// Returns a shop's number of calls, and the Mbit/s of its video and bulk.
pub(super) fn estimate_traffic(plan: &Plan, shop: usize) -> (usize, f64) {
    let shop = &plan.shops[shop];
    let flows = &plan.flows[shop.flows.clone()];
    let call_count = flows.iter().filter(|flow| flow.class == Class::Voice).count();
    let offered_mbit: f64 = (flows.iter())
        .filter(|flow| matches!(flow.class, Class::Video | Class::Bulk))
        .map(|flow| flow.traffic.rate_mbit.unwrap_or(f64::INFINITY))
        .sum();
    let capacity_mbit: f64 = (plan.uplinks[shop.uplinks.clone()].iter())
        .map(|uplink| uplink.profile.up.rate_mbit + uplink.profile.down.rate_mbit)
        .sum();
    (call_count, offered_mbit.min(capacity_mbit))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use super::*;
    use crate::scenario::Scenario;

    #[test]
    fn skewed_shops_are_balanced() {
        let text = include_str!("../../../../scenarios/hub-share.toml");
        let plan = Plan::new(Scenario::parse(text, Path::new("hub-share.toml")).unwrap()).unwrap();
        let shops = Vec::from_iter(0..plan.shops.len());
        // The 20 flagships do not divide evenly.
        let map = ShardMap::new(&plan, &shops, 13, 2);
        let mut loads = [0.0; 13];
        for shop in shops {
            loads[map.get_shard(shop, Direction::Down)] += estimate_load(&plan, shop);
            assert!(map.get_datacenter_shards().contains(&map.get_shard(shop, Direction::Up)));
        }
        loads.sort_by(f64::total_cmp);
        assert!(loads[12] < 1.1 * loads[0], "{loads:?}");
    }
}
