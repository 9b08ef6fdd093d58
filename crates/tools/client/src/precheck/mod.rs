//! Checks of a transaction and its signer against the verified state, before it can cost a fee.

mod admission;
mod simulation;

use std::collections::HashSet;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::admission::{check_admission, iter_admission_ids};
use self::simulation::{Records, iter_independent_operations, simulate_body};
use crate::{Client, ClientError, PredictedFailure, Quote};

const CONCURRENT_READ_COUNT: usize = 16;

impl Client {
    /// Reads the records that `body` names, and returns why the next block would fail it.
    ///
    /// A transaction that has executed can appear to fail, so this decides nothing about one that
    /// may have been sent.
    pub async fn predict_failure(
        &self,
        body: &TransactionBody,
    ) -> Result<Option<PredictedFailure>, ClientError> {
        let (records, quote) = self.read_records(body, true).await?;
        Ok(simulate_body(body, &quote, records).err())
    }

    /// Fails with the result of [`Self::predict_failure`], unless a lagging node caused it.
    pub async fn precheck_body(&self, body: &TransactionBody) -> Result<(), ClientError> {
        self.retry_lagging_read(|| async {
            let failure = self.predict_failure(body).await?;
            failure.map_or(Ok(()), |failure| Err(ClientError::WouldFail(failure)))
        })
        .await
    }

    /// Performs [`Self::precheck_body`] for a signed `transaction` that has never been sent, and also
    /// fails with [`ClientError::WouldBeRefused`] if nodes would not admit it.
    pub async fn precheck_transaction(&self, transaction: &Transaction) -> Result<(), ClientError> {
        self.precheck_first_send(transaction, true).await
    }

    /// Performs [`Self::precheck_transaction`], but predicts a failure only if `is_simulated`.
    pub(crate) async fn precheck_first_send(
        &self,
        transaction: &Transaction,
        is_simulated: bool,
    ) -> Result<(), ClientError> {
        self.retry_lagging_read(|| async {
            let (records, quote) = self.read_records(&transaction.body, is_simulated).await?;
            let admission = check_admission(&self.config.chain_id, transaction, &quote, &records);
            if is_simulated && let Err(failure) = simulate_body(&transaction.body, &quote, records)
            {
                return Err(ClientError::WouldFail(failure));
            }
            admission.map_err(ClientError::WouldBeRefused)
        })
        .await
    }

    /// Fails unless `public_key` is the current key of `account`.
    pub async fn check_account_key(
        &self,
        account: AccountId,
        public_key: Ed25519PublicKey,
    ) -> Result<(), ClientError> {
        self.retry_lagging_read(|| async {
            let record = self.get_account(account).await?.value;
            let (actual, expected) = (record.public_key, public_key);
            match record.key_change.unwrap_or_default().height {
                _ if actual == expected => Ok(()),
                Height(0) => Err(ClientError::WrongAccount { account, actual, expected }),
                height => Err(ClientError::KeyReplaced { account, height, actual, expected }),
            }
        })
        .await
    }

    /// Repeats `read` after [`Self::wait_for_current_state`] if a later block could remove its error.
    pub async fn retry_lagging_read<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        use ClientError::*;

