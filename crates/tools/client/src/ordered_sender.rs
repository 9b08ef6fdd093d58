//! Sends a list of transactions so that each applies once, and after all before it.
//!
//! The channel's next number is the only record of progress, so the sender stores nothing. It signs
//! a window of transactions from that number, waits for their outcomes, and reads the number again.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use dervanta_types::api::MAX_REQUEST_ENTRY_COUNT;
use dervanta_types::*;
use tokio::time::Instant;

use crate::send::MAX_CHUNK_BYTES;
use crate::{
    Client, ClientError, Execution, SendEvent, SendOptions, SendOutcome, Signer, TransactionBuilder,
};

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
    /// of 0 coins.
    ///
    /// Calls `on_applied` once for each index in ascending order, up to any error. It gets `None` if
    /// another call has applied that number.
    pub async fn send_in_order(
        &self,
        signer: &Signer,
        position: ChannelPosition,
        builders: &[TransactionBuilder],
        mut on_applied: impl FnMut(usize, Option<Execution>),
    ) -> Result<(), ClientError> {
        let versioned_builders = BTreeMap::new();
        let mut sender =
            OrderedSender { client: self, signer, position, builders, versioned_builders };
        sender.check_forms().await?;
        let (mut start_index, mut window_length) = (0, MAX_REQUEST_ENTRY_COUNT);
        let (mut executions, mut progress_time) = (Vec::new(), Instant::now());
        loop {
            let (next_index, account) = tokio::try_join!(
                sender.read_next_index(),
                self.retry_lagging_read(|| self.get_account(signer.get_account()))
            )?;
            let has_progress = next_index > start_index && !executions.is_empty();
            window_length = adjust_window(window_length, &executions);
            let mut results = executions.into_iter();
            for index in start_index..next_index {
                on_applied(index, results.next().filter(is_applied));
                progress_time = Instant::now();
            }
            start_index = next_index;
            if start_index == builders.len() {
                return Ok(());
            }
            let (channel, number) = (position.channel, sender.get_number(start_index));
            let failure = results.next().as_ref().and_then(get_failure);
            if let Some(failure) = failure.filter(|&failure| !is_transient(failure)) {
                return Err(ClientError::ChannelStopped { channel, number, failure });
            }
            let timeout = self.config.send_timeout;
            if progress_time.elapsed() >= timeout {
                return Err(ClientError::ChannelTimeout { channel, number, timeout });
            }
            let mut transactions =
                sender.sign_window(start_index, window_length, account.value.balance).await?;
            // Otherwise a wrong key or an empty account would show only at the expiry.
            if !has_progress || transactions.len() == 1 {
                self.precheck_first_send(&transactions[0], false).await?;
                // After a failure of the first transaction, all others would pay a fee too.
                let prediction = self.predict_failure(&transactions[0].body).await?;
                transactions.truncate(prediction.map_or(window_length, |_| 1));
            }
            executions = sender.send_window(transactions).await;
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
}

impl OrderedSender<'_> {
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

    /// The read includes the block of every receipt that the client has verified.
    async fn read_next_index(&self) -> Result<usize, ClientError> {
        let ChannelPosition { channel, first_number } = self.position;
        let read_count = || async {
            let channels = self.client.get_channels(self.signer.get_account()).await?.value;
            let next_number = channels.get_next_number(channel);
            let gap = ClientError::ChannelGap { channel, next_number, first_number };
            next_number.checked_sub(first_number).ok_or(gap)
        };
        let applied_count = self.client.retry_lagging_read(read_count).await?;
        Ok(applied_count.min(self.builders.len() as u64) as usize)
    }

    /// Reads the item versions that the builders at `indices` lack. Returns the leading indices whose
    /// versions cannot depend on an unapplied transaction of the list, and at least one.
    async fn read_versions(&mut self, indices: Range<usize>) -> Result<Range<usize>, ClientError> {
        let (client, start_index) = (self.client, indices.start);
        self.versioned_builders = self.versioned_builders.split_off(&start_index);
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
        let Client { config, .. } = self.client;
        let mut results = vec![(SendOutcome::Unknown, None); transactions.len()];
        let on_event = |event| {
            if let SendEvent::Resolved { index, outcome, last_refusal } = event {
                results[index] = (outcome, last_refusal);
            }
        };
        let options = SendOptions { timeout: config.send_timeout, first_endpoint_index: None };
        self.client.send_chunks(&transactions, options, transactions.len(), on_event).await;
        let create_execution =
            |(transaction, (outcome, last_refusal)): (Transaction, _)| Execution {
                id: transaction.body.compute_id(&config.chain_id),
                transaction,
                outcome,
                last_refusal,
            };
        transactions.into_iter().zip(results).map(create_execution).collect()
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

/// Returns whether the same transaction can apply in a later block without the caller's help.
fn is_transient(failure: Failure) -> bool {
    use Failure::*;

    matches!(
        failure,
        ChannelNumberEarly | FeeBelowPrice | BlockLimitExceeded | VerificationLimitExceeded
    )
}
