//! Grants, and what the holder or thief of a scoped key can do.

use std::collections::BTreeMap;

use dervanta_ledger::TraceEvent;
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_types::BudgetKind::{Editions, Items, Minting, Spending};

use super::*;

const COINS: BudgetKind = BudgetKind::COINS;

/// Returns the state at height 2, with grant 0 of `account`.
fn create_grant(account: u32, terms: GrantTerms) -> Fixture {
    let mut fixture = create_market();
    fixture.apply_operations(&[(account, build_grant(terms, RecordVersion(0)))]);
    fixture
}

/// Executes `operation` with `grant`, and returns its outcome unless it is a no-op.
fn execute_scoped(
    fixture: &mut Fixture,
    sender: u32,
    grant: u32,
    operation: Operation,
) -> Option<Outcome> {
    let transaction = add_scoped_key(fixture.build_block(&[(sender, operation)]).remove(0), grant);
    fixture.execute_transactions(&[transaction]).pop()
}

fn get_budget(fixture: &Fixture, kind: BudgetKind) -> u64 {
    fixture.ledger.get_grant(GrantId(0)).unwrap().terms.get_budget(kind).0
}

#[test]
fn scoped_key_plays_within_its_permissions_counterparties_and_budgets() {
    let terms = build_grant_terms(&[(COINS, 100), (Spending(AssetId(1)), 25)], &[0], 99);
    let mut fixture = create_grant(1, GrantTerms { permissions: vec![Permission::Play], ..terms });
    let table = build_table(TableKind::Series, (1, 10), &[(9, build_amount_prize(1, 50))]);
    fixture.apply_operations(&[(0, table.clone()), (2, table)]);
    let balance = fixture.get_balance(1);
    for (operation, expected) in [
        (build_play(0, 2, (1, 20), 1), None),
        (build_play(0, 1, (1, 10), 1), Some(BudgetExceeded)),
        (build_play(0, 1, (1, 5), 1), Some(PriceMismatch)),
        (build_play(1, 1, (1, 10), 1), Some(NotPermitted)),
        (build_asset_transfer(1, 1, 0), Some(NotPermitted)),
    ] {
        assert_eq!(execute_scoped(&mut fixture, 1, 0, operation).map(get_failure), Some(expected));
    }
    assert_eq!(
        (fixture.get_holding(1, 1), get_budget(&fixture, Spending(AssetId(1)))),
        (Some(1_080), 5)
    );
    assert_eq!(100 - get_budget(&fixture, COINS), balance - fixture.get_balance(1));
}

#[test]
fn fees_end_with_the_coin_budget_unless_a_sponsor_pays() {
    let mut fixture =
        create_grant(0, build_grant_terms(&[(COINS, 2 * FEE), (Minting(AssetId(1)), 9)], &[], 99));
    let balance = fixture.get_balance(0);
    let outcomes = [3, 1, 1]
        .map(|recipient| execute_scoped(&mut fixture, 0, 0, build_asset_mint(1, 1, recipient)));
    assert_eq!(outcomes, [Some(Outcome::Failed(BudgetExceeded)), Some(APPLIED), None]);
    let sponsored =
        add_scoped_key(GroupBuilder::new(0, build_asset_mint(1, 8, 3)).set_payer(5).build(), 0);
    assert_eq!(sponsored.body.get_queue_index(), 5);
    assert_eq!(fixture.execute_transactions(&[sponsored]), [APPLIED]);
    assert_eq!(
        (balance - fixture.get_balance(0), get_budget(&fixture, Minting(AssetId(1)))),
        (2 * FEE, 0)
    );
}

#[test]
fn transaction_without_a_valid_grant_is_refused_and_costs_nothing() {
    let mut fixture = create_grant(1, build_grant_terms(&[(COINS, 100)], &[0], 9));
    let create_transfer = |sender, grant| {
        add_scoped_key(build_transaction(sender, 9, 0, build_transfer(0, 1)), grant)
    };
    let (mut other_key, public_key) = (create_transfer(1, 0), derive_key(3));
    other_key.body.set_extension(TransactionExtension::ScopedKey(
        ScopedKey { grant: GrantId(0), public_key }.into(),
    ));
    let accounts = fixture.ledger.get_summary().accounts;
    for transaction in [create_transfer(2, 0), create_transfer(1, 1), other_key] {
        let refusal = fixture.check_transaction(&transaction, 0).unwrap_err();
        assert!(matches!(refusal, dervanta_ledger::Refusal::InvalidGrant { .. }));
        assert_eq!(fixture.execute_transactions(&[transaction]), []);
    }
    assert_eq!(fixture.execute_block_at(9_000, &[create_transfer(1, 0)]).results.receipts, []);
    assert_eq!(
        (fixture.ledger.get_summary().accounts, fixture.ledger.get_grant(GrantId(0))),
        (accounts, None)
    );
}