        match read().await {
            Err(
                NotFound { .. }
                | WouldFail(_)
                | WouldBeRefused(_)
                | ForeignVersion { .. }
                | ChannelGap { .. }
                | WrongAccount { .. }
                | KeyReplaced { .. }
                | NoTicketResult(..)
                | DrawNotClosed(_, DrawStatus::Open),
            ) => {
                self.wait_for_current_state().await?;
                read().await
            }
            result => result,
        }
    }

    /// Waits until reads include every block that is final now. The caller may know of one through
    /// another client, and a lagging node would answer without it.
    ///
    /// A state qualifies if its successor's timestamp must be in the future. The local clock may be
    /// behind, so the wait takes at least `2D`; the chain may be paused, so it ends after `R + 4D`.
    pub async fn wait_for_current_state(&self) -> Result<(), ClientError> {
        let round_interval_ms = self.get_genesis().parameters.round_interval_ms;
        let min_timestamp_ms = get_unix_time_ms().saturating_sub(round_interval_ms);
        let deadline = Instant::now() + self.pacing.get_pending_timeout(0);
        loop {
            sleep(self.pacing.get_spread_delay()).await;
            let timestamp_ms = self.get_state().await?.value.get_statement().timestamp_ms;
            if timestamp_ms > min_timestamp_ms || Instant::now() >= deadline {
                return Ok(());
            }
        }
    }

    /// Reads the records that [`check_admission`] needs, and if `is_simulated` all that `body` names.
    async fn read_records(
        &self,
        body: &TransactionBody,
        is_simulated: bool,
    ) -> Result<(Records, Quote), ClientError> {
        body.check_form()?;
        let named_ids = (iter_independent_operations(body).filter(|_| is_simulated))
            .flat_map(|(_, operation)| operation.list_record_ids())
            .chain(iter_precondition_ids(body).filter(|_| is_simulated));
        let (ids, records) =
            (iter_admission_ids(body).chain(named_ids).collect(), Mutex::default());
        self.load_records(ids, &records).await?;
        if is_simulated {
            self.load_account_records(body, &records).await?;
        }
        // A royalty affects only later operations.
        if !body.get_group_operations().is_empty() {
            let ids = (records.lock().items.values())
                .filter_map(|item| Some(RecordId::Collection(item.edition?.collection)))
                .collect();
            self.load_records(ids, &records).await?;
        }
        let quote = self.get_known_quote().expect("the reads have verified a state");
        Ok((records.into_inner(), quote))
    }

    async fn load_records(
        &self,
        ids: HashSet<RecordId>,
        records: &Mutex<Records>,
    ) -> Result<(), ClientError> {
        let reads = stream::iter(ids).map(|id| async move {
            match self.load_record(id, records).await {
                Err(ClientError::NotFound { .. }) => Ok(()),
                result => result,
            }
        });
        reads.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
    }

    /// Reads the channels and the key histories on which `body` depends, for the accounts in `records`.
    async fn load_account_records(
        &self,
        body: &TransactionBody,
        records: &Mutex<Records>,
    ) -> Result<(), ClientError> {
        let (mut channel_owners, mut key_holders) = (HashSet::new(), HashSet::new());
        for precondition in body.get_preconditions() {
            match precondition.get_key() {
                PreconditionKey::Channel(account, _) => _ = channel_owners.insert(account),
                PreconditionKey::Recovery(account) => _ = key_holders.insert(account),
                PreconditionKey::Item(_) => {}
            }
        }
        key_holders.extend(iter_independent_operations(body).filter_map(|(signer, operation)| {
            matches!(operation, Operation::ChangeKey { .. }).then_some(signer)
        }));
        let accounts = HashSet::from_iter(records.lock().accounts.keys().copied());
        for &account in channel_owners.intersection(&accounts) {
            let channels = self.get_channels(account).await?.value;
            records.lock().channels.insert(account, channels);
        }
        for &account in key_holders.intersection(&accounts) {
            let history = self.get_key_history(account).await?.value;
            records.lock().key_histories.insert(account, history);
        }
        Ok(())
    }

    async fn load_record(&self, id: RecordId, records: &Mutex<Records>) -> Result<(), ClientError> {
        match id {
            RecordId::Account(id) => {
                let account = self.get_account(id).await?.value;
                records.lock().accounts.insert(id, account);
            }
            RecordId::Item(id) => {
                let item = self.get_item(id).await?.value;
                records.lock().items.insert(id, item);
            }
            RecordId::Draw(id) => {
                let draw = self.get_draw(id).await?.value;
                records.lock().draws.insert(id, draw);
            }
            RecordId::Collection(id) => {
                let collection = self.get_collection(id).await?.value;
                records.lock().collections.insert(id, collection);
            }
        }
        Ok(())
    }
}

fn iter_precondition_ids(body: &TransactionBody) -> impl Iterator<Item = RecordId> {
    body.get_preconditions().iter().map(|precondition| match precondition.get_key() {
        PreconditionKey::Channel(id, _) | PreconditionKey::Recovery(id) => RecordId::Account(id),
        PreconditionKey::Item(id) => RecordId::Item(id),
    })
}

/// Returns whether `body` is worth a simulation. A plain purchase, trade or transfer competes with
/// others and fails for the least fee, so it is simulated only if it names an ID beyond `ledger`.
pub(crate) fn needs_simulation(body: &TransactionBody, ledger: &LedgerSummary) -> bool {
    use Operation::*;

    let is_plain = matches!(
        body.operation,
        Transfer { .. }
            | TransferItem { .. }
            | ListItem { .. }
            | CancelListing { .. }
            | BuyItem { .. }
            | BuyTickets { .. }
            | BuyTicketsWithTotal { .. }
    );
    let is_assigned = |id| match id {
        RecordId::Account(id) => id.0 < ledger.account_count,
        RecordId::Item(id) => id.0 < ledger.item_count,
        RecordId::Draw(id) => id.0 < ledger.draw_count,
        RecordId::Collection(id) => id.0 < Collection::get_record_count(ledger),
    };
    !is_plain
        || body.get_group().is_some()
        || !body.operation.list_record_ids().into_iter().all(is_assigned)
}
