//! Vectors of groups, keys, collections, draw rules, ticket proofs and addresses.

use dervanta_client::{compute_odds_at_cap, format_transaction, parse_transaction};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_types::api::EncodedTransaction;
use dervanta_types::*;
use serde_json::{Value, from_value, json};

use super::proofs::TIME_MS;
use crate::mock::*;

fn get_key(seed_byte: u8) -> Value {
    json!(SigningKey::from_seed(&[seed_byte; 32]).get_public_key())
}

/// Each of `operations` is a signer index, an operation and a reference mask.
fn describe_group(cosigners: Value, payer_index: u8, operations: &[(u8, Value, u32)]) -> Value {
    let operations = operations.iter().map(|(signer_index, operation, mask)| {
        json!({"signer_index": signer_index, "operation": operation, "reference_mask": mask})
    });
    let operations = Value::from_iter(operations);
    json!([{"group": {"cosigners": cosigners, "payer_index": payer_index, "operations": operations}}])
}

fn describe_draw(rules: Value) -> Value {
    json!({"create_draw_with_rules": {
        "terms": {
            "name": "Draw",
            "ticket_price": "101",
            "ticket_cap": 7,
            "close_time_ms": TIME_MS + 1_000,
            "prizes": [{"coins": "500"}],
        },
        "rules": rules,
    }})
}

fn describe_tier(winner_count: u32, share_ppm: u32) -> Value {
    json!({"prize_tier": {"winner_count": winner_count, "amount": "5", "revenue_share_ppm": share_ppm}})
}

fn describe_collection(supply_cap: u64, royalty_ppm: u32) -> Value {
    json!({"create_collection": {
        "name": "Dragons",
        "supply_cap": supply_cap,
        "metadata": {"uri": "https://example.org/dragons.json", "hash": Hash([1; 32])},
        "royalty_ppm": royalty_ppm,
    }})
}

fn describe_mint(count: u32) -> Value {
    json!({"mint_editions": {"collection": 0, "count": count, "recipient": 2}})
}

fn build_body(operation: Value, extensions: Value) -> TransactionBody {
    let (operation, extensions) = (from_value(operation).unwrap(), from_value(extensions).unwrap());
    let body = TransactionBody::new(AccountId(1), Height(3), 0, Amount(10_000), operation);
    TransactionBody { extensions, ..body }
}

fn describe_body(body: &TransactionBody) -> Value {
    json!({
        "sender": body.sender,
        "expiry": body.expiry,
        "salt": body.salt,
        "max_fee": body.max_fee,
        "operation": body.operation,
        "extensions": body.extensions,
    })
}

/// Returns each transaction's operation and extensions, and the byte that fills each signer's seed.
fn list_transactions() -> Vec<(Value, Value, Vec<u8>)> {
    let rules = json!([
        describe_tier(2, 333_333),
        describe_tier(4, 100_000),
        {"account_limit": 6},
        {"min_ticket_count": 2},
        "fixed_date",
        {"admission_key": get_key(101)},
        {"document": {"uri": "https://example.org/rules", "hash": Hash([2; 32])}},
    ]);
    let purchase =
        json!({"buy_tickets_with_total": {"draw": 0, "ticket_count": 6, "total": "606"}});
    let list_keys = |bytes: [u8; 2]| json!(bytes.map(|byte| json!({"key": get_key(byte)})));
    let account_2 = || json!([{"account": 2}]);
    vec![
        (
            describe_collection(1 << 40, 25_000),
            describe_group(json!([]), 0, &[(0, describe_mint(3), 1)]),
            vec![1],
        ),
        (describe_draw(rules), json!([]), vec![1]),
        (describe_draw(json!([{"min_ticket_count": 1}])), json!([]), vec![1]),
        (
            json!({"create_account": {"public_key": get_key(100), "amount": "606"}}),
            describe_group(list_keys([100, 101]), 0, &[(1, purchase, 0)]),
            vec![1, 100, 101],
        ),
        (describe_mint(1), describe_group(account_2(), 0, &[(1, describe_mint(1), 0)]), vec![1, 2]),
        (
            json!({"set_recovery_key": {"recovery_key": get_key(102)}}),
            describe_group(account_2(), 1, &[]),
            vec![1, 2],
        ),
        (
            json!({"change_key": {"public_key": get_key(102)}}),
            describe_group(
                list_keys([102, 103]),
                0,
                &[(0, json!({"recover_account": {"account": 1, "public_key": get_key(103)}}), 0)],
            ),
            vec![1, 102, 103],
        ),
    ]
}

