//! Properties of the market under a seeded workload.

use std::collections::{BTreeMap, HashSet};
use std::mem::discriminant;

use dervanta_ledger::{BlockTimes, Ledger, PartialLedger, Records, Totals, TraceEvent};
use dervanta_ledger_fixture::market_workload::MarketWorkload;
use dervanta_ledger_fixture::random_bodies::BodyGenerator;

use super::*;

/// One block with the states around it.
struct Step<'a> {
    parent: &'a Fixture,
    block: &'a [Transaction],
    receipts: &'a [Receipt],
    trace: &'a [TraceEvent],
    ledger: &'a Ledger,
}

fn run_workload(seed_count: u64, mut check_step: impl FnMut(Step)) {
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (mut fixture, mut workload) =
            (MarketWorkload::create_fixture(), MarketWorkload::new(seed));
        for _ in 0..60 {
            let (parent, block) = (&fixture.clone(), &workload.generate_block(&fixture.ledger));
            fixture.ledger.start_trace();
            let receipts = &fixture.execute_block(block).results.receipts;
            let trace = &fixture.ledger.take_trace();
            check_step(Step { parent, block, receipts, trace, ledger: &fixture.ledger });
        }
    }
}

fn count_records(ledger: &Ledger, kind: RootKind) -> u64 {
    kind.find_root(&ledger.list_roots()).leaf_count
}

/// Returns keys of every asset that the workload uses, and some that no holding has.
fn iter_keys() -> impl Iterator<Item = HoldingKey> {
    let accounts = (0..=ACCOUNT_COUNT).map(AccountId);
    accounts.flat_map(|account| (0..6).map(move |id| HoldingKey { account, asset: AssetId(id) }))
}

fn read_records(ledger: &Ledger) -> Records {
    fn collect_records<Id: Copy + Ord, R>(
        ids: impl Iterator<Item = Id>,
        get_record: impl Fn(Id) -> Option<R>,
    ) -> BTreeMap<Id, R> {
        ids.filter_map(|id| Some((id, get_record(id)?))).collect()
    }
    let totals = Totals::new(&ledger.get_summary(), &ledger.list_roots());
    let mut records = Records {
        accounts: collect_records((0..totals.account_count).map(AccountId), |id| {
            ledger.get_account(id)
        }),
        items: collect_records((0..totals.item_count).map(ItemId), |id| ledger.get_item(id)),
        draws: collect_records(ledger.iter_draw_ids(), |id| {
            ledger.get_draw(id).filter(|draw| !draw.is_finished())
        }),
        collections: collect_records((0..totals.collection_count).map(CollectionId), |id| {
            ledger.get_collection(id)
        }),
        ..Records::default()
    };
    let (market, totals) = (&mut records.market, totals.market);
    market.assets =
        collect_records((1..=totals.asset_count as u32).map(AssetId), |id| ledger.get_asset(id));
    market.holdings = collect_records(iter_keys(), |key| ledger.get_holding(key));
    market.tables =
        collect_records((0..totals.table_count).map(TableId), |id| ledger.get_table(id));
    market.offers =
        collect_records((0..totals.offer_count).map(OfferId), |id| ledger.get_offer(id));
    market.grants =
        collect_records((0..totals.grant_count as u32).map(GrantId), |id| ledger.get_grant(id));
    market.account_grants = collect_records((0..ACCOUNT_COUNT).map(AccountId), |id| {
        Some(ledger.get_account_grants(id))
    });
    records
}

