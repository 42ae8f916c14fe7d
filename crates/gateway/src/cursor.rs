//! Cursors: the names under which clients know cuts.
//!
//! A cut's number means something only within one epoch of one cluster. So a cursor is the number and a MAC over the
//! number and the epoch: a cursor that passes names a cut that was really taken, and any gateway can tell so without
//! asking anyone. One that does not is forged, foreign or of another epoch, which may be later than the gateway's own.

use std::{fmt, str::FromStr};

use cutwater_stream::{Cut, Epoch};
use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::{Code, Refusal};

/// Keeps these MACs apart from everything else that the secret signs.
const PURPOSE: &[u8] = b"cutwater cursor";
/// The length of a MAC in hexadecimal.
const MAC_DIGITS: usize = 16;

/// The name of a cut. To clients it is an opaque string.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    cut: Cut,
    mac: u64,
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:0MAC_DIGITS$x}", self.cut, self.mac)
    }
}

impl FromStr for Cursor {
    type Err = Refusal;

    fn from_str(text: &str) -> Result<Self, Refusal> {
        let parse = |(cut, mac): (&str, &str)| {
            Some(Cursor { cut: Cut(cut.parse().ok()?), mac: u64::from_str_radix(mac, 16).ok()? })
        };
        let cursor = text.split_once('-').filter(|(_, mac)| mac.len() == MAC_DIGITS).and_then(parse);
        cursor.ok_or_else(|| Code::BadCursor.because("that is no cursor; send an event's id, or an answer's `cursor`"))
    }
}

/// Makes cursors and checks them.
pub(crate) struct CursorKey(Hmac<Sha256>);

impl CursorKey {
    pub(crate) fn new(secret: &[u8]) -> Self {
        CursorKey(Hmac::new_from_slice(secret).expect("HMAC takes a key of any length").chain_update(PURPOSE))
    }

    pub(crate) fn name(&self, epoch: Epoch, cut: Cut) -> Cursor {
        let mut mac = self.0.clone();
        for word in [epoch.began, epoch.nonce, cut.0].iter() {
            mac.update(&word.to_le_bytes());
        }
        let digest = mac.finalize().into_bytes();
        Cursor { cut, mac: u64::from_le_bytes(*digest.first_chunk().expect("a digest is longer than a word")) }
    }

    /// The cut that a cursor names, if it is of this cluster and epoch.
    pub(crate) fn check(&self, epoch: Epoch, cursor: Cursor) -> Option<Cut> {
        (self.name(epoch, cursor.cut) == cursor).then_some(cursor.cut)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_is_good_only_for_its_own_cut_epoch_and_secret() {
        let (key, epoch) = (CursorKey::new(b"secret"), Epoch { began: 1, nonce: 2 });
        let text = key.name(epoch, Cut(42)).to_string();
        let check = |key: &CursorKey, epoch, text: &str| key.check(epoch, text.parse().unwrap());
        assert_eq!(check(&key, epoch, &text), Some(Cut(42)));
        for refused in [
            check(&key, epoch, &text.replacen("42", "43", 1)),
            check(&key, Epoch { nonce: 3, ..epoch }, &text),
            check(&CursorKey::new(b"another"), epoch, &text),
        ] {
            assert_eq!(refused, None);
        }
        assert_eq!("42".parse::<Cursor>().unwrap_err().code, Code::BadCursor);
    }
}
