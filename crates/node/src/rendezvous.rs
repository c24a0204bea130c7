//! Rendezvous hashing: each shop has its own order of hubs and connectors, so the shops of a failed
//! one spread evenly over the others.

use std::cmp::Reverse;

use nestgate_wire::{GatewayId, hash_with_label};

/// A key that sorts `candidate` into the order of `shop`, most preferred first.
pub fn compute_rank(shop: GatewayId, candidate: GatewayId) -> impl Ord {
    Reverse(hash_with_label(&shop.0.to_be_bytes(), &candidate.0.to_be_bytes()))
}
