//! The steps of a block: settlement, transactions, closing, fees and retirement.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleTree;
use dervanta_types::{
    AccountId, Amount, BalanceCause, BlockResults, ChainId, CheckedTransaction, Created, Failure,
    GroupOutcome, Height, Operation, Outcome, Parameters, ProtocolVersion, Receipt, RecordId,
    SPACE_UNIT_BYTES, Transaction, TransactionBody, TransactionId, ValidatorRegistry,
};

use crate::admission::Offer;
use crate::balances::Counterparty;
use crate::closing::{ClosingBudget, Queue};
use crate::prices::{BlockFees, compute_prices};
use crate::retired_tree::RetiredTree;
use crate::sequence_numbers::exceeds_sequence_validity;
use crate::version_seed::VersionSeed;
use crate::{Ledger, Refusal, TraceEvent};

/// Number of transactions whose records are loaded into the processor's cache together.
const PREFETCH_LENGTH: usize = 128;
/// A deferred row takes about 90 bytes, and one transaction can write 10,000.
const MAX_DEFERRED_ROW_COUNT: usize = 500_000;

/// Everything besides its transactions that determines a block's effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BlockContext<'a> {
    /// Chain that the transaction IDs cover.
    pub chain_id: ChainId,
    /// Protocol version of the block, at least 2.
    pub version: ProtocolVersion,
    /// Height of the block.
    pub height: Height,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// The block's [confirmed time](dervanta_types::ChainTime::get_confirmed_time_ms).
    pub confirmed_time_ms: u64,
    /// The block's [closing time](dervanta_types::ChainTime::get_closing_time_ms).
    pub closing_time_ms: u64,
    /// Closing time of the previous block, or of genesis. It is at most `closing_time_ms`.
    pub parent_closing_time_ms: u64,
    /// Randomness of this height. It decides the draws that the previous block closed.
    pub randomness: Hash,
    /// Account that receives the proposer's share of the fees.
    pub fee_recipient: AccountId,
    /// The parameters that apply to the block.
    pub parameters: &'a Parameters,
}

impl BlockContext<'_> {
    /// Returns the time by which this block refuses a listing, an offer or a grant.
    pub(crate) fn get_latest_time_ms(&self) -> u64 {
        self.timestamp_ms.max(self.closing_time_ms)
    }

    /// Returns `transactions` as checked at the parent, for a caller that has no block.
    pub fn identify_transactions(
        &self,
        transactions: &[Transaction],
    ) -> impl ExactSizeIterator<Item = CheckedTransaction> {
        transactions.iter().map(|Transaction { body, .. }| CheckedTransaction {
            id: body.compute_id(&self.chain_id),
            check_height: self.height.get_previous().unwrap_or_default(),
            body: body.clone(),
        })
    }
}

/// A block's results, with the trees from which their proofs are built.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct ExecutedBlock {
    /// Receipts, retired IDs and finished draws.
    pub results: BlockResults,
    /// Tree over `results.receipts`.
    pub receipt_tree: MerkleTree,
    /// Tree over `results.retired_ids`.
    pub retired_tree: RetiredTree,
    /// Tree over `results.finished_draws`.
    pub draw_tree: MerkleTree,
}

/// What the current transaction has paid for so far.
#[derive(Default)]
pub(crate) struct Meter {
    pub payer: AccountId,
    pub max_fee: Amount,
    /// At most `max_fee`.
    pub fee: Amount,
    /// Size of its new records.
    pub state_bytes: u64,
}

/// What the transactions of one block share besides the ledger.
pub(crate) struct BlockScope<'a> {
    pub context: &'a BlockContext<'a>,
    pub registry: &'a mut dyn ValidatorRegistry,
    pub cancellation_budget: ClosingBudget,
    /// ID of the current transaction.
    pub transaction_id: TransactionId,
    /// The items and accounts whose order check the current transaction has passed. Its operations
    /// share one sequence number, so the first must not revoke the others.
    ordered_records: Vec<RecordId>,
    /// Total size of the records that the block has created.
    created_bytes: u64,
    pub meter: Meter,
    /// Sum of `TransactionBody::count_budgeted_operations` over the groups that the block has run.
    group_operation_count: u64,
    /// Sum of the surcharged item prizes. They have a budget of their own, because no weight bounds
    /// them, so they could exhaust that of the groups.
    prize_count: u64,
    fees: BlockFees,
}

