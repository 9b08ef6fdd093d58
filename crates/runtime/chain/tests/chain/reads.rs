//! Reads of state, blocks, beacons and draws.

use std::time::Duration;

use dervanta_api::Access;
use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::support::*;

#[tokio::test]
async fn is_synced_only_after_a_block_from_after_the_start() {
    let fixture = Fixture::new();
    let earlier_time_ms = get_unix_time_ms() - 5;
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], earlier_time_ms));
    node.certify_state();
    assert_eq!(node.api.get_refusal("/v1/accounts/2").await, (503, NotSynced));
    assert_eq!(node.api.get_refusal("/ready").await, (503, NotSynced));
    node.api.get_json::<StatusResponse>("/health").await;
    let account: serde_json::Value = node.api.get_json("/v1/accounts/2?allow_stale=true").await;
    assert_eq!((&account["height"], &account["balance"]), (&1.into(), &"2".into()));

    node.commit_empty_blocks(1);
    node.chain.head.set_voting(true);
    let status: StatusResponse = node.api.get_json("/ready").await;
    assert!(status.synced && status.voting);
    assert_eq!((status.validator_count, status.active_group_count), (4, 3));

    node.stop_node().await;
    assert!(!fixture.start_node().await.api.is_synced().await, "a replayed block does not count");
}

#[tokio::test]
async fn becomes_stale_by_either_clock() {
    let fixtures = [200; 2].map(Fixture::with_round_interval);
    let mut delayed_node = fixtures[0].start_node().await;
    let mut stalled_node = fixtures[1].start_node().await;
    let delayed_block = delayed_node.build_block(&[], get_unix_time_ms());
    let (stalled_block, arrival_ms) =
        (stalled_node.build_block(&[], get_unix_time_ms() + 900), get_unix_time_ms());
    stalled_node.apply_block(&stalled_block);
    stalled_node.certify_state();
    let stale_ms = get_unix_time_ms() + 15_050;
    while get_unix_time_ms() < stale_ms {
        let is_synced = stalled_node.api.is_synced().await;
        let age_ms = get_unix_time_ms() - arrival_ms;
        assert!(is_synced || age_ms >= 15_000, "the limit is 15 s, and not 10 short rounds");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    assert!(!stalled_node.api.is_synced().await, "the arrival is too old");
    delayed_node.apply_block(&delayed_block);
    delayed_node.certify_state();
    assert!(!delayed_node.api.is_synced().await, "the timestamp is too old");
}

/// Such a node would take a block that is minutes old for a recent one.
#[tokio::test]
async fn is_not_synced_while_the_newest_block_proves_the_clock_behind() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], get_unix_time_ms() + 300_000));
    node.certify_state();
    let error: ApiError = node.api.build_get("/ready").send().await.unwrap().json().await.unwrap();
    assert!(error.message.contains("its clock reads"), "{error}");
}

#[tokio::test]
async fn applies_blocks_while_a_reader_holds_an_unchanged_state() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let old_state = node.chain.head.read_state();
    node.commit_transactions(&[fixture.sign_transfer(2, 5, 1)]);
    let response = node
        .chain
        .create_backend()
        .records
        .read_account(AccountId(2), true, Access::NonBlocking)
        .unwrap();
    assert_eq!((response.height, response.record.balance), (Height(1), Amount(0)));
    assert_eq!(old_state.ledger.get_account(AccountId(2)).unwrap().balance, Amount(2));
}

#[tokio::test]
async fn waits_for_min_height_and_then_for_the_certificate() {
    let mut fixture = Fixture::new();
    fixture.limits.read_wait_timeout = Duration::from_secs(60);
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let api = node.api.clone();
    let path = "/v1/accounts/2?min_height=2&proof=true";
    let read = tokio::spawn(async move { api.get_json::<RecordResponse<Account>>(path).await });
    yield_to_requests().await;
    node.apply_block(&node.build_block(&[fixture.sign_transfer(2, 5, 1)], get_unix_time_ms()));
    yield_to_requests().await;
    assert!(!read.is_finished());
    node.certify_state();

    let response = read.await.unwrap();
    assert_eq!((response.height, response.record.balance), (Height(2), Amount(0)));
    let ProvenRecord { state, record } = response.proof.unwrap();
    assert_eq!(state.certificate.statement.state_root, state.summary.compute_root());
    assert_eq!(record.leaf[2], response.record);
    assert!(record.path.verify_leaf(hash_leaf_value(&record.leaf), &state.summary.ledger.accounts));
}

#[tokio::test]
async fn reports_each_wait_that_times_out() {
    let mut fixture = Fixture::new();
    fixture.limits.read_wait_timeout = Duration::from_millis(20);
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], get_unix_time_ms()));
    for path in ["/v1/accounts/0?proof=true&allow_stale=true", "/v1/state?allow_stale=true"] {
        assert_eq!(node.api.get_refusal(path).await, (503, Unavailable), "{path}");
    }
    node.certify_state();
    node.apply_block(&node.build_block(&[], get_unix_time_ms()));
    for path in ["/v1/accounts/0?min_height=2", "/v1/accounts/0?min_height=3"] {
        assert_eq!(node.api.get_refusal(path).await, (503, HeightNotReached), "{path}");
    }
    node.certify_state();
    assert_eq!(node.api.get_json::<StateResponse>("/v1/state").await.height, Height(2));
}

