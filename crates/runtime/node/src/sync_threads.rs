//! Runs synchronization on threads of its own, so that no disk access or signature check of it delays
//! a vote.

use std::thread::{self, JoinHandle, sleep};

use anyhow::{Result, anyhow};
use dervanta_chain::priority::{CLIENT_NICE_INCREMENT, lower_thread_priority};
use dervanta_http_client::fetch_newest_checkpoint;
use dervanta_node_core::{GapFiller, PeerMessage, Scrubber, SyncDriver};
use dervanta_types::Checkpoint;
use parking_lot::Mutex;

use crate::host::ThreadHost;
use crate::mailbox::Event;

impl ThreadHost {
    /// Runs until a write fails or the chain contradicts a checkpoint. `target` receives the
    /// trusted checkpoint above the tip, for the thread that reads history stores.
    pub fn run_sync(
        &self,
        mut driver: SyncDriver,
        checkpoint_urls: &[String],
        target: &Mutex<Option<Checkpoint>>,
    ) -> Result<()> {
        let mut request: Option<JoinHandle<Result<Checkpoint>>> = None;
        loop {
            if let Some(thread) = request.take_if(|thread| thread.is_finished()) {
                let result = thread.join().unwrap_or_else(|_| Err(anyhow!("the request panicked")));
                driver.handle_checkpoint(result)?;
            }
            let deadline = self.convert_deadline(Some(driver.poll_service()?));
            *target.lock() = driver.find_target();
            if std::mem::take(&mut *self.is_checkpoint_requested.lock()) {
                match self.start_checkpoint_request(checkpoint_urls.to_vec()) {
                    Ok(thread) => request = Some(thread),
                    Err(error) => driver.handle_checkpoint(Err(error))?,
                }
            }
            for event in self.sync_inbox.wait_for_events(deadline) {
                if let Event::Frame { peer, priority, bytes } = event
                    && let Ok(message) = PeerMessage::decode(&bytes, priority)
                {
                    driver.handle_message(peer, message)?;
                }
            }
        }
    }

    pub fn run_scrubber(&self, mut scrubber: Scrubber) -> Result<()> {
        loop {
            sleep(scrubber.run_step(&self.chain.stored)?);
        }
    }

    pub fn run_gap_filler(&self, mut gap_filler: GapFiller) -> Result<()> {
        lower_thread_priority(CLIENT_NICE_INCREMENT);
        let origin = std::time::Instant::now();
        loop {
            sleep(gap_filler.run_step(&self.chain.stored, origin.elapsed())?);
        }
    }

    fn start_checkpoint_request(
        &self,
        urls: Vec<String>,
    ) -> Result<JoinHandle<Result<Checkpoint>>> {
        let head = &self.chain.head;
        let (genesis, now_ms) =
            (head.get_genesis().header.clone(), head.get_clock().get_unix_time_ms());
        Ok(thread::Builder::new().name("checkpoint".into()).spawn(move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(runtime.block_on(fetch_newest_checkpoint(&urls, &genesis, now_ms))?)
        })?)
    }
}
