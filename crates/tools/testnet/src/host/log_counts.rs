//! Counts of the warnings, errors and panics in the nodes' logs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use dervanta_devnet::log::LogEvent;

use super::record::LogMessage;

const MAX_COUNTED_MESSAGE_COUNT: usize = 1000;
const MAX_LISTED_MESSAGE_COUNT: usize = 16;
const MAX_MESSAGE_LENGTH: usize = 120;
const MAX_EXAMPLE_LENGTH: usize = 240;

/// The count and the first line of each message.
#[derive(Default)]
pub(super) struct LogCounts(BTreeMap<String, (u64, String)>);

impl LogCounts {
    pub fn count_events(&mut self, events: &[LogEvent]) {
        for event in events {
            let Some(message) = extract_message(event) else { continue };
            if self.0.len() < MAX_COUNTED_MESSAGE_COUNT || self.0.contains_key(&message) {
                let create_entry = || (0, truncate_text(&event.to_string(), MAX_EXAMPLE_LENGTH));
                self.0.entry(message).or_insert_with(create_entry).0 += 1;
            }
        }
    }

    /// Returns the most frequent messages, in descending order of count.
    pub fn list_messages(&self) -> Vec<LogMessage> {
        let mut entries: Vec<_> = self.0.iter().collect();
        entries.sort_by_key(|(_, (count, _))| Reverse(count));
        (entries.into_iter().take(MAX_LISTED_MESSAGE_COUNT))
            .map(|(message, (count, example))| LogMessage {
                message: message.clone(),
                count: *count,
                example: example.clone(),
            })
            .collect()
    }
}

/// Returns the level and message of a warning or an error, with `N` for each word that has a
/// digit, or the location of a panic.
fn extract_message(LogEvent { name, level, message, .. }: &LogEvent) -> Option<String> {
    let has_digit =
        |word: &str| name != LogEvent::PANIC && word.bytes().any(|byte| byte.is_ascii_digit());
    let words = message.split_whitespace().map(|word| if has_digit(word) { "N" } else { word });
    matches!(level.as_str(), "WARN" | "ERROR").then(|| {
        truncate_text(
            &format!("{level} {}", words.collect::<Vec<_>>().join(" ")),
            MAX_MESSAGE_LENGTH,
        )
    })
}

/// Returns the first `max_length` characters of `text`.
pub(super) fn truncate_text(text: &str, max_length: usize) -> String {
    text.chars().take(max_length).collect()
}

#[cfg(test)]
mod tests {
    use dervanta_devnet::log::parse_events;

    use super::*;

    #[test]
    fn groups_lines_that_differ_in_fields_and_numbers() {
        let mut counts = LogCounts::default();
        counts.count_events(&parse_events(
            r#"{"level":"INFO","message":"started","height":1}
            {"level":"ERROR","message":"no source"}
            {"level":"WARN","message":"peer 7 is slow","delay":3,"cause":"a b"}
            {"level":"WARN","message":"peer 81 is slow","delay":4}
            thread 'main' (12) panicked at run.rs:5:9:"#,
        ));
        let messages = counts.list_messages();
        let actual: Vec<_> = messages.iter().map(|entry| (&*entry.message, entry.count)).collect();
        let expected = [
            ("WARN peer N is slow", 2),
            ("ERROR no source", 1),
            ("ERROR panicked at run.rs:5:9:", 1),
        ];
        assert_eq!(actual, expected);
        assert!(messages[0].example.contains("peer 7"));
    }
}
