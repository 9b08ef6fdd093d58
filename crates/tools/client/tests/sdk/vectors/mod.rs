//! Generates the test vectors that the TypeScript SDK checks, and compares them with the file.
//!
//! `DERVANTA_UPDATE_VECTORS=1 cargo test -p dervanta-client vectors` rewrites the file.

mod ledger;
mod market;
mod marketplace;
mod primitives;
mod proofs;
mod transactions;
mod trust;

use std::{env, fs};

use dervanta_types::ProtocolVersion;
use serde_json::json;

const VECTORS_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../web/sdk/test");

#[test]
fn matches_committed_vectors() {
    let mut vectors = json!({
        "version": 1,
        "hashes": primitives::list_hashes(),
        "merkle_trees": primitives::list_merkle_trees(),
        "samples": primitives::list_samples(),
        "beacon_samples": primitives::list_beacon_samples(),
        "winners": primitives::list_winners(),
        "bls_signatures": primitives::list_bls_signatures(),
        "transactions": transactions::list_transactions(),
        "malformed_operations": transactions::list_malformed_operations(),
        "outcomes": transactions::list_outcomes(),
        "marketplace": marketplace::list_vectors(),
        "proofs": proofs::list_proofs(),
        "trust": trust::list_trust_cases(),
    });
    // Another crate of the workspace can enable the `preserve_order` feature of `serde_json`.
    vectors.sort_all_objects();
    check_file("vectors.json", &(serde_json::to_string_pretty(&vectors).unwrap() + "\n"));
}

#[test]
fn matches_committed_ledger_vectors() {
    check_file("ledger-vectors.jsonl", &ledger::format_cases(ProtocolVersion::LATEST));
}

fn check_file(name: &str, text: &str) {
    let path = format!("{VECTORS_DIRECTORY}/{name}");
    if env::var_os("DERVANTA_UPDATE_VECTORS").is_some() {
        fs::write(&path, text).unwrap();
    }
    assert!(
        fs::read_to_string(&path).unwrap() == text,
        "{path} is outdated; run this test with DERVANTA_UPDATE_VECTORS=1"
    );
}
