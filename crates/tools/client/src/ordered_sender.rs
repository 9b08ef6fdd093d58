//! Sends a list of transactions so that each applies once, and after all before it.
//!
//! The channel's next number is the only record of progress. The sender signs a window of
//! transactions from that number, waits for their outcomes, and reads the number again. The signer's
//! log tells whether the list is still the one whose entries have applied.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use dervanta_types::api::MAX_REQUEST_ENTRY_COUNT;
use dervanta_types::*;
use tokio::time::{Instant, sleep};

use crate::read::is_transient;
use crate::send::{Chunking, MAX_CHUNK_BYTES};
use crate::signing_log::{NumberRecord, NumberStatus};
use crate::{
    Client, ClientError, Execution, SendEvent, SendOptions, SendOutcome, Signer,
    TransactionBuilder, Verified,
};

/// Maximum number of channel numbers whose records are in memory at once.
const MAX_LOADED_COUNT: usize = 16_384;
/// Delay after a read that no endpoint has answered.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// The numbers of a list of transactions: the one at index `i` has `first_number + i`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChannelPosition {
    /// A channel of the sender.
    pub channel: ChannelId,
    /// Number of the first transaction.
    pub first_number: u64,
}

impl Client {
    /// Applies the transactions of `builders` in order, and each exactly once, with up to 1,000 in
    /// flight. `signer` is their sender and only signer.
    ///
    /// After an error or a crash, call it again with the same arguments. **A number must always stand
    /// for the same transaction,** so never remove one from the list: replace it, as with a transfer
    /// of 0 coins to the sender. It fails with [`ClientError::ListMismatch`] if the signer's
    /// [log](crate::SigningLog) has another transaction for a number that has applied, and with
    /// [`ClientError::NumberPending`] if one can still apply.
    ///
    /// Calls `on_applied` once for each index in ascending order, up to any error. It gets `None` if
    /// another call has applied that number. Only [`ClientError::ChannelStopped`] proves that no
    /// further one has applied.
    pub async fn send_in_order(
        &self,
        signer: &Signer,
        position: ChannelPosition,
        builders: &[TransactionBuilder],
        mut on_applied: impl FnMut(usize, Option<Execution>),
    ) -> Result<(), ClientError> {
        let mut sender = OrderedSender {
            client: self,
            signer,
            position,
            builders,
            versioned_builders: BTreeMap::new(),
            start_index: 0,
            executions: VecDeque::new(),
            obstacle: None,
            window_length: MAX_REQUEST_ENTRY_COUNT,
            has_progress: false,
            progress_time: Instant::now(),
        };
        sender.check_forms().await?;
        loop {
            match sender.advance_list(&mut on_applied).await {
                Ok(()) if sender.start_index == builders.len() => return Ok(()),
                Ok(()) => {}
                Err(error) if is_transient(&error) && !sender.has_timed_out() => {
                    sleep(RETRY_INTERVAL).await;
                }
                Err(error) => return Err(error),
            }
        }
    }
}

struct OrderedSender<'a> {
    client: &'a Client,
    signer: &'a Signer,
    position: ChannelPosition,
    builders: &'a [TransactionBuilder],
    /// The unapplied builders whose item versions have been read, by index.
    versioned_builders: BTreeMap<usize, TransactionBuilder>,
    /// The first index that is not reported as applied.
    start_index: usize,
    /// The results of the last window, from `start_index`.
    executions: VecDeque<Execution>,
    /// Why the transaction at `start_index` cannot apply. The cause may be its own effect through
    /// another call, so only the next read of the channel makes it an error.
    obstacle: Option<ClientError>,
    window_length: usize,
    /// Whether a number of the last window has applied.
    has_progress: bool,
    progress_time: Instant,
}