impl BlockScope<'_> {
    /// Fails unless the block can create the records of the current transaction.
    pub fn check_block_limit(&self) -> Result<(), Failure> {
        let max_bytes = self.context.parameters.max_block_bytes.into();
        (self.created_bytes + self.meter.state_bytes <= max_bytes)
            .then_some(())
            .ok_or(Failure::BlockLimitExceeded)
    }

    /// Returns whether the current transaction has yet to pass the order check of `record`.
    pub fn begin_order_check(&mut self, record: RecordId) -> bool {
        let is_first = !self.ordered_records.contains(&record);
        self.ordered_records.extend(is_first.then_some(record));
        is_first
    }
}

impl Ledger {
    /// Executes the next block. The caller has verified the signatures of `transactions`, except
    /// where a signer's key changed after the check height. Such a transaction is a no-op.
    ///
    /// `registry` decides the operations that concern validators. The caller then passes the
    /// block's penalties to [`Self::forfeit_bonds`].
    ///
    /// # Panics
    ///
    /// Panics if `context.height` is not the next height, or if `context.fee_recipient` does not
    /// exist when a fee is due to it. No transaction causes a panic.
    pub fn execute_block(
        &mut self,
        context: &BlockContext,
        mut transactions: impl ExactSizeIterator<Item = CheckedTransaction>,
        registry: &mut dyn ValidatorRegistry,
    ) -> ExecutedBlock {
        let BlockContext { height, parameters, .. } = *context;
        assert_eq!(height, self.height.get_next(), "context.height is not the next height");
        let mut results = BlockResults { height, ..BlockResults::default() };

        let mut scope = self.start_block(context, registry);
        if context.version.charges_for_tickets() {
            self.release_reservations();
        } else {
            self.has_reservations = true;
        }
        self.draws.remove_finished_draws(parameters.recent_draw_bytes.into());
        self.settle_closed_draws(&context.randomness, &mut results);
        self.settle_plays(&context.randomness);
        let mut sold_out_budget = ClosingBudget::new(context.version);
        if !context.version.closes_draws_in_turns() {
            self.draws.close_draws((Queue::SoldOut, 0), &mut sold_out_budget, &mut results);
        }

        self.record_event(|| TraceEvent::TransactionsStart);
        self.accounts.reserve_rows(transactions.len());
        self.items.reserve_rows(transactions.len() / 4);
        results.receipts.reserve_exact(transactions.len());
        let mut chunk = Vec::with_capacity(PREFETCH_LENGTH);
        while transactions.len() > 0 {
            chunk.extend(transactions.by_ref().take(PREFETCH_LENGTH));
            self.prefetch_records(&chunk);
            for transaction in &chunk {
                results.receipts.extend(self.execute_transaction(&mut scope, transaction));
            }
            chunk.clear();
        }

        self.draws.apply_events(&mut results);
        self.draws.close_draws((Queue::SoldOut, 0), &mut sold_out_budget, &mut results);
        let due_time_ms =
            context.closing_time_ms.saturating_sub(parameters.get_close_tolerance_ms());
        let (mut due_budget, settled_count) =
            (ClosingBudget::new(context.version), results.settled_draws.len());
        self.draws.close_draws((Queue::Selling, due_time_ms), &mut due_budget, &mut results);
        for refunded in &results.settled_draws[settled_count..] {
            self.pay_refunds(refunded.draw, &refunded.purchases);
        }
        self.refund_expired_offers(context.closing_time_ms);
        self.remove_expired_grants(context.closing_time_ms);
        results.settled_draws.sort_by_key(|settled| settled.draw);
        self.draws.report_version_1_draws(&mut scope.cancellation_budget, &mut results);
        results.finished_draws.sort_by_key(|finished| finished.draw_id);

        let proposer_part = scope.registry.split_reward(scope.fees.reward);
        if proposer_part > Amount(0) {
            let (cause, source) = (BalanceCause::ProposerReward, Counterparty::Protocol);
            self.credit_coins(context.fee_recipient, proposer_part, cause, source);
        }
        self.burned.0 += scope.fees.burned.0;
        self.replay_set.commit_ids(Some(height), context.version);
        self.replay_set.retire_ids(&mut results);
        self.commit_changes();
        self.height = height;
        self.congestion = scope.fees.adjust_congestion(parameters, self.congestion);
        let excluded_bytes = self.count_excluded_bytes(context);
        self.prices =
            compute_prices(parameters, self.congestion, self.get_state_bytes(), excluded_bytes);
        ExecutedBlock {
            receipt_tree: results.build_receipt_tree(),
            retired_tree: RetiredTree::from_ids(&results.retired_ids),
            draw_tree: results.build_draw_tree(),
            results,
        }
    }

