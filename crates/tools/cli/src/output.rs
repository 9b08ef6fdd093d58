//! Results on stdout, as JSON or as aligned fields.
//!
//! Names and error messages come from other people. All output passes through this module, which
//! escapes control and bidirectional characters so that the text cannot command the terminal.

use std::fmt::Display;
use std::io::{self, Write};

use anyhow::Result;
use dervanta_client::Verified;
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

/// Returns `text` with backslashes and unprintable characters escaped.
pub fn escape_text(text: &str) -> String {
    let mut escaped = String::new();
    for character in text.chars() {
        if is_printable(character) && character != '\\' {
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
    // After the first position, `str::escape_debug` preserves combining marks.
    matches!(character, ' '..='~') || format!(" {character}").escape_debug().count() == 2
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
                collect_rows(format!("{path}{separator}{name}"), field, rows);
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
        let name = "Zoë's 剣 हिन्दी 🗡";
        assert_eq!(escape_text(name), name);
    }
}
