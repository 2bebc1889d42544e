//! Calendar days in UTC, as the commands accept them.

use jiff::SignedDuration;
pub use jiff::civil::Date;

/// Accepts only the form that a date is printed in. Parsers otherwise ignore a time of day, or
/// read `31-01-27` as the year 31.
pub fn parse_date(text: &str) -> Result<Date, &'static str> {
    let date = text.parse::<Date>().ok().filter(|date| date.to_string() == text);
    date.filter(|date| date.year() >= 1970)
        .ok_or("expected YYYY-MM-DD from 1970 on, such as 2027-01-31")
}

/// Returns the Unix time at which the day `day_offset` days after `date` starts.
pub fn compute_day_start_ms(date: Date, day_offset: i64) -> u64 {
    let elapsed = date.duration_since(Date::constant(1970, 1, 1))
        + SignedDuration::from_hours(24 * day_offset);
    elapsed.as_millis().try_into().unwrap_or(0)
}
