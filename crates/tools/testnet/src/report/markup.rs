//! Markdown tables and lists.

use std::fmt::Display;

/// Maximum length of a list. `report.json` has the other entries.
const MAX_LISTED_COUNT: usize = 50;

pub(super) const ABSENT: &str = "-";

/// Returns a vector of the values' texts.
macro_rules! format_cells {
    ($($value:expr),* $(,)?) => { vec![$($value.to_string()),*] };
}
pub(super) use format_cells;

/// Returns a section whose columns are aligned in plain text too, or nothing without rows.
pub(super) fn format_table(
    title: &str,
    note: &str,
    headings: &[&str],
    rows: impl Iterator<Item = Vec<String>>,
) -> String {
    let mut rows: Vec<_> = rows.collect();
    if rows.is_empty() {
        return String::new();
    }
    rows.insert(0, headings.iter().map(ToString::to_string).collect());
    let get_width = |column: usize| rows.iter().map(|row| row[column].len()).fold(3, usize::max);
    let widths: Vec<_> = (0..headings.len()).map(get_width).collect();
    rows.insert(1, widths.iter().map(|&width| "-".repeat(width)).collect());
    let lines = rows.iter().map(|row| {
        let cells = row.iter().zip(&widths).map(|(cell, &width)| format!("| {cell:<width$} "));
        cells.collect::<String>() + "|\n"
    });
    format!("\n## {title}\n\n{note}\n\n{}", lines.collect::<String>())
}

/// Returns a section with the first `entries`, or nothing without any.
pub(super) fn format_list(title: &str, entries: Vec<String>) -> String {
    if entries.is_empty() {
        return String::new();
    }
    let lines =
        entries.iter().take(MAX_LISTED_COUNT).map(|entry| format!("- {}\n", escape_text(entry)));
    let mut section = format!("\n## {title}\n\n{}", lines.collect::<String>());
    if entries.len() > MAX_LISTED_COUNT {
        section += &format!("- {} more in report.json\n", entries.len() - MAX_LISTED_COUNT);
    }
    section
}

/// Keeps text from logs and nodes from acting as Markdown, HTML or a terminal's control sequence.
pub(super) fn escape_text(text: &str) -> String {
    let escape_character = |character: char| match character {
        '\\' | '`' | '*' | '[' | ']' | '<' | '>' | '|' | '&' | '~' => format!("\\{character}"),
        '"' | '\'' => character.to_string(),
        _ => character.escape_debug().to_string(),
    };
    text.chars().map(escape_character).collect()
}

pub(super) fn format_option(value: Option<impl Display>) -> String {
    value.map_or(ABSENT.to_owned(), |value| value.to_string())
}

pub(super) fn format_seconds(time_ms: u64) -> String {
    format!("{:.2}", time_ms as f64 / 1000.0)
}

pub(super) fn format_latency(time_ms: Option<u64>) -> String {
    time_ms.map_or("infinite".to_owned(), format_seconds)
}
