//! Rendezvous hashing: each shop has its own order of hubs and connectors, so the shops of a failed
//! one spread evenly over the others.

use std::cmp::Reverse;

use nestgate_wire::{GatewayId, hash_with_label};

/// A key that sorts `candidate` into the order of `shop`, most preferred first.
pub fn compute_rank(shop: GatewayId, candidate: GatewayId) -> impl Ord {
    Reverse(hash_pair(shop, candidate))
}

/// A uniform index below `count`. It comes from the end of the hash, so it is independent of the rank.
pub(crate) fn draw_index(shop: GatewayId, candidate: GatewayId, count: usize) -> usize {
    u32::from_be_bytes(hash_pair(shop, candidate).as_chunks().0[7]) as usize % count
}

fn hash_pair(shop: GatewayId, candidate: GatewayId) -> [u8; 32] {
    hash_with_label(&shop.0.to_be_bytes(), &candidate.0.to_be_bytes())
}
