//! A cut's time, as users see it.

/// Milliseconds since 1970, as in RFC 3339.
pub fn format_time(milliseconds: u64) -> String {
    format!("{:.3}", jiff::Timestamp::from_millisecond(milliseconds as i64).unwrap_or(jiff::Timestamp::MAX))
}
