//! The conditions under which the next block executes a transaction, and its fee there.

use dervanta_types::{
    AccountId, Amount, BudgetKind, Cosigner, DrawId, FormError, GrantId, Height, Operation,
    Parameters, Prices, ProtocolVersion, Transaction, TransactionBody, TransactionId, Usage,
    measure_purchase,
};

use crate::Ledger;
use crate::replay_set::{EARLY_BUCKET_LENGTH, MAX_BUCKET_LENGTH};

/// Reason that a correct node does not pass a transaction on to the next block.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum Refusal {
    #[error(transparent)]
    Malformed(#[from] FormError),
    #[error("the transaction is past its expiry, or a final block includes it")]
    AlreadyDecided,
    #[error("expiry {expiry} is more than {max_distance} above the next height {height}")]
    ExpiryTooFar { expiry: Height, height: Height, max_distance: u64 },
    #[error("the replay set has no space for expiry {0} at this height")]
    ReplaySetFull(Height),
    #[error("sender {0} does not exist")]
    UnknownSender(AccountId),
    #[error("account {sender} has no valid grant {grant} for the signing key")]
    InvalidGrant { sender: AccountId, grant: GrantId },
    #[error(
        "grant {grant} is past its expiry_time_ms {expiry_time_ms} by the current clock; that is \
         final once the chain's confirmed time has reached it"
    )]
    GrantPastExpiry { grant: GrantId, expiry_time_ms: u64 },
    #[error("max_fee {max_fee} is below the fee {fee}")]
    FeeTooLow { max_fee: Amount, fee: Amount },
    #[error("balance {balance} of account {payer} does not cover the fee {fee}")]
    InsufficientBalance { payer: AccountId, balance: Amount, fee: Amount },
    #[error("draw {draw} has close_time_ms {close_time_ms}, which has passed")]
    DrawClosed { draw: DrawId, close_time_ms: u64 },
}

/// What a transaction pays if the next block applies it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Charge {
    /// Account that pays.
    pub payer: AccountId,
    /// The fee at the next block's prices.
    pub fee: Amount,
    /// The payer's balance, or a lower budget of the paying grant. It must cover the fees of all
    /// transactions of the [queue](TransactionBody::get_queue_index) that are not final.
    pub balance: Amount,
}

/// What a transaction uses, and the limits of what it pays.
pub(crate) struct Offer {
    pub payer: AccountId,
    pub usage: Usage,
    pub max_fee: Amount,
    pub balance: Amount,
}

impl Offer {
    /// Returns the fee at `prices`, if the offer covers it.
    pub fn check_prices(&self, prices: &Prices) -> Result<Amount, Refusal> {
        let Self { payer, max_fee, balance, .. } = *self;
        match prices.compute_fee(&self.usage) {
            fee if fee > max_fee => Err(Refusal::FeeTooLow { max_fee, fee }),
            fee if fee > balance => Err(Refusal::InsufficientBalance { payer, balance, fee }),
            fee => Ok(fee),
        }
    }
}

impl Ledger {
    /// Checks, except for its signature, that `transaction` with `id` would pay the full price of
    /// the next block, which has `version`.
    ///
    /// A producer cannot tell when a forwarded purchase was submitted, so it takes a late one. Once
    /// the draw has closed, the failure receipt spares the buyer the wait for the expiry.
    pub fn check_transaction(
        &self,
        version: ProtocolVersion,
        parameters: &Parameters,
        id: &TransactionId,
        transaction: &Transaction,
    ) -> Result<Charge, Refusal> {
        transaction.body.check_form()?;
        let offer = self.read_offer(version, parameters, id, &transaction.body)?;
        let fee = offer.check_prices(&self.prices)?;
        Ok(Charge { payer: offer.payer, fee, balance: offer.balance })
    }

