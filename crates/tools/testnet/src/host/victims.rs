//! Tells a host which of its nodes are paused for their roles.
//!
//! The first host chooses for all, so that their victims together keep the limit. The others read
//! its schedule, in which each choice appears before it takes effect.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result};
use dervanta_client::NodeClient;
use dervanta_plan::{VictimSchedule, VictimSelector};
use dervanta_types::clock::get_unix_time_ms;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::nodes::Host;

const ROLES_POLL_INTERVAL: Duration = Duration::from_millis(100);
const SCHEDULE_POLL_INTERVAL: Duration = Duration::from_millis(400);
const VICTIMS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SCHEDULE_BYTES: u64 = 1 << 20;

/// The schedule, and the tasks that keep it current.
#[derive(Default)]
pub(super) struct VictimFeed {
    schedule: watch::Sender<VictimSchedule>,
    tasks: JoinSet<()>,
    /// The last result of [`Self::wait_for_change`].
    local_victims: BTreeSet<usize>,
}

impl VictimFeed {
    /// Discards the schedule, and follows `selector` from now on.
    pub async fn restart(&mut self, host: &Host, selector: Option<VictimSelector>) -> Result<()> {
        std::mem::take(self).tasks.shutdown().await;
        let Some(selector) = selector else { return Ok(()) };
        let configuration = &host.configuration;
        let (address, listen_address) = configuration.get_schedule_addresses()?;
        if !host.indices.contains(&0) {
            self.tasks.spawn(follow_schedule(address, self.schedule.clone()));
            return Ok(());
        }
        let listener = TcpListener::bind(listen_address).await;
        let listener = listener.with_context(|| format!("cannot listen on {listen_address}"))?;
        let urls =
            (0..configuration.get_node_count()).map(|index| configuration.get_api_url(index));
        let clients = NodeClient::create_clients(&Vec::from_iter(urls));
        self.tasks.spawn(choose_victims(selector, clients, self.schedule.clone()));
        self.tasks.spawn(serve_schedule(listener, self.schedule.subscribe()));
        Ok(())
    }

    /// Returns whether the feed runs, and has not received a choice.
    pub fn lacks_schedule(&self) -> bool {
        !self.tasks.is_empty() && *self.schedule.borrow() == VictimSchedule::default()
    }

    /// Returns the victims among `indices`, once they change. It can be cancelled at any time.
    pub async fn wait_for_change(&mut self, indices: RangeInclusive<usize>) -> BTreeSet<usize> {
        loop {
            let mut victims = self.schedule.borrow().get_victims(get_unix_time_ms());
            victims.retain(|index| indices.contains(index));
            if victims != self.local_victims {
                self.local_victims.clone_from(&victims);
                return victims;
            }
            sleep(if self.tasks.is_empty() { Duration::MAX } else { VICTIMS_POLL_INTERVAL }).await;
        }
    }
}

async fn choose_victims(
    mut selector: VictimSelector,
    clients: Vec<NodeClient>,
    schedule: watch::Sender<VictimSchedule>,
) {
    loop {
        selector.poll_roles(&clients, get_unix_time_ms()).await;
        schedule.send_replace(selector.get_schedule().clone());
        sleep(ROLES_POLL_INTERVAL).await;
    }
}

/// Writes the schedule as JSON to each connection, and reads nothing.
async fn serve_schedule(listener: TcpListener, schedule: watch::Receiver<VictimSchedule>) {
    loop {
        let Ok((mut stream, _)) = listener.accept().await else {
            sleep(ROLES_POLL_INTERVAL).await;
            continue;
        };
        let json = serde_json::json!(*schedule.borrow()).to_string();
        tokio::spawn(
            async move { timeout(TRANSFER_TIMEOUT, stream.write_all(json.as_bytes())).await },
        );
    }
}

/// Reads overlap, so that a lost packet delays no choice.
async fn follow_schedule(address: String, schedule: watch::Sender<VictimSchedule>) {
    loop {
        let (address, schedule) = (address.clone(), schedule.clone());
        tokio::spawn(timeout(TRANSFER_TIMEOUT, async move {
            let mut json = Vec::new();
            TcpStream::connect(address)
                .await?
                .take(MAX_SCHEDULE_BYTES)
                .read_to_end(&mut json)
                .await?;
            let received: VictimSchedule = serde_json::from_slice(&json)?;
            schedule.send_modify(|schedule| schedule.replace_if_newer(received));
            anyhow::Ok(())
        }));
        sleep(SCHEDULE_POLL_INTERVAL).await;
    }
}
