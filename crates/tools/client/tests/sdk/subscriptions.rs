//! Subscriptions that are cancelled, or cannot continue.

use std::time::Duration;

use dervanta_client::{Client, EventFilter};
use dervanta_types::*;
use futures::FutureExt;
use tokio::time::{sleep, timeout};

use crate::later_names::{connect_constant_node, create_entry};
use crate::load_balancer::start_proxy;
use crate::mock::*;
use crate::rotation::extract_trust_error;

const TEST_TIMEOUT: Duration = Duration::from_secs(60);
const START_ID: Option<EventId> = Some(EventId { height: Height(0), index: u32::MAX });

#[tokio::test]
async fn delivers_each_event_once_although_every_waiting_call_is_cancelled() {
    let first_index = EventTopic::Transaction.get_first_index();
    let ids = [0, 1, 2].map(|index| EventId { height: Height(1), index: first_index + index });
    let messages = ids.map(|id| format!("id: {id}\ndata: {}\n\n", create_entry("transfer")));
    let client = connect_constant_node(messages.concat()).await;
    let filter =
        EventFilter { topics: vec![EventTopic::Transaction], accounts: vec![AccountId(1)] };
    let mut events = client.subscribe_events(filter, START_ID).await.unwrap();
    let mut received_ids = Vec::new();
    let receive_events = async {
        while received_ids.len() < ids.len() {
            received_ids
                .extend(events.receive_event().now_or_never().map(|event| event.unwrap().id));
            sleep(Duration::from_millis(1)).await;
            assert_eq!(Some(events.get_last_id()), received_ids.last().copied().or(START_ID));
        }
    };
    timeout(TEST_TIMEOUT, receive_events).await.unwrap();
    assert_eq!(received_ids, ids);
}

#[tokio::test]
async fn fails_once_the_root_of_trust_has_expired() {
    let max_age = Duration::from_millis(create_chain(5000).lock().genesis.get_max_key_age_ms());
    // The client must connect before the keys expire, which takes longer on a busy machine.
    let mut remaining_time = Duration::from_millis(500);
    let (chain, client) = loop {
        let chain = create_old_chain(max_age - remaining_time);
        match Client::connect(create_config(&chain, &[Fault::Honest]).await).await {
            Ok(client) => break (chain, client),
            Err(error) => assert!(remaining_time < TEST_TIMEOUT, "{error}"),
        }
        remaining_time *= 2;
    };
    sleep(remaining_time + Duration::from_millis(10)).await;
    let answer = (200, format!("id: {}\n\n", EventId::create_end(Height(99))));
    let url = start_proxy(&chain, move |path| path.contains("/events").then(|| answer.clone()));
    let client = client.with_endpoints(vec![url.await]).unwrap();
    let mut events = client.subscribe_events(EventFilter::default(), START_ID).await.unwrap();
    let result = timeout(TEST_TIMEOUT, events.receive_event()).await.unwrap();
    assert!(matches!(extract_trust_error(result), TrustError::Expired(_)));
}
