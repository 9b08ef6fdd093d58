//! The checks at the end of a run.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_client::{Client, ClientError, SendOutcome};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{AccountId, DrawId, ItemId};
use futures::{StreamExt, TryStreamExt, stream};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep};

use super::{History, Observation, Source, TransactionRecord};
use crate::replay::Table;

/// Maximum number of changed records of each table that are read with a proof. The comparison of
/// table roots covers the others.
pub const MAX_FINAL_READ_COUNT: usize = 3000;
/// High enough that unreachable nodes, each of which costs a timeout, delay the check little.
const MAX_CONCURRENT_READ_COUNT: usize = 512;
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Debug, Clone, Copy)]
enum Read {
    State,
    Account(AccountId),
    Item(ItemId),
    Draw(DrawId),
}

impl History {
    /// Compares verified reads of up to `read_count` records of each table with the replay, which
    /// must still be following blocks. The monitor must have stopped.
    ///
    /// Fails if a read or a block is unavailable for `timeout`. The history is then unchecked.
    pub async fn check_final_state(
        &self,
        client: &Client,
        read_count: usize,
        timeout: Duration,
    ) -> Result<()> {
        self.catch_up_replay(client, timeout).await?;
        stream::iter(self.select_reads(read_count))
            .map(|read| self.record_verified_read(client, read, timeout))
            .buffer_unordered(MAX_CONCURRENT_READ_COUNT)
            .try_collect::<()>()
            .await?;
        self.wait_for_height(client.get_highest_height(), timeout).await?;

        // The chain is live here, so a claimed block that does not appear is a violation.
        let claimed_height = self.lock_checker().get_claimed_height();
        let _ = tokio::time::timeout(timeout, self.wait_for_height(claimed_height, timeout)).await;

        let model = self.read_model();
        let mut checker = self.lock_checker();
        checker.check_end_of_history(&model);
        let unretained_count = checker.get_unretained_read_count();
        ensure!(unretained_count == 0, "{unretained_count} verified reads precede the undo log");
        Ok(())
    }

    /// Compares `records` with the replay. Unless `is_caught_up`, it omits receipts above the
    /// replayed height.
    pub fn check_transactions(&self, records: &[TransactionRecord], is_caught_up: bool) {
        let model = self.read_model();
        let mut checker = self.lock_checker();
        for record in records {
            let is_ahead = matches!(record.outcome, SendOutcome::Final { height, .. } if height > model.get_height());
            if is_caught_up || !is_ahead {
                checker.check_transaction(&model, record);
            }
        }
    }

    /// Reads the certified state, and waits until the replay has it and has compared its tables.
    pub async fn catch_up_replay(&self, client: &Client, timeout: Duration) -> Result<()> {
        self.record_verified_read(client, Read::State, timeout).await?;
        self.wait_for_height(client.get_highest_height(), timeout).await
    }

    fn select_reads(&self, count: usize) -> Vec<Read> {
        let model = self.read_model();
        let accounts =
            sample_changed_ids(&model.accounts, count).map(|id| Read::Account(AccountId(id)));
        let items = sample_changed_ids(&model.items, count).map(|id| Read::Item(ItemId(id.into())));
        let draws = sample_changed_ids(&model.draws, count).map(|id| Read::Draw(DrawId(id.into())));
        accounts.chain(items).chain(draws).collect()
    }

    async fn record_verified_read(
        &self,
        client: &Client,
        read: Read,
        timeout: Duration,
    ) -> Result<()> {
        let deadline = Instant::now() + timeout;
        loop {
            let (start_ms, min_height) = (get_unix_time_ms(), client.get_highest_height());
            match execute_read(client, read).await {
                Ok(observation) => {
                    self.record_answer(Source::Client, start_ms, min_height, observation);
                    return Ok(());
                }
                Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                Err(error) => {
                    return Err(error).context(format!("cannot read {read:?} within {timeout:?}"));
                }
            }
        }
    }
}

fn sample_changed_ids<R: Clone>(table: &Table<R>, count: usize) -> impl Iterator<Item = u32> {
    let indices = table.get_changed_indices().iter().map(|&index| index as u32);
    indices.sample(&mut rand::rng(), count).into_iter()
}

async fn execute_read(client: &Client, read: Read) -> Result<Observation, ClientError> {
    Ok(match read {
        Read::State => {
            let state = client.get_state().await?.value;
            Observation::State(*state.get_statement(), Box::new(*state.get_summary()))
        }
        Read::Account(id) => {
            let account = client.get_account(id).await?;
            Observation::Account(account.height, id, account.value)
        }
        Read::Item(id) => {
            let item = client.get_item(id).await?;
            Observation::Item(item.height, id, item.value)
        }
        Read::Draw(id) => {
            let draw = client.get_draw(id).await?;
            Observation::Draw(draw.height, id, draw.value)
        }
    })
}