impl OrderedSender<'_> {
    /// Reads the channel, and sends one window. It may be called again after a failed read.
    async fn advance_list(
        &mut self,
        on_applied: &mut impl FnMut(usize, Option<Execution>),
    ) -> Result<(), ClientError> {
        let client = self.client;
        let (next_index, read_height) = self.read_next_index().await?;
        self.report_numbers(next_index, on_applied).await?;
        if self.start_index == self.builders.len() {
            return Ok(());
        }
        let failure = self.executions.front().and_then(get_failure);
        if let Some(error) = self.obstacle.take().or_else(|| self.find_stop(failure?)) {
            return Err(error);
        }
        if self.has_timed_out() {
            let (channel, number) = (self.position.channel, self.get_number(self.start_index));
            let timeout = client.config.send_timeout;
            return Err(ClientError::ChannelTimeout { channel, number, timeout });
        }
        let account = client.retry_lagging_read(|| client.get_account(self.signer.get_account()));
        let balance = account.await?.value.balance;
        let mut transactions =
            self.sign_window(self.start_index, self.window_length, balance).await?;
        self.check_pending_numbers(transactions.len(), read_height).await?;
        // Otherwise a wrong key or an empty account would show only at the expiry.
        if !self.has_progress || transactions.len() == 1 {
            self.obstacle = self.precheck_window(&mut transactions).await?;
            if self.obstacle.is_some() {
                return Ok(());
            }
        }
        let executions = self.send_window(transactions).await;
        self.window_length = adjust_window(self.window_length, &executions);
        (self.executions, self.has_progress) = (executions.into(), false);
        // The next read can fail, so the receipts are reported before it.
        while self.executions.front().is_some_and(is_applied) {
            self.report_next_index(on_applied);
        }
        Ok(())
    }

    /// Returns the obstacle of the first of `transactions`. If that will fail, it removes the others,
    /// which would all pay a fee too.
    async fn precheck_window(
        &self,
        transactions: &mut Vec<Transaction>,
    ) -> Result<Option<ClientError>, ClientError> {
        match self.client.precheck_first_send(&transactions[0], false).await {
            Err(error @ (ClientError::WouldBeRefused(_) | ClientError::WouldFail(_))) => {
                return Ok(Some(error));
            }
            result => result?,
        }
        let Some(prediction) = self.client.predict_failure(&transactions[0].body).await? else {
            return Ok(None);
        };
        transactions.truncate(1);
        let is_fee_too_low = prediction.failure == Failure::FeeBelowPrice;
        Ok(self.find_stop(prediction.failure).filter(|_| is_fee_too_low))
    }

    /// Returns the error for a `failure` at `start_index`, unless the transaction can apply in a later
    /// block without the caller's help.
    fn find_stop(&self, failure: Failure) -> Option<ClientError> {
        use Failure::*;

        let can_apply_later = match failure {
            ChannelNumberEarly | BlockLimitExceeded | VerificationLimitExceeded => true,
            // Only the default maximum follows the prices.
            FeeBelowPrice => self.builders[self.start_index].max_fee.is_none(),
            _ => false,
        };
        let (channel, number) = (self.position.channel, self.get_number(self.start_index));
        (!can_apply_later).then_some(ClientError::ChannelStopped { channel, number, failure })
    }

    fn has_timed_out(&self) -> bool {
        self.progress_time.elapsed() >= self.client.config.send_timeout
    }

    fn report_next_index(&mut self, on_applied: &mut impl FnMut(usize, Option<Execution>)) {
        let execution = self.executions.pop_front();
        self.has_progress |= execution.is_some();
        on_applied(self.start_index, execution.filter(is_applied));
        self.start_index += 1;
        (self.obstacle, self.progress_time) = (None, Instant::now());
    }

    /// Reports the indices below `end_index`, whose numbers have applied, as far as the log agrees.
    async fn report_numbers(
        &mut self,
        end_index: usize,
        on_applied: &mut impl FnMut(usize, Option<Execution>),
    ) -> Result<(), ClientError> {
        let channel = self.position.channel;
        while self.start_index < end_index {
            let indices = self.start_index..end_index.min(self.start_index + MAX_LOADED_COUNT);
            let numbers = self.get_number(indices.start)..self.get_number(indices.end);
            let (log, key) = (&self.signer.log, (self.signer.get_account(), channel));
            let mut records = log.load_numbers(&self.client.config.chain_id, key, numbers.clone());
            // A relaunch keeps the channels, so a replaced chain may have applied a number.
            let mut previous_records = BTreeMap::<_, Vec<_>>::new();
            for chain in &self.client.get_genesis().previous_chains {
                for (number, records) in log.load_numbers(&chain.chain_id, key, numbers.clone()) {
                    previous_records.entry(number).or_default().extend(records);
                }
            }
            for index in indices {
                let number = self.get_number(index);
                let [previous_records, records] = [&mut previous_records, &mut records]
                    .map(|records| records.remove(&number).unwrap_or_default());
                if !self.is_applied_entry(index, &previous_records, &records).await? {
                    return Err(ClientError::ListMismatch { index, channel, number });
                }
                self.report_next_index(on_applied);
            }
        }
        Ok(())
    }

    /// Fails if another transaction can take one of the next `count` numbers, which were unused at
    /// `read_height`. The later entries would then apply without that one.
    async fn check_pending_numbers(
        &self,
        count: usize,
        read_height: Height,
    ) -> Result<(), ClientError> {
        let ChannelPosition { channel, first_number } = self.position;
        let records = self.signer.log.load_numbers(
            &self.client.config.chain_id,
            (self.signer.get_account(), channel),
            self.get_number(self.start_index)..self.get_number(self.start_index + count),
        );
        for (number, records) in records {
            let index = (number - first_number) as usize;
            for NumberRecord { id, expiry, request_hash, status } in records {
                if status != NumberStatus::Signed
                    || expiry <= read_height
                    || request_hash == self.builders[index].compute_request_hash()
                {
                    continue;
                }
                match self.client.get_receipt(id, Some(expiry)).await {
                    Ok(receipt) if matches!(receipt.value, Outcome::Failed(_)) => {}
                    Ok(_) => return Err(ClientError::ListMismatch { index, channel, number }),
                    Err(ClientError::Exhausted { error, .. }) if error.is_missing_data() => {
                        return Err(ClientError::NumberPending { index, channel, number, expiry });
                    }
                    Err(error) => return Err(error),
                }
            }
        }
        Ok(())
    }

    /// Returns whether the entry at `index` is what has applied among the records of its number.
    /// `previous_records` are those of the replaced chains, whose receipts this client cannot read.
    async fn is_applied_entry(
        &self,
        index: usize,
        previous_records: &[NumberRecord],
        records: &[NumberRecord],
    ) -> Result<bool, ClientError> {
        let mut all_records = previous_records.iter().chain(records);
        if all_records.clone().next().is_none() {
            return Ok(true);
        }
        let request_hash = self.builders[index].compute_request_hash();
        // An earlier one is of a test chain that has since started anew with the same ID.
        if let Some(record) =
            all_records.clone().rfind(|record| record.status == NumberStatus::Applied)
        {
            return Ok(record.request_hash == request_hash);
        }
        let is_open = |record: &NumberRecord| record.status == NumberStatus::Signed;
        if !all_records.any(|record| is_open(record) && record.request_hash != request_hash) {
            return Ok(true);
        }
        let equal_records = Vec::from_iter(
            records
                .iter()
                .filter(|record| is_open(record) && record.request_hash == request_hash)
                .copied(),
        );
        for record in equal_records.into_iter().rev() {
            match self.client.get_receipt(record.id, Some(record.expiry)).await {
                Ok(receipt) if matches!(receipt.value, Outcome::Applied(_)) => return Ok(true),
                Ok(_) => {}
                Err(ClientError::Exhausted { error, .. }) if error.is_missing_data() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(false)
    }

    fn get_number(&self, index: usize) -> u64 {
        self.position.first_number.saturating_add(index as u64)
    }

    fn create_builder(&self, index: usize) -> TransactionBuilder {
        self.builders[index]
            .clone()
            .with_channel_number(self.position.channel, self.get_number(index))
    }

    /// Fails before anything is sent if a transaction is malformed or needs another signer.
    async fn check_forms(&self) -> Result<(), ClientError> {
        let (quote, signer) = (self.client.get_quote().await?, self.signer);
        (0..self.builders.len()).try_for_each(|index| {
            (self.create_builder(index).build_transaction(&quote))
                .and_then(|transaction| Ok(signer.check_sole_signer(&transaction.body)?))
                .map_err(|cause| ClientError::InvalidListEntry { index, cause: cause.into() })
        })
    }

    /// Also returns the height of the read, which includes every receipt that the client has verified.
    async fn read_next_index(&self) -> Result<(usize, Height), ClientError> {
        let ChannelPosition { channel, first_number } = self.position;
        let read_count = || async {
            let Verified { height, value: channels } =
                self.client.get_channels(self.signer.get_account()).await?;
            let next_number = channels.get_next_number(channel);
            let gap = ClientError::ChannelGap { channel, next_number, first_number };
            Ok((next_number.checked_sub(first_number).ok_or(gap)?, height))
        };
        let (applied_count, height) = self.client.retry_lagging_read(read_count).await?;
        Ok((applied_count.min(self.builders.len() as u64) as usize, height))
    }

    /// Reads the item versions that the builders at `indices` lack. Returns the leading indices whose
    /// versions cannot depend on an unapplied transaction of the list, and at least one.
    async fn read_versions(&mut self, indices: Range<usize>) -> Result<Range<usize>, ClientError> {
        let (client, start_index) = (self.client, indices.start);
        self.versioned_builders = self.versioned_builders.split_off(&start_index);
        for builder in &self.builders[indices.clone()] {
            client.restore_listings(self.signer, builder);
        }
        if self.versioned_builders.is_empty() {
            let builder = client.read_item_versions(self.create_builder(start_index)).await?;
            self.versioned_builders.insert(start_index, builder);
        }
        let (mut named_ids, mut unread_entries) = (HashSet::new(), Vec::new());
        for index in indices.clone() {
            if !self.versioned_builders.contains_key(&index) {
                let items = self.builders[index].list_unversioned_items();
                if items.iter().any(|&item| named_ids.contains(&RecordId::Item(item))) {
                    break;
                }
                unread_entries.push((index, items));
            }
            named_ids.extend(self.builders[index].create_outline().list_named_ids());
        }
        let items = Vec::from_iter(unread_entries.iter().flat_map(|entry| &entry.1).copied());
        let states = client.read_item_states(&items).await?;
        let sender = Owner::Account(self.signer.get_account());
        for (index, items) in unread_entries {
            // An item that does not exist yet will have version 0.
            if items.iter().filter_map(|&item| states.get_owner(item)).any(|owner| owner != sender)
            {
                break;
            }
            let builder = client.add_item_versions(self.create_builder(index), &states);
            self.versioned_builders.insert(index, builder);
        }
        Ok(start_index..indices.end.min(start_index + self.versioned_builders.len()))
    }

    /// A window of several ends within `balance`. Nodes would drop the transactions that follow an
    /// emptied account, and their outcomes would take until their expiry.
    async fn sign_window(
        &mut self,
        start_index: usize,
        max_length: usize,
        balance: Amount,
    ) -> Result<Vec<Transaction>, ClientError> {
        let (mut transactions, mut size_bytes, mut cost) = (Vec::new(), 0, 0);
        let end_index = self.builders.len().min(start_index + max_length);
        for index in self.read_versions(start_index..end_index).await? {
            if size_bytes + MAX_TRANSACTION_BYTES > MAX_CHUNK_BYTES {
                break;
            }
            let builder = self.versioned_builders[&index].clone();
            let transaction = self.client.sign_versioned_builder(self.signer, builder).await?;
            cost += sum_stated_coins(&transaction.body);
            if cost > balance.0.into() && !transactions.is_empty() {
                break;
            }
            size_bytes += transaction.body.get_signed_size();
            transactions.push(transaction);
        }
        Ok(transactions)
    }

    /// A window is one request, since a node keeps the order of a request's entries.
    async fn send_window(&self, transactions: Vec<Transaction>) -> Vec<Execution> {
        let (config, log) = (&self.client.config, &self.signer.log);
        let bodies = transactions.iter().map(|transaction| &transaction.body);
        log.store_window(&config.chain_id, bodies.map(|body| (body, NumberStatus::Signed)));
        let mut results = vec![(SendOutcome::Unknown, None); transactions.len()];
        let on_event = |event| {
            if let SendEvent::Resolved { index, outcome, last_refusal } = event {
                results[index] = (outcome, last_refusal);
            }
        };
        let options = SendOptions { timeout: config.send_timeout, first_endpoint_index: None };
        self.client
            .send_chunks(&transactions, options, Chunking::Exclusive(transactions.len()), on_event)
            .await;
        let create_execution =
            |(transaction, (outcome, last_refusal)): (Transaction, _)| Execution {
                id: transaction.body.compute_id(&config.chain_id),
                transaction,
                outcome,
                last_refusal,
            };
        let executions =
            Vec::from_iter(transactions.into_iter().zip(results).map(create_execution));
        let statuses = executions.iter().filter_map(|execution| {
            let status = match execution.outcome {
                SendOutcome::Unknown => return None,
                _ if is_applied(execution) => NumberStatus::Applied,
                _ => NumberStatus::Void,
            };
            Some((&execution.transaction.body, status))
        });
        log.store_window(&config.chain_id, statuses);
        executions
    }
}

/// Returns the maximum fee of `body`, plus the payments whose amounts it states.
fn sum_stated_coins(body: &TransactionBody) -> u128 {
    use Operation::*;

    let amounts = body.iter_operations().filter_map(|operation| {
        let (Transfer { amount, .. }
        | CreateAccount { amount, .. }
        | BuyItem { price: amount, .. }
        | BuyTicketsWithTotal { total: amount, .. }) = *operation
        else {
            return None;
        };
        Some(amount)
    });
    amounts.chain(body.max_fee).map(|amount| u128::from(amount.0)).sum()
}

/// Halves the window after a reordering, which bounds the fees of early transactions. No producer
/// can reorder a window of one.
fn adjust_window(window_length: usize, executions: &[Execution]) -> usize {
    let is_early = |execution| get_failure(execution) == Some(Failure::ChannelNumberEarly);
    if executions.iter().any(is_early) {
        executions.len().div_ceil(2)
    } else {
        (2 * window_length).min(MAX_REQUEST_ENTRY_COUNT)
    }
}

fn is_applied(execution: &Execution) -> bool {
    matches!(execution.outcome, SendOutcome::Final { outcome: Outcome::Applied(_), .. })
}

fn get_failure(execution: &Execution) -> Option<Failure> {
    let SendOutcome::Final { outcome: Outcome::Failed(failure), .. } = execution.outcome else {
        return None;
    };
    Some(failure)
}
