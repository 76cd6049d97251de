//! What a listed host keeps of a run that only unlisted machines can hold.

use std::fmt;

use crate::{Address, RunId};

const SUFFIX: &str = ".holder";

/// Has a new record wait for a machine that no list names. It is an empty file, so that a full disk takes it too.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Referral {
    pub run: RunId,
    pub holder: Address,
}

impl Referral {
    pub(crate) fn parse(name: &str) -> Option<Self> {
        let (run, holder) = name.strip_suffix(SUFFIX)?.split_once('-')?;
        let mut pieces = holder.split('_');
        let mut holder = Vec::from(pieces.next()?);
        for piece in pieces {
            let (escaped, plain) = piece.split_at_checked(2)?;
            holder.push(u8::from_str_radix(escaped, 16).ok()?);
            holder.extend(plain.bytes());
        }
        Some(Self { run: run.parse().ok()?, holder: String::from_utf8(holder).ok()?.into() })
            .filter(|it| it.to_string() == name)
    }
}

/// The file's name, in letters that every object store takes as they are.
impl fmt::Display for Referral {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}-", self.run)?;
        for byte in self.holder.bytes() {
            match byte {
                b'.' | b'-' | b'0'..=b'9' | b'a'..=b'z' => write!(formatter, "{}", char::from(byte))?,
                _ => write!(formatter, "_{byte:02x}")?,
            }
        }
        formatter.write_str(SUFFIX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_address_can_be_read_back_from_the_name() {
        for holder in ["10.0.0.7:7400", "[::1]:7400", "Rack_3-zürich:80"] {
            let referral = Referral { run: RunId(7), holder: holder.into() };
            assert_eq!(Referral::parse(&referral.to_string()), Some(referral));
        }
    }
}