    /// Prepares the operations of the block of `context`.
    pub(crate) fn start_block<'a>(
        &mut self,
        context: &'a BlockContext<'a>,
        registry: &'a mut dyn ValidatorRegistry,
    ) -> BlockScope<'a> {
        self.version_seed =
            context.version.has_record_versions().then_some(VersionSeed(context.randomness));
        let (cancellation_budget, created_bytes, group_operation_count, fees) = Default::default();
        BlockScope {
            context,
            registry,
            cancellation_budget,
            transaction_id: TransactionId([0; 32]),
            ordered_records: Vec::new(),
            created_bytes,
            meter: Meter::default(),
            group_operation_count,
            prize_count: 0,
            fees,
        }
    }

    /// Runs `apply` in an inner write set of the accounts, items, draws and trace, which is
    /// discarded if it fails.
    pub(crate) fn apply_atomically<T>(
        &mut self,
        apply: impl FnOnce(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        self.accounts.begin_write_set();
        self.items.begin_write_set();
        self.draws.begin_write_set();
        let event_count = self.trace.as_ref().map_or(0, Vec::len);
        let result = apply(self);
        if let (Err(_), Some(events)) = (&result, &mut self.trace) {
            events.truncate(event_count);
        }
        self.accounts.end_write_set(result.is_ok());
        self.items.end_write_set(result.is_ok());
        self.draws.end_write_set(result.is_ok());
        result
    }

    /// Selects and pays the winners of the closed draws. `results` has no finished draw yet.
    fn settle_closed_draws(&mut self, randomness: &Hash, results: &mut BlockResults) {
        self.draws.settle_draws(randomness, results);
        for finished in &results.finished_draws {
            self.pay_winners(finished.draw_id, &finished.draw);
        }
    }

    /// Stops hashing accounts and items after each block. Until [`Self::update_roots`], their roots,
    /// proofs and iterators are stale, so the ledger may only execute blocks.
    pub fn defer_roots(&mut self) {
        self.has_deferred_roots = true;
    }

    /// Returns whether [`Self::defer_roots`] is in effect.
    pub fn has_deferred_roots(&self) -> bool {
        self.has_deferred_roots
    }

    /// Returns whether the deferred rows have reached their memory limit, which
    /// [`Self::update_roots`] frees.
    pub fn needs_roots(&self) -> bool {
        self.accounts.count_uncommitted_rows() + self.items.count_uncommitted_rows()
            >= MAX_DEFERRED_ROW_COUNT
    }

    /// Ends [`Self::defer_roots`], and hashes each leaf that has changed since then once.
    pub fn update_roots(&mut self) {
        self.has_deferred_roots = false;
        self.commit_changes();
    }

    pub(crate) fn commit_changes(&mut self) {
        if !self.has_deferred_roots {
            self.accounts.commit_changes();
            self.items.commit_changes();
        }
        self.collections.commit_changes();
        self.draws.commit_changes();
        self.key_histories.commit_changes();
        self.channels.commit_changes();
        self.market.commit_changes();
    }

    fn prefetch_records(&self, transactions: &[CheckedTransaction]) {
        let [mut accounts, mut items] =
            [2, 1].map(|count| Vec::with_capacity(count * PREFETCH_LENGTH));
        for CheckedTransaction { id, body, .. } in transactions {
            self.replay_set.get_bucket(body.expiry).prefetch_id(id);
            accounts.push(body.sender.0.into());
            match body.operation {
                Operation::Transfer { recipient, .. } => accounts.push(recipient.0.into()),
                Operation::TransferItem { item, .. }
                | Operation::ListItem { item, .. }
                | Operation::CancelListing { item }
                | Operation::BuyItem { item, .. } => items.push(item.0),
                Operation::CreateAccount { .. }
                | Operation::MintItem { .. }
                | Operation::CreateDraw(_)
                | Operation::BuyTickets { .. }
                | Operation::CancelDraw { .. }
                | Operation::Bond(_)
                | Operation::Exit { .. }
                | Operation::Withdraw { .. }
                | Operation::WithdrawIncome { .. }
                | Operation::SubmitEvidence(_)
                | Operation::BurnItem { .. }
                | Operation::ChangeKey { .. }
                | Operation::SetRecoveryKey { .. }
                | Operation::RecoverAccount { .. }
                | Operation::CreateCollection(_)
                | Operation::MintEditions { .. }
                | Operation::Market(_)
                | Operation::CreateDrawWithRules { .. }
                | Operation::BuyTicketsWithTotal { .. } => {}
            }
        }
        self.items.prefetch_rows(&items);
        for CheckedTransaction { body, .. } in transactions {
            if let Operation::BuyItem { item, .. } = body.operation {
                let seller = self.items.get_row(item.0).and_then(|row| row.owner.get_account());
                accounts.extend(seller.map(|seller| u64::from(seller.0)));
            }
        }
        self.accounts.prefetch_rows(&accounts);
    }

    /// Returns the receipt, or `None` for a no-op.
    fn execute_transaction(
        &mut self,
        scope: &mut BlockScope,
        transaction: &CheckedTransaction,
    ) -> Option<Receipt> {
        let CheckedTransaction { id: transaction_id, check_height, ref body } = *transaction;
        let BlockContext { version, height, .. } = *scope.context;
        if self.get_key_records().has_stale_signer(body, check_height)
            || body.get_min_version() > version
            || self.check_grant(body, scope.context.get_latest_time_ms()).is_err()
            || exceeds_sequence_validity(body, version, height)
        {
            return None;
        }
        let parameters = scope.context.parameters;
        let offer =
            self.read_offer(scope.context.version, parameters, &transaction_id, body).ok()?;
        offer.check_prices(&parameters.get_base_prices()).ok()?;
        let is_exhausted =
            |used_count: u64| used_count * SPACE_UNIT_BYTES >= parameters.max_block_bytes.into();
        if (body.count_budgeted_operations() > 0 && is_exhausted(scope.group_operation_count))
            || (offer.usage.prize_count > 0 && is_exhausted(scope.prize_count))
        {
            return None;
        }
        // This can decompress 16 keys, so it follows the checks that an unpaid transaction fails.
        body.check_form().ok()?;
        self.replay_set.insert_id(transaction_id, body.expiry);
        scope.transaction_id = transaction_id;

        let mut group = None;
        let savepoint = can_write_market(body).then(|| self.market.begin_write_set());
        let result = self
            .apply_atomically(|ledger| ledger.apply_transaction(scope, body, &offer, &mut group));
        if let Some(savepoint) = savepoint {
            self.market.end_write_set(savepoint, result.is_ok());
        }
        let (outcome, fee) = match result {
            Ok((created, fee)) => (Outcome::Applied(created), fee),
            Err(failure) => {
                let fee = self.prices.compute_inclusion_fee(&offer.usage);
                let fee = fee.min(offer.max_fee).min(offer.balance);
                self.debit_coins(offer.payer, fee, BalanceCause::Fee, Counterparty::Protocol)
                    .and_then(|()| self.debit_fee_budget(body, fee))
                    .expect("fee is at most the balance and the budget");
                (Outcome::Failed(failure), fee)
            }
        };
        scope.fees.add_fee(parameters, &self.prices, &offer.usage, fee);
        self.record_event(|| TraceEvent::Receipt);
        Some(Receipt { transaction_id, outcome, fee: Some(fee), group })
    }

    /// Charges the whole fee and applies the operations. After a failure, the caller discards both.
    pub(crate) fn apply_transaction(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        offer: &Offer,
        group_outcome: &mut Option<Box<GroupOutcome>>,
    ) -> Result<(Created, Amount), Failure> {
        let fee = offer.check_prices(&self.prices).map_err(|refusal| match refusal {
            Refusal::FeeTooLow { .. } => Failure::FeeBelowPrice,
            _ => Failure::InsufficientFee,
        })?;
        self.debit_coins(offer.payer, fee, BalanceCause::Fee, Counterparty::Protocol)?;
        let state_bytes = offer.usage.state_bytes;
        scope.meter = Meter { payer: offer.payer, max_fee: offer.max_fee, fee, state_bytes };
        if state_bytes > 0 {
            self.check_capacity(scope.context.parameters, state_bytes)?;
            scope.check_block_limit()?;
        }
        if scope.context.version.has_record_versions() {
            self.check_preconditions(body)?;
        }
        scope.ordered_records.clear();
        scope.prize_count += offer.usage.prize_count;
        let created = if let Some(key) = body.get_scoped_key() {
            self.apply_scoped_operation(scope, body, key.grant)?
        } else if body.get_group_operations().is_empty() {
            self.apply_operation(scope, body, body.sender, &body.operation)?
        } else {
            scope.group_operation_count += body.count_budgeted_operations();
            let (result, outcome) = match self.apply_group(scope, body) {
                Ok(created) => (Ok(created[0]), GroupOutcome::Applied(created)),
                Err((operation_index, failure)) => {
                    (Err(failure), GroupOutcome::Failed { operation_index })
                }
            };
            *group_outcome = Some(Box::new(outcome));
            result?
        };
        self.advance_channels(body);
        scope.created_bytes += scope.meter.state_bytes;
        Ok((created, scope.meter.fee))
    }

    /// Returns the size of the state with `new_bytes` more, unless that exceeds the limit.
    pub(crate) fn check_capacity(
        &self,
        parameters: &Parameters,
        new_bytes: u64,
    ) -> Result<u64, Failure> {
        let state_bytes = self.get_state_bytes() + new_bytes;
        (state_bytes <= parameters.max_state_bytes).then_some(state_bytes).ok_or(Failure::StateFull)
    }
}

