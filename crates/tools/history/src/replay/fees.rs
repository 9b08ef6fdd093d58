//! Fees, prices and the size of the state, written from their specification.

use dervanta_types::Failure::*;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::*;

use super::model::Model;
use super::operations::require;
use super::preconditions::measure_new_channels;
use super::sizes::{
    count_item_prizes, measure_operation, measure_purchase, measure_reservation, measure_settlement,
};

/// What a transaction pays for if it applies. Each operation adds its metered bytes.
pub(super) struct Meter {
    payer: AccountId,
    /// The grant whose budget of coins also pays the fee.
    paying_grant: Option<GrantId>,
    max_fee: u128,
    fee: u128,
    created_bytes: u64,
}

impl Model {
    /// Executes `body`, which is not a replay. Returns its receipt, or `None` for a no-op.
    pub(super) fn charge_and_apply(
        &mut self,
        transaction_id: TransactionId,
        body: &TransactionBody,
        registry: &mut dyn ValidatorRegistry,
    ) -> Option<Receipt> {
        body.check_form().ok().filter(|()| {
            self.version >= 4 || (body.get_preconditions().is_empty() && !body.uses_market())
        })?;
        let payer = body.get_payer();
        let scoped_key = body.get_scoped_key();
        if scoped_key.is_some_and(|key| !self.is_scoped_key_valid(body.sender, key)) {
            return None;
        }
        let paying_grant = scoped_key.filter(|_| payer == body.sender).map(|key| key.grant);
        let budget = paying_grant.map_or(u64::MAX, |id| self.get_budget(id, BudgetKind::COINS));
        let balance = u128::from(self.accounts.get_record(payer.to_index())?.balance.0.min(budget));
        let replay_bytes = self.measure_replay_entry(body)?;
        let new_bytes: u64 = body.iter_operations().map(measure_operation).sum();
        let new_bytes = new_bytes + measure_new_channels(body);
        let operation_count = body.get_group_operations().len() as u64;
        let group_bytes = 128 * (operation_count + body.get_cosigners().len() as u64);
        let item_count: u64 = body.iter_operations().map(count_item_prizes).sum();
        let prize_count = if self.version < 5 { 0 } else { item_count.saturating_sub(1) };
        let size_bytes = 1
            + 128 * prize_count
            + get_encoded_size(body) as u64
            + 64
            + group_bytes
            + body.iter_operations().map(measure_settlement).sum::<u64>();
        let unit_count = size_bytes.div_ceil(SPACE_UNIT_BYTES);
        let compute_fee = |Prices { space_unit, state_byte }, state_bytes: u64| {
            u128::from(unit_count) * u128::from(space_unit.0)
                + u128::from(state_bytes) * u128::from(state_byte.0)
        };
        let paid_bytes = replay_bytes + new_bytes + self.measure_purchases(body);
        let base_fee = compute_fee(self.parameters.get_base_prices(), paid_bytes);
        let full_fee = compute_fee(self.prices, paid_bytes);
        let inclusion_fee = compute_fee(self.prices, replay_bytes);
        let max_fee = body.max_fee.map_or(base_fee, |fee| fee.0.into());
        if max_fee.min(balance) < base_fee {
            return None;
        }

        let Parameters { max_block_bytes, max_state_bytes, transaction_fee, .. } = self.parameters;
        let needs_budget = operation_count > body.get_cosigners().len() as u64;
        if (needs_budget && 128 * self.totals.group_operation_count >= max_block_bytes.into())
            || (prize_count > 0 && 128 * self.totals.prize_count >= max_block_bytes.into())
        {
            return None;
        }
        let (mut created, mut group) = (Vec::new(), None);
        let mut meter =
            Meter { payer, paying_grant, max_fee, fee: full_fee, created_bytes: new_bytes };
        let result = if max_fee < full_fee {
            Err(FeeBelowPrice)
        } else if balance < full_fee {
            Err(InsufficientFee)
        } else if new_bytes > 0 && self.state_bytes + new_bytes > max_state_bytes {
            Err(StateFull)
        } else if self.totals.created_bytes + new_bytes > max_block_bytes.into() {
            Err(BlockLimitExceeded)
        } else if let Err(failure) = self.check_preconditions(body) {
            Err(failure)
        } else {
            self.debit_account(payer, full_fee).expect("the balance covers full_fee");
            let result = self.apply_operations(body, &mut created, &mut meter, registry);
            self.totals.group_operation_count += operation_count * u64::from(needs_budget);
            self.totals.prize_count += prize_count;
            group = (operation_count > 0).then(|| match result {
                Ok(()) => GroupOutcome::Applied(created.clone()),
                Err(_) => GroupOutcome::Failed { operation_index: created.len() as u8 },
            });
            result.inspect_err(|_| self.credit_account(payer, full_fee as u64))
        };
        let fee = if result.is_ok() { meter.fee } else { inclusion_fee.min(max_fee).min(balance) };
        if result.is_ok() {
            self.totals.created_bytes += meter.created_bytes;
            self.advance_channels(body);
        } else {
            self.debit_account(payer, fee).expect("the balance covers fee");
            self.debit_fee_budget(&meter, fee).expect("the budget covers fee");
        }
        self.burned += fee as u64;
        if fee >= inclusion_fee {
            self.totals.paid_bytes += size_bytes;
            if 4 * self.totals.paid_bytes <= max_block_bytes.into() {
                self.totals.reward += unit_count * transaction_fee.0;
                self.burned -= unit_count * transaction_fee.0;
            }
        }
        let outcome = result.map_or_else(Outcome::Failed, |()| Outcome::Applied(created[0]));
        Some(Receipt {
            transaction_id,
            outcome,
            fee: Some(Amount(fee as u64)),
            group: group.map(Box::new),
        })
    }

