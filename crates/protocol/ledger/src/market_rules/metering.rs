//! The fee for records whose creation depends on the state, such as a recipient's first holding.

use dervanta_types::*;

use crate::Ledger;
use crate::balances::Counterparty;
use crate::execution::BlockScope;

impl Ledger {
    /// Runs `apply`, and charges for the metered records that it creates and the bytes that it adds to
    /// `scope.meter`.
    ///
    /// A charge at the end of a group could fail after a bulk operation, and leave that unpaid.
    pub(crate) fn apply_metered<T>(
        &mut self,
        scope: &mut BlockScope,
        apply: impl FnOnce(&mut Self, &mut BlockScope) -> Result<T, Failure>,
    ) -> Result<T, Failure> {
        let (paid_bytes, initial_bytes) =
            (scope.meter.state_bytes, self.market.get_metered_bytes());
        let result = apply(self, scope)?;
        let meter = &mut scope.meter;
        meter.state_bytes += self.market.get_metered_bytes() - initial_bytes;
        if let new_bytes @ 1.. = meter.state_bytes - paid_bytes {
            let fee = Amount(self.prices.state_byte.0.saturating_mul(new_bytes));
            if fee.0 > meter.max_fee.0 - meter.fee.0 {
                return Err(Failure::FeeBelowPrice);
            }
            self.debit_coins(meter.payer, fee, BalanceCause::Fee, Counterparty::Protocol)
                .map_err(|_| Failure::InsufficientFee)?;
            meter.fee.0 += fee.0;
            self.check_capacity(scope.context.parameters, 0)?;
            scope.check_block_limit()?;
        }
        Ok(result)
    }
}
