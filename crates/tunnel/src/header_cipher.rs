//! Protects the headers of a partly encrypted packet with two AES blocks, at half the cost of
//! AES-GCM (`journal/hub-fast-path.md`).
//!
//! It is encrypt-then-MAC: AES-CTR, and CBC-MAC over one block, which holds the nonce and the
//! ciphertext. As in CCM, both use one key, and a flag separates their inputs.

use aws_lc_rs::cipher::{AES_256, EncryptingKey, UnboundCipherKey};
use aws_lc_rs::constant_time::verify_slices_are_equal;
use nestgate_wire::frame::RELAY_HEADER_LENGTH;
use nestgate_wire::hash_with_label;
use nestgate_wire::packet::TAG_LENGTH;

/// The encrypted bytes of a partly encrypted packet: the timestamp and the relay frame's header.
pub(crate) const HEADERS_LENGTH: usize = 4 + RELAY_HEADER_LENGTH;
/// A block is a little-endian number. From its lowest bit, it has the ciphertext, the low bits of
/// the sequence number, the path and the flag. A key protects fewer than 2^29 packets.
const CIPHERTEXT_BITS: usize = 8 * HEADERS_LENGTH;
const SEQUENCE_BITS: usize = 37;
const MAC_FLAG: u128 = 1 << 127;

pub(crate) struct HeaderCipher(EncryptingKey);

impl HeaderCipher {
    /// Derives its own key from the AEAD's.
    pub(crate) fn new(aead_key: &[u8; 32]) -> Self {
        let key = UnboundCipherKey::new(&AES_256, &hash_with_label(b"header cipher", aead_key));
        Self(key.and_then(EncryptingKey::ecb).expect("AES-256 takes a 32-byte key"))
    }

    /// Encrypts `headers`, and returns their tag.
    pub(crate) fn seal(
        &self,
        path: usize,
        sequence: u64,
        headers: &mut [u8; HEADERS_LENGTH],
    ) -> [u8; TAG_LENGTH] {
        let nonce = make_nonce(path, sequence);
        let [keystream] = self.encrypt_blocks([nonce]);
        let [tag] = self.encrypt_blocks([MAC_FLAG | nonce | apply_keystream(headers, keystream)]);
        tag
    }

    /// Decrypts `headers`, and returns whether they are authentic.
    pub(crate) fn open(
        &self,
        path: usize,
        sequence: u64,
        headers: &mut [u8; HEADERS_LENGTH],
        tag: &[u8; TAG_LENGTH],
    ) -> bool {
        let nonce = make_nonce(path, sequence);
        let [keystream, expected] =
            self.encrypt_blocks([nonce, MAC_FLAG | nonce | read_headers(headers)]);
        apply_keystream(headers, keystream);
        verify_slices_are_equal(&expected, tag).is_ok()
    }

    fn encrypt_blocks<const COUNT: usize>(&self, blocks: [u128; COUNT]) -> [[u8; 16]; COUNT] {
        let mut blocks = blocks.map(u128::to_le_bytes);
        self.0.encrypt(blocks.as_flattened_mut()).expect("the input has whole blocks");
        blocks
    }
}

fn make_nonce(path: usize, sequence: u64) -> u128 {
    let nonce = (path as u64) << SEQUENCE_BITS | sequence & ((1 << SEQUENCE_BITS) - 1);
    u128::from(nonce) << CIPHERTEXT_BITS
}

fn read_headers(headers: &[u8; HEADERS_LENGTH]) -> u128 {
    headers.iter().rfold(0, |value, &byte| value << 8 | u128::from(byte))
}

/// Returns the new value of `headers`.
fn apply_keystream(headers: &mut [u8; HEADERS_LENGTH], keystream: [u8; 16]) -> u128 {
    let value =
        (read_headers(headers) ^ u128::from_le_bytes(keystream)) & ((1 << CIPHERTEXT_BITS) - 1);
    headers.copy_from_slice(&value.to_le_bytes()[..HEADERS_LENGTH]);
    value
}
