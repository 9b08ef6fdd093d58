//! A subscription to events, which resumes at another node after a failure.

mod stream;

use std::time::Duration;

use dervanta_types::*;
use tokio::time::{Instant, sleep, timeout_at};

use self::stream::EventStream;
use crate::{Client, ClientError, NodeClient, NodeError};

/// Delay before a failed connection is replaced.
const RECONNECTION_DELAY: Duration = Duration::from_millis(100);

/// Selects the events of a subscription.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct EventFilter {
    /// The topics. Empty means [`EventTopic::OF_CHAIN`], or with accounts [`EventTopic::OF_ACCOUNTS`].
    pub topics: Vec<EventTopic>,
    /// At most 256 accounts, to which draws, transactions and balances are restricted. Any account
    /// requires a node with an index.
    pub accounts: Vec<AccountId>,
}

impl EventFilter {
    fn get_topics(&self) -> &[EventTopic] {
        match (&self.topics[..], &self.accounts[..]) {
            ([], []) => &EventTopic::OF_CHAIN,
            ([], _) => &EventTopic::OF_ACCOUNTS,
            (topics, _) => topics,
        }
    }

    fn format_path(&self, last_id: EventId) -> String {
        let topics =
            Vec::from_iter(self.get_topics().iter().map(|topic| topic.get_name())).join(",");
        let accounts = Vec::from_iter(self.accounts.iter().map(AccountId::to_string)).join(",");
        let parameter = if accounts.is_empty() { "" } else { "&account=" };
        format!("/v1/events?last_event_id={last_id}&topics={topics}{parameter}{accounts}")
    }
}

/// An event. A beacon is verified; a faulty node can omit any event and invent the others.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Event {
    /// Its position. Store it to resume after a restart.
    pub id: EventId,
    /// Its content.
    pub data: EventData,
}

/// The events after a position, in order and without duplicates.
pub struct EventSubscription {
    client: Client,
    filter: EventFilter,
    last_id: EventId,
    connection: Option<Connection>,
}

struct Connection {
    node: NodeClient,
    stream: EventStream,
    /// The connection is replaced unless it reaches this height by this time.
    target: (Height, Instant),
}

impl Client {
    /// Subscribes to the events after `last_id`, or after the current height.
    pub async fn subscribe_events(
        &self,
        filter: EventFilter,
        last_id: Option<EventId>,
    ) -> Result<EventSubscription, ClientError> {
        let last_id = match last_id {
            Some(id) => id,
            None => EventId::create_end(self.get_state().await?.height),
        };
        Ok(EventSubscription { client: self.clone(), filter, last_id, connection: None })
    }
}

impl EventSubscription {
    /// Returns the position from which a new subscription would continue this one. It also advances
    /// over heights without events.
    pub fn get_last_id(&self) -> EventId {
        self.last_id
    }

    /// Waits for the next event. It outlasts any outage, and fails only if every node refuses the
    /// subscription permanently. No event is lost if the call fails or is cancelled.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.open_connection().await?,
            };
            match self.read_event(&mut connection).await {
                Ok(event) => {
                    self.connection = Some(connection);
                    return Ok(event);
                }
                Err(error) => self.client.endpoints.record_node_failure(&connection.node, &error),
            }
            sleep(RECONNECTION_DELAY).await;
        }
    }

    async fn open_connection(&self) -> Result<Connection, ClientError> {
        let (endpoints, path) = (&self.client.endpoints, &self.filter.format_path(self.last_id));
        let open_stream =
            |node| async move { Ok((node, NodeClient::open_stream(node, path).await?)) };
        let (node, response) = endpoints.open_stream(open_stream).await?;
        Ok(Connection {
            node: node.clone(),
            stream: EventStream::new(response),
            target: self.compute_target(),
        })
    }

    /// A node that is cut off or slow keeps its stream open, so it must serve half the chain's rate.
    fn compute_target(&self) -> (Height, Instant) {
        let parameters = &self.client.get_genesis().parameters;
        let period_ms = parameters.get_max_tip_age_ms();
        let height_count = (period_ms / parameters.round_interval_ms.max(1) / 2).max(1);
        (
            Height(self.last_id.height.0.saturating_add(height_count)),
            Instant::now() + Duration::from_millis(period_ms),
        )
    }

    async fn read_event(&mut self, connection: &mut Connection) -> Result<Event, NodeError> {
        loop {
            let (target_height, deadline) = connection.target;
            let (id, data) =
                timeout_at(deadline, connection.stream.read_message()).await.map_err(|_| {
                    NodeError::Transport(format!(
                        "the event stream did not reach height {target_height} in time"
                    ))
                })??;
            if id <= self.last_id
                || data.is_some() && !self.filter.get_topics().contains(&id.get_topic())
            {
                return Err(NodeError::InvalidResponse(format!("event {id} was not requested")));
            }
            self.check_position(id).await?;
            let data = match data {
                Some(EventData::Beacon(_)) => {
                    let beacon = self.client.get_beacon(id.height).await;
                    let beacon =
                        beacon.map_err(|error| NodeError::InvalidResponse(error.to_string()))?;
                    Some(EventData::Beacon((*beacon).clone().into()))
                }
                data => data,
            };
            self.last_id = id;
            if id.height >= target_height {
                connection.target = self.compute_target();
            }
            if let Some(data) = data {
                return Ok(Event { id, data });
            }
        }
    }

    /// A position in the future would hide the events of correct nodes too. A true one is at most a
    /// block and a beacon ahead of the certified state.
    async fn check_position(&self, id: EventId) -> Result<(), NodeError> {
        let is_reached = || id.height <= self.client.get_highest_height().get_next().get_next();
        if !is_reached() {
            _ = self.client.allow_staleness().get_state().await;
        }
        is_reached().then_some(()).ok_or_else(|| {
            NodeError::InvalidResponse(format!("event {id} is ahead of the certified state"))
        })
    }
}