    /// Debits the budgets of the scoped key of `body`, if it has one.
    pub(super) fn charge_grant(
        &mut self,
        body: &TransactionBody,
        meter: &Meter,
    ) -> Result<(), Failure> {
        self.debit_fee_budget(meter, meter.fee)?;
        body.get_scoped_key().map_or(Ok(()), |key| self.use_grant(key.grant, &body.operation))
    }

    /// Takes the fee for the metered bytes that an operation has just added.
    pub(super) fn charge_metered_bytes(&mut self, meter: &mut Meter) -> Result<(), Failure> {
        if self.metered_bytes == 0 {
            return Ok(());
        }
        let fee = u128::from(self.metered_bytes) * u128::from(self.prices.state_byte.0);
        meter.fee += fee;
        meter.created_bytes += self.metered_bytes;
        require(meter.fee <= meter.max_fee, FeeBelowPrice)?;
        self.debit_account(meter.payer, fee).or(Err(InsufficientFee))?;
        self.debit_fee_budget(meter, fee)?;
        require(self.state_bytes <= self.parameters.max_state_bytes, StateFull)?;
        let block_bytes = self.totals.created_bytes + meter.created_bytes;
        require(block_bytes <= self.parameters.max_block_bytes.into(), BlockLimitExceeded)
    }

    fn debit_fee_budget(&mut self, meter: &Meter, fee: u128) -> Result<(), Failure> {
        meter.paying_grant.map_or(Ok(()), |id| self.debit_budget(id, BudgetKind::COINS, fee))
    }

    /// Returns the bytes that the purchases of `body` pay for.
    fn measure_purchases(&self, body: &TransactionBody) -> u64 {
        let default_bytes = body.iter_operations().fold(10, |bytes, operation| match operation {
            Operation::CreateDrawWithRules { rules, .. } => measure_purchase(rules).max(bytes),
            Operation::CreateAccount { .. }
            | Operation::Transfer { .. }
            | Operation::MintItem { .. }
            | Operation::TransferItem { .. }
            | Operation::ListItem { .. }
            | Operation::CancelListing { .. }
            | Operation::BuyItem { .. }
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
            | Operation::BuyTicketsWithTotal { .. }
            | Operation::Market(_) => bytes,
        });
        let masks = [0]
            .into_iter()
            .chain(body.get_group_operations().iter().map(|entry| entry.reference_mask));
        let sizes = body.iter_operations().zip(masks).filter_map(|(operation, mask)| {
            let index = operation.get_purchase()?.0.to_index();
            let draw = self.draws.get_live_record(index).filter(|_| mask % 2 == 0);
            Some(draw.map_or(default_bytes, |draw| measure_purchase(&draw.rules)))
        });
        if self.version < 4 { 0 } else { sizes.sum() }
    }