/// `check_invariants` equates each supply with the holdings and escrows. The trace must explain each
/// change of a supply and of a holding.
#[test]
fn conserves_every_asset() {
    let (mut applied_kinds, mut failures) = (HashSet::new(), HashSet::new());
    run_workload(12, |Step { parent, receipts, trace, ledger, .. }| {
        assert_eq!(ledger.check_invariants(), Ok(()));
        assert_eq!(ledger.compute_total_coins(), parent.ledger.compute_total_coins());
        let (mut expected, actual) =
            (read_records(&parent.ledger).market, read_records(ledger).market);
        let mut issued_units = BTreeMap::<AssetId, i128>::new();
        for event in trace {
            if let &TraceEvent::Holding(asset, change) = event {
                let balance = expected
                    .holdings
                    .entry(HoldingKey { account: change.account, asset })
                    .or_default();
                assert_eq!(i128::from(balance.0) + change.amount, change.balance.0.into());
                *balance = change.balance;
                let kind = change.table.map(|id| actual.tables[&id].terms.kind);
                if change.cause == BalanceCause::Issuance || kind == Some(TableKind::FixedOdds) {
                    *issued_units.entry(asset).or_default() += change.amount;
                }
            } else if let TraceEvent::Operation { operation, .. } = event {
                applied_kinds.extend(operation.get_market_operation().map(discriminant));
            }
        }
        for (key, &balance) in &actual.holdings {
            assert_eq!(expected.holdings.remove(key).unwrap_or_default(), balance);
        }
        assert_eq!(expected.holdings, BTreeMap::new());
        for (id, asset) in &actual.assets {
            let old_supply = expected.assets.get(id).map_or(0, |asset| i128::from(asset.supply.0));
            assert_eq!(old_supply + issued_units.get(id).unwrap_or(&0), asset.supply.0.into());
        }
        failures.extend(receipts.iter().filter_map(|receipt| get_failure(receipt.outcome)));
    });
    assert_eq!(applied_kinds.len(), 16);
    let market_failures = UnknownAsset as u8..=ItemNotCovered as u8;
    failures.retain(|&failure| market_failures.contains(&(failure as u8)));
    assert_eq!(failures.len(), market_failures.len());
}

#[test]
fn next_block_pays_every_play_its_proven_outcome_without_new_state() {
    let mut prize_kinds = HashSet::new();
    run_workload(12, |Step { parent, ledger, .. }| {
        let (mut fixture, roots) = (parent.clone(), parent.ledger.list_roots());
        fixture.parameters.max_state_bytes = 0;
        fixture.ledger.start_trace();
        fixture.execute_block(&[]);
        let mut credits = fixture.ledger.take_trace().into_iter().filter_map(|event| match event {
            TraceEvent::Balance(change) => Some((AssetId::COIN, change)),
            TraceEvent::Holding(asset, change) => Some((asset, change)),
            _ => None,
        });
        assert!(ledger.iter_settled_plays().eq(fixture.ledger.iter_settled_plays()));
        assert!(
            ledger
                .iter_settled_plays()
                .map(|settled| settled.play)
                .eq(parent.ledger.iter_pending_plays())
        );
        for (settled, index) in ledger.iter_settled_plays().zip(0..) {
            let (proof, account) =
                (parent.ledger.prove_pending_play(index).unwrap(), settled.play.recipient);
            let outcomes = proof
                .verify_outcomes(&roots, index, &derive_randomness(ledger.get_height()))
                .unwrap();
            assert!(settled.results.iter().map(|result| result.outcome_index).eq(outcomes));
            let terms = &proof.table.leaf[0].terms;
            for result in &settled.results {
                let prize = terms.outcomes[usize::from(result.outcome_index)].prize;
                prize_kinds.insert((discriminant(&terms.kind), discriminant(&prize)));
                if let Some(Prize::Item(id)) = result.prize {
                    let item = fixture.get_item(id.0);
                    let edition = item.edition.filter(|_| parent.ledger.get_item(id).is_none());
                    let expected = edition.map_or(TablePrize::Item(id), |edition| {
                        TablePrize::Edition(edition.collection)
                    });
                    assert_eq!((item.owner, prize), (Owner::Account(account), expected));
                } else if let Some((asset, amount)) = result.prize.and_then(Prize::get_amount) {
                    assert_eq!(prize, TablePrize::Amount { asset, amount });
                    let (paid_asset, change) = credits
                        .find(|(_, change)| change.cause == BalanceCause::PlayPrize)
                        .unwrap();
                    assert_eq!(
                        (paid_asset, change.account, change.amount),
                        (asset, account, amount.0.into())
                    );
                    assert!(
                        asset == AssetId::COIN || parent.get_holding(account.0, asset.0).is_some()
                    );
                } else {
                    assert_eq!(prize, TablePrize::Nothing);
                }
            }
        }
    });
    assert_eq!(prize_kinds.len(), 7);
}

#[test]
fn reserving_series_are_those_with_editions_left() {
    let mut series_count = 0;
    run_workload(4, |Step { ledger, .. }| {
        let (tables, restored) = (read_records(ledger).market.tables, restore_snapshot(ledger));
        for collection in (0..Collection::get_record_count(&ledger.get_summary())).map(CollectionId)
        {
            let expected = Vec::from_iter(tables.iter().filter_map(|(&id, table)| {
                let mut prizes = table.iter_stock().map(|(prize, _)| prize);
                prizes.any(|prize| prize == TablePrize::Edition(collection)).then_some(id)
            }));
            for ledger in [ledger, &restored] {
                assert_eq!(Vec::from_iter(ledger.iter_reserving_series(collection)), expected);
            }
            series_count += expected.len();
        }
    });
    assert!(series_count > 100, "{series_count}");
}

