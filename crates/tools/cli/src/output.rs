//! Results on stdout, as JSON or as aligned fields.
//!
//! Names and error messages come from other people. All output passes through this module, which
//! escapes control and bidirectional characters so that the text cannot command the terminal.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use dervanta_client::Verified;
use icu_properties::CodePointMapData;
use icu_properties::props::GeneralCategory;
use serde::Serialize;
use serde_json::{Value, json};

use crate::options::GlobalOptions;

/// The reader of stdout has exited, as `head` does. This ends the command without a message.
#[derive(Debug, thiserror::Error)]
#[error("stdout is a closed pipe")]
pub struct ClosedStdout;

impl GlobalOptions {
    /// Prints `result`, which serializes as an object.
    pub fn print_result(&self, result: &impl Serialize) -> Result<()> {
        let value = serde_json::to_value(result)?;
        let text = if self.json { format_json(&value) } else { format_fields(&value) };
        print_line(text)
    }

    /// Prints `result`, which has no proof, with `verified: false`.
    pub fn print_unverified(&self, result: &impl Serialize) -> Result<()> {
        self.print_result(&merge_objects(json!(result), json!({ "verified": false })))
    }

    /// Prints `report`, which has its own text form.
    pub fn print_report(&self, report: &(impl Serialize + Display)) -> Result<()> {
        if self.json { self.print_result(report) } else { print_line(report) }
    }

    /// Prints the record at `index` of the table `kind`.
    pub fn print_record<R: Serialize>(
        &self,
        kind: &str,
        index: u64,
        record: &Verified<R>,
    ) -> Result<()> {
        let key = json!({ kind: index, "height": record.height });
        self.print_result(&merge_objects(key, serde_json::to_value(&record.value)?))
    }
}

/// Writes `text` and a newline to stdout.
pub fn print_line(text: impl Display) -> Result<()> {
    writeln!(io::stdout(), "{text}").map_err(convert_write_error)
}

/// Writes one line of escaped `text` to stderr.
pub fn print_note(text: impl Display) {
    eprintln!("{}", escape_text(&text.to_string()));
}

/// Performs [`print_note`] for a warning.
pub fn print_warning(text: impl Display) {
    print_note(format!("warning: {text:#}"));
}

/// Writes `bytes` to stdout.
pub fn print_bytes(bytes: &[u8]) -> Result<()> {
    io::stdout().write_all(bytes).map_err(convert_write_error)
}

fn convert_write_error(error: io::Error) -> anyhow::Error {
    match error.kind() {
        io::ErrorKind::BrokenPipe => ClosedStdout.into(),
        _ => error.into(),
    }
}

/// Returns the fields of `first`, followed by those of `second`.
pub fn merge_objects(mut first: Value, second: Value) -> Value {
    if let (Value::Object(fields), Value::Object(other_fields)) = (&mut first, second) {
        fields.extend(other_fields);
    }
    first
}

/// Returns `text` with backslashes, and the characters that could hide or reorder text, escaped.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    let mut flag_end = 0;
    for (index, character) in text.char_indices() {
        flag_end = flag_end.max(index + measure_subdivision_flag(&text[index..]).unwrap_or(0));
        if index < flag_end || (is_printable(character) && character != '\\') {
            escaped.push(character);
        } else {
            escaped.extend(character.escape_debug());
        }
    }
    escaped
}

/// Returns one line of JSON. The serializer escapes only C0 controls, so this escapes the rest.
pub fn format_json(value: &impl Serialize) -> String {
    let mut escaped = String::new();
    let text = serde_json::to_string(value).expect("every result has a JSON form");
    for character in text.chars() {
        if is_printable(character) {
            escaped.push(character);
        } else {
            let mut buffer = [0; 2];
            let units = character.encode_utf16(&mut buffer).iter();
            escaped.extend(units.map(|unit| format!("\\u{unit:04x}")));
        }
    }
    escaped
}

fn is_printable(character: char) -> bool {
    use GeneralCategory::{Control, Format, LineSeparator, ParagraphSeparator};

    match CodePointMapData::<GeneralCategory>::new().get(character) {
        Control | LineSeparator | ParagraphSeparator => false,
        // Ordinary text requires the joiners, the Mongolian vowel separator and the number signs.
        Format => matches!(
            u32::from(character),
            0x200c | 0x200d | 0x180e | 0x600..=0x605 | 0x6dd | 0x70f | 0x890 | 0x891 | 0x8e2
        ),
        _ => true,
    }
}

/// Returns the length in bytes of the flag at the start of `text`. Elsewhere, its tags are invisible.
fn measure_subdivision_flag(text: &str) -> Option<usize> {
    let tags = text.strip_prefix('\u{1f3f4}')?;
    let is_tag = |tag: &char| matches!(tag, '\u{e0030}'..='\u{e0039}' | '\u{e0061}'..='\u{e007a}');
    let tag_count = tags.chars().take_while(is_tag).count();
    let remainder = tags.trim_start_matches(|tag| is_tag(&tag)).strip_prefix('\u{e007f}')?;
    (3..=7).contains(&tag_count).then_some(text.len() - remainder.len())
}

fn format_fields(value: &Value) -> String {
    let mut rows = Vec::new();
    collect_rows(String::new(), value, &mut rows);
    let width = rows.iter().map(|(path, _)| path.len()).max().unwrap_or(0);
    let lines: Vec<_> = rows.iter().map(|(path, text)| format!("{path:width$}  {text}")).collect();
    lines.join("\n")
}

fn collect_rows(path: String, value: &Value, rows: &mut Vec<(String, String)>) {
    match value {
        Value::Object(fields) => {
            let separator = if path.is_empty() { "" } else { "." };
            for (name, field) in fields {
                collect_rows(format!("{path}{separator}{}", escape_text(name)), field, rows);
            }
        }
        Value::Array(elements) if !elements.is_empty() => {
            for (index, element) in elements.iter().enumerate() {
                collect_rows(format!("{path}[{index}]"), element, rows);
            }
        }
        Value::Null | Value::Array(_) => rows.push((path, "none".to_owned())),
        Value::String(text) => rows.push((path, escape_text(text))),
        Value::Bool(_) | Value::Number(_) => rows.push((path, value.to_string())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTILE_NAME: &str = "a\u{1b}[2J\n\u{9b}\u{202e}\u{e0041}\\\"";

    #[test]
    fn escapes_control_characters_in_fields() {
        let value = json!({ "terms": { "name": HOSTILE_NAME }, "prizes": [7], "price": null });
        let expected = r#"terms.name  a\u{1b}[2J\n\u{9b}\u{202e}\u{e0041}\\"
prizes[0]   7
price       none"#;
        assert_eq!(format_fields(&value), expected);
    }

    #[test]
    fn escapes_json_without_changing_its_value() {
        let value = json!({ "name": HOSTILE_NAME });
        let text = format_json(&value);
        assert!(text.bytes().all(|byte| byte.is_ascii_graphic()), "{text:?}");
        assert_eq!(serde_json::from_str::<Value>(&text).unwrap(), value);
    }

    #[test]
    fn preserves_printable_text() {
        for name in [
            "Zoë's 剣 हिन्दी 🗡",
            "می\u{200c}خواهم 🏴\u{200d}☠️",
            "伝説\u{3000}の剣 lot\u{a0}4",
            "🏴\u{e0067}\u{e0062}\u{e0073}\u{e0063}\u{e0074}\u{e007f}",
        ] {
            assert_eq!(escape_text(name), name);
            assert_eq!(escape_text(&format!("{name}\u{e0067}")), format!(r"{name}\u{{e0067}}"));
        }
    }
}
