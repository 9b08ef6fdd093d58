//! Checks of a transaction and its signer against the verified state, before it can cost a fee.

mod admission;
mod explanation;
mod grants;
mod market_explanation;
mod records;
mod tables;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::{BlockTimes, PartialLedger, Records, Totals, TraceEvent};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tokio::time::{Instant, sleep};

use self::admission::{check_admission, iter_admission_ids};
use self::explanation::{explain_body_failure, explain_operation_failure};
use crate::{Client, ClientError, PredictedFailure, Quote, Verified, iter_steps};

impl Client {
    /// Reads the records that `body` names, and returns why the next block would fail it.
    ///
    /// A transaction that has executed can appear to fail, so this decides nothing about one that
    /// may have been sent.
    pub async fn predict_failure(
        &self,
        body: &TransactionBody,
    ) -> Result<Option<PredictedFailure>, ClientError> {
        Ok(self.find_failure(body, &self.read_precheck_records(body).await?))
    }

    /// Fails with the result of [`Self::predict_failure`], unless a lagging node or an unpaid prize
    /// caused it.
    pub async fn precheck_body(&self, body: &TransactionBody) -> Result<(), ClientError> {
        let precheck = self.retry_precheck(|| async {
            let failure = self.predict_failure(body).await?;
            failure.map_or(Ok(()), |failure| Err(ClientError::WouldFail(failure)))
        });
        self.prefer_used_number(body, precheck.await).await
    }

    /// Fails with a prediction of [`Failure::ChannelNumberUsed`] if `account` has applied `number` of
    /// `channel`.
    pub async fn check_channel_number(
        &self,
        account: AccountId,
        (channel, number): (ChannelId, u64),
    ) -> Result<(), ClientError> {
        let Verified { height, value: channels } = match self.get_channels(account).await {
            Err(ClientError::NotFound { .. }) => return Ok(()),
            result => result?,
        };
        let next_number = channels.get_next_number(channel);
        if number >= next_number {
            return Ok(());
        }
        Err(ClientError::WouldFail(PredictedFailure {
            failure: Failure::ChannelNumberUsed,
            message: format!("{} is {next_number}", PreconditionKey::Channel(account, channel)),
            operation_index: None,
            height,
        }))
    }

    /// Returns the `result` of a precheck of `body`, unless its channel number has applied. Its own
    /// effect may then be the cause, such as an empty account.
    async fn prefer_used_number(
        &self,
        body: &TransactionBody,
        result: Result<(), ClientError>,
    ) -> Result<(), ClientError> {
        if let Err(ClientError::WouldFail(_) | ClientError::WouldBeRefused(_)) = result {
            for precondition in body.get_preconditions() {
                if let Precondition::Channel { account, channel, number } = *precondition {
                    self.check_channel_number(account, (channel, number)).await?;
                }
            }
        }
        result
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
        let body = &transaction.body;
        let precheck = self.retry_precheck(|| async {
            let records = if is_simulated {
                self.read_precheck_records(body).await?
            } else {
                body.check_form()?;
                self.load_records(iter_admission_ids(body).collect(), Records::default()).await?
            };
            let quote = self.get_known_quote().expect("the reads have verified a state");
            let admission = check_admission(&self.config.chain_id, transaction, &quote, &records);
            if is_simulated && let Some(failure) = self.find_failure(body, &records) {
                return Err(ClientError::WouldFail(failure));
            }
            admission.map_err(ClientError::WouldBeRefused)
        });
        self.prefer_used_number(body, precheck.await).await
    }

