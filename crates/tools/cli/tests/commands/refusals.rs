//! Commands whose transaction a node refuses, or would refuse.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_mock_node::Fault;
use dervanta_types::encoding::encode;
use dervanta_types::{AccountId, Amount, ChainId, Height, Operation, TransactionBody};

use crate::Fixture;

#[test]
fn ends_a_refused_send_with_a_proof_or_with_the_bytes() {
    let fixture = Fixture::new();
    let endpoint = format!("--endpoint {}", fixture.start_node(Fault::FalseRefusal));
    let result = fixture.run_json(&format!("transfer 2 1 --valid-for 2s {endpoint}"), 7);
    assert_eq!(result["cause"]["code"], "invalid_signature");

    let result =
        fixture.run_json(&format!("transfer 2 1 --valid-for 1h --timeout 3s {endpoint}"), 4);
    assert_eq!(result["cause"]["code"], "invalid_signature");
    let resend = format!("resend {}", result["transaction"].as_str().unwrap());
    let receipt = fixture.run_json(&resend, 0);
    assert_eq!(fixture.run_json(&format!("{resend} {endpoint}"), 0), receipt);
}

#[test]
fn never_refuses_a_file_that_another_party_can_complete() {
    let fixture = Fixture::new();
    fixture.save_wallet(3);
    fixture.run_command("transfer 2 1 --sponsor 3 --valid-for 1h --output own.json", 0);
    let result = fixture.run_json("transaction send own.json", 4);
    assert_eq!(result["cause"]["message"], "account 3 has not signed");

    fixture.write_file("copy.json", &fixture.read_file("own.json"));
    fixture.run_command("transaction sign copy.json --wallet 3.json", 0);
    let receipt = fixture.run_json("transaction send copy.json", 0);
    assert_eq!(fixture.run_json("transaction send own.json", 0), receipt);
}

#[test]
fn leaves_the_outcome_of_a_file_that_would_fail_unknown() {
    let fixture = Fixture::new();
    fixture.run_command("item burn 7 --no-precheck --valid-for 1h --output burn.json", 0);
    fixture.assert_error("transaction send burn.json", 4, "stays valid until height");
    fixture.run_command("transaction send burn.json --no-precheck", 3);
}

/// A relaunched chain has the same accounts and keys, and may contain the transaction's effect.
#[test]
fn proves_no_expiry_of_a_transaction_of_another_chain() {
    let fixture = Fixture::new();
    let (chain_id, other_chain_id) = (fixture.chain.lock().chain_id, ChainId([9; 32]));
    let transfer = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
    let body = TransactionBody::new(AccountId(1), Height(1), 0, Amount(9), transfer);
    let [own, other] = [chain_id, other_chain_id].map(|chain_id| {
        hex::encode(encode(&body.clone().sign(&chain_id, &SigningKey::from_seed(&[1; 32]))))
    });
    fixture.run_command("transfer 2 1", 0);
    fixture.run_command(&format!("resend {own}"), 7);
    fixture.run_command(&format!("resend {chain_id}:{own}"), 7);
    fixture.assert_error(&format!("resend {other}"), 1, "may have executed on another chain");
    fixture.assert_error(&format!("resend {other_chain_id}:{other}"), 1, "belongs to chain");
}

#[test]
fn timeout_of_a_resend_attributes_no_chain_to_bytes_without_one() {
    let fixture = Fixture::new();
    let transfer = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
    let body = TransactionBody::new(AccountId(1), Height(10_000), 0, Amount(9), transfer);
    let bytes =
        hex::encode(encode(&body.sign(&ChainId([9; 32]), &SigningKey::from_seed(&[1; 32]))));
    let endpoint = fixture.start_node(Fault::DropPending);
    let command = format!("resend {bytes} --timeout 100ms --endpoint {endpoint}");
    fixture.assert_error(&command, 4, &format!("resend {bytes}"));
    assert!(fixture.run_json(&command, 4)["chain_id"].is_null());
}
