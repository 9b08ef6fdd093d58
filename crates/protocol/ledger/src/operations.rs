//! The effect of each operation.
//!
//! The order of the checks determines the receipt and is part of the protocol. The caller discards
//! the writes of an operation that fails.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_crypto::ed25519::is_weak_key;
use dervanta_types::*;

use crate::execution::BlockScope;
use crate::items::ItemRow;
use crate::{Ledger, TraceEvent};

impl Ledger {
    /// Applies an `operation` of the well-formed `body`, for a `signer` that exists.
    #[inline]
    pub(crate) fn apply_operation(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        signer: AccountId,
        operation: &Operation,
    ) -> Result<Created, Failure> {
        let created = self.dispatch_operation(scope, body, signer, operation)?;
        self.record_event(|| TraceEvent::Operation {
            signer,
            operation: operation.clone(),
            created,
        });
        Ok(created)
    }

    fn dispatch_operation(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        sender: AccountId,
        operation: &Operation,
    ) -> Result<Created, Failure> {
        let context = scope.context;
        match *operation {
            Operation::CreateAccount { public_key, amount } => {
                return self.create_account(sender, public_key, amount).map(Created::Account);
            }
            Operation::Transfer { recipient, amount } => {
                self.transfer_coins(sender, recipient, amount, BalanceCause::Transfer)?;
            }
            Operation::MintItem { ref name } => {
                let index = self.items.push_record(Item::new(sender, name.clone()))?;
                self.record_owner(ItemId(index), None, Owner::Account(sender));
                return Ok(Created::Item(ItemId(index)));
            }
            Operation::TransferItem { item, recipient } => {
                self.transfer_item(item, sender, Owner::Account(recipient))?;
                self.accounts.check_existence(recipient)?;
            }
            Operation::BurnItem { item } => {
                self.items.edit_owned_item(item, sender, |row| *row = ItemRow::default())?;
                self.record_owner(item, Some(Owner::Account(sender)), Owner::Burned);
            }
            Operation::ListItem { item, price } => {
                self.set_listing(scope, body, sender, item, Some(price))?;
            }
            Operation::CancelListing { item } => {
                self.set_listing(scope, body, sender, item, None)?
            }
            Operation::BuyItem { item, price } => self.buy_item(sender, item, price)?,
            Operation::ChangeKey { public_key } => {
                self.change_key(sender, public_key, KeyAuthority::AccountKey, context)?
            }
            Operation::SetRecoveryKey { recovery_key } => {
                self.set_recovery_key(scope, body, sender, recovery_key)?;
            }
            Operation::RecoverAccount { account, public_key } => {
                self.recover_account(scope, body, account, public_key)?;
            }
            Operation::CreateCollection(ref terms) => {
                return self.create_collection(sender, terms).map(Created::Collection);
            }
            Operation::MintEditions { collection, count, recipient } => {
                return self.mint_editions(sender, collection, count.into(), recipient);
            }
            Operation::CreateDraw(ref terms) => {
                return self.create_draw(sender, terms, &[], context).map(Created::Draw);
            }
            Operation::CreateDrawWithRules { ref terms, ref rules } => {
                return self.apply_metered(scope, |ledger, _| {
                    ledger.create_draw(sender, terms, rules, context).map(Created::Draw)
                });
            }
            Operation::BuyTickets { draw, ticket_count } => {
                let purchase = Purchase { buyer: sender, ticket_count };
                return self.buy_tickets(body, draw, purchase, (AssetId::COIN, None), context);
            }
            Operation::BuyTicketsWithTotal { draw, ticket_count, total } => {
                let purchase = Purchase { buyer: sender, ticket_count };
                return self.buy_tickets(
                    body,
                    draw,
                    purchase,
                    (AssetId::COIN, Some(total)),
                    context,
                );
            }
            Operation::CancelDraw { draw } => self.cancel_draw(sender, draw, scope)?,
            Operation::Market(ref operation) => {
                return self.apply_metered(scope, |ledger, scope| {
                    ledger.dispatch_market_operation(scope, body, sender, operation)
                });
            }
            Operation::Bond(ref request) => {
                return self
                    .bond_validator(sender, request, scope.registry)
                    .map(Created::Validator);
            }
            Operation::Exit { validator } => scope.registry.request_exit(sender, validator)?,
            Operation::Withdraw { validator } => {
                self.withdraw_bond(sender, validator, scope.registry)?;
            }
            Operation::WithdrawIncome { validator } => {
                self.pay_income(sender, scope.registry.withdraw_income(sender, validator)?);
            }
            Operation::SubmitEvidence(ref evidence) => scope.registry.submit_evidence(evidence)?,
        }
        Ok(Created::Nothing)
    }

    fn create_account(
        &mut self,
        sender: AccountId,
        public_key: Ed25519PublicKey,
        amount: Amount,
    ) -> Result<AccountId, Failure> {
        let index = self.accounts.push_record(Account::new(public_key, Amount(0)))?;
        if is_weak_key(&public_key) {
            return Err(Failure::WeakPublicKey);
        }
        let account = AccountId(index.try_into().expect("the index is below MAX_ROW_COUNT"));
        self.transfer_coins(sender, account, amount, BalanceCause::AccountCreation)?;
        Ok(account)
    }
}
