//! Packet protection.

use aws_lc_rs::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use nestgate_wire::DropCause;
use nestgate_wire::packet::{DATA_HEADER_LENGTH, TAG_LENGTH};

/// The key of one direction. A nonce is the path index and the path's sequence number.
pub(crate) struct PacketKey(LessSafeKey);

impl PacketKey {
    pub(crate) fn new(key: &[u8; 32], use_aes: bool) -> Self {
        let algorithm = if use_aes { &AES_256_GCM } else { &CHACHA20_POLY1305 };
        let key = UnboundKey::new(algorithm, key).expect("both algorithms take 32-byte keys");
        Self(LessSafeKey::new(key))
    }

    /// Encrypts the packet that starts at `start` and ends with `buffer`, and appends its tag.
    pub(crate) fn seal(&self, path: usize, sequence: u64, buffer: &mut Vec<u8>, start: usize) {
        #[cfg(fuzzing)]
        nestgate_wire::fuzzing::corrupt_plaintext("Packet", buffer, start + DATA_HEADER_LENGTH);
        let (header, body) = buffer[start..].split_at_mut(DATA_HEADER_LENGTH);
        let tag = self
            .0
            .seal_in_place_separate_tag(make_nonce(path, sequence), Aad::from(header), body)
            .expect("a packet is far below the algorithm's length limit");
        buffer.extend_from_slice(&tag.as_ref()[..TAG_LENGTH]);
    }

    /// Decrypts a whole packet in place, and returns the plaintext.
    pub(crate) fn open<'a>(
        &self,
        path: usize,
        sequence: u64,
        packet: &'a mut [u8],
    ) -> Result<&'a [u8], DropCause> {
        let (header, body) =
            packet.split_at_mut_checked(DATA_HEADER_LENGTH).ok_or(DropCause::Malformed)?;
        match self.0.open_in_place(make_nonce(path, sequence), Aad::from(header), body) {
            Ok(plaintext) => Ok(plaintext),
            Err(_) => Err(DropCause::Forged),
        }
    }
}

/// Whether this CPU has AES instructions.
pub fn has_hardware_aes() -> bool {
    #[cfg(any(target_arch = "x86_64", target_arch = "x86"))]
    return std::arch::is_x86_feature_detected!("aes");
    #[cfg(target_arch = "aarch64")]
    return std::arch::is_aarch64_feature_detected!("aes");
    #[cfg(not(any(target_arch = "x86_64", target_arch = "x86", target_arch = "aarch64")))]
    false
}

fn make_nonce(path: usize, sequence: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[3] = path as u8;
    nonce[4..].copy_from_slice(&sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
