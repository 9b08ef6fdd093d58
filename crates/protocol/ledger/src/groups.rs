//! The operations of an atomic group. The caller's write set makes them all or none.

use dervanta_types::*;

use crate::Ledger;
use crate::execution::BlockScope;
use crate::sequence_order::PreviousSequences;

impl RoyaltyRecords for Ledger {
    fn find_seller(&self, item: ItemId) -> Option<(AccountId, Option<CollectionId>)> {
        let row = self.items.get_row(item.0)?;
        let (seller, edition) = (row.owner.get_account()?, row.get_edition());
        let has_royalty = self.collections.find_royalty(edition, seller).is_some();
        Some((seller, edition.filter(|_| has_royalty).map(|edition| edition.collection)))
    }

    fn find_issuer(&self, collection: CollectionId) -> Option<AccountId> {
        Some(self.collections.get_collection(collection)?.issuer)
    }

    fn find_ticket_seller(&self, draw: DrawId) -> Option<(AccountId, Amount)> {
        let record = &self.draws.get_draw(draw).ok()?.record;
        Some((record.creator, record.terms.ticket_price))
    }

    fn find_commission(&self, item: ItemId) -> Option<Commission> {
        self.items.get_row(item.0)?.listing?.commission
    }

    fn find_offer(&self, offer: OfferId) -> Option<Offer> {
        self.get_offer(offer)
    }

    fn find_table_creator(&self, table: TableId) -> Option<AccountId> {
        Some(self.market.tables.get_record(table.0)?.creator)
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
        let keys = (self.get_key_records().clone(), self.key_histories.clone());
        self.collections.begin_write_set();
        let mut created = Vec::with_capacity(1 + body.get_group_operations().len());
        let result = self.apply_group_operations(scope, body, &mut created);
        self.collections.end_write_set(result.is_ok());
        if let Err(failure) = result {
            (self.accounts.get_layout_mut().key_records, self.key_histories) = keys;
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
        let mut sequences = PreviousSequences::default();
        for entry in std::iter::once(&first_entry).chain(body.get_group_operations()) {
            let operation = (entry.resolve_references(|index| created.get(index).copied()))
                .expect("check_form has resolved the references");
            let signer = body.get_signer(entry.signer_index).and_then(|signer| match signer {
                Cosigner::Account(account) => Some(account),
                Cosigner::Key(key) => (assigned_keys.iter().rev())
                    .find_map(|&(assigned_key, account)| (assigned_key == key).then_some(account)),
            });
            let signer = signer.expect("check_form has resolved the signer");
            // An earlier operation may have extended a ticket list since the transaction's check.
            if let new_bytes @ 1.. = operation.get_state_bytes() {
                self.check_capacity(scope.context.parameters, new_bytes)?;
            }
            guard.record_operation(self, signer, &operation);
            let result = sequences.apply_operation(self, scope, body, signer, &operation)?;
            if guard.find_bypassing_seller(scope.context.version).is_some() {
                return Err(Failure::RoyaltyBypassed);
            }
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
