//! The encodings of both transaction formats, and the checks of their form.

use dervanta_crypto::{Ed25519Signature, hash_parts};
use dervanta_types::encoding::{DecodeError, decode, encode};
use dervanta_types::*;

use crate::fixture::*;

fn build_purchase(max_fee: Option<u64>, extensions: &[TransactionExtension]) -> Transaction {
    let mut purchase =
        set_max_fee(build_transaction(3, 9, 5, build_ticket_purchase(7, 2)), max_fee);
    purchase.body.extensions = extensions.to_vec();
    purchase
}

fn build_memo(size_bytes: usize) -> TransactionExtension {
    TransactionExtension::Memo("x".repeat(size_bytes))
}

#[test]
fn encodings_and_ids_match_their_specification() {
    for (max_fee, format, entry_index, body, domain) in [
        (None, 1, 0, &[3, 9, 5, 8, 7, 2][..], "dervanta/transaction-id"),
        (Some(4), 2, 2, &[3, 9, 5, 4, 8, 7, 2, 0], "dervanta/transaction-id/2"),
    ] {
        let transaction = build_purchase(max_fee, &[]);
        let bytes = [&[format], body, &[0; 64]].concat();
        assert_eq!(encode(&transaction), bytes);
        assert_eq!(Transaction::from_bytes(&bytes).as_ref(), Ok(&transaction));
        assert_eq!(transaction.body.get_signed_size(), bytes.len());
        assert_eq!(
            transaction.body.compute_id(&CHAIN_ID).0,
            hash_parts(domain, &[&CHAIN_ID.0, body]).0
        );

        let (entry, entry_bytes) =
            (Entry::Account(transaction), [&[entry_index], &bytes[1..]].concat());
        assert_eq!(encode(&entry), entry_bytes);
        assert_eq!(decode(&entry_bytes), Ok(entry));
    }
    let expected_error = DecodeError::UnsupportedVersion { actual: 3, expected: 2 };
    assert_eq!(Transaction::from_bytes(&[3; 80]), Err(expected_error));
}

#[test]
fn group_decodes_with_its_signatures_and_refuses_a_registry_operation_by_name() {
    let group = AtomicGroup {
        cosigners: vec![Cosigner::Account(AccountId(1)), Cosigner::Key(get_public_key())],
        payer_index: 1,
        operations: vec![GroupOperation {
            signer_index: 1,
            operation: build_transfer(0, 1),
            reference_mask: 0,
        }],
    };
    let mut transaction = build_purchase(Some(9), &[TransactionExtension::Group(group.into())]);
    transaction.cosignatures = [1, 2].map(|byte| Ed25519Signature([byte; 64])).into();
    let bytes = encode(&transaction);
    assert_eq!(transaction.body.get_signed_size(), bytes.len());
    assert_eq!(Transaction::from_bytes(&bytes).as_ref(), Ok(&transaction));
    assert!(Transaction::from_bytes(&bytes[..bytes.len() - 64]).is_err());

    transaction.body.operation = Operation::Exit { validator: ValidatorId(0) };
    let mut fixture = Fixture::new();
    let message = fixture.check_transaction(&transaction, 0).unwrap_err().to_string();
    assert!(message.starts_with("operation 0: a group cannot bond, exit"), "{message}");
    assert_eq!(fixture.execute_transactions(&[transaction]), []);
}

#[test]
fn form_check_names_each_invalid_field() {
    use FormError::*;
    let [sequence, large_sequence] = [1, 1 << 53].map(TransactionExtension::ListingSequence);
    for (max_fee, salt, extensions, expected_result) in [
        (Some(1), (1 << 53) - 1, vec![sequence.clone(), build_memo(256)], Ok(())),
        (Some(1), 1 << 53, vec![], Err(IntegerTooLarge("salt", 53))),
        (None, 1 << 32, vec![], Err(IntegerTooLarge("salt", 32))),
        (None, 0, vec![build_memo(1)], Err(InvalidExtensions)),
        (Some(1), 0, vec![build_memo(1), sequence], Err(InvalidExtensions)),
        (Some(1), 0, vec![build_memo(1), build_memo(2)], Err(InvalidExtensions)),
        (Some(1), 0, vec![build_memo(257)], Err(MemoTooLong(257))),
        (Some(1), 0, vec![large_sequence], Err(IntegerTooLarge("listing_sequence", 53))),
    ] {
        let body = TransactionBody { salt, ..build_purchase(max_fee, &extensions).body };
        assert_eq!(body.check_form(), expected_result, "{body:?}");
    }
}

