//! The thread of the behaviours that flood the first validators of the genesis with messages or dials.

use std::sync::Arc;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use dervanta_adversary::{Behaviour, Control, MessageFlood};
use dervanta_chain::genesis::Genesis;
use dervanta_network::{Config, Handler, Network, PeerId, Priority};
use dervanta_node::{NodeOptions, TrafficLimits};
use dervanta_types::ValidatorId;
use tracing::warn;

use crate::transport::create_transport_config;

/// As many as a height has collectors of shares and votes.
const TARGET_COUNT: usize = 16;
/// Time between two bursts of messages, and between two transports that each dial every target.
const STEP_INTERVAL: Duration = Duration::from_millis(20);
/// A thread that is further behind its rates omits the older messages.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(1);
const IDLE_INTERVAL: Duration = Duration::from_millis(200);
/// One transport in this many lives long enough for a handshake over any link, and earns the ban.
const LONG_DIAL_PERIOD: u32 = 250;
const LONG_DIAL_DURATION: Duration = Duration::from_secs(1);

struct DiscardingHandler;

impl Handler for DiscardingHandler {
    fn handle_message(&self, _: PeerId, _: Priority, _: Bytes) {}

    fn handle_link_change(&self, _: PeerId, _: bool) {}
}

/// Starts the thread, which reads the genesis only once a flood is enabled.
pub fn start_floods(
    control: Arc<Control>,
    flood: Arc<MessageFlood>,
    options: NodeOptions,
) -> Result<()> {
    thread::Builder::new().name("floods".into()).spawn(move || {
        loop {
            sleep(IDLE_INTERVAL);
            if is_any_enabled(&control, &flood)
                && let Err(error) = run_floods(&control, &flood, &options)
            {
                warn!(%error, "a flood has failed");
            }
        }
    })?;
    Ok(())
}

fn is_any_enabled(control: &Control, flood: &MessageFlood) -> bool {
    flood.is_enabled() || control.is_enabled(Behaviour::RedialFlood)
}

/// Runs until no flood is enabled.
fn run_floods(control: &Control, flood: &MessageFlood, options: &NodeOptions) -> Result<()> {
    let genesis = Genesis::open(&options.genesis)?;
    let limits = TrafficLimits::new(&genesis.header.parameters);
    let mut config = create_transport_config(options, &genesis)?;
    config.listen_address.set_port(0);
    config.peers = config.peers.into_iter().take(TARGET_COUNT).collect();
    let targets = Vec::from_iter(config.peers.keys().map(|id| ValidatorId(id.0)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (start_time, mut interval) = (Instant::now(), Duration::ZERO..Duration::ZERO);
    for index in (0..u32::MAX).take_while(|_| is_any_enabled(control, flood)) {
        let end = start_time.elapsed();
        interval = interval.end.max(end.saturating_sub(MAX_BACKLOG_DURATION))..end;
        flood.send_messages(&targets, limits, interval.clone());
        if control.trigger_action(Behaviour::RedialFlood) {
            let duration =
                if index % LONG_DIAL_PERIOD == 0 { LONG_DIAL_DURATION } else { STEP_INTERVAL };
            runtime.block_on(dial_peers(config.clone(), duration))?;
        } else {
            sleep(STEP_INTERVAL);
        }
    }
    Ok(())
}

/// Runs a new transport for `duration`, which sends each peer a malformed message.
async fn dial_peers(config: Config, duration: Duration) -> Result<()> {
    let peers = Vec::from_iter(config.peers.keys().copied());
    let network = Network::start(config, Arc::new(DiscardingHandler)).await?;
    network.send_within(&peers, Priority::Control, Bytes::new(), duration);
    tokio::time::sleep(duration).await;
    network.shutdown();
    Ok(())
}