#[test]
fn fee_never_exceeds_the_bound_that_a_signer_computes() {
    run_workload(4, |Step { parent, block, receipts, ledger, .. }| {
        let bodies = BTreeMap::from_iter(
            block.iter().map(|entry| (entry.body.compute_id(&CHAIN_ID), &entry.body)),
        );
        for receipt in receipts {
            let usage = bodies[&receipt.transaction_id].measure_usage(
                &parent.parameters,
                parent.get_rules(),
                ledger.get_height(),
            );
            assert!(receipt.fee <= Some(parent.ledger.get_summary().prices.compute_fee(&usage)));
        }
    });
}

#[test]
fn snapshot_restores_the_market_with_its_indices() {
    run_workload(4, |Step { parent, block, receipts, ledger, .. }| {
        let mut restored = Fixture { ledger: restore_snapshot(&parent.ledger), ..parent.clone() };
        assert_eq!(restored.execute_block(block).results.receipts, receipts);
        assert_eq!(restored.ledger.get_summary(), ledger.get_summary());
        assert_eq!(restored.ledger.list_roots(), ledger.list_roots());
        let collections = (0..100).map(CollectionId).map(PrizeSource::Collection);
        for source in (0..6).map(AssetId).map(PrizeSource::Asset).chain(collections) {
            assert_eq!(
                restored.ledger.get_reserved_supply(source),
                ledger.get_reserved_supply(source)
            );
        }
    });
}

/// Unlike the workload, these groups have references, sponsors, new accounts and key changes.
#[test]
fn random_groups_keep_the_state_restorable() {
    let mut applied_kinds = HashSet::new();
    for seed in 0..12 {
        let (mut fixture, mut generator) =
            (MarketWorkload::create_fixture(), BodyGenerator::with_market(seed));
        let total_coins = fixture.ledger.compute_total_coins();
        for _ in 0..1_000 {
            let body = generator.generate_body(&fixture.ledger);
            let block =
                [Transaction::new(body.clone(), dervanta_crypto::Ed25519Signature([0; 64]))];
            let mut restored =
                Fixture { ledger: restore_snapshot(&fixture.ledger), ..fixture.clone() };
            let receipts = fixture.execute_block(&block).results.receipts;
            assert_eq!(restored.execute_block(&block).results.receipts, receipts);
            assert_eq!(restored.ledger.get_summary(), fixture.ledger.get_summary());
            assert_eq!(restored.ledger.list_roots(), fixture.ledger.list_roots());
            assert_eq!(fixture.ledger.check_invariants(), Ok(()), "{body:?}");
            assert_eq!(fixture.ledger.compute_total_coins(), total_coins, "{body:?}");
            if let [Receipt { outcome: Outcome::Applied(_), .. }] = receipts[..] {
                let operations = body.iter_operations().filter_map(Operation::get_market_operation);
                applied_kinds.extend(operations.map(discriminant));
            }
        }
    }
    assert_eq!(applied_kinds.len(), 16);
}

#[test]
fn rejects_a_snapshot_with_any_false_byte() {
    let mut fixture = create_market();
    fixture.apply_operations(&[
        (0, build_table(TableKind::Series, (0, 0), &[(2, build_amount_prize(1, 5))])),
        (1, build_play(0, 1, (0, 0), 1)),
        (1, build_offer((OfferTarget::Item(ItemId(0)), 1), (1, 5), 9, None)),
    ]);
    fixture.apply_operations(&[(1, build_play(0, 1, (0, 0), 1))]);
    let (summary, roots) = (fixture.ledger.get_summary(), fixture.ledger.list_roots());
    let snapshot = encode_snapshot(&fixture.ledger);
    for (index, difference) in (0..snapshot.len()).flat_map(|index| [(index, 1), (index, -1)]) {
        let mut bytes = snapshot.clone();
        bytes[index] = bytes[index].wrapping_add_signed(difference);
        assert!(Ledger::read_snapshot(&bytes[..], &summary, &roots).is_err(), "byte {index}");
    }
}