#[tokio::test]
async fn lagging_node_refuses_the_cursor_of_a_validator() {
    let (fixture, lagging_fixture) = (Fixture::new(), Fixture::new());
    let (mut node, lagging_node) = (fixture.start_node().await, lagging_fixture.start_node().await);
    node.commit_empty_blocks(2);
    let path = "/v1/validators?allow_stale=true&limit=1";
    let page: ViewPage<ValidatorView> = node.api.get_json(path).await;
    let request =
        lagging_node.api.build_get(&format!("{path}&cursor={}", page.next_cursor.unwrap()));
    let result = send_request::<ViewPage<ValidatorView>>(request).await;
    assert!(
        !result.is_ok_and(|next_page| next_page.height < page.height),
        "the second page is older than the first"
    );
    let next_page: ViewPage<ValidatorView> =
        node.api.get_json(&format!("{path}&cursor={}", page.next_cursor.unwrap())).await;
    assert_eq!(next_page.entries[0].validator, ValidatorId(1));
}

#[tokio::test]
async fn lagging_node_refuses_the_cursor_of_a_ticket_list() {
    let (fixture, lagging_fixture) = (Fixture::new(), Fixture::new());
    let terms = DrawTerms {
        name: "draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 600,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(5))],
    };
    let (mut node, mut lagging_node) =
        (fixture.start_node().await, lagging_fixture.start_node().await);
    for (fixture, node) in [(&fixture, &mut node), (&lagging_fixture, &mut lagging_node)] {
        node.commit_transactions(&[fixture.sign_operation(
            0,
            9,
            Operation::CreateDraw(terms.clone().into()),
        )]);
    }
    node.commit_transactions(&[1, 2].map(|ticket_count| {
        fixture.sign_operation(1, 9, Operation::BuyTickets { draw: DrawId(0), ticket_count })
    }));
    let path = "/v1/draws/0/tickets?allow_stale=true&limit=1";
    let page: TicketPage = node.api.get_json(path).await;
    let request =
        lagging_node.api.build_get(&format!("{path}&cursor={}", page.next_cursor.unwrap()));
    let result = send_request::<TicketPage>(request).await;
    assert!(
        !result.is_ok_and(|next_page| next_page.height < page.height),
        "the second page is older than the first"
    );
    let next_page: TicketPage =
        node.api.get_json(&format!("{path}&cursor={}", page.next_cursor.unwrap())).await;
    assert_eq!((next_page.purchases[0].ticket_count, next_page.next_cursor), (2, None));
}

#[tokio::test]
async fn serves_the_same_blocks_and_beacons_from_memory_and_disk() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let block = node.commit_transactions(&[fixture.sign_transfer(0, 5, 1)]);
    node.commit_empty_blocks(9);
    let genesis_block: BlockResponse = node.api.get_json("/v1/blocks/0").await;
    let first_block: BlockResponse = node.api.get_json("/v1/blocks/1").await;
    assert_eq!(first_block.parent_id, genesis_block.block_id);
    assert_eq!((first_block.transaction_count, first_block.fee_recipient), (1, Some(AccountId(3))));
    assert_eq!(
        node.api.get_json::<GenesisHeader>("/v1/genesis?client_version=4").await,
        fixture.genesis.header
    );
    let body = node.api.build_get("/v1/blocks/1/body").send().await.unwrap();
    assert!(body.headers()["cache-control"].to_str().unwrap().contains("immutable"));
    assert_eq!(body.bytes().await.unwrap(), encoding::encode_versioned(&block));

    let mut beacons: Vec<BeaconResponse> = Vec::new();
    for height in 1..=10 {
        beacons.push(node.api.get_json(&format!("/v1/beacons/{height}")).await);
    }
    assert_eq!(beacons[0].previous_signature, fixture.genesis.chain_id.0);
    for pair in beacons.windows(2) {
        assert_eq!(pair[1].previous_signature, pair[0].signature.0);
        assert_eq!(pair[1].group_id.to_index(), select_group_index(&pair[0].randomness, 3));
    }

    node.stop_node().await;
    let api = fixture.start_node().await.api;
    assert_eq!(api.get_json::<BlockResponse>("/v1/blocks/1").await, first_block);
    for beacon in beacons {
        let path = format!("/v1/beacons/{}", beacon.height);
        assert_eq!(api.get_json::<BeaconResponse>(&path).await, beacon);
    }
    assert_eq!(api.get_refusal("/v1/blocks/11").await, (404, NotFinal));
    assert_eq!(api.get_refusal("/v1/beacons/11").await, (404, NotFinal));
    assert_eq!(api.get_refusal("/v1/beacons/0").await, (404, NotFound));
}

