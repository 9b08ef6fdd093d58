//! The event stream.

use std::time::Duration;

use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::*;
use dervanta_types::*;
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};

use crate::support::*;

const FRAME_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Clone, PartialEq)]
struct Event {
    id: String,
    topic: String,
    data: Value,
}

struct EventReader {
    response: Response,
    text: String,
}

impl EventReader {
    async fn open(request: RequestBuilder) -> Self {
        let response = request.send().await.unwrap().error_for_status().unwrap();
        assert_eq!(response.headers()["content-type"], "text/event-stream");
        assert_eq!(response.headers()["cache-control"], "no-store");
        Self { response, text: String::new() }
    }

    /// Returns the lines before the next empty line, or `None` at the end of the stream.
    async fn read_frame(&mut self) -> Option<String> {
        loop {
            if let Some(length) = self.text.find("\n\n") {
                return Some(self.text.drain(..length + 2).take(length).collect());
            }
            let chunk = tokio::time::timeout(FRAME_TIMEOUT, self.response.chunk()).await;
            self.text += str::from_utf8(&chunk.unwrap().unwrap()?).unwrap();
        }
    }

    async fn read_events(&mut self, count: usize) -> Vec<Event> {
        let mut events = Vec::new();
        while events.len() < count {
            let frame = self.read_frame().await.expect("the stream ended");
            let get_field = |prefix| frame.lines().find_map(|line| line.strip_prefix(prefix));
            events.extend(get_field("data: ").map(|data| Event {
                id: get_field("id: ").unwrap().into(),
                topic: get_field("event: ").unwrap().into(),
                data: serde_json::from_str(data).unwrap(),
            }));
        }
        events
    }

    async fn read_ids(&mut self, count: usize) -> Vec<String> {
        self.read_events(count).await.into_iter().map(|event| event.id).collect()
    }
}

async fn open_events(node: &Node, query: &str) -> EventReader {
    EventReader::open(node.api.build_get(&format!("/v1/events?{query}"))).await
}

fn sign_draw(fixture: &Fixture, name: usize, close_time_ms: u64) -> Transaction {
    let terms = DrawTerms {
        name: name.to_string(),
        ticket_price: Amount(1),
        ticket_cap: 1,
        close_time_ms,
        prizes: vec![Prize::Coins(Amount(5))],
    };
    fixture.sign_operation(0, 5, Operation::CreateDraw(terms.into()))
}

/// Commits 3 blocks, which have 12 events: draw 0 sells out, and draw 1 is cancelled.
fn commit_draws(fixture: &Fixture, node: &mut Node) {
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 };
    node.commit_transactions(&[
        sign_draw(fixture, 0, u64::MAX),
        sign_draw(fixture, 1, u64::MAX),
        fixture.sign_operation(1, 5, purchase),
    ]);
    node.commit_transactions(&[
        fixture.sign_operation(0, 5, Operation::CancelDraw { draw: DrawId(1) }),
        fixture.sign_operation(0, 5, Operation::CancelDraw { draw: DrawId(0) }),
    ]);
    node.commit_transactions(&[sign_draw(fixture, 2, u64::MAX)]);
}

#[tokio::test]
async fn streams_beacon_block_and_draw_changes_in_order() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let mut reader = open_events(&node, "").await;
    commit_draws(&fixture, &mut node);
    let events = reader.read_events(12).await;

    let winners = json!([{ "ticket": 0, "account": 1 }]);
    let draw_events: Vec<_> = (events.iter().filter(|event| event.topic == "draw"))
        .map(|event| (event.id.as_str(), event.data.clone()))
        .collect();
    let expected_events = [
        ("1-2", json!({ "height": 1, "draw": 0, "status": "open" })),
        ("1-3", json!({ "height": 1, "draw": 1, "status": "open" })),
        ("1-4", json!({ "height": 1, "draw": 0, "status": "closed" })),
        ("2-2", json!({ "height": 2, "draw": 0, "status": "settled", "winners": winners })),
        ("2-3", json!({ "height": 2, "draw": 1, "status": "cancelled" })),
        ("3-2", json!({ "height": 3, "draw": 2, "status": "open" })),
    ];
    assert_eq!(draw_events, expected_events);
    for (event, id, topic) in [(&events[5], "2-0", "beacon"), (&events[6], "2-1", "block")] {
        let data = node.api.get_json(&format!("/v1/{topic}s/2")).await;
        assert_eq!(*event, Event { id: id.into(), topic: topic.into(), data });
    }
}