    /// Fails unless `draw`, the verified record of `id`, still sells tickets.
    pub async fn check_draw_on_sale(&self, id: DrawId, draw: &Draw) -> Result<(), ClientError> {
        // The quote reuses the state that proved the draw.
        let Quote { parameters, timestamp_ms, height, .. } = self.get_quote().await?;
        if draw.is_active(&parameters, timestamp_ms) {
            return Ok(());
        }
        let state = self.highest_state.lock().expect("the quote has a verified state");
        let mut prediction = PredictedFailure::for_inactive_draw(id, draw, height);
        if draw.is_active(&parameters, state.get_confirmed_time_ms()) {
            prediction.failure = Failure::SalesSuspended;
        }
        Err(ClientError::WouldFail(prediction))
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

    /// Performs [`Self::retry_lagging_read`], and repeats `precheck` once more after the block that
    /// settles the pending plays, if a prize could remove its failure. No read lists plays by recipient.
    async fn retry_precheck<F: Future<Output = Result<(), ClientError>>>(
        &self,
        precheck: impl Fn() -> F,
    ) -> Result<(), ClientError> {
        use Failure::{InsufficientBalance, InsufficientFee, NotItemOwner, UnknownItem};

        let result = self.retry_lagging_read(&precheck).await;
        let Err(ClientError::WouldFail(PredictedFailure {
            failure: InsufficientBalance | InsufficientFee | NotItemOwner | UnknownItem,
            height,
            ..
        })) = result
        else {
            return result;
        };
        let state = self.highest_state.lock().expect("the reads have verified a state");
        if RootKind::PENDING_PLAYS.find_root(state.get_summary().get_roots()).leaf_count == 0 {
            return result;
        }
        let deadline = Instant::now() + self.pacing.get_pending_timeout(0);
        while self.get_highest_height() <= height && Instant::now() < deadline {
            sleep(self.pacing.get_hedge_delay()).await;
            self.get_state().await?;
        }
        precheck().await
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

    /// Runs `body` on `records`, in the block after the highest verified state.
    fn find_failure(&self, body: &TransactionBody, records: &Records) -> Option<PredictedFailure> {
        let state = self.highest_state.lock().expect("the reads have verified a state");
        let quote = self.create_quote(&state);
        let times = BlockTimes {
            timestamp_ms: quote.timestamp_ms,
            confirmed_time_ms: state.get_confirmed_time_ms(),
        };
        let mut ledger = PartialLedger::new(
            &Totals::new(state.get_ledger(), state.get_summary().get_roots()),
            records,
        );
        let simulation = ledger.simulate_body(quote.version, &quote.parameters, times, body);
        let failure = simulation.failure?;
        let (mut message, mut operation_index) =
            (explain_body_failure(failure, body, &quote, records), None);
        if message.is_none() {
            let created =
                Vec::from_iter(simulation.events.iter().filter_map(|event| match *event {
                    TraceEvent::Operation { created, .. } => Some(created),
                    _ => None,
                }));
            let index = simulation.operation_index;
            let (step, requester) = iter_steps(body)
                .zip(body.list_requesters())
                .nth(index.into())
                .expect("a step has failed");
            let operation = step
                .resolve_references(|index| created.get(index).copied())
                .expect("the body is well-formed");
            message = explain_operation_failure(failure, requester, &operation, &quote, &ledger);
            operation_index = Some(index);
        }
        let message =
            message.unwrap_or_else(|| format!("step {} fails", operation_index.unwrap_or(0)));
        Some(PredictedFailure { failure, message, operation_index, height: quote.height })
    }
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
    ) || matches!(
        body.operation.get_market_operation(),
        Some(
            MarketOperation::TransferAsset { .. }
                | MarketOperation::BuyTickets { .. }
                | MarketOperation::BuyItem { .. }
                | MarketOperation::Play(_)
        )
    );
    let is_assigned = |id| match id {
        RecordId::Account(id) => id.0 < ledger.account_count,
        RecordId::Item(id) => id.0 < ledger.item_count,
        RecordId::Draw(id) => id.0 < ledger.draw_count,
        RecordId::Collection(id) => id.0 < Collection::get_record_count(ledger),
        RecordId::Asset(_) | RecordId::Table(_) | RecordId::Offer(_) => true,
    };
    !is_plain
        || body.get_group().is_some()
        || !body.operation.list_record_ids().into_iter().all(is_assigned)
}