#[tokio::test]
async fn serves_winners_with_the_beacon_and_tickets_after_settlement() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let terms = DrawTerms {
        name: "draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 600,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(5)); 3],
    };
    node.commit_transactions(&[fixture.sign_operation(0, 9, Operation::CreateDraw(terms.into()))]);
    assert_eq!(node.api.get_refusal("/v1/draws/0/winners").await, (404, NotFinal));
    node.commit_transactions(&[100, 200, 300].map(|ticket_count| {
        fixture.sign_operation(1, 9, Operation::BuyTickets { draw: DrawId(0), ticket_count })
    }));
    node.chain.head.publish_beacon(Height(4), create_beacon(4)).unwrap();
    assert_eq!(node.api.get_refusal("/v1/beacons/4").await, (404, NotFinal));
    assert_eq!(node.api.get_refusal("/v1/draws/0/winners").await, (404, NotFinal));

    node.chain.head.publish_beacon(Height(3), create_beacon(3)).unwrap();
    let early_beacon: BeaconResponse = node.api.get_json("/v1/beacons/3").await;
    let early_winners: WinnersResponse = node.api.get_json("/v1/draws/0/winners").await;
    let first_page: TicketPage = node.api.get_json("/v1/draws/0/tickets?cursor=0&limit=2").await;
    assert_eq!((early_winners.beacon_height, early_winners.winners.len()), (Height(3), 3));
    assert_eq!((first_page.purchases.len(), first_page.next_cursor), (2, Some(2)));

    node.commit_empty_blocks(140);
    assert_eq!(node.api.get_json::<BeaconResponse>("/v1/beacons/3").await, early_beacon);
    let winners: WinnersResponse = node.api.get_json("/v1/draws/0/winners").await;
    assert_eq!(winners.winners, early_winners.winners);
    let last_page: TicketPage = node.api.get_json("/v1/draws/0/tickets?cursor=2").await;
    assert_eq!(last_page.purchases, [Purchase { buyer: AccountId(1), ticket_count: 300 }]);
    assert_eq!(last_page.next_cursor, None);
}

/// A node caches the block of the last list that takes several pages.
#[tokio::test]
async fn serves_alternating_pages_of_two_settled_draws_from_the_disk() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    for index in 0..2 {
        let terms = DrawTerms {
            name: format!("draw {index}"),
            ticket_price: Amount(1),
            ticket_cap: 3,
            close_time_ms: u64::MAX,
            prizes: vec![Prize::Coins(Amount(5))],
        };
        let buy_tickets =
            |ticket_count| Operation::BuyTickets { draw: DrawId(index), ticket_count };
        let operations = [Operation::CreateDraw(terms.into()), buy_tickets(1), buy_tickets(2)];
        node.commit_transactions(
            &operations.map(|entry| fixture.sign_operation(index as u32, 9, entry)),
        );
    }
    node.commit_empty_blocks(140);
    for (index, cursor) in [(0, 0), (0, 1), (1, 0), (0, 1), (1, 1), (1, 0)] {
        let path = format!("/v1/draws/{index}/tickets?cursor={cursor}&limit=1");
        let page: TicketPage = node.api.get_json(&path).await;
        assert_eq!(
            page.purchases,
            [Purchase { buyer: AccountId(index), ticket_count: cursor + 1 }]
        );
    }
}

#[tokio::test]
async fn ticket_cursor_of_an_uncertified_tip_works_in_a_pause() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let terms = DrawTerms {
        name: "draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 9,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(5))],
    };
    let buy_tickets = |ticket_count| Operation::BuyTickets { draw: DrawId(0), ticket_count };
    let operations = [Operation::CreateDraw(terms.into()), buy_tickets(1), buy_tickets(2)];
    let transactions = operations.map(|operation| fixture.sign_operation(0, 9, operation));
    node.apply_block(&node.build_block(&transactions, get_unix_time_ms()));

    let path = "/v1/draws/0/tickets?root_height=2&allow_stale=true&limit=1";
    let cursor = node.api.get_json::<TicketPage>(path).await.next_cursor.unwrap();
    let page: TicketPage = node.api.get_json(&format!("{path}&cursor={cursor}")).await;
    assert_eq!(page.purchases, [Purchase { buyer: AccountId(0), ticket_count: 2 }]);
    assert_eq!((page.height, page.next_cursor), (Height(2), None));
}

#[tokio::test]
async fn tells_only_an_outdated_sdk_to_update() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    for (query, is_outdated) in
        [("", false), ("?client_version=3", true), ("?client_version=4", false)]
    {
        let response = node.api.build_get(&format!("/v1/genesis{query}")).send().await.unwrap();
        assert_eq!(response.status(), if is_outdated { 400 } else { 200 }, "{query}");
        assert_eq!(response.text().await.unwrap().contains("update the Dervanta SDK"), is_outdated);
    }
}
