//! The secret that a client of the API presents.

use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};
use subtle::ConstantTimeEq;

use crate::Error;

pub(crate) const SHORTEST: usize = 16;

/// Has no `Display`, and its `Debug` hides it, so that it cannot slip into a log.
#[derive(Clone)]
pub struct Token(String);

impl Token {
    pub fn random() -> Self {
        let mut secret = [0; 32];
        SystemRandom::new().fill(&mut secret).expect("the system supplies random bytes");
        Self::spelling(&secret)
    }

    fn spelling(secret: &[u8]) -> Self {
        Self(secret.iter().map(|byte| format!("{byte:02x}")).collect())
    }

    /// The token that only reads. It follows from this one, so agents need no further file, but does not lead back to it.
    pub fn for_readers(&self) -> Self {
        Self::signature(&self.0, b"read-only")
    }

    pub(crate) fn signature(secret: &str, words: &[u8]) -> Self {
        Self::spelling(hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.as_bytes()), words).as_ref())
    }

    /// Ignores surrounding white space, such as a file's last newline.
    pub fn parse(text: &str) -> Result<Self, Error> {
        let text = text.trim();
        if text.len() < SHORTEST || !text.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(Error::WeakToken);
        }
        Ok(Self(text.to_owned()))
    }

    pub fn reveal(&self) -> &str {
        &self.0
    }

    /// The time taken does not depend on how much of a guess is right.
    pub fn accepts(&self, presented: &[u8]) -> bool {
        self.0.as_bytes().ct_eq(presented).into()
    }

    /// Checks the whole value of an `Authorization` header.
    pub fn accepts_header(&self, header: &[u8]) -> bool {
        const SCHEME: &[u8] = b"Bearer ";
        header
            .split_at_checked(SCHEME.len())
            .is_some_and(|(scheme, presented)| scheme.eq_ignore_ascii_case(SCHEME) && self.accepts(presented))
    }
}

impl std::fmt::Debug for Token {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Token(..)")
    }
}