#[test]
fn proves_the_presence_and_absence_of_each_record() {
    fn check_proofs<R: MarketRecord + PartialEq + std::fmt::Debug>(
        ledger: &Ledger,
        read_record: impl Fn(u64) -> (Option<R>, Option<RecordProof<R>>),
    ) {
        let roots = &ledger.list_roots();
        for index in 0..=count_records(ledger, R::ROOT_KIND) {
            let (record, proof) = read_record(index);
            assert_eq!(R::verify_record(roots, index, proof.as_ref()), Ok(record.as_ref()));
            if let Some(mut proof) = proof.filter(|_| record.is_some()) {
                assert!(R::verify_record(roots, index, None).is_err());
                assert!(R::verify_record(roots, index + 1, Some(&proof)).is_err());
                proof.leaf.clear();
                assert!(R::verify_record(roots, index, Some(&proof)).is_err());
            }
        }
    }
    run_workload(2, |Step { ledger, .. }| {
        check_proofs(ledger, |index| {
            let id = AssetId(index as u32 + 1);
            (ledger.get_asset(id), ledger.prove_asset(id))
        });
        check_proofs(ledger, |id| (ledger.get_table(TableId(id)), ledger.prove_table(TableId(id))));
        check_proofs(ledger, |id| (ledger.get_offer(OfferId(id)), ledger.prove_offer(OfferId(id))));
        check_proofs(ledger, |index| {
            let settled = ledger.iter_settled_plays().nth(index as usize);
            (settled.as_deref().cloned(), ledger.prove_settled_play(index as u32))
        });
        check_proofs(ledger, |index| {
            let id = GrantId(index as u32);
            (ledger.get_grant(id), ledger.prove_grant(id))
        });
        let roots = ledger.list_roots();
        for id in (0..ACCOUNT_COUNT).map(AccountId) {
            let proof = ledger.prove_account_grants(id);
            let record = AccountGrants::verify_record(&roots, id.0.into(), proof.as_ref()).unwrap();
            assert_eq!(record.copied().unwrap_or_default(), ledger.get_account_grants(id));
        }
        let mut proofs =
            Vec::from_iter(iter_keys().map(|key| ledger.prove_holding(key)).chain([None]));
        proofs.dedup();
        for key in iter_keys() {
            let expected = Ok(ledger.get_holding(key));
            assert_eq!(verify_holding(&roots, key, ledger.prove_holding(key).as_ref()), expected);
            let mut results =
                proofs.iter().map(|proof| verify_holding(&roots, key, proof.as_ref()));
            assert!(results.all(|result| result.is_err() || result == expected));
            let listed = ledger
                .iter_holdings(key.account, key.asset)
                .next()
                .filter(|holding| holding.key == key);
            assert_eq!(Ok(listed.map(|holding| holding.balance)), expected);
        }
    });
}

#[test]
fn partial_ledger_predicts_the_outcome_and_the_effects() {
    let (mut workload, mut applied_count) = (MarketWorkload::new(99), 0);
    run_workload(2, |Step { parent, .. }| {
        // A partial ledger settles nothing, and omits the ticket lists that refunds need.
        let (mut fixture, timestamp_ms) = (parent.clone(), parent.timestamp_ms);
        fixture.parameters.recent_draw_bytes = 0;
        (0..2).for_each(|_| drop(fixture.execute_block_at(timestamp_ms, &[])));
        let totals = Totals::new(&fixture.ledger.get_summary(), &fixture.ledger.list_roots());
        let (records, times) = (
            read_records(&fixture.ledger),
            BlockTimes { timestamp_ms, confirmed_time_ms: timestamp_ms },
        );
        for transaction in workload.generate_block(&fixture.ledger) {
            let mut actual = fixture.clone();
            actual.ledger.start_trace();
            let body = transaction.body.clone();
            let Some(receipt) =
                actual.execute_block_at(timestamp_ms, &[transaction]).results.receipts.pop()
            else {
                continue;
            };
            let simulation = PartialLedger::new(&totals, &records).simulate_body(
                fixture.get_rules(),
                &fixture.parameters,
                times,
                &body,
            );
            assert_eq!(simulation.failure, get_failure(receipt.outcome), "{body:?}");
            if simulation.failure.is_none() {
                let events = actual.ledger.take_trace().into_iter().skip(1);
                assert_eq!(
                    simulation.events,
                    Vec::from_iter(events.take_while(|event| *event != TraceEvent::Receipt))
                );
                applied_count += 1;
            }
        }
    });
    assert!(applied_count > 1_000, "{applied_count}");
}