    /// Returns the bytes that `body` pays for in the replay set, or `None` if that does not admit it.
    fn measure_replay_entry(&self, body: &TransactionBody) -> Option<u64> {
        let distance = body.expiry.0.checked_sub(self.get_height().0)?;
        let interval_ms = self.parameters.round_interval_ms;
        let default_distance = 60_000_u64.div_ceil(interval_ms).clamp(12, 120);
        let max_count = if distance <= default_distance { 5_000_000 } else { 500_000 };
        let is_free = distance <= 60 || 4 * distance <= 5 * default_distance;
        let lacks_sequence = self.version < 4
            && body.iter_operations().any(|operation| {
                matches!(operation, Operation::ListItem { .. } | Operation::CancelListing { .. })
            })
            && !matches!(body.extensions[..], [TransactionExtension::ListingSequence(_), ..]);
        let is_admitted = self.counts_by_expiry.get(&body.expiry) < Some(&max_count)
            && (is_free
                || self.state_bytes + REPLAY_STATE_BYTES <= self.parameters.max_state_bytes)
            && (distance <= 60
                || (body.max_fee.is_some()
                    && !lacks_sequence
                    && distance <= 86_400_000_u64.div_ceil(interval_ms)));
        is_admitted.then_some(if is_free { 0 } else { REPLAY_STATE_BYTES })
    }

    /// Returns the bytes that unfinished draws reserve and their purchases do not use.
    pub(super) fn sum_unused_bytes(&self) -> u64 {
        let measure_unused_bytes = |id: &DrawId| {
            let Draw { terms, rules, purchase_count, .. } =
                &self.draws.get_records()[id.to_index()];
            measure_reservation(terms, rules) - u64::from(*purchase_count) * measure_purchase(rules)
        };
        self.ticket_lists.keys().map(measure_unused_bytes).sum()
    }

    /// Returns the price of a byte in a state of `state_bytes`, without `excluded_bytes` of them.
    pub(super) fn get_byte_price(&self, state_bytes: u64, excluded_bytes: u64) -> Amount {
        let limit = u128::from(self.parameters.max_state_bytes - excluded_bytes);
        let multiplier = match limit.saturating_sub((state_bytes - excluded_bytes).into()) {
            free_bytes if 256 * free_bytes <= limit => 65_536,
            free_bytes => limit * limit / (free_bytes * free_bytes),
        };
        Amount(self.parameters.state_byte_price.0.saturating_mul(multiplier as u64))
    }

    /// Sets the prices that follow the current block.
    pub(super) fn update_prices(&mut self) {
        let max_bytes = u128::from(self.parameters.max_block_bytes);
        let used_quarters = 4 * u128::from(self.totals.paid_bytes).min(max_bytes);
        let weight =
            u128::from((1024 + self.congestion) * self.parameters.round_interval_ms.min(10_000));
        let increase = weight * used_quarters.saturating_sub(3 * max_bytes) / (max_bytes * 20_000);
        let decrease = (weight * (3 * max_bytes).saturating_sub(used_quarters))
            .div_ceil(3 * max_bytes * 20_000);
        self.congestion =
            (self.congestion + increase as u64).saturating_sub(decrease as u64).min(65_535 * 1024);
        let space_unit =
            self.parameters.transaction_fee.0.saturating_mul(1 + self.congestion / 1024);
        let max_excluded_bytes =
            if self.version == 3 { self.parameters.max_state_bytes / 2 } else { 0 };
        let state_byte =
            self.get_byte_price(self.state_bytes, self.sum_unused_bytes().min(max_excluded_bytes));
        self.prices = Prices { space_unit: Amount(space_unit), state_byte };
    }
}