fn list_malformed_bodies() -> Value {
    let describe_second = |signer_index, mask| {
        describe_group(json!([{"key": get_key(100)}]), 0, &[(signer_index, describe_mint(1), mask)])
    };
    let cases = [
        (describe_collection(0, 0), json!([])),
        (describe_collection(1, 1_000_001), json!([])),
        (describe_mint(10_001), json!([])),
        (describe_draw(json!([describe_tier(7, 0)])), json!([])),
        (describe_draw(json!([describe_tier(1, 500_000), describe_tier(1, 500_001)])), json!([])),
        (describe_draw(json!(["fixed_date", "fixed_date"])), json!([])),
        (describe_draw(json!([{"min_ticket_count": 8}])), json!([])),
        (json!({"change_key": {"public_key": get_key(100)}}), json!([])),
        (json!({"set_recovery_key": {"recovery_key": "00".repeat(32)}}), json!([])),
        (json!({"exit": {"validator": 0}}), describe_second(0, 0)),
        (describe_mint(2), describe_second(0, 0)),
        (describe_mint(1), describe_second(1, 0)),
        (describe_mint(1), describe_second(0, 1)),
        (describe_mint(1), describe_group(json!([{"account": 1}]), 0, &[])),
        (describe_mint(1), describe_group(json!([{"key": get_key(100)}]), 1, &[])),
    ];
    Value::from_iter(cases.map(|(operation, extensions)| {
        let body = build_body(operation, extensions);
        json!({"body": describe_body(&body), "error": body.check_form().unwrap_err().to_string()})
    }))
}

/// Returns the file of a sponsored transaction: unsigned, signed by account 2, and also by account 1.
fn list_transaction_files(chain_id: &ChainId) -> Vec<String> {
    let body = build_body(describe_mint(1), describe_group(json!([{"account": 2}]), 1, &[]));
    let mut texts =
        vec![format_transaction(chain_id, &Transaction::new(body, Ed25519Signature([0; 64])))];
    for account in [2, 1] {
        let mut transaction = parse_transaction(chain_id, texts.last().unwrap()).unwrap();
        create_signer(account).sign_transaction(chain_id, &mut transaction).unwrap();
        texts.push(format_transaction(chain_id, &transaction));
    }
    texts
}

pub fn list_vectors() -> Value {
    let mut chain = create_chain_from_genesis(Parameters::default(), TIME_MS);
    let (chain_id, cases) = (chain.chain_id, list_transactions());
    let mut transactions = Vec::new();
    // The last transaction states the recovery version that the one before it leaves.
    let (first_cases, last_case) = cases.split_at(cases.len() - 1);
    for (delay_ms, cases) in [(0, first_cases), (50_000, last_case), (51_000, &[])] {
        let block = Vec::from_iter(cases.iter().cloned().map(|(operation, extensions, seeds)| {
            let keys = Vec::from_iter(seeds.iter().map(|&byte| SigningKey::from_seed(&[byte; 32])));
            let body = chain.ledger.add_current_versions(build_body(operation, extensions));
            let mut transaction = body.sign(&chain_id, &keys[0]);
            (1..)
                .zip(&keys[1..])
                .for_each(|(index, key)| transaction.sign_as(&chain_id, index, key));
            transaction
        }));
        chain.fixed_timestamp_ms = Some(TIME_MS + delay_ms);
        chain.produce_block(&block);
        transactions.extend(block);
    }
    let transactions = transactions.iter().zip(&cases).map(|(transaction, (_, _, seed_bytes))| {
        let (body, id) = (&transaction.body, transaction.body.compute_id(&chain_id));
        let usage =
            body.measure_usage(&chain.genesis.parameters, ProtocolVersion::LATEST, Height(1));
        let receipt = chain.prove_receipt(&id).unwrap().receipt.leaf;
        json!({
            "body": describe_body(body),
            "seed_bytes": seed_bytes,
            "id": id,
            "encoding": EncodedTransaction::from(transaction),
            "size_bytes": usage.size_bytes,
            "state_bytes": usage.state_bytes + usage.ticket_bytes,
            "receipt": receipt,
            "receipt_leaf_hash": receipt.compute_leaf_hash(),
        })
    });
    let (ledger, purchases) = (&chain.ledger, chain.get_purchases(DrawId(0)));
    let addresses =
        [0, 7, u32::MAX].map(|index| (index, AccountId(index).format_address(&chain_id)));
    json!({
        "chain_id": chain_id,
        "addresses": addresses,
        "transactions": Value::from_iter(transactions),
        "transaction_files": list_transaction_files(&chain_id),
        "odds_of_two_tickets": compute_odds_at_cap(&ledger.get_draw(DrawId(0)).unwrap(), 2),
        "malformed_bodies": list_malformed_bodies(),
        "ledger": ledger.get_summary(),
        "account": ledger.prove_account(AccountId(1)),
        "item": ledger.prove_item(ItemId(0)),
        "collection": ledger.prove_collection(CollectionId(0)),
        "settled_draw": ledger.prove_draw(DrawId(0)),
        "refunded_draw": ledger.prove_draw(DrawId(1)),
        "awarded_prizes": Vec::from_iter(ledger.get_draw(DrawId(0)).unwrap().iter_awarded_prizes()),
        "ticket_proof": Vec::from_iter(prove_tickets(&purchases, purchases[0].buyer)),
    })
}
