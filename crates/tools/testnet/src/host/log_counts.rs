//! Counts of the warnings, errors and panics in the nodes' logs.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use super::record::LogMessage;

const MAX_COUNTED_MESSAGE_COUNT: usize = 1000;
const MAX_LISTED_MESSAGE_COUNT: usize = 16;
const MAX_MESSAGE_LENGTH: usize = 120;
const MAX_EXAMPLE_LENGTH: usize = 240;

/// The count and the first line of each message.
#[derive(Default)]
pub(super) struct LogCounts(BTreeMap<String, (u64, String)>);

impl LogCounts {
    pub fn count_lines(&mut self, log: &str) {
        for line in log.lines() {
            let Some(message) = extract_message(line) else { continue };
            if self.0.len() < MAX_COUNTED_MESSAGE_COUNT || self.0.contains_key(&message) {
                let create_entry = || (0, truncate_text(line, MAX_EXAMPLE_LENGTH));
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

/// Returns the level, target and message of a warning or an error, with `N` for each word that has
/// a digit, or the location of a panic.
fn extract_message(line: &str) -> Option<String> {
    let mut words = line.split_whitespace().skip(1).peekable();
    let message = if matches!(words.peek(), Some(&("WARN" | "ERROR"))) {
        let words = words.take_while(|word| !word.contains('='));
        let has_digit = |word: &str| word.bytes().any(|byte| byte.is_ascii_digit());
        words.map(|word| if has_digit(word) { "N" } else { word }).collect::<Vec<_>>().join(" ")
    } else {
        line[line.find("panicked at ")?..].to_owned()
    };
    Some(truncate_text(&message, MAX_MESSAGE_LENGTH))
}

/// Returns the first `max_length` characters of `text`.
pub(super) fn truncate_text(text: &str, max_length: usize) -> String {
    text.chars().take(max_length).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_lines_that_differ_in_fields_and_numbers() {
        let mut counts = LogCounts::default();
        counts.count_lines(
            "T  INFO node::run: started height=1\n\
             T ERROR node::sync: no source\n\
             T  WARN node::peers: peer 7 is slow delay=3 cause=\"a b\"\n\
             T  WARN node::peers: peer 81 is slow delay=4\n\
             thread 'main' (12) panicked at run.rs:5:9:\n",
        );
        let messages = counts.list_messages();
        let actual: Vec<_> = messages.iter().map(|entry| (&*entry.message, entry.count)).collect();
        let expected = [
            ("WARN node::peers: peer N is slow", 2),
            ("ERROR node::sync: no source", 1),
            ("panicked at run.rs:5:9:", 1),
        ];
        assert_eq!(actual, expected);
        assert!(messages[0].example.contains("peer 7"));
    }
}
