//! Vectors of operations, signed transactions and outcomes.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::api::EncodedTransaction;
use dervanta_types::encoding::{decode, encode};
use dervanta_types::*;
use serde_json::{Value, json};

const MAX_AMOUNT: &str = "18446744073709551615";

fn repeat_byte(byte: u8, byte_count: usize) -> String {
    format!("{byte:02x}").repeat(byte_count)
}

fn describe_draw(name: &str, ticket_cap: u32, prizes: Value) -> Value {
    json!({"create_draw": {
        "name": name,
        "ticket_price": "300",
        "ticket_cap": ticket_cap,
        "close_time_ms": u64::MAX,
        "prizes": prizes,
    }})
}

fn describe_bond(address: &str) -> Value {
    json!({"bond": {
        "identity_key": repeat_byte(1, 32),
        "vote_key": repeat_byte(2, 96),
        "network_key": repeat_byte(3, 32),
        "encryption_key": repeat_byte(4, 32),
        "address": address,
        "possession_proof": repeat_byte(5, 48),
        "signature": repeat_byte(6, 64),
    }})
}

fn describe_evidence(conflict: Value) -> Value {
    json!({"submit_evidence": {"offender": 9, "height": 70_000, "view": 1, "conflict": conflict}})
}

/// Every operation, with integers at the boundaries of their varint lengths.
pub fn list_transactions() -> Value {
    let [first_id, second_id] = [1, 2].map(|byte| repeat_byte(byte, 32));
    let (proposal_signature, vote_signature) = (repeat_byte(3, 64), repeat_byte(4, 48));
    let describe_votes = |kinds: [Value; 2]| {
        describe_evidence(json!({"votes": kinds.map(|kind| json!([kind, vote_signature]))}))
    };
    let operations = [
        json!({"create_account": {"public_key": first_id, "amount": "0"}}),
        json!({"transfer": {"recipient": u32::MAX, "amount": MAX_AMOUNT}}),
        json!({"mint_item": {"name": ""}}),
        json!({"mint_item": {"name": "\u{feff}<剣> \"a\":12345678901234567, \\\n🗡"}}),
        json!({"mint_item": {"name": "é".repeat(MAX_NAME_BYTES / 2)}}),
        json!({"transfer_item": {"item": 127, "recipient": 128}}),
        json!({"list_item": {"item": 16_383, "price": "9007199254740993"}}),
        json!({"cancel_listing": {"item": 16_384}}),
        json!({"buy_item": {"item": 0, "price": "1"}}),
        describe_draw("Draw", u32::MAX, json!([{"coins": MAX_AMOUNT}, {"item": 300}])),
        json!({"buy_tickets": {"draw": 3, "ticket_count": 2}}),
        json!({"cancel_draw": {"draw": 3}}),
        describe_bond("node.example.org:7000"),
        json!({"exit": {"validator": 9_999}}),
        json!({"withdraw": {"validator": 9_999}}),
        json!({"withdraw_income": {"validator": 9_999}}),
        describe_evidence(
            json!({"proposals": [[first_id, proposal_signature], [second_id, proposal_signature]]}),
        ),
        describe_votes([json!({"prepare": first_id}), json!({"prepare": second_id})]),
        describe_votes([json!({"commit": first_id}), json!("skip")]),
        json!({"burn_item": {"item": 1_u64 << 47}}),
    ];
    let (chain_id, seed) = (ChainId([8; 32]), [9; 32]);
    let key = SigningKey::from_seed(&seed);
    let bodies = operations.into_iter().zip(0u32..).flat_map(|(operation, index)| {
        let operation: Operation = serde_json::from_value(operation).unwrap();
        let (sender, expiry) = (AccountId(1 << index), Height(1 << (2 * index)));
        let salt = ((1 << SALT_BIT_COUNT) - 1) >> (2 * index);
        let mut body =
            TransactionBody::new(sender, expiry, salt, Amount(u64::MAX >> (3 * index)), operation);
        body.extensions
            .extend((index == 7).then_some(TransactionExtension::ListingSequence(1 << 52)));
        body.extensions.extend((index % 5 == 1).then(|| TransactionExtension::Memo("№ 7".into())));
        let versions = [0, 300, 1 << 53, u64::MAX].map(RecordVersion).into();
        let preconditions = [
            Precondition::Channel { account: sender, channel: MAX_CHANNEL, number: salt },
            Precondition::Item { item: ItemId(16_383), versions },
            Precondition::Recovery {
                account: AccountId(u32::MAX),
                version: RecordVersion(u64::MAX),
            },
        ];
        let body = body.with_preconditions(preconditions.into_iter().filter(|_| index % 5 == 1));
        body.check_form().unwrap();
        let format_1_body = TransactionBody {
            salt: salt >> 21,
            max_fee: None,
            extensions: Vec::new(),
            ..body.clone()
        };
        [body, format_1_body]
    });
    let cases = bodies.map(|body| {
        json!({
            "body": {
                "sender": body.sender,
                "expiry": body.expiry,
                "salt": body.salt,
                "max_fee": body.max_fee,
                "operation": body.operation,
                "extensions": body.extensions,
            },
            "id": body.compute_id(&chain_id),
            "encoding": EncodedTransaction::from(&body.clone().sign(&chain_id, &key)),
        })
    });
    json!({
        "chain_id": chain_id,
        "seed": repeat_byte(seed[0], seed.len()),
        "public_key": key.get_public_key(),
        "cases": Value::from_iter(cases),
    })
}

