//! A subscriber that changes node after a crash, read by an independent parser.

use std::time::Duration;

use dervanta_client::create_http_client_builder;
use dervanta_types::*;
use eventsource_stream::{Event, Eventsource};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use reqwest::Response;

use crate::support::*;

const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the events of `response` until its connection ends.
pub fn parse_events(response: Response) -> BoxStream<'static, Event> {
    let chunks = stream::try_unfold(response, |mut response| async {
        Ok::<_, reqwest::Error>(response.chunk().await?.map(|chunk| (chunk, response)))
    });
    chunks.eventsource().into_stream().scan((), |(), event| async { event.ok() }).boxed()
}

/// Appends the next events to `events`, up to the first that satisfies `is_last`.
pub async fn read_events_until(
    stream: &mut BoxStream<'static, Event>,
    events: &mut Vec<Event>,
    is_last: impl Fn(&Event) -> bool,
) {
    let reading = async {
        while !events.last().is_some_and(&is_last) {
            events.push(stream.next().await.expect("the stream ended"));
        }
    };
    tokio::time::timeout(EVENT_TIMEOUT, reading).await.expect("the event did not arrive");
}

pub fn create_draw(ticket_cap: u32, prizes: Vec<Prize>) -> Operation {
    let (name, ticket_price, close_time_ms) = ("draw".into(), Amount(1), u64::MAX);
    let terms = DrawTerms { name, ticket_price, ticket_cap, close_time_ms, prizes };
    Operation::CreateDraw(Box::new(terms))
}

async fn open_events(
    network: &TestNetwork,
    index: usize,
    last_id: &str,
) -> BoxStream<'static, Event> {
    let url = format!("{}/v1/events", network.devnet.get_manifest().nodes[index].api_url);
    let request = create_http_client_builder().build().unwrap().get(url);
    let response = request.header("Last-Event-ID", last_id).send().await.unwrap();
    parse_events(response.error_for_status().unwrap())
}

fn list_fields(events: &[Event]) -> Vec<[&str; 3]> {
    events.iter().map(|event| [&*event.id, &*event.event, &*event.data]).collect()
}

#[tokio::test]
async fn resumes_on_another_node_after_a_kill_and_replays_after_the_restart() {
    let mut network = TestNetwork::start(|options| options.snapshot_interval = Some(4)).await;
    let entry_node = network.get_genesis_node(2);
    let (mut stream, mut events) = (open_events(&network, 0, "0-0").await, Vec::new());
    let operation = create_draw(3, vec![Prize::Coins(Amount(5))]);
    network.execute_operation(&entry_node, operation).await;
    read_events_until(&mut stream, &mut events, |event| event.event == "draw").await;
    network.devnet.kill_node(0);
    events.extend(stream.collect::<Vec<_>>().await);

    // The draw closes and settles while the subscriber has no connection.
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 3 };
    network.execute_operation(&entry_node, purchase).await;
    network.transfer_coin(&entry_node).await;
    let mut stream = open_events(&network, 3, &events.last().unwrap().id).await;
    read_events_until(&mut stream, &mut events, |event| event.data.contains("settled")).await;

    let ids: Vec<EventId> = events.iter().map(|event| event.id.parse().unwrap()).collect();
    assert_eq!(ids[0].to_string(), "1-0");
    for pair in ids.windows(2) {
        let next_beacon = EventId::create_end(pair[0].height).get_next();
        let is_next_height = pair[0].index > 0 && pair[1] == next_beacon;
        assert!(pair[1] == pair[0].get_next() || is_next_height, "{pair:?}");
    }
    let draw_events: Vec<DrawEvent> = (events.iter().filter(|event| event.event == "draw"))
        .map(|event| serde_json::from_str(&event.data).unwrap())
        .collect();
    let statuses: Vec<_> = draw_events.iter().map(|event| event.status.get_name()).collect();
    assert_eq!(statuses, ["open", "closed", "settled"]);
    assert_eq!(draw_events[2].winners.as_ref().unwrap()[0].account, AccountId(0));

    network.devnet.restart_node(0).unwrap();
    network.devnet.wait_until_ready([0], EVENT_TIMEOUT).await.unwrap();
    let (mut stream, mut replayed_events) = (open_events(&network, 0, "0-0").await, Vec::new());
    let last_id = &events.last().unwrap().id;
    read_events_until(&mut stream, &mut replayed_events, |event| event.id == *last_id).await;
    assert_eq!(list_fields(&replayed_events), list_fields(&events));
}
