//! The classic BPF program that selects the shard of each packet that a node sends.

use std::ops::Range;

use libc::{
    BPF_A, BPF_ABS, BPF_ADD, BPF_ALU, BPF_AND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_LD, BPF_MISC,
    BPF_MOD, BPF_MUL, BPF_RET, BPF_RSH, BPF_TAX, BPF_X, sock_filter,
};

use crate::namespace::shard_map::{BUCKET_COUNT, ShardMap};
use crate::scenario::Direction;
use crate::topology::{SHOP_INDEX_SHIFT, UPLINK_PREFIX};

/// Selects by the shop if either address is an uplink's, and otherwise by both addresses.
pub(super) fn build_program(map: &ShardMap) -> Vec<sock_filter> {
    let [load_source, load_destination] = [12, 16]
        .map(|offset| build_instruction(BPF_LD | BPF_ABS, (libc::SKF_NET_OFF + offset) as u32));
    let mut program = Vec::new();
    for (load_address, direction) in
        [(load_source, Direction::Up), (load_destination, Direction::Down)]
    {
        let mut body = vec![
            load_address,
            build_instruction(BPF_ALU | BPF_RSH, SHOP_INDEX_SHIFT),
            build_instruction(BPF_ALU | BPF_AND, BUCKET_COUNT as u32 - 1),
        ];
        body.extend(build_search(0..BUCKET_COUNT, &|bucket| map.get_shard(bucket, direction)));
        let test = build_instruction(BPF_JMP | BPF_JEQ, UPLINK_PREFIX.network().to_bits());
        program.extend([
            load_address,
            build_instruction(BPF_ALU | BPF_AND, UPLINK_PREFIX.netmask().to_bits()),
            sock_filter { jt: 1, ..test },
            build_instruction(BPF_JMP | BPF_JA, body.len() as u32),
        ]);
        program.extend(body);
    }
    // Multiplicative hashing with 2^32 divided by the golden ratio.
    let mix = build_instruction(BPF_ALU | BPF_MUL, 0x9e37_79b9);
    let shards = map.get_datacenter_shards();
    program.extend([
        load_source,
        mix,
        build_instruction(BPF_MISC | BPF_TAX, 0),
        load_destination,
        build_instruction(BPF_ALU | BPF_ADD | BPF_X, 0),
        mix,
        build_instruction(BPF_ALU | BPF_RSH, 16),
        build_instruction(BPF_ALU | BPF_MOD, shards.len() as u32),
        build_instruction(BPF_ALU | BPF_ADD, shards.start as u32),
        build_instruction(BPF_RET | BPF_A, 0),
    ]);
    program
}

/// Builds a binary search that returns the shard of the bucket in the accumulator.
fn build_search(buckets: Range<usize>, get_shard: &dyn Fn(usize) -> usize) -> Vec<sock_filter> {
    let first_shard = get_shard(buckets.start);
    if buckets.clone().all(|bucket| get_shard(bucket) == first_shard) {
        return vec![build_instruction(BPF_RET, first_shard as u32)];
    }
    let middle = buckets.start.midpoint(buckets.end);
    let lower = build_search(buckets.start..middle, get_shard);
    let jt = u8::try_from(lower.len()).expect("128 buckets take at most 255 instructions");
    let test = sock_filter { jt, ..build_instruction(BPF_JMP | BPF_JGE, middle as u32) };
    [vec![test], lower, build_search(middle..buckets.end, get_shard)].concat()
}

fn build_instruction(code: u32, k: u32) -> sock_filter {
    sock_filter { code: code as u16, jt: 0, jf: 0, k }
}
