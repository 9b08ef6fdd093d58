//! The loops that feed the components of the node core. Each runs until the process ends or a write fails.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_chain::priority::{KEY_SETUP_NICE_INCREMENT, lower_thread_priority};
use dervanta_node_core::{
    ConsensusDriver, ConsensusInput, KeySetupWorker, LaneDriver, PeerMessage, Publication,
    SafetyLogCommand, SafetyLogWriter,
};
use rustix::time::{ClockId, clock_gettime};

use crate::host::ThreadHost;
use crate::mailbox::{Event, MAX_WAIT};
use crate::stages::StageTimer;

impl ThreadHost {
    /// Runs `run` on a new thread. Its error stops the node.
    pub fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        run: impl FnOnce(&Self) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let host = self.clone();
        std::thread::Builder::new().name(name.into()).spawn(move || {
            if let Err(error) = run(&host) {
                host.mailbox.post_event(Event::Failure(error));
            }
        })?;
        Ok(())
    }

    /// Runs the replica until another thread fails.
    pub fn run_consensus(&self, mut driver: ConsensusDriver) -> Result<()> {
        let (metrics, mut stage_timer) = (&self.peers.metrics, StageTimer::default());
        loop {
            let deadline = driver.poll_replica(|replica, now, actions| {
                stage_timer.observe_poll(now.unix_ms, &replica.get_status(), actions, metrics);
            });
            for (peer, size_bytes) in driver.take_discarded_bytes() {
                self.peers.record_discard(peer, size_bytes);
            }
            let replica = driver.get_replica();
            metrics.height.set(replica.get_height().0 as i64);
            metrics.view.set(replica.get_view().0.into());
            self.mailbox.set_awaiting_batches(replica.is_awaiting_batches());
            for event in self.mailbox.wait_for_events(self.convert_deadline(deadline)) {
                match event {
                    Event::Input(input) => driver.handle_input(input),
                    Event::Frame { peer, priority, bytes } => {
                        let Some(message) = self.peers.decode_frame(peer, priority, &bytes) else {
                            continue;
                        };
                        if driver.concerns_sync(&message) {
                            self.sync_inbox.post_frame(peer, priority, bytes);
                        }
                        driver.handle_message(peer, message);
                    }
                    Event::Failure(error) => return Err(error),
                }
            }
        }
    }

    /// It is a task of the peers' runtime, so relaying a batch wakes no other thread.
    pub async fn run_data_path(self: Arc<Self>, mut driver: LaneDriver) {
        loop {
            let deadline = self.convert_deadline(driver.poll_data_path());
            self.mailbox.flush_lane_events();
            for delay in driver.get_batch_delays() {
                self.peers.metrics.admission_to_batch.observe(delay.as_secs_f64());
            }
            for event in self.lanes.receive_events(deadline).await {
                match event {
                    Event::Input(input) => driver.handle_input(input),
                    Event::Frame { peer, priority, bytes } => {
                        let message = self.peers.decode_frame(peer, priority, &bytes);
                        if let Some(PeerMessage::Lane(message)) = message {
                            driver.handle_input(dervanta_lanes::Input::Message(peer, message));
                        }
                    }
                    Event::Failure(_) => {}
                }
            }
        }
    }

    pub fn run_safety_log(
        &self,
        mut writer: SafetyLogWriter,
        commands: Receiver<SafetyLogCommand>,
    ) -> Result<()> {
        for command in commands {
            if let Some(report) = writer.run_command(&command)? {
                self.mailbox.post_input(ConsensusInput::Persisted(report));
            }
        }
        Ok(())
    }

    pub fn run_publisher(&self, publications: Receiver<Publication>) -> Result<()> {
        for publication in publications {
            publication.store_and_serve(&self.chain.head)?;
            self.mailbox.post_input(ConsensusInput::Published);
        }
        Ok(())
    }

    pub fn run_key_setup(&self, mut worker: KeySetupWorker) -> Result<()> {
        lower_thread_priority(KEY_SETUP_NICE_INCREMENT);
        let (metrics, mut timeout) = (&self.peers.metrics, Duration::ZERO);
        loop {
            self.key_setup.wait_for_inputs(timeout).for_each(|input| worker.handle_input(input));
            let (start_time, start_count) = (read_thread_cpu_time(), worker.get_dkg_count());
            timeout = worker.run_step(|peers| self.key_setup.set_awaited_peers(peers));
            metrics.dkg_cpu_seconds.inc_by((read_thread_cpu_time() - start_time).as_secs_f64());
            metrics.dkgs.inc_by(worker.get_dkg_count() - start_count);
        }
    }

    /// Converts a time of the node's monotonic clock.
    pub fn convert_deadline(&self, deadline: Option<Duration>) -> Instant {
        let now = self.chain.head.get_clock().get_monotonic_time();
        Instant::now() + deadline.map_or(MAX_WAIT, |deadline| deadline.saturating_sub(now))
    }
}

fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
