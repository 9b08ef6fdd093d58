//! The deposits with which draws of protocol versions 2 and 3 reserve their ticket lists.

use dervanta_types::{Amount, BalanceCause, DrawId, DrawRule, DrawTerms, Failure, Parameters};

use crate::balances::Counterparty;
use crate::{BlockContext, Ledger};

/// A reservation of at most `max_state_bytes` over this value is exempt from the limit on unused ones.
const SMALL_RESERVATION_DIVISOR: u64 = 1 << 16;

impl Ledger {
    /// Returns the deposit of a new draw, unless the state has no room for its reservation.
    pub(crate) fn compute_deposit(
        &self,
        terms: &DrawTerms,
        rules: &[DrawRule],
        &BlockContext { version, parameters, .. }: &BlockContext,
    ) -> Result<u128, Failure> {
        if version.charges_for_tickets() {
            return Ok(0);
        }
        let reserved_bytes = terms.get_reserved_bytes(rules);
        let new_bytes = terms.get_record_bytes(rules) + reserved_bytes;
        let state_bytes = self.check_capacity(parameters, new_bytes)?;
        let unused_bytes = self.draws.get_table().get_unused_bytes() + reserved_bytes;
        if version.limits_reservations()
            && unused_bytes > get_max_unused_bytes(parameters)
            && reserved_bytes > parameters.max_state_bytes / SMALL_RESERVATION_DIVISOR
        {
            return Err(Failure::StateFull);
        }
        let price = parameters.compute_state_price(state_bytes, 0);
        Ok(u128::from(price.0) * u128::from(reserved_bytes))
    }

    /// Returns the reserved bytes that do not raise the state price after the block of `context`.
    pub(crate) fn count_excluded_bytes(&self, context: &BlockContext) -> u64 {
        if !self.has_reservations || !context.version.limits_reservations() {
            return 0;
        }
        self.draws.get_table().get_unused_bytes().min(get_max_unused_bytes(context.parameters))
    }

    pub(crate) fn has_deposits(&self) -> bool {
        self.iter_draws_with_deposits().next().is_some()
    }

    /// Ends all reservations, and returns each deposit to its creator.
    pub(crate) fn release_reservations(&mut self) {
        if !std::mem::take(&mut self.has_reservations) {
            return;
        }
        for id in Vec::from_iter(self.iter_draws_with_deposits()) {
            let (creator, deposit) = self.draws.take_deposit(id);
            self.credit_coins(creator, deposit, BalanceCause::DrawDeposit, Counterparty::Draw(id));
        }
        self.commit_changes();
    }

    fn iter_draws_with_deposits(&self) -> impl Iterator<Item = DrawId> {
        (self.draws.iter_draws())
            .filter(|(_, draw)| !draw.record.is_finished() && draw.record.deposit > Amount(0))
            .map(|(id, _)| id)
    }
}

fn get_max_unused_bytes(parameters: &Parameters) -> u64 {
    parameters.max_state_bytes / 2
}
