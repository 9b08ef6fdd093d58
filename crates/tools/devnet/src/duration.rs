//! The parser of every duration on the command line.

use std::time::Duration;

use anyhow::{Result, ensure};

/// Parses a duration such as `90s` or `1h 30m`. It refuses the unit `M`, which would mean months and
/// differs from minutes only in its case.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let mut units = text.split(|character: char| !character.is_alphabetic());
    ensure!(
        units.all(|unit| unit != "M"),
        "the unit `M` is ambiguous; expected `m` for minutes, or `months`"
    );
    Ok(humantime::parse_duration(text)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_only_the_ambiguous_unit() {
        for text in ["10M", "10 M", "1h30M", "1M30s"] {
            assert!(parse_duration(text).unwrap_err().to_string().contains("ambiguous"), "{text}");
        }
        assert_eq!(parse_duration("10m").unwrap(), Duration::from_secs(600));
        assert_eq!(parse_duration("1months").unwrap(), Duration::from_secs(2_630_016));
    }
}
