//! Collections and royalties.

use dervanta_crypto::Hash;
use dervanta_types::Failure::*;
use dervanta_types::*;

use crate::fixture::*;

const COLLECTION: CollectionId = CollectionId(0);
const EDITION: u64 = ITEM_COUNT;

fn build_collection(supply_cap: u64) -> Operation {
    let metadata = Document { uri: "uri".into(), hash: Hash::ZERO };
    let terms =
        CollectionTerms { name: "Dragons".into(), supply_cap, metadata, royalty_ppm: 25_000 };
    Operation::CreateCollection(terms.into())
}

fn build_mint(count: u32, recipient: u32) -> Operation {
    Operation::MintEditions { collection: COLLECTION, count, recipient: AccountId(recipient) }
}

fn build_trade(price: u64) -> Operation {
    Operation::BuyItem { item: ItemId(EDITION), price: Amount(price) }
}

/// Returns a fixture in which account 1 owns an edition that account 0 issued.
fn create_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    let creation = GroupBuilder::new(0, build_collection(2)).set_payer(9);
    fixture.execute_group(creation.add_entry(Cosigner::Account(AccountId(0)), build_mint(1, 1), 1));
    fixture
}

#[test]
fn one_block_mints_100_000_editions_at_the_state_price() {
    let mut fixture = Fixture::create_funded(Parameters::default());
    fixture.execute_operations(&[(0, build_collection(100_000))]);
    let (balance, state_bytes) = (fixture.get_balance(0), fixture.ledger.get_summary().state_bytes);
    let outcomes = fixture.execute_operations(&vec![(0, build_mint(MAX_MINT_COUNT, 1)); 11]);
    let first_item = ItemId(EDITION + 90_000);
    assert_eq!(
        outcomes[9..],
        [Outcome::Applied(Created::Items { first_item }), Outcome::Failed(SupplyCapExceeded)]
    );
    assert_eq!(balance - fixture.get_balance(0), 3_200_000 + 11);
    assert_eq!(fixture.ledger.get_summary().state_bytes - state_bytes, 3_200_000);

    let ledger =
        restore_snapshot(&fixture.ledger.create_successor(None, [], &fixture.parameters).unwrap());
    let edition = Some(Edition { collection: COLLECTION, serial: 99_999 });
    let expected_item = Item { owner: Owner::Account(AccountId(1)), edition, ..build_item(0) };
    assert_eq!(ledger.get_item(ItemId(EDITION + 99_999)), Some(expected_item));
    let proof = ledger.prove_collection(COLLECTION).unwrap();
    assert!(proof.is_under_root(&ledger.get_summary().collections));
    assert_eq!(proof.leaf[0].minted_count, 100_000);
}

#[test]
fn few_transactions_with_many_editions_end_the_deferral_of_roots() {
    let mut fixture = Fixture::create_funded(Parameters::default());
    fixture.execute_operations(&[(0, build_collection(1_000_000))]);
    fixture.ledger.defer_roots();
    for expected in [false, true] {
        fixture.execute_operations(&vec![(0, build_mint(MAX_MINT_COUNT, 1)); 25]);
        assert_eq!(fixture.ledger.needs_roots(), expected);
    }
    fixture.ledger.update_roots();
    assert!(!fixture.ledger.needs_roots());
}

#[test]
fn only_the_issuer_mints_and_burning_frees_no_supply() {
    assert_eq!(
        Fixture::new().execute_operations(&[(0, build_mint(1, 0))]),
        [Outcome::Failed(UnknownCollection)]
    );
    let mut fixture = create_fixture();
    assert_eq!(
        fixture.execute_operations(&[(1, Operation::BurnItem { item: ItemId(EDITION) })]),
        [APPLIED]
    );
    let outcomes = fixture.execute_operations(&[
        (1, build_mint(1, 1)),
        (0, build_mint(2, 1)),
        (0, build_mint(1, 99)),
    ]);
    assert_eq!(
        outcomes,
        [NotCollectionIssuer, SupplyCapExceeded, UnknownAccount].map(Outcome::Failed)
    );
}

#[test]
fn sale_pays_the_royalty_also_in_a_group_with_a_commission() {
    let mut fixture = create_fixture();
    fixture.execute_operations(&[(1, build_listing(EDITION, 439)), (2, build_trade(439))]);
    assert_eq!([0, 1, 2].map(|id| fixture.get_balance(id)), [1_010, 1_429 - FEE, 561 - FEE]);

    let sale = GroupBuilder::new(2, build_listing(EDITION, 200))
        .add_operation(3, build_trade(200))
        .add_operation(3, build_transfer(4, 7));
    assert_eq!(fixture.execute_group(sale.set_payer(9)).outcome, APPLIED);
    assert_eq!([0, 2, 3, 4].map(|id| fixture.get_balance(id)), [1_015, 756 - FEE, 793, 1_007]);
}

#[test]
fn group_cannot_pay_the_seller_outside_the_sale() {
    let (gift, payment) = (build_item_transfer(EDITION, 2), build_transfer(1, 500));
    let bypass = Outcome::Failed(RoyaltyBypassed);
    for (operations, expected_outcome) in [
        (vec![(1, gift.clone()), (2, payment.clone())], bypass),
        (vec![(3, payment.clone()), (1, gift.clone())], bypass),
        (vec![(1, build_listing(EDITION, 0)), (2, build_trade(0)), (2, payment.clone())], bypass),
        (vec![(1, gift), (2, build_item_transfer(2, 1))], APPLIED),
        (vec![(1, build_item_transfer(1, 2)), (2, payment)], APPLIED),
    ] {
        let mut group = GroupBuilder::new(9, build_transfer(9, 0));
        for (signer, operation) in operations {
            group = group.add_operation(signer, operation);
        }
        assert_eq!(create_fixture().execute_group(group).outcome, expected_outcome);
    }
}