/// After the restart, the heights lie below the snapshot and outside the in-memory index.
#[tokio::test]
async fn resumes_after_every_event_with_every_filter_also_from_disk() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    commit_draws(&fixture, &mut node);
    node.commit_empty_blocks(140);
    let events = open_events(&node, "after=0").await.read_events(16).await;
    node.stop_node().await;
    let node = fixture.start_node().await;
    for topics in ["beacon", "block", "draw", "draw,beacon", "block,draw", "beacon,block,draw"] {
        for (index, last_event) in events.iter().enumerate() {
            let mut expected_events = events[index + 1..].to_vec();
            expected_events.retain(|event| topics.contains(&event.topic));
            let query = format!("topics={topics}&last_event_id={}", last_event.id);
            let mut reader = open_events(&node, &query).await;
            assert_eq!(reader.read_events(expected_events.len()).await, expected_events, "{query}");
        }
    }
}

#[tokio::test]
async fn prefers_header_to_parameters_and_lets_browsers_send_it() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(4);
    let path = "/v1/events?after=1&last_event_id=2-1";
    let request = node.api.build_get(path);
    assert_eq!(EventReader::open(request).await.read_ids(1).await, ["3-0"]);
    let request = node.api.build_get(path).header("Last-Event-ID", "4-0");
    assert_eq!(EventReader::open(request).await.read_ids(1).await, ["4-1"]);

    let (client, request) = (node.api.build_get(path).header("origin", "http://example.test"))
        .header("access-control-request-method", "GET")
        .header("access-control-request-headers", "last-event-id")
        .build_split();
    let mut request = request.unwrap();
    *request.method_mut() = Method::OPTIONS;
    let response = client.execute(request).await.unwrap();
    assert_eq!(response.headers()["access-control-allow-headers"], "*");
}

#[tokio::test]
async fn sends_next_beacon_once_and_waits_for_heights_ahead_of_the_node() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let mut live_reader = open_events(&node, "").await;
    let mut future_reader = open_events(&node, "last_event_id=2-0").await;
    node.chain.head.publish_beacon(Height(1), create_beacon(1)).unwrap();
    assert_eq!(live_reader.read_ids(1).await, ["1-0"]);
    node.commit_empty_blocks(2);
    assert_eq!(live_reader.read_ids(3).await, ["1-1", "2-0", "2-1"]);
    assert_eq!(future_reader.read_ids(1).await, ["2-1"]);
}

#[tokio::test]
async fn reports_position_at_start_and_after_heights_without_events() {
    let mut fixture = Fixture::new();
    fixture.limits.keep_alive_interval = Duration::from_millis(20);
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let mut reader = open_events(&node, "topics=draw").await;
    assert_eq!(reader.read_frame().await.unwrap(), "retry: 1000\nid: 1-4294967295");
    assert_eq!(reader.read_frame().await.unwrap(), ": keep-alive");
    node.commit_empty_blocks(1);
    let mut frame = reader.read_frame().await.unwrap();
    while frame == ": keep-alive" {
        frame = reader.read_frame().await.unwrap();
    }
    assert_eq!(frame, ": keep-alive\nid: 2-4294967295");
    node.commit_empty_blocks(1);
    assert_eq!(open_events(&node, "last_event_id=2-4294967295").await.read_ids(1).await, ["3-0"]);
}