pub fn list_malformed_operations() -> Value {
    let long_name = "é".repeat(MAX_NAME_BYTES / 2) + "a";
    let operations = [
        json!({"mint_item": {"name": long_name}}),
        describe_draw(&long_name, 1, json!([{"coins": "1"}])),
        describe_draw("No tickets", 0, json!([{"coins": "1"}])),
        describe_draw("Too few tickets", 1, json!([{"coins": "1"}, {"coins": "1"}])),
        describe_draw("No prizes", 1, json!([])),
        describe_bond(&"a".repeat(MAX_ADDRESS_BYTES + 1)),
        json!({"buy_tickets": {"draw": 0, "ticket_count": 0}}),
        json!({"transfer": {"recipient": 1u64 << 32, "amount": "1"}}),
        json!({"transfer": {"recipient": -1, "amount": "1"}}),
        json!({"transfer": {"recipient": 0, "amount": "18446744073709551616"}}),
        json!({"create_account": {"public_key": repeat_byte(1, 31), "amount": "1"}}),
        json!({"burn_item": {"item": 1u64 << 53}}),
        json!({"cancel_draw": {"draw": 1u64 << 53}}),
        describe_draw("Large item ID", 1, json!([{"item": 1u64 << 53}])),
        json!({"constructor": {}}),
    ];
    for operation in &operations {
        let parsed = serde_json::from_value::<Operation>(operation.clone());
        assert!(!parsed.is_ok_and(|parsed| parsed.check_form().is_ok()), "{operation} is valid");
    }
    Value::from_iter(operations)
}

/// Every outcome. Decoding enumerates the variants, so a new one changes the vectors.
pub fn list_outcomes() -> Value {
    let applied = (0..=0x7f).flat_map(|index| [vec![0, index], vec![0, index, 0x80, 0x01]]);
    let failed = (0..=0x7f).map(|index| vec![1, index]);
    let outcomes = applied.chain(failed).filter_map(|bytes| decode::<Outcome>(&bytes).ok());
    Value::from_iter(outcomes.map(|outcome| {
        let encoding: String = encode(&outcome).iter().map(|&byte| repeat_byte(byte, 1)).collect();
        json!({"outcome": outcome, "encoding": encoding})
    }))
}
