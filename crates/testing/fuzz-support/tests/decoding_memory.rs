//! Bounds the peak heap use of decoding, as a multiple of the input size.
//!
//! Each case fills a list with its smallest element. The length is just above a power of two, where
//! a vector has the most spare capacity. `--nocapture` prints the ratios.

use dervanta_fuzz_support::FINAL_BLOCK;
use dervanta_lanes::Content;
use dervanta_node::PeerMessage;
use dervanta_types::api::{ReceiptsRequest, RecordResponse, SubmitRequest};
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::*;
use serde::de::DeserializeOwned;

const ELEMENT_COUNT: usize = (1 << 17) + 1;
/// For the messages of peers.
const MAX_BINARY_RATIO: f64 = 10.0;
/// For JSON, whose lists have no length prefix. A growing vector briefly holds three
/// times its content.
const MAX_STREAMED_RATIO: f64 = 25.0;
/// For a response with flattened fields. The client limits its size accordingly.
const MAX_FLATTENED_RATIO: f64 = 64.0;

fn assert_ratio<T>(name: &str, input: &[u8], max_ratio: f64, decode: impl FnOnce(&[u8]) -> T) {
    let peak_bytes = allocation_counter::measure(|| drop(decode(input))).bytes_max;
    let ratio = peak_bytes as f64 / input.len() as f64;
    println!("{name}: {} input bytes, ratio {ratio:.1}", input.len());
    assert!(ratio <= max_ratio, "{name} has ratio {ratio:.1}; expected at most {max_ratio}");
}

fn assert_message_ratio(name: &str, message: &PeerMessage) {
    assert_ratio(
        name,
        &encode_versioned(message),
        MAX_BINARY_RATIO,
        decode_versioned::<PeerMessage>,
    );
}

fn assert_json_ratio<T: DeserializeOwned>(field: &str, element: &str, max_ratio: f64) {
    let input = format!(r#"{{"{field}":[{}]}}"#, vec![element; ELEMENT_COUNT].join(","));
    assert_ratio(field, input.as_bytes(), max_ratio, |bytes| serde_json::from_slice::<T>(bytes));
}

fn create_final_block(batch_count: usize) -> FinalBlock {
    let mut final_block: FinalBlock = decode_versioned(&(FINAL_BLOCK.create_seeds)()[0]).unwrap();
    final_block.block.batches = vec![Default::default(); batch_count];
    final_block
}

fn create_draw(prize_count: usize) -> Operation {
    Operation::CreateDraw(Box::new(DrawTerms {
        name: String::new(),
        ticket_price: Amount(0),
        ticket_cap: 0,
        close_time_ms: 0,
        prizes: vec![Prize::Coins(Amount(0)); prize_count],
    }))
}

fn create_entry(operation: Operation) -> Entry {
    let body = TransactionBody::new(AccountId(0), Height(0), 0, Amount(10_000), operation);
    Entry::Account(Transaction::new(body, dervanta_crypto::Ed25519Signature([0; 64])))
}

fn create_forward(operation: Operation, entry_count: usize) -> PeerMessage {
    let entries = vec![create_entry(operation); entry_count];
    let content = Content::Forward {
        target: ValidatorId(0),
        relay_count: 0,
        check_height: Height(0),
        entries,
    };
    PeerMessage::Lane(dervanta_lanes::Message { tips: Vec::new(), content })
}

#[test]
fn bounds_memory_of_peer_messages() {
    let cancel_draw = Operation::CancelDraw { draw: DrawId(0) };
    assert_message_ratio("entries", &create_forward(cancel_draw, ELEMENT_COUNT));
    assert_message_ratio("prizes", &create_forward(create_draw(ELEMENT_COUNT), 1));
    assert_message_ratio("draws", &create_forward(create_draw(MAX_TRANSACTION_BYTES / 2), 129));
}

#[test]
fn holds_a_batch_and_its_ids_in_little_more_than_its_encoding() {
    let smallest_entry = create_entry(Operation::CancelDraw { draw: DrawId(0) });
    let largest_decoded_entry = create_entry(create_draw(MAX_TRANSACTION_BYTES / 2));
    for entry in [smallest_entry, largest_decoded_entry] {
        let entry_count = MAX_BATCH_BYTES / encoding::get_encoded_size(&entry);
        let bytes = encoding::encode(&Batch::from_entries(&vec![entry; entry_count]));
        let mut batch = None::<Batch>;
        let allocations = allocation_counter::measure(|| {
            batch.insert(encoding::decode(&bytes).unwrap()).get_entry_ids(&ChainId([0; 32]));
        });
        let ratio = allocations.bytes_current as f64 / bytes.len() as f64;
        assert!(ratio < 1.6, "a batch of {entry_count} entries has ratio {ratio:.1}");
    }
}

#[test]
fn decodes_at_most_max_batch_count_batches() {
    let is_decodable = |batch_count| {
        decode_versioned::<FinalBlock>(&encode_versioned(&create_final_block(batch_count))).is_ok()
    };
    assert!(is_decodable(MAX_BATCH_COUNT));
    assert!(!is_decodable(MAX_BATCH_COUNT + 1));
}

#[test]
fn bounds_memory_of_json_bodies() {
    assert_json_ratio::<SubmitRequest>("transactions", r#""""#, MAX_STREAMED_RATIO);
    let query = format!(r#"["{}",0]"#, "0".repeat(64));
    assert_json_ratio::<ReceiptsRequest>("queries", &query, MAX_STREAMED_RATIO);
    let nested_list = format!("{}0{}", "[".repeat(8), "]".repeat(8));
    assert_json_ratio::<RecordResponse<Account>>("unknown", &nested_list, MAX_FLATTENED_RATIO);
}