    /// Performs [`Self::check_transaction`] at the node that a client submits to. By its clock
    /// `now_ms`, that node refuses a purchase from half the close tolerance after the close time,
    /// and a scoped key from the expiry of its grant.
    pub fn check_submission(
        &self,
        version: ProtocolVersion,
        parameters: &Parameters,
        id: &TransactionId,
        transaction: &Transaction,
        now_ms: u64,
    ) -> Result<Charge, Refusal> {
        let body = &transaction.body;
        let time_ms = now_ms.saturating_sub(parameters.get_close_tolerance_ms() / 2);
        if let Some((close_time_ms, draw)) = self.find_first_close(body)
            && close_time_ms < time_ms
        {
            return Err(Refusal::DrawClosed { draw, close_time_ms });
        }
        let charge = self.check_transaction(version, parameters, id, transaction)?;
        self.check_grant(body, now_ms).map(|()| charge)
    }

    /// Returns the earliest `close_time_ms` among the draws whose tickets `body` buys, with its draw.
    pub fn find_first_close(&self, body: &TransactionBody) -> Option<(u64, DrawId)> {
        // A reference names a draw that does not exist yet.
        let entries = body.get_group_operations().iter().filter(|entry| entry.reference_mask == 0);
        let operations =
            std::iter::once(&body.operation).chain(entries.map(|entry| &entry.operation));
        let closes = operations.filter_map(Operation::get_purchase).filter_map(|(draw, _)| {
            Some((self.draws.get_draw(draw).ok()?.record.terms.close_time_ms, draw))
        });
        closes.min()
    }

    /// Returns what `body` uses in the next block, which has `version`.
    #[inline]
    pub(crate) fn measure_usage(
        &self,
        version: ProtocolVersion,
        parameters: &Parameters,
        body: &TransactionBody,
    ) -> Usage {
        let mut usage = body.measure_usage(parameters, version, self.height.get_next());
        usage.ticket_bytes = if version.charges_for_tickets() {
            body.measure_ticket_bytes(|id| {
                Some(measure_purchase(&self.draws.get_draw(id).ok()?.record.rules))
            })
        } else {
            0
        };
        // Execution measures these.
        usage.metered_bytes = 0;
        usage
    }

    /// Returns the offer of `body`, unless it is a no-op in the next block at any price. The caller
    /// checks its form.
    pub(crate) fn read_offer(
        &self,
        version: ProtocolVersion,
        parameters: &Parameters,
        id: &TransactionId,
        body: &TransactionBody,
    ) -> Result<Offer, Refusal> {
        let (height, expiry, payer) = (self.height.get_next(), body.expiry, body.get_payer());
        let distance = expiry.0.checked_sub(height.0).ok_or(Refusal::AlreadyDecided)?;
        let max_distance = body.get_max_expiry_distance(parameters);
        if distance > max_distance {
            return Err(Refusal::ExpiryTooFar { expiry, height, max_distance });
        }
        let bucket = self.replay_set.get_bucket(expiry);
        if bucket.contains_id(id) {
            return Err(Refusal::AlreadyDecided);
        }
        let usage = self.measure_usage(version, parameters, body);
        let is_early = distance > parameters.get_default_expiry_distance();
        if bucket.count_ids() >= if is_early { EARLY_BUCKET_LENGTH } else { MAX_BUCKET_LENGTH }
            || (usage.replay_bytes > 0
                && self.check_capacity(parameters, usage.replay_bytes).is_err())
        {
            return Err(Refusal::ReplaySetFull(expiry));
        }
        for signer in body.iter_signers().filter_map(Cosigner::get_account) {
            self.accounts.check_existence(signer).map_err(|_| Refusal::UnknownSender(signer))?;
        }
        let mut balance = self.accounts.get_row(payer.0).ok_or(Refusal::UnknownSender(payer))?;
        if let Some(key) = body.get_scoped_key() {
            let grant = (self.find_grant(body.sender, key))
                .ok_or(Refusal::InvalidGrant { sender: body.sender, grant: key.grant })?;
            if payer == body.sender {
                balance = balance.min(grant.terms.get_budget(BudgetKind::COINS));
            }
        }
        let base_fee = parameters.get_base_prices().compute_fee(&usage);
        Ok(Offer { payer, usage, max_fee: body.max_fee.unwrap_or(base_fee), balance })
    }
}