#[test]
fn preconditions_match_their_specification() {
    let recovery = Precondition::Recovery { account: AccountId(6), version: RecordVersion(8) };
    let preconditions = [recovery, build_versions(4, &[0, 300]), build_number(3, 1, 2)];
    let transaction = add_preconditions(build_purchase(Some(4), &[]), preconditions);
    let extension = [3, 3, 0, 3, 1, 2, 1, 4, 2, 0, 0xac, 2, 2, 6, 8];
    let bytes = [&[2, 3, 9, 5, 4, 8, 7, 2, 1][..], &extension, &[0; 64]].concat();
    assert_eq!(encode(&transaction), bytes);
    assert_eq!(transaction.body.check_form(), Ok(()));
    assert_eq!(Transaction::from_bytes(&bytes), Ok(transaction));
}

#[test]
fn form_check_names_each_invalid_precondition() {
    let build_items = |count, version| {
        Vec::from_iter((0..count).map(|item| build_versions(item, &[version, u64::MAX])))
    };
    for (preconditions, expected_message) in [
        (vec![], "the number of preconditions must be at least 1"),
        (build_items(257, 0), "the number of preconditions is 257"),
        (build_items(200, 1 << 60), "the signed size in bytes is"),
        (vec![build_versions(0, &[])], "the number of versions must be at least 1"),
        (vec![build_versions(0, &[1, 2, 3, 4, 5])], "the number of versions is 5"),
        (vec![build_versions(0, &[1, 1])], "versions must be distinct"),
        (vec![build_versions(1 << 53, &[1])], "item must be below 2^53"),
        (vec![build_versions(0, &[1]), build_versions(0, &[2])], "preconditions must be distinct"),
        (vec![build_versions(0, &[1]), build_number(3, 0, 0)], "preconditions must be distinct"),
        (vec![build_number(3, 0, 0), build_number(3, 0, 1)], "preconditions must be distinct"),
        (vec![build_number(4, 0, 0)], "a precondition names a channel of account 4"),
        (vec![build_number(3, 256, 0)], "channel is 256"),
        (vec![build_number(3, 0, 1 << 53)], "number must be below 2^53"),
    ] {
        let body =
            build_purchase(Some(1), &[TransactionExtension::Preconditions(preconditions)]).body;
        let message = body.check_form().unwrap_err().to_string();
        assert!(message.starts_with(expected_message), "{message}");
    }
}

#[test]
fn largest_trade_takes_one_unit_and_largest_draw_fits_the_limit() {
    let max_salt = (1 << SALT_BIT_COUNT) - 1;
    let build_body = |operation| {
        let mut body = build_transaction(u32::MAX, 1 << 34, max_salt, operation).body;
        body.extensions.push(TransactionExtension::ListingSequence(max_salt));
        body
    };
    assert!(
        build_body(build_listing(1 << 47, u64::MAX)).get_signed_size() as u64 <= SPACE_UNIT_BYTES
    );

    let prizes = [Prize::Coins(Amount(u64::MAX)); MAX_PRIZE_COUNT];
    let mut body = build_body(build_draw(u64::MAX, u32::MAX, u64::MAX / 1_000, &prizes));
    body.extensions.push(build_memo(MAX_MEMO_BYTES));
    assert!(body.get_signed_size() + MAX_NAME_BYTES <= MAX_TRANSACTION_BYTES);
}

#[test]
fn address_detects_each_mistyped_character_and_another_chain() {
    let account = AccountId(12_345);
    let address = account.format_address(&CHAIN_ID);
    let parse_address = |text: &str| AccountId::parse_address(text, &CHAIN_ID);
    assert_eq!(parse_address(&format!(" {}\r\n", address.to_uppercase())), Ok(account));
    assert_eq!(parse_address("12345"), Err(AddressError::Malformed));
    assert_eq!(
        AccountId::parse_address(&address, &ChainId([8; 32])),
        Err(AddressError::ChecksumMismatch)
    );
    for index in 0..address.len() {
        for replacement in "0123456789abcdefv-é".split("") {
            let text = [&address[..index], replacement, &address[index + 1..]].concat();
            assert_eq!(parse_address(&text).is_ok(), text == address, "{text}");
        }
    }
}