#[test]
fn scoped_key_cannot_sign_anything_that_escapes_its_grant() {
    let operations = [
        build_grant(build_grant_terms(&[], &[], 9), RecordVersion(0)),
        MarketOperation::RevokeAllGrants.into(),
        Operation::SetRecoveryKey { recovery_key: Some(derive_key(3)) },
        Operation::CreateAccount { public_key: derive_key(3), amount: Amount(9) },
        build_draw(1, 1, 9, &[Prize::Coins(Amount(9))]),
        build_table(TableKind::Series, (0, 0), &[(1, build_amount_prize(0, 9))]),
        build_ticket_purchase(0, 1),
        build_market_listing(1, (0, 9), None, build_commission(2, 1)),
        build_play(0, 1, (0, 0), 2),
    ];
    let transfer = build_transfer(0, 1);
    let group = GroupBuilder::new(1, transfer.clone()).add_operation(1, transfer.clone()).build();
    let ordered = add_preconditions(build_transaction(1, 9, 0, transfer), [build_number(1, 0, 0)]);
    let transactions = operations.map(|operation| build_transaction(1, 9, 0, operation));
    for transaction in transactions.into_iter().chain([group, ordered]) {
        assert_eq!(transaction.body.check_form(), Ok(()));
        assert_eq!(add_scoped_key(transaction, 0).body.check_form(), Err(FormError::OutsideScope));
    }
}

#[test]
fn revocation_ends_existing_and_pending_grants_even_in_a_full_state() {
    let terms = build_grant_terms(&[(COINS, 100)], &[0], 99);
    for revocation in
        [MarketOperation::RevokeGrant { grant: GrantId(0) }, MarketOperation::RevokeAllGrants]
    {
        let mut fixture = create_grant(1, terms.clone());
        let max_state_bytes = std::mem::take(&mut fixture.parameters.max_state_bytes);
        let scoped = add_scoped_key(build_transaction(1, 3, 0, build_transfer(0, 1)), 0);
        assert_eq!(
            fixture.execute_transactions(&[build_transaction(1, 3, 0, revocation.into()), scoped]),
            [APPLIED]
        );
        fixture.parameters.max_state_bytes = max_state_bytes;
        fixture.expect_failures([
            (1, build_grant(terms.clone(), RecordVersion(0)), Some(VersionConflict)),
            (
                1,
                build_grant(terms.clone(), fixture.ledger.get_account_grants(AccountId(1)).version),
                None,
            ),
            (2, MarketOperation::RevokeGrant { grant: GrantId(1) }.into(), Some(UnknownGrant)),
            (2, MarketOperation::RevokeAllGrants.into(), None),
            (2, build_grant(terms.clone(), RecordVersion(0)), Some(VersionConflict)),
        ]);
        fixture.ledger = restore_snapshot(
            &fixture.ledger.create_successor(None, [], &fixture.parameters).unwrap(),
        );
        assert_eq!(
            [0, 1].map(|grant| execute_scoped(&mut fixture, 1, grant, build_transfer(0, 1))),
            [None, Some(APPLIED)]
        );
    }
}

#[test]
fn key_change_and_recovery_end_grants_unless_their_group_fails() {
    let [public_key, recovery_key] = [3, 4].map(derive_key);
    let recovery = Operation::RecoverAccount { account: AccountId(1), public_key };
    for (sender, operation) in [(1, Operation::ChangeKey { public_key }), (2, recovery)] {
        let mut fixture = create_grant(1, build_grant_terms(&[(COINS, 100)], &[0], 99));
        fixture.apply_operations(&[(
            1,
            Operation::SetRecoveryKey { recovery_key: Some(recovery_key) },
        )]);
        for (amount, expected) in [(u64::MAX, Some(APPLIED)), (1, None)] {
            let group = GroupBuilder::new(sender, operation.clone())
                .add_key(public_key)
                .add_key(recovery_key);
            fixture.execute_group(group.add_operation(5, build_transfer(0, amount)));
            assert_eq!(execute_scoped(&mut fixture, 1, 0, build_transfer(0, 1)), expected);
        }
    }
}

#[test]
fn limits_the_live_grants_of_an_account() {
    let (mut fixture, mut cases) = (create_market(), Vec::new());
    let grant_until = |height| build_grant(build_grant_terms(&[], &[], height), RecordVersion(0));
    cases.resize(MAX_LIVE_GRANT_COUNT as usize, (1, grant_until(3), None));
    fixture.expect_failures(cases.into_iter().chain([(
        1,
        grant_until(9),
        Some(GrantLimitExceeded),
    )]));
    fixture.apply_operations(&[]);
    fixture.apply_operations(&[(1, grant_until(9))]);
}

