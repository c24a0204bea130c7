//! Packet protection.

use aws_lc_rs::aead::{AES_256_GCM, Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use nestgate_wire::DropCause;
use nestgate_wire::frame::{Frame, RELAY_HEADER_LENGTH};
use nestgate_wire::packet::{DATA_HEADER_LENGTH, DataHeader, TAG_LENGTH};

/// The encrypted bytes of a partly encrypted packet: the timestamp and the relay frame's header.
const ENCRYPTED_PREFIX_LENGTH: usize = 4 + RELAY_HEADER_LENGTH;

/// The key of one direction. A nonce is the path index and the path's sequence number.
pub(crate) struct PacketKey(LessSafeKey);

impl PacketKey {
    pub(crate) fn new(key: &[u8; 32], use_aes: bool) -> Self {
        let algorithm = if use_aes { &AES_256_GCM } else { &CHACHA20_POLY1305 };
        let key = UnboundKey::new(algorithm, key).expect("both algorithms take 32-byte keys");
        Self(LessSafeKey::new(key))
    }

    /// Encrypts the packet that starts at `start` and ends with `buffer`, and appends its tag.
    pub(crate) fn seal(
        &self,
        header: DataHeader,
        sequence: u64,
        buffer: &mut Vec<u8>,
        start: usize,
    ) {
        #[cfg(fuzzing)]
        nestgate_wire::fuzzing::corrupt_plaintext("Packet", buffer, start + DATA_HEADER_LENGTH);
        let (header_bytes, mut body) = buffer[start..].split_at_mut(DATA_HEADER_LENGTH);
        if header.is_partly_encrypted {
            body = &mut body[..ENCRYPTED_PREFIX_LENGTH];
        }
        let tag = self
            .0
            .seal_in_place_separate_tag(
                make_nonce(header.path, sequence),
                Aad::from(header_bytes),
                body,
            )
            .expect("a packet is far below the algorithm's length limit");
        buffer.extend_from_slice(&tag.as_ref()[..TAG_LENGTH]);
    }

    pub(crate) fn seal_slice(
        &self,
        path: usize,
        sequence: u64,
        is_partly_encrypted: bool,
        packet: &mut [u8],
    ) {
        let (header, rest) = packet.split_at_mut(DATA_HEADER_LENGTH);
        let (body, tag) = rest.split_at_mut(rest.len() - TAG_LENGTH);
        let body = if is_partly_encrypted { &mut body[..ENCRYPTED_PREFIX_LENGTH] } else { body };
        let result =
            self.0.seal_in_place_separate_tag(make_nonce(path, sequence), Aad::from(header), body);
        tag.copy_from_slice(result.expect("the packet is short").as_ref());
    }

    pub(crate) fn open_into<'a>(
        &self,
        path: usize,
        sequence: u64,
        packet: &[u8],
        output: &'a mut [u8],
    ) -> Result<&'a [u8], DropCause> {
        let (header, rest) = packet.split_at(DATA_HEADER_LENGTH);
        let (body, tag) = rest.split_at(rest.len() - TAG_LENGTH);
        self.0
            .open_separate_gather(make_nonce(path, sequence), Aad::from(header), body, tag, output)
            .map_err(|_| DropCause::Forged)?;
        Ok(output)
    }

    /// Decrypts a whole packet in place, and returns the plaintext.
    pub(crate) fn open<'a>(
        &self,
        header: DataHeader,
        sequence: u64,
        packet: &'a mut [u8],
    ) -> Result<&'a [u8], DropCause> {
        let (header_bytes, body) =
            packet.split_at_mut_checked(DATA_HEADER_LENGTH).ok_or(DropCause::Malformed)?;
        let (nonce, aad) = (make_nonce(header.path, sequence), Aad::from(header_bytes));
        if !header.is_partly_encrypted {
            return Ok(self.0.open_in_place(nonce, aad, body).map_err(|_| DropCause::Forged)?);
        }
        let (plaintext, tag) =
            body.split_last_chunk_mut::<TAG_LENGTH>().ok_or(DropCause::Malformed)?;
        let prefix = plaintext.first_chunk_mut().ok_or(DropCause::Malformed)?;
        let ciphertext: [u8; ENCRYPTED_PREFIX_LENGTH] = *prefix;
        self.0
            .open_separate_gather(nonce, aad, &ciphertext, tag, prefix)
            .map_err(|_| DropCause::Forged)?;
        // Anyone can append bytes after the relay frame, so they must not be parsed as frames.
        let mut rest = &plaintext[4..];
        Frame::parse(&mut rest)?;
        Ok(&plaintext[..plaintext.len() - rest.len()])
    }
}

fn make_nonce(path: usize, sequence: u64) -> Nonce {
    let mut nonce = [0; 12];
    nonce[3] = path as u8;
    nonce[4..].copy_from_slice(&sequence.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
