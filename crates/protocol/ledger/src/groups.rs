//! The operations of an atomic group. The caller's write set makes them all or none.

use dervanta_types::*;

use crate::Ledger;
use crate::execution::BlockScope;

/// Finds a sale that a group spells as a transfer of coins, which would pay no royalty.
#[derive(Default)]
struct RoyaltyGuard {
    /// The accounts that gave or sold an item with a royalty.
    sellers: Vec<AccountId>,
    /// The recipients of transfers of coins.
    payees: Vec<AccountId>,
}

impl RoyaltyGuard {
    /// Records the parties of an `operation` that `ledger` applies next.
    fn record_operation(&mut self, ledger: &Ledger, operation: &Operation) {
        match *operation {
            Operation::Transfer { recipient, amount: Amount(1..) } => self.payees.push(recipient),
            Operation::TransferItem { item, .. } | Operation::BuyItem { item, .. } => {
                if let Some(row) = ledger.items.get_row(item.0)
                    && let Owner::Account(seller) = row.owner
                    && ledger.collections.find_royalty(row.get_edition(), seller).is_some()
                {
                    self.sellers.push(seller);
                }
            }
            _ => {}
        }
    }

    fn check_parties(&self) -> Result<(), Failure> {
        let is_bypassed = self.sellers.iter().any(|seller| self.payees.contains(seller));
        if is_bypassed { Err(Failure::RoyaltyBypassed) } else { Ok(()) }
    }
}

impl Ledger {
    /// Applies all operations of a well-formed `body`, and returns what each created, or else the
    /// index of the one that failed.
    pub(crate) fn apply_group(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
    ) -> Result<Vec<Created>, (u8, Failure)> {
        // A single operation writes these only after its last check, and so needs no savepoint.
        let key_records = self.get_key_records().clone();
        self.collections.begin_write_set();
        let mut created = Vec::with_capacity(1 + body.get_group_operations().len());
        let result = self.apply_group_operations(scope, body, &mut created);
        self.collections.end_write_set(result.is_ok());
        if let Err(failure) = result {
            self.accounts.get_layout_mut().key_records = key_records;
            return Err((created.len() as u8, failure));
        }
        Ok(created)
    }

    fn apply_group_operations(
        &mut self,
        scope: &mut BlockScope,
        body: &TransactionBody,
        created: &mut Vec<Created>,
    ) -> Result<(), Failure> {
        let operation = body.operation.clone();
        let first_entry = GroupOperation { signer_index: 0, operation, reference_mask: 0 };
        let (mut guard, mut assigned_keys) = (RoyaltyGuard::default(), Vec::new());
        for entry in std::iter::once(&first_entry).chain(body.get_group_operations()) {
            let operation = (entry.resolve_references(|index| created.get(index).copied()))
                .expect("check_form has resolved the references");
            let signer = body.get_signer(entry.signer_index).and_then(|signer| match signer {
                Cosigner::Account(account) => Some(account),
                Cosigner::Key(key) => (assigned_keys.iter().rev())
                    .find_map(|&(assigned_key, account)| (assigned_key == key).then_some(account)),
            });
            let signer = signer.expect("check_form has resolved the signer");
            // An earlier operation may have reserved a ticket list since the transaction's check.
            if let new_bytes @ 1.. = operation.get_state_bytes() {
                self.check_capacity(scope.context.parameters, new_bytes)?;
            }
            guard.record_operation(self, &operation);
            let result = self.apply_operation(scope, body, signer, &operation)?;
            guard.check_parties()?;
            let key_holder = match (&*operation, result) {
                (&Operation::RecoverAccount { account, .. }, _)
                | (_, Created::Account(account)) => account,
                _ => signer,
            };
            assigned_keys.extend(operation.get_assigned_key().map(|key| (key, key_holder)));
            created.push(result);
        }
        Ok(())
    }
}
