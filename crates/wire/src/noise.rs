//! The cryptography of all Noise handshakes: AES-GCM and SHA-256 from `ring`, and X25519 from
//! AWS-LC. `snow`'s own resolver would link a third provider (`journal/design-work-list.md`).

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error};

const KEY_LENGTH: usize = 32;

/// Starts a handshake of `protocol_name`, such as `Noise_IK_25519_AESGCM_SHA256`.
pub fn create_noise_builder<'a>(protocol_name: &str) -> Result<Builder<'a>, Error> {
    Ok(Builder::with_resolver(protocol_name.parse()?, Box::new(Resolver)))
}

/// Computes the X25519 public key of `private_key`.
pub(crate) fn compute_public_key(private_key: &[u8; KEY_LENGTH]) -> [u8; KEY_LENGTH] {
    PrivateKey::from_private_key(&X25519, private_key)
        .ok()
        .and_then(|key| key.compute_public_key().ok()?.as_ref().try_into().ok())
        .expect("every 32-byte string is an X25519 private key")
}

struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    /// `ring` has no static X25519 keys.
    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(|| Box::<KeyPair>::default() as _)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

#[derive(Default)]
struct KeyPair {
    private_key: [u8; KEY_LENGTH],
    public_key: [u8; KEY_LENGTH],
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_LENGTH
    }

    fn priv_len(&self) -> usize {
        KEY_LENGTH
    }

    fn set(&mut self, private_key: &[u8]) {
        self.private_key.copy_from_slice(private_key);
        self.public_key = compute_public_key(&self.private_key);
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        rng.try_fill_bytes(&mut self.private_key)?;
        self.public_key = compute_public_key(&self.private_key);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key
    }

    fn privkey(&self) -> &[u8] {
        &self.private_key
    }

    /// Fails if `peer_key` has a small order. `snow` passes buffers for its longest keys.
    fn dh(&self, peer_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        let private_key =
            PrivateKey::from_private_key(&X25519, &self.private_key).or(Err(Error::Dh))?;
        let peer_key =
            UnparsedPublicKey::new(&X25519, peer_key.get(..KEY_LENGTH).ok_or(Error::Dh)?);
        agree(&private_key, peer_key, Error::Dh, |secret| {
            output[..KEY_LENGTH].copy_from_slice(secret);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode_key(hexadecimal: &str) -> [u8; KEY_LENGTH] {
        std::array::from_fn(|index| u8::from_str_radix(&hexadecimal[2 * index..][..2], 16).unwrap())
    }

    /// The values are those of RFC 7748, section 6.1.
    #[test]
    fn key_agreement_matches_the_test_vector_and_rejects_a_zero_key() {
        let [private_key, public_key, peer_key, expected] = [
            "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a",
            "8520f0098930a754748b7ddcb43ef75a0dbf3a0d26381af4eba4a98eaa9b4e6a",
            "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f",
            "4a5d9d5ba4ce2de1728e3bf480350f25e07e21c947d19e3376f09b3c1e161742",
        ]
        .map(decode_key);
        let (mut pair, mut secret) = (KeyPair::default(), [0; KEY_LENGTH]);
        pair.set(&private_key);
        assert_eq!(pair.pubkey(), public_key);
        pair.dh(&peer_key, &mut secret).unwrap();
        assert_eq!(secret, expected);
        assert_eq!(pair.dh(&[0; KEY_LENGTH], &mut secret), Err(Error::Dh));
    }
}