#[tokio::test]
async fn delivers_a_height_of_several_pages_to_a_reader_that_starts_late() {
    const DRAW_COUNT: usize = 2500;
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let mut reader = open_events(&node, "topics=draw").await;
    let draws: Vec<_> = (0..DRAW_COUNT).map(|name| sign_draw(&fixture, name, 11)).collect();
    for (transactions, timestamp_ms) in [(&draws[..], 10), (&[], 3_011), (&[], 3_012)] {
        node.apply_block(&node.build_block(transactions, timestamp_ms));
    }
    node.commit_empty_blocks(130);
    for (height, status) in [(1, "open"), (2, "closed"), (3, "settled")] {
        for (draw, event) in reader.read_events(DRAW_COUNT).await.iter().enumerate() {
            assert_eq!(event.id, format!("{height}-{}", draw + 2));
            assert_eq!(
                (&event.data["draw"], &event.data["status"]),
                (&json!(draw), &json!(status))
            );
        }
    }
}

#[tokio::test]
async fn refuses_pruned_heights_and_invalid_parameters() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(200);
    for (query, expected) in [
        ("after=0", (410, Pruned)),
        ("topics=block&last_event_id=3-0", (410, Pruned)),
        ("topics=draw&after=3", (410, Pruned)),
        ("topics=", (400, InvalidRequest)),
        ("topics=block,item", (400, InvalidRequest)),
        ("after=-1", (400, InvalidRequest)),
        ("last_event_id=3", (400, InvalidRequest)),
        ("last_event_id=3-4294967296", (400, InvalidRequest)),
    ] {
        assert_eq!(node.api.get_refusal(&format!("/v1/events?{query}")).await, expected, "{query}");
    }
    let mut reader = open_events(&node, &format!("after={}", u64::MAX)).await;
    assert_eq!(reader.read_frame().await.unwrap(), "retry: 1000");
}

#[tokio::test]
async fn ends_at_a_lost_block_instead_of_skipping_it() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(100);
    node.stop_node().await;
    let segments = std::fs::read_dir(fixture.get_data_path("blocks")).unwrap();
    let mut paths: Vec<_> = segments.map(|entry| entry.unwrap().path()).collect();
    paths.sort_by_key(|path| path.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap());
    std::fs::remove_file(&paths[1]).unwrap();

    let node = fixture.start_node().await;
    let mut reader = open_events(&node, "topics=block&after=30").await;
    assert_eq!(reader.read_ids(2).await, ["31-1", "32-1"]);
    assert_eq!(reader.read_frame().await, None);
    assert_eq!(node.api.get_refusal("/v1/events?last_event_id=33-0").await, (503, Unavailable));
}

#[tokio::test]
async fn limits_streams_separately_from_requests_and_frees_closed_ones() {
    let mut fixture = Fixture::new();
    fixture.limits.max_event_stream_count = 2;
    fixture.limits.max_request_count = 1;
    let node = fixture.start_node().await;
    let readers = [open_events(&node, "").await, open_events(&node, "").await];
    assert_eq!(node.api.get_refusal("/v1/events").await, (429, Overloaded));
    node.api.get_json::<BlockResponse>("/v1/blocks/0").await;
    drop(readers);
    let reopening = async {
        while node.api.build_get("/v1/events").send().await.unwrap().status() != 200 {
            yield_to_requests().await;
        }
    };
    tokio::time::timeout(FRAME_TIMEOUT, reopening).await.unwrap();
}

#[tokio::test]
async fn interleaves_blocks_with_the_events_of_one_account() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (indexer, api) = crate::marketplace::start_index(&fixture, &node).await;
    let path = "/v1/events?after=0&account=2&topics=balance,block,transaction";
    let mut reader = EventReader::open(api.build_get(path)).await;
    for (sender, amount) in [(2, 5), (0, 6), (2, 7)] {
        node.commit_transactions(&[fixture.sign_transfer(sender, 9, amount)]);
    }
    indexer.wake_threads();
    let expected = "1-1 1-1073741824 1-2147483648 2-1 3-1 3-1073741824 3-2147483648";
    assert_eq!(reader.read_ids(7).await.join(" "), expected);
}
