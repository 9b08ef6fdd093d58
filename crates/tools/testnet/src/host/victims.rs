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
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::nodes::Host;

const ROLES_POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const VICTIMS_POLL_INTERVAL: Duration = Duration::from_millis(10);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(15);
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
        if *schedule.borrow() != *selector.get_schedule() {
            schedule.send_replace(selector.get_schedule().clone());
        }
        sleep(ROLES_POLL_INTERVAL).await;
    }
}

/// Writes the schedule to each connection as a line of JSON, at each change and at least once in
/// [`REPEAT_INTERVAL`]. It reads nothing.
async fn serve_schedule(listener: TcpListener, schedule: watch::Receiver<VictimSchedule>) {
    let mut writers = JoinSet::new();
    loop {
        while writers.try_join_next().is_some() {}
        match listener.accept().await {
            Ok((stream, _)) => _ = writers.spawn(write_schedules(stream, schedule.clone())),
            Err(_) => sleep(RETRY_INTERVAL).await,
        }
    }
}

async fn write_schedules(
    mut stream: TcpStream,
    mut schedule: watch::Receiver<VictimSchedule>,
) -> Result<()> {
    stream.set_nodelay(true)?;
    loop {
        let line = format!("{}\n", serde_json::json!(*schedule.borrow_and_update()));
        timeout(TRANSFER_TIMEOUT, stream.write_all(line.as_bytes())).await??;
        timeout(REPEAT_INTERVAL, schedule.changed()).await.unwrap_or(Ok(()))?;
    }
}

/// Keeps one connection, because a first host whose nodes take all its CPU time accepts few.
async fn follow_schedule(address: String, schedule: watch::Sender<VictimSchedule>) {
    loop {
        _ = read_schedules(&address, &schedule).await;
        sleep(RETRY_INTERVAL).await;
    }
}

/// Returns at the end of the connection.
async fn read_schedules(address: &str, schedule: &watch::Sender<VictimSchedule>) -> Result<()> {
    let mut reader = BufReader::new(timeout(TRANSFER_TIMEOUT, TcpStream::connect(address)).await??);
    loop {
        let (mut line, mut line_reader) = (String::new(), (&mut reader).take(MAX_SCHEDULE_BYTES));
        timeout(TRANSFER_TIMEOUT, line_reader.read_line(&mut line)).await??;
        let received: VictimSchedule = serde_json::from_str(&line)?;
        schedule.send_modify(|schedule| schedule.replace_if_newer(received));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn follower_gets_each_choice_over_one_connection() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let (source, copy) = (watch::Sender::default(), watch::Sender::default());
        let mut tasks = JoinSet::new();
        tasks.spawn(follow_schedule(listener.local_addr()?.to_string(), copy.clone()));
        let writer = write_schedules(listener.accept().await?.0, source.subscribe());
        tasks.spawn(async { _ = writer.await });
        for index in 1..4 {
            source.send_replace(serde_json::from_value(serde_json::json!([[index, [index]]]))?);
            let mut receiver = copy.subscribe();
            let has_choice = |schedule: &VictimSchedule| schedule.get_victims(9).contains(&index);
            timeout(Duration::from_secs(60), receiver.wait_for(has_choice)).await??;
        }
        Ok(())
    }
}
