//! The `events` command.

use anyhow::Result;
use dervanta_client::{Event, EventFilter};
use dervanta_types::{EventId, EventTopic, Height};
use serde_json::json;

use crate::address::AccountArgument;
use crate::options::GlobalOptions;
use crate::output::{format_json, print_line};

#[derive(clap::Args)]
pub struct EventArguments {
    /// Topics, separated by commas; the default is beacon,block,draw, or with --account draw,transaction,balance;
    /// accounts also have holding and play
    #[arg(long, value_delimiter = ',')]
    topics: Vec<EventTopic>,
    /// Print only the events of these accounts, separated by commas
    #[arg(long = "account", value_name = "ACCOUNT", value_delimiter = ',')]
    accounts: Vec<AccountArgument>,
    /// Start after this height; the default is the newest final height
    #[arg(long, value_name = "HEIGHT")]
    after: Option<Height>,
    /// Resume after the event with this ID
    #[arg(long, value_name = "ID", conflicts_with = "after")]
    last_event_id: Option<EventId>,
    /// Exit after this many events
    #[arg(long)]
    count: Option<u64>,
}

impl EventArguments {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self { topics, accounts, after, last_event_id, count } = self;
        let accounts = options.resolve_accounts(&accounts)?;
        let (client, last_id) =
            (options.connect_client().await?, last_event_id.or(after.map(EventId::create_end)));
        let mut events = client.subscribe_events(EventFilter { topics, accounts }, last_id).await?;
        for _ in 0..count.unwrap_or(u64::MAX) {
            let Event { id, data } = events.receive_event().await?;
            let topic = id.get_topic();
            let line = json!({
                "id": id.to_string(),
                "topic": topic.get_name(),
                "verified": topic == EventTopic::Beacon,
                "data": data,
            });
            print_line(format_json(&line))?;
        }
        Ok(())
    }
}
