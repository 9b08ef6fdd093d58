//! The `--history` file.

use std::time::{Duration, SystemTime};

use dervanta_client::Exchange;
use dervanta_history::ExchangeLog;
use serde_json::{Value, json};

#[test]
fn writes_one_json_line_for_any_response_body() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history.jsonl");
    let log = ExchangeLog::create_file(&path).unwrap();
    for body in [&b"{\"height\":1}"[..], b"[\n]", b"\x01\xff", b""] {
        log.clone().into_observer()(&Exchange {
            endpoint: "node".into(),
            method: "GET".to_owned(),
            path: "/v1/status".to_owned(),
            request_body: Default::default(),
            status: Ok(200),
            response_body: body.to_vec().into(),
            start_time: SystemTime::UNIX_EPOCH,
            end_time: SystemTime::UNIX_EPOCH + Duration::from_millis(2),
        });
    }
    log.flush_file().unwrap();

    let text = std::fs::read_to_string(path).unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let responses: Vec<_> = lines.iter().map(|line| &line["response"]).collect();
    assert_eq!(json!(responses), json!([{"height": 1}, "5b0a5d", "01ff", null]));
    assert_eq!((&lines[0]["status"], &lines[0]["end_us"]), (&json!(200), &json!(2000)));
}
