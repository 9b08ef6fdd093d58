//! The IDs of new grants. Transactions name a grant by 32 bits, so the upper half of those is reused.

use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use crate::{BlockContext, Ledger};

/// A state of the default capacity occupies at most 1 in 32 reusable IDs.
const MAX_CANDIDATE_COUNT: usize = 32;

impl Ledger {
    /// Stores `grant` under the next unassigned ID, or else under a free reusable one.
    pub(super) fn insert_grant(
        &mut self,
        grant: Grant,
        context: &BlockContext,
    ) -> Result<GrantId, Failure> {
        let grant_count = self.market.grants.get_record_count();
        if grant_count >= FIRST_REUSABLE_GRANT.0.into() && !context.version.reuses_grant_ids() {
            return Err(Failure::CapacityExceeded);
        }
        if grant_count < MAX_GRANT_COUNT {
            return self.market.grants.push_record(grant).map(|index| GrantId(index as u32));
        }
        let id = self.find_reusable_id(context).ok_or(Failure::CapacityExceeded)?;
        self.market.grants.insert_record(id.0.into(), grant);
        self.market.indices.last_reused_grant = Some(id);
        Ok(id)
    }

    /// The grants of one block get consecutive IDs, so that they share the nodes of their tree. Each
    /// block starts at a random one, so that the state needs no position, and nobody can occupy it.
    fn find_reusable_id(&self, context: &BlockContext) -> Option<GrantId> {
        let create_id = |value: u32| GrantId(value | FIRST_REUSABLE_GRANT.0);
        let derive_id = |previous: GrantId| {
            let hash = hash_value("dervanta/grant-id", &(context.randomness, previous));
            create_id(u32::from_be_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes")))
        };
        let first_id = match self.market.indices.last_reused_grant {
            Some(last_id) => create_id(last_id.0.wrapping_add(1)),
            None => derive_id(GrantId(0)),
        };
        std::iter::successors(Some(first_id), |&id| Some(derive_id(id)))
            .take(MAX_CANDIDATE_COUNT)
            .find(|id| self.market.grants.get_record(id.0.into()).is_none())
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::Hash;
    use dervanta_crypto::ed25519::SigningKey;

    use super::*;
    use crate::LedgerBuilder;
    use crate::shared_table::SharedTable;

    const ACCOUNT: AccountId = AccountId(0);
    const FIRST_ID: u32 = FIRST_REUSABLE_GRANT.0;

    fn get_public_key() -> dervanta_crypto::Ed25519PublicKey {
        SigningKey::from_seed(&[1; 32]).get_public_key()
    }

    /// Returns a state that has assigned `grant_count` IDs, and holds none of those grants.
    fn create_ledger(grant_count: u64) -> Ledger {
        let mut builder = LedgerBuilder::new();
        builder.add_account(Account::new(get_public_key(), Amount(1 << 40)));
        let mut ledger = builder.build(&Parameters::default()).unwrap();
        ledger.market.grants = SharedTable::with_row_count(grant_count);
        ledger
    }

    /// Executes a block whose randomness consists of `seed`.
    fn execute_block(
        ledger: &mut Ledger,
        (version, seed): (ProtocolVersion, u8),
        operations: Vec<MarketOperation>,
    ) -> Vec<Outcome> {
        let height = ledger.get_height().get_next();
        let context = BlockContext {
            chain_id: ChainId([0; 32]),
            version,
            height,
            timestamp_ms: 0,
            confirmed_time_ms: 0,
            closing_time_ms: 0,
            parent_closing_time_ms: 0,
            randomness: Hash([seed; 32]),
            fee_recipient: ACCOUNT,
            parameters: &Parameters::default(),
        };
        let transactions =
            Vec::from_iter(operations.into_iter().zip(0..).map(|(operation, salt)| {
                let body =
                    TransactionBody::new(ACCOUNT, height, salt, Amount(9999), operation.into());
                Transaction::new(body, dervanta_crypto::Ed25519Signature([0; 64]))
            }));
        let transactions = context.identify_transactions(&transactions);
        let block = ledger.execute_block(&context, transactions, &mut EmptyRegistry);
        block.results.receipts.iter().map(|receipt| receipt.outcome).collect()
    }

    fn create_grants(
        ledger: &mut Ledger,
        block: (ProtocolVersion, u8),
        count: usize,
    ) -> Vec<Option<u32>> {
        let terms = GrantTerms {
            public_key: get_public_key(),
            expiry_time_ms: 1,
            permissions: vec![Permission::Play],
            budgets: Vec::new(),
            counterparties: Vec::new(),
        };
        let version = ledger.get_account_grants(ACCOUNT).version;
        let operations = vec![MarketOperation::CreateGrant { terms, version }; count];
        let outcomes = execute_block(ledger, block, operations).into_iter();
        Vec::from_iter(outcomes.map(|outcome| match outcome {
            Outcome::Applied(Created::Grant(id)) => Some(id.0),
            Outcome::Failed(Failure::CapacityExceeded) => None,
            _ => panic!("unexpected {outcome:?}"),
        }))
    }

    fn can_sign(ledger: &Ledger, id: u32) -> bool {
        let key = ScopedKey { grant: GrantId(id), public_key: get_public_key() };
        ledger.find_grant(ACCOUNT, &key).is_some()
    }

    #[test]
    fn only_version_5_assigns_the_upper_ids() {
        for (version, expected) in
            [(ProtocolVersion::V4, None), (ProtocolVersion::V5, Some(FIRST_ID))]
        {
            let mut ledger = create_ledger(u64::from(FIRST_ID) - 1);
            assert_eq!(create_grants(&mut ledger, (version, 0), 2), [Some(FIRST_ID - 1), expected]);
        }
    }

    #[test]
    fn grant_ids_never_run_out() {
        let (mut ledger, block) = (create_ledger(MAX_GRANT_COUNT - 1), (ProtocolVersion::V5, 0));
        let ids = create_grants(&mut ledger, block, 3);
        let first_id = ids[1].unwrap();
        assert_eq!(ids, [u32::MAX, first_id, first_id + 1].map(Some));
        // With equal randomness, the first candidate is occupied.
        let later_id = create_grants(&mut ledger, block, 1)[0].unwrap();
        assert!(!ids.contains(&Some(later_id)) && later_id.min(first_id) >= FIRST_ID);
        assert!([u32::MAX, first_id, later_id].iter().all(|&id| can_sign(&ledger, id)));

        let revocation = MarketOperation::RevokeGrant { grant: GrantId(first_id) };
        execute_block(&mut ledger, block, vec![revocation]);
        assert!(!can_sign(&ledger, first_id));
        assert_eq!(create_grants(&mut ledger, block, 1), [Some(first_id)]);
        assert!(can_sign(&ledger, first_id));
    }

    #[test]
    fn restored_state_reuses_the_same_ids() {
        let mut ledger = create_ledger(MAX_GRANT_COUNT);
        create_grants(&mut ledger, (ProtocolVersion::V5, 0), 2);
        let mut restored = ledger.clone();
        restored.market.build_indices();
        let [ids, restored_ids] = [&mut ledger, &mut restored]
            .map(|ledger| create_grants(ledger, (ProtocolVersion::V5, 1), 2));
        assert_eq!((ids, ledger.list_roots()), (restored_ids, restored.list_roots()));
    }

    #[test]
    fn end_of_all_grants_covers_both_halves_and_spares_later_ones() {
        for grant_count in [u64::from(FIRST_ID) - 1, MAX_GRANT_COUNT - 1] {
            let mut ledger = create_ledger(grant_count);
            let old_ids = create_grants(&mut ledger, (ProtocolVersion::V5, 0), 3);
            let block = (ProtocolVersion::V5, 1);
            execute_block(&mut ledger, block, vec![MarketOperation::RevokeAllGrants]);
            let new_id = create_grants(&mut ledger, block, 1)[0].unwrap();
            assert!(old_ids.iter().all(|id| !can_sign(&ledger, id.unwrap())));
            assert!(can_sign(&ledger, new_id));
            assert_eq!(ledger.get_account_grants(ACCOUNT).live_count, 1);
        }
    }
}