/// The trace measures the losses, independently of the ledger's budgets.
#[test]
fn thief_of_a_scoped_key_takes_at_most_its_budgets() {
    let mut used_kinds = std::collections::HashSet::new();
    for seed in 0..6 {
        let (mut fixture, mut workload) = (create_market(), MarketWorkload::new(seed));
        (0..4).for_each(|_| drop(fixture.execute_block(&workload.generate_block(&fixture.ledger))));
        let (asset, victim) = (AssetId(1), AccountId(0));
        let budgets = [
            (COINS, 3_000),
            (Spending(asset), 60),
            (Items, 3),
            (Minting(asset), 200),
            (Editions(CollectionId(0)), 3),
        ];
        let grant = build_grant(
            build_grant_terms(&budgets, &[0, 1, 2, 3], 99),
            fixture.ledger.get_account_grants(victim).version,
        );
        let [Outcome::Applied(Created::Grant(id))] = fixture.execute_operations(&[(0, grant)])[..]
        else {
            panic!("seed {seed}")
        };
        let mut losses = BTreeMap::<BudgetKind, i128>::new();
        for _ in 0..100 {
            let mut block = workload.generate_block(&fixture.ledger);
            block.retain(|transaction| transaction.body.sender == victim);
            fixture.ledger.start_trace();
            let block = Vec::from_iter(
                block.into_iter().map(|transaction| add_scoped_key(transaction, id.0)),
            );
            fixture.execute_block_at(fixture.timestamp_ms, &block);
            let events = fixture.ledger.take_trace().into_iter();
            for event in events.skip_while(|event| *event != TraceEvent::TransactionsStart) {
                let (kind, amount) = match event {
                    TraceEvent::Balance(change) if change.amount < 0 => (COINS, -change.amount),
                    TraceEvent::Holding(id, change) if change.amount < 0 => {
                        (Spending(id), -change.amount)
                    }
                    TraceEvent::Holding(id, change) if change.cause == BalanceCause::Issuance => {
                        (Minting(id), change.amount)
                    }
                    TraceEvent::Ownership(change) if change.previous_owner.is_some() => (Items, 1),
                    TraceEvent::Ownership(_) => (Editions(CollectionId(0)), 1),
                    TraceEvent::Operation { operation, .. }
                        if operation.get_listed_item().is_some() =>
                    {
                        (Items, 1)
                    }
                    TraceEvent::Sale(sale) if sale.offer.is_none() => (Items, -1),
                    _ => continue,
                };
                *losses.entry(kind).or_default() += amount;
            }
        }
        for (kind, loss) in losses {
            let budget = BTreeMap::from(budgets).get(&kind).copied().unwrap_or(0);
            assert!(loss <= budget.into(), "seed {seed}: {loss} of {kind:?}");
            used_kinds.insert(std::mem::discriminant(&kind));
        }
    }
    assert_eq!(used_kinds.len(), 4);
}

/// The record stays until the closing time reaches its expiry, but each use is an unpaid no-op.
#[test]
fn refuses_an_expired_grant_that_is_still_in_the_state() {
    let fixture = create_grant(1, build_grant_terms(&[(COINS, 100)], &[0], 9));
    let transaction = add_scoped_key(build_transaction(1, 9, 0, build_transfer(0, 1)), 0);
    let expected =
        dervanta_ledger::Refusal::GrantPastExpiry { grant: GrantId(0), expiry_time_ms: 9_000 };
    let refusals =
        [8_999, 9_000].map(|now_ms| fixture.check_transaction(&transaction, now_ms).err());
    assert_eq!(refusals, [None, Some(expected)]);
}

/// Anybody can sign with a grant that does not exist, and the lanes charge its queue for that.
#[test]
fn forged_grant_cannot_select_the_queue_of_an_account() {
    let transfer = build_transaction(1, 9, 0, build_transfer(0, 1));
    for grant in [!1, 1 << 31, u32::MAX] {
        let forged = add_scoped_key(transfer.clone(), grant);
        assert!(forged.body.get_queue_index() > u32::MAX.into(), "grant {grant}");
    }
}

/// A batch's validity needs no state, so a faulty producer can name the grant of another account.
#[test]
fn forged_transaction_cannot_select_the_queue_of_a_grant() {
    let [genuine, other_sender] = [1, 2].map(|sender| {
        add_scoped_key(build_transaction(sender, 9, 0, build_transfer(0, 1)), 0).body
    });
    let mut other_key = genuine.clone();
    let [TransactionExtension::ScopedKey(key)] = &mut other_key.extensions[..] else {
        panic!("expected only a scoped key");
    };
    key.public_key.0[31] ^= 1;
    for forged in [other_sender, other_key] {
        assert_ne!(forged.get_queue_index(), genuine.get_queue_index());
    }
    let successor = TransactionBody { salt: 1, ..genuine.clone() };
    assert_eq!(successor.get_queue_index(), genuine.get_queue_index());
}
