//! A subscription to events, which resumes at another node after a failure.

mod stream;

use std::panic::resume_unwind;
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::*;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};

use self::stream::EventStream;
use crate::read::is_transient;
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
    reader: Arc<EventReader>,
    last_id: EventId,
    connection: Option<Connection>,
    /// At most one read, which outlives a cancelled call. A stored future would instead be suspended
    /// with the client's locks that it holds.
    pending_read: JoinSet<Result<(Connection, Message), ClientError>>,
}

struct EventReader {
    client: Client,
    filter: EventFilter,
}

/// A position, with its event if it has one.
type Message = (EventId, Option<EventData>);

enum ReadFailure {
    /// Another node may succeed.
    Node(NodeError),
    Permanent(ClientError),
}

impl From<NodeError> for ReadFailure {
    fn from(error: NodeError) -> Self {
        Self::Node(error)
    }
}

impl From<ClientError> for ReadFailure {
    /// Classifies the failure of a read that verifies a message.
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Exhausted { .. } if !is_transient(&error) => Self::Permanent(error),
            _ => Self::Node(NodeError::InvalidResponse(error.to_string())),
        }
    }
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
        let reader = Arc::new(EventReader { client: self.clone(), filter });
        Ok(EventSubscription { reader, last_id, connection: None, pending_read: JoinSet::new() })
    }
}

impl EventSubscription {
    /// Returns the position from which a new subscription would continue this one. It also advances
    /// over heights without events.
    pub fn get_last_id(&self) -> EventId {
        self.last_id
    }

    /// Waits for the next event. It outlasts any outage, and fails only if every node refuses the
    /// subscription permanently, the root of trust has expired, or the local clock is behind. No event
    /// is lost if the call fails, and the next call continues a cancelled one.
    pub async fn receive_event(&mut self) -> Result<Event, ClientError> {
        loop {
            if self.pending_read.is_empty() {
                let read =
                    self.reader.clone().receive_message(self.connection.take(), self.last_id);
                self.pending_read.spawn(read);
            }
            let result = match self.pending_read.join_next().await.expect("a read is pending") {
                Ok(result) => result,
                Err(error) if error.is_panic() => resume_unwind(error.into_panic()),
                // The runtime of an earlier call has stopped.
                Err(_) => continue,
            };
            let (connection, (id, data)) = result?;
            (self.connection, self.last_id) = (Some(connection), id);
            if let Some(data) = data {
                return Ok(Event { id, data });
            }
        }
    }
}

impl EventReader {
    /// Returns the message after `last_id`, and the connection that has delivered it.
    async fn receive_message(
        self: Arc<Self>,
        mut open_connection: Option<Connection>,
        last_id: EventId,
    ) -> Result<(Connection, Message), ClientError> {
        loop {
            let mut connection = match open_connection.take() {
                Some(connection) => connection,
                None => self.open_connection(last_id).await?,
            };
            match self.read_message(&mut connection, last_id).await {
                Ok(message) => return Ok((connection, message)),
                Err(ReadFailure::Permanent(error)) => return Err(error),
                Err(ReadFailure::Node(error)) => {
                    self.client.endpoints.record_node_failure(&connection.node, &error);
                }
            }
            sleep(RECONNECTION_DELAY).await;
        }
    }

    async fn open_connection(&self, last_id: EventId) -> Result<Connection, ClientError> {
        let (endpoints, path) = (&self.client.endpoints, &self.filter.format_path(last_id));
        let open_stream =
            |node| async move { Ok((node, NodeClient::open_stream(node, path).await?)) };
        let (node, response) = endpoints.open_stream(open_stream).await?;
        Ok(Connection {
            node: node.clone(),
            stream: EventStream::new(response),
            target: self.compute_target(last_id),
        })
    }

    /// A node that is cut off or slow keeps its stream open, so it must serve half the chain's rate.
    fn compute_target(&self, last_id: EventId) -> (Height, Instant) {
        let parameters = &self.client.get_genesis().parameters;
        let period_ms = parameters.get_max_tip_age_ms();
        let height_count = (period_ms / parameters.round_interval_ms.max(1) / 2).max(1);
        (
            Height(last_id.height.0.saturating_add(height_count)),
            Instant::now() + Duration::from_millis(period_ms),
        )
    }

    async fn read_message(
        &self,
        connection: &mut Connection,
        last_id: EventId,
    ) -> Result<Message, ReadFailure> {
        let (target_height, deadline) = connection.target;
        let (id, data) =
            timeout_at(deadline, connection.stream.read_message()).await.map_err(|_| {
                NodeError::Transport(format!(
                    "the event stream did not reach height {target_height} in time"
                ))
            })??;
        if id <= last_id || data.is_some() && !self.filter.get_topics().contains(&id.get_topic()) {
            return Err(NodeError::InvalidResponse(format!("event {id} was not requested")).into());
        }
        self.check_position(id).await?;
        let data = match data {
            Some(EventData::Beacon(_)) => {
                let beacon = self.client.get_beacon(id.height).await?;
                Some(EventData::Beacon((*beacon).clone().into()))
            }
            data => data,
        };
        if id.height >= target_height {
            connection.target = self.compute_target(id);
        }
        Ok((id, data))
    }

    /// A position in the future would hide the events of correct nodes too. A true one is at most a
    /// block and a beacon ahead of the certified state.
    async fn check_position(&self, id: EventId) -> Result<(), ReadFailure> {
        let is_reached = || id.height <= self.client.get_highest_height().get_next().get_next();
        if !is_reached()
            && let Err(error) = self.client.allow_staleness().get_state().await
            // A concurrent read may have succeeded.
            && !is_reached()
        {
            return Err(error.into());
        }
        is_reached().then_some(()).ok_or_else(|| {
            NodeError::InvalidResponse(format!("event {id} is ahead of the certified state")).into()
        })
    }
}
