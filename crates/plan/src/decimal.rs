//! Decimal numbers of any length, exactly. The libraries for those stop at 28 digits, or allocate for each number.

use std::io::Write as _;

/// A JSON number has no exponent if its point is at most so far after its first digit, or less than so far before it.
const PLAIN_PLACES: std::ops::RangeInclusive<i64> = -5..=21;

/// `0.DIGITS` times ten to the power of `point`. The digits neither begin nor end with 0, and zero has none.
#[derive(Clone, Copy)]
pub(crate) struct Decimal<'a> {
    is_negative: bool,
    digits: [&'a [u8]; 2],
    point: i64,
}

impl<'a> Decimal<'a> {
    /// Reads all of a text such as `-12`, `9.80`, `.5` or `1e-7`.
    pub fn parse(text: &'a [u8]) -> Option<Decimal<'a>> {
        let digits = |text: &'a [u8]| text.split_at(text.iter().take_while(|it| it.is_ascii_digit()).count());
        let (whole, rest) = digits(text.strip_prefix(b"-").or(text.strip_prefix(b"+")).unwrap_or(text));
        let (fraction, rest) = rest.strip_prefix(b".").map_or((&[][..], rest), digits);
        let exponent = match rest {
            _ if whole.is_empty() && fraction.is_empty() => return None,
            [] => 0,
            [b'e' | b'E', exponent @ ..] => str::from_utf8(exponent).ok()?.parse::<i32>().ok()?,
            _ => return None,
        };
        let zeros = |digits: &[u8]| digits.iter().take_while(|&&digit| digit == b'0').count();
        let trimmed = |digits: &'a [u8]| &digits[..digits.iter().rposition(|&it| it != b'0').map_or(0, |at| at + 1)];
        let (digits, point) = match (&whole[zeros(whole)..], trimmed(fraction)) {
            ([], fraction) => ([&[][..], &fraction[zeros(fraction)..]], -(zeros(fraction) as i64)),
            (whole, []) => ([trimmed(whole), &[]], whole.len() as i64),
            (whole, fraction) => ([whole, fraction], whole.len() as i64),
        };
        let point = point + i64::from(exponent);
        // What `write` makes of it must be read again.
        i32::try_from(point - 1).is_ok().then_some(Decimal { is_negative: text[0] == b'-', digits, point })
    }

    fn len(self) -> i64 {
        (self.digits[0].len() + self.digits[1].len()) as i64
    }

    /// It times ten to the power of `places`, if that is a whole number of 64 bits.
    pub fn scaled(self, places: i64) -> Option<i64> {
        if self.len() == 0 {
            return Some(0);
        }
        let zeros = u32::try_from((self.point - self.len()).checked_add(places)?).ok()?;
        let sign = if self.is_negative { -1 } else { 1 };
        let add = |number: i64, digit: &u8| number.checked_mul(10)?.checked_add(sign * i64::from(digit - b'0'));
        self.digits.into_iter().flatten().try_fold(0, add)?.checked_mul(10i64.checked_pow(zeros)?)
    }

    /// Appends it in the layout of ECMAScript's `Number::toString`.
    pub fn write(self, out: &mut Vec<u8>) {
        if self.len() == 0 {
            return out.push(b'0');
        }
        out.extend(self.is_negative.then_some(b'-'));
        let is_plain = PLAIN_PLACES.contains(&self.point);
        let (start, point) = (out.len(), if is_plain { self.point } else { 1 });
        out.resize(start + (1 - point).max(0) as usize, b'0');
        self.digits.iter().for_each(|digits| out.extend_from_slice(digits));
        match start + point.max(1) as usize {
            at if at < out.len() => out.insert(at, b'.'),
            end => out.resize(end, b'0'),
        }
        if !is_plain {
            write!(out, "e{:+}", self.point - 1).expect("memory takes any text");
        }
    }
}
