//! Signatures, for what one node says to another through a third.

use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

pub type PublicKey = [u8; 32];

pub struct Signer(Ed25519KeyPair);

impl Signer {
    pub fn new(seed: [u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed"))
    }

    pub fn public_key(&self) -> PublicKey {
        self.0.public_key().as_ref().try_into().expect("it has 32 bytes")
    }

    pub fn sign(&self, message: &[u8]) -> Vec<u8> {
        self.0.sign(message).as_ref().into()
    }
}

pub fn is_signed(message: &[u8], signature: &[u8], key: &PublicKey) -> bool {
    UnparsedPublicKey::new(&ED25519, key).verify(message, signature).is_ok()
}
