//! The trace format.

use dervanta_load::parse_trace;

const MINT: &str = r#""sender":1,"operation":{"mint_item":{"name":"Sword"}}"#;

#[test]
fn accepts_bom_crlf_and_blank_lines() {
    let trace = format!("\u{feff}{{\"at_ms\":900,{MINT}}}\r\n\r\n  \n{{{MINT}}}\r\n{{{MINT}}}");
    let entries = parse_trace(trace.as_bytes(), 10).unwrap();
    let schedule: Vec<_> =
        entries.iter().map(|entry| (entry.line_number, entry.offset_ms)).collect();
    assert_eq!(schedule, [(4, 100), (5, 200), (1, 900)]);
}

#[test]
fn names_line_of_each_error() {
    let zero_tickets = r#"{"sender":1,"operation":{"buy_tickets":{"draw":0,"ticket_count":0}}}"#;
    for (line, expected) in [
        (format!("{{\"time\":1,{MINT}}}").into_bytes(), "line 3: unknown field `time`"),
        (format!("{{\"version\":2,{MINT}}}").into_bytes(), "line 3: version 2 is not supported"),
        (zero_tickets.into(), "line 3: ticket_count must be at least 1"),
        (vec![0xff], "line 3: expected value"),
    ] {
        let trace = [format!("{{{MINT}}}\n\n").into_bytes(), line].concat();
        let message = parse_trace(&trace, 10).unwrap_err().to_string();
        assert!(message.starts_with(expected), "{message}");
    }
    assert_eq!(parse_trace(b"\r\n", 10).unwrap_err().to_string(), "the trace has no entries");
}
