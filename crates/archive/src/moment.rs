//! How a cut of an archive is asked for.

use std::fmt;

use cutwater_protocol::{Cut, format_time, log::archive::Point};

/// The last cut at or before a time. Cuts may share a time, so the *cursor* of one has its number too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    /// In milliseconds since 1970.
    pub time: u64,
    /// Of the cuts with that time, none after this is meant.
    pub cut: Option<Cut>,
}

impl Moment {
    /// The time and the number that a cut may have, in that order. Without a moment, any.
    pub(crate) fn limit(moment: Option<Moment>) -> (u64, Cut) {
        (moment.map_or(u64::MAX, |it| it.time), moment.and_then(|it| it.cut).unwrap_or(Cut(u64::MAX)))
    }
}

impl From<Point> for Moment {
    fn from(point: Point) -> Moment {
        Moment { time: point.time, cut: Some(point.cut) }
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&format_time(self.time))?;
        self.cut.map_or(Ok(()), |cut| write!(f, "/{}", cut.0))
    }
}