#[test]
fn group_cannot_pay_the_seller_through_another_item_or_a_ticket() {
    let buy_plain_item = Operation::BuyItem { item: ItemId(21), price: Amount(500) };
    let [gift, listing, plain_listing] =
        [build_item_transfer(EDITION, 2), build_listing(EDITION, 0), build_listing(21, 500)]
            .map(|operation| (1, operation));
    let create_draw = |price| (1, build_draw(price, 1, 99, &[Prize::Item(ItemId(EDITION))]));
    let [ticket, new_ticket] = [0, 1].map(|draw| (2, build_ticket_purchase(draw, 1)));
    let bypass = Outcome::Failed(RoyaltyBypassed);
    let cases = [
        (vec![gift.clone(), plain_listing.clone(), (2, buy_plain_item.clone())], bypass),
        (
            vec![listing, (2, build_trade(0)), plain_listing.clone(), (2, buy_plain_item.clone())],
            bypass,
        ),
        (vec![ticket.clone(), gift.clone()], bypass),
        (vec![create_draw(500), new_ticket.clone()], bypass),
        (vec![create_draw(0), new_ticket.clone(), (2, build_transfer(1, 500))], bypass),
        (vec![create_draw(0), new_ticket], APPLIED),
        (vec![gift, (1, ticket.1.clone())], APPLIED),
        (vec![(1, build_listing(EDITION, 90)), (2, build_trade(90))], APPLIED),
        // Anybody could have bought the edition at its public price.
        (vec![(2, build_trade(7)), plain_listing, (2, buy_plain_item), ticket], APPLIED),
    ];
    for (index, (operations, expected_outcome)) in cases.into_iter().enumerate() {
        for (version, expected_outcome) in [(2, APPLIED), (3, expected_outcome)] {
            let mut fixture = Fixture { version, ..create_fixture() };
            let draw = build_draw(100, 9, 99, &[Prize::Coins(Amount(0))]);
            fixture.execute_operations(&[(1, draw), (1, build_listing(EDITION, 7))]);
            let mut group = GroupBuilder::new(9, build_transfer(9, 0));
            for (signer, operation) in operations.clone() {
                group = group.add_operation(signer, operation);
            }
            assert_eq!(fixture.execute_group(group).outcome, expected_outcome, "case {index}");
        }
    }
}

/// Executes a group in which account 1 gives its edition to account 2, followed by `payment`.
fn execute_gift_with_payment(fixture: &mut Fixture, payment: [(u32, Operation); 2]) -> Outcome {
    let group = GroupBuilder::new(1, build_item_transfer(EDITION, 2));
    let group =
        payment.into_iter().fold(group, |group, (signer, step)| group.add_operation(signer, step));
    let outcome = fixture.execute_group(group).outcome;
    assert!([APPLIED, Outcome::Failed(RoyaltyBypassed)].contains(&outcome), "{outcome:?}");
    outcome
}

#[test]
fn group_cannot_pay_the_seller_through_a_coin_prize() {
    let bypass = Outcome::Failed(RoyaltyBypassed);
    let build_prize_draw = |amount| build_draw(1, 1, 99, &[Prize::Coins(Amount(amount))]);
    let build_tier_draw = |amount, revenue_share_ppm| {
        let Operation::CreateDraw(terms) = build_draw(1, 1, 99, &[]) else { unreachable!() };
        let tier = PrizeTier { winner_count: 1, amount: Amount(amount), revenue_share_ppm };
        Operation::CreateDrawWithRules { terms, rules: vec![DrawRule::PrizeTier(tier)] }
    };
    for (creator, draw, ticket_buyer, expected_outcome) in [
        (2, build_prize_draw(500), 1, bypass),
        (3, build_tier_draw(500, 0), 1, bypass),
        (2, build_tier_draw(0, MAX_SHARE_PPM), 1, bypass),
        (2, build_prize_draw(0), 1, APPLIED),
        (2, build_prize_draw(500), 3, APPLIED),
        (1, build_prize_draw(500), 1, APPLIED),
    ] {
        for (version, expected_outcome) in [(2, APPLIED), (3, expected_outcome)] {
            let mut fixture = Fixture { version, ..create_fixture() };
            let payment = [(creator, draw.clone()), (ticket_buyer, build_ticket_purchase(0, 1))];
            assert_eq!(
                execute_gift_with_payment(&mut fixture, payment),
                expected_outcome,
                "{draw:?}"
            );
        }
    }
}

#[test]
fn group_cannot_pay_the_seller_through_another_royalty() {
    let bypass = Outcome::Failed(RoyaltyBypassed);
    for (version, buyer, price, expected_outcome) in [
        (3, 2, 400, bypass),
        (3, 3, 400, bypass),
        (3, 1, 400, APPLIED),
        (3, 2, 0, APPLIED),
        (2, 2, 400, APPLIED),
    ] {
        let mut fixture = Fixture { version, ..create_fixture() };
        let (collection, item) = (CollectionId(1), EDITION + 1);
        let mint = Operation::MintEditions { collection, count: 1, recipient: AccountId(2) };
        fixture.execute_operations(&[(1, build_collection(1)), (1, mint)]);
        let purchase = Operation::BuyItem { item: ItemId(item), price: Amount(price) };
        let payment = [(2, build_listing(item, price)), (buyer, purchase)];
        assert_eq!(execute_gift_with_payment(&mut fixture, payment), expected_outcome);
    }
}