/// Returns whether `body` needs a write set of the market, whose cost any other transaction avoids.
#[inline]
fn can_write_market(body: &TransactionBody) -> bool {
    use Operation::{CancelDraw, ChangeKey, RecoverAccount};

    body.uses_market()
        || body.iter_operations().any(|operation| {
            matches!(operation, CancelDraw { .. } | ChangeKey { .. } | RecoverAccount { .. })
        })
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Ed25519PublicKey;
    use dervanta_types::{
        Account, Draw, DrawId, DrawStatus, DrawTerms, Item, ItemId, Owner, Prize, Purchase,
    };

    use super::*;
    use crate::LedgerBuilder;

    const FAILURE: Result<(), Failure> = Err(Failure::SoldOut);

    /// Creates an account with a key and a balance of `value`, and gives it a new item and a
    /// ticket of draw 0.
    fn write_records(ledger: &mut Ledger, value: u8) -> Result<(), Failure> {
        let account = Account::new(Ed25519PublicKey([value; 32]), Amount(0));
        let account = AccountId(ledger.accounts.push_record(account)? as u32);
        ledger.transfer_coins(
            AccountId(0),
            account,
            Amount(value.into()),
            BalanceCause::Transfer,
        )?;
        ledger.draws.open_draw(Draw {
            creator: account,
            terms: DrawTerms {
                name: String::new(),
                ticket_price: Amount(0),
                ticket_cap: 9,
                close_time_ms: 9,
                prizes: vec![Prize::Coins(Amount(0))],
            },
            ticket_count: 0,
            purchase_count: 0,
            ticket_list_hash: Hash::ZERO,
            status: DrawStatus::Open,
            ticket_list_format: Default::default(),
            status_height: Height(0),
            open_time_ms: 0,
            deposit: Amount(0),
            rules: Vec::new(),
        })?;
        ledger.draws.add_purchase(DrawId(0), Purchase { buyer: account, ticket_count: 1 });
        let item = ItemId(ledger.items.push_record(Item::new(AccountId(0), value.to_string()))?);
        ledger.transfer_item(item, AccountId(0), Owner::Account(account))
    }

    #[test]
    fn failed_write_set_discards_its_inner_sets_and_keeps_the_outer_one() {
        let mut builder = LedgerBuilder::new();
        builder.add_account(Account::new(Ed25519PublicKey([9; 32]), Amount(100)));
        let mut ledger = builder.build(&Parameters::default()).unwrap();
        let mut expected = ledger.clone();
        [1, 4].into_iter().try_for_each(|value| write_records(&mut expected, value)).unwrap();

        let result = ledger.apply_atomically(|ledger| {
            write_records(ledger, 1)?;
            let group_result = ledger.apply_atomically(|ledger| {
                ledger.apply_atomically(|ledger| write_records(ledger, 2))?;
                write_records(ledger, 3).and(FAILURE)
            });
            assert_eq!(group_result, FAILURE);
            write_records(ledger, 4)
        });
        assert_eq!(result, Ok(()));
        for ledger in [&mut ledger, &mut expected] {
            ledger.draws.apply_events(&mut BlockResults::default());
            ledger.commit_changes();
        }
        assert_eq!(ledger.get_summary(), expected.get_summary());
    }
}
