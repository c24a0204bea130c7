//! Encodes a signed policy as its differences from the previous version (`journal/policy-push.md`).
//! The signature covers the result, so a delta needs no authentication of its own.

use nestgate_policy::MAX_SIGNED_POLICY_BYTES;
use nestgate_wire::{decode_message, encode_message};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

/// The shortest copy, in bytes: about one line of a policy.
const BLOCK_LENGTH: usize = 32;

/// Appends `literal`, and then `length` bytes of the base from `offset`.
#[derive(Default, Serialize, Deserialize)]
struct Instruction {
    literal: Vec<u8>,
    offset: usize,
    length: usize,
}

/// Matches the aligned blocks of `base` at every position of `target`, as rsync does, in linear time.
pub(super) fn compute_delta(base: &[u8], mut target: &[u8]) -> Vec<u8> {
    let offsets: FxHashMap<_, _> =
        base.chunks_exact(BLOCK_LENGTH).zip((0..).step_by(BLOCK_LENGTH)).collect();
    let (mut delta, mut literal) = (Vec::new(), Vec::new());
    while let Some((&byte, rest)) = target.split_first() {
        if let Some(&offset) = target.get(..BLOCK_LENGTH).and_then(|block| offsets.get(block)) {
            let length = base[offset..].iter().zip(target).take_while(|(a, b)| a == b).count();
            let literal = std::mem::take(&mut literal);
            encode_message(&Instruction { literal, offset, length }, &mut delta);
            target = &target[length..];
        } else {
            literal.push(byte);
            target = rest;
        }
    }
    encode_message(&Instruction { literal, ..Instruction::default() }, &mut delta);
    delta
}

/// Returns `None` if `delta` is malformed, or if the result exceeds [`MAX_SIGNED_POLICY_BYTES`].
pub(super) fn apply_delta(base: &[u8], mut delta: &[u8]) -> Option<Vec<u8>> {
    let mut target = Vec::new();
    while !delta.is_empty() && target.len() <= MAX_SIGNED_POLICY_BYTES {
        let (Instruction { literal, offset, length }, rest) = decode_message(delta)?;
        target.extend(literal);
        target.extend(base.get(offset..)?.get(..length)?);
        delta = rest;
    }
    (target.len() <= MAX_SIGNED_POLICY_BYTES).then_some(target)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn make_text(indexes: impl Iterator<Item = u64>) -> Vec<u8> {
        let format_hub = |index: u64| {
            let key = index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
            format!("[[hub]]\nname = \"hub-{index}\"\nkey = \"{key:x}\"\nworkers = 2\n\n")
        };
        indexes.map(format_hub).collect::<String>().into_bytes()
    }

    #[test]
    fn delta_restores_the_target_and_grows_only_with_the_changes() {
        let base = make_text(0..500);
        for (target, max_length) in [
            (base.clone(), 10),
            (make_text((900..902).chain(250..500).chain(10..250)), 250),
            (make_text(500..1000), base.len()),
            (Vec::new(), 3),
        ] {
            let delta = compute_delta(&base, &target);
            assert!(delta.len() <= max_length, "{} bytes", delta.len());
            assert_eq!(apply_delta(&base, &delta), Some(target));
        }
    }

    #[test]
    fn truncated_out_of_range_and_oversized_deltas_are_rejected() {
        let base = make_text(0..500);
        let delta = compute_delta(&base, &base);
        assert_eq!(apply_delta(&base, &delta[..delta.len() - 1]), None);
        assert_eq!(apply_delta(&base[1..], &delta), None);
        assert_eq!(apply_delta(&base, &delta.repeat(1000)), None);
    }
}
