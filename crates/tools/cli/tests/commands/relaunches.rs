//! Lookups and repetitions of a transaction after relaunches.

use dervanta_crypto::ed25519::SigningKey;
use dervanta_mock_node::{self as mock, Fault, MockChain, SharedChain};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde_json::{Value, json};

use crate::Fixture;

const EXPIRY: Height = Height(2);

/// Returns a chain that has replaced `previous_chains`, and has passed [`EXPIRY`]. It has applied a
/// payment, whose ID is returned too.
fn create_chain(previous_chains: &[PreviousChain]) -> (SharedChain, TransactionId) {
    let mut chain = mock::create_chain_from_genesis(Parameters::default(), get_unix_time_ms());
    if !previous_chains.is_empty() {
        chain.genesis.version = RELAUNCH_GENESIS_VERSION;
        chain.genesis.previous_chains = previous_chains.into();
        chain.chain_id = chain.genesis.compute_chain_id();
    }
    let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
    let payment = mock::create_signer(1).sign_operation(&chain.chain_id, EXPIRY, operation);
    let id = payment.body.compute_id(&chain.chain_id);
    chain.produce_block(&[payment]);
    chain.produce_block(&[]);
    (SharedChain::new(chain.into()), id)
}

fn describe_end(chain: &MockChain) -> PreviousChain {
    let history = chain.get_state().summary.history;
    PreviousChain {
        chain_id: chain.chain_id,
        history,
        unexpired_ids: History::default().get_root(),
    }
}

#[test]
fn reports_an_absence_only_if_every_replaced_chain_proves_it() {
    let (first, first_id) = create_chain(&[]);
    let first_end = describe_end(&first.lock());
    let (second, _) = create_chain(&[first_end]);
    let second_end = describe_end(&second.lock());
    let (third, third_id) = create_chain(&[first_end, second_end]);
    let fixture = Fixture::with_chain(third);
    let [first_url, second_url] = [first, second]
        .map(|chain| fixture.runtime.block_on(mock::start_node(&chain, Fault::Honest)));
    let look_up = |id: TransactionId, urls: &str, exit_code| {
        let flags =
            format!("--previous-chain-id {} --previous-endpoint {urls}", second_end.chain_id);
        fixture.run_json(&format!("receipt {id} --expiry {EXPIRY} {flags}"), exit_code)
    };
    assert_eq!(look_up(first_id, &second_url, 4)["status"], "unknown");
    let urls = format!("{second_url},{first_url}");
    assert_eq!(look_up(first_id, &urls, 0)["chain_id"], first_end.chain_id.to_string());
    assert_eq!(look_up(third_id, &urls, 0)["status"], "applied");
    assert_eq!(look_up(TransactionId([1; 32]), &urls, 8)["status"], "absent");
}

#[test]
fn repeated_payment_waits_for_its_outcome_on_the_replaced_chain() {
    const PAYMENT: &str = "transfer 2 10 --valid-for 1m --timeout 100ms";

    for (command, is_applied) in [("resend", true), ("receipt", true), ("resend", false)] {
        let (first, _) = create_chain(&[]);
        let mut fixture = Fixture::with_chain(first.clone());
        let result = fixture.run_json(PAYMENT, 4);
        let bytes = result["transaction"].as_str().unwrap();
        let payment = Transaction::from_bytes(&hex::decode(bytes).unwrap()).unwrap();
        let expiry = payment.body.expiry;
        first.lock().pending.clear();
        first.lock().produce_block(&Vec::from_iter(is_applied.then_some(payment)));
        while first.lock().get_height() <= expiry {
            first.lock().produce_block(&[]);
        }
        let end = describe_end(&first.lock());
        fixture.chain = create_chain(&[end]).0;
        let endpoint = fixture.start_node(Fault::Honest);
        let archive_url = std::mem::replace(&mut fixture.endpoint, endpoint);

        let resend = format!("resend {}:{bytes}", end.chain_id);
        fixture.assert_error(PAYMENT, 1, &resend);
        assert!(fixture.chain.lock().pending.is_empty());
        let lookup = match command {
            "resend" => resend,
            _ => {
                format!("receipt {} --expiry {}", result["id"].as_str().unwrap(), result["expiry"])
            }
        };
        let exit_code = if is_applied { 0 } else { 7 };
        fixture.run_command(&format!("{lookup} --previous-endpoint {archive_url}"), exit_code);
        assert_ne!(fixture.run_json(PAYMENT, 4)["id"], result["id"]);
    }
}

#[test]
fn changed_list_is_compared_with_the_numbers_of_the_replaced_chain() {
    let write_list = |fixture: &Fixture, amounts: &[u64]| {
        let entries = amounts.iter().map(|amount| {
            json!({ "operation": { "transfer": { "recipient": 2, "amount": amount.to_string() } } })
        });
        fixture.write_file("list.json", &Value::from_iter(entries).to_string());
    };
    let command = "transaction send-in-order list.json --channel 1 --first-number 0";
    let mut fixture = Fixture::new();
    write_list(&fixture, &[100, 200]);
    fixture.run_command(command, 0);

    // The mock starts from an empty state, so the numbers are taken again without the wallet's log.
    let end = describe_end(&fixture.chain.lock());
    fixture.chain = create_chain(&[end]).0;
    fixture.endpoint = fixture.start_node(Fault::Honest);
    for number in 0..2 {
        let mut chain = fixture.chain.lock();
        let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(1) };
        let mut body =
            TransactionBody::new(AccountId(1), Height(9), number, Amount(1000), operation);
        let precondition =
            Precondition::Channel { account: AccountId(1), channel: ChannelId(1), number };
        body.extensions = vec![TransactionExtension::Preconditions(vec![precondition])];
        let transaction = body.sign(&chain.chain_id, &SigningKey::from_seed(&[1; 32]));
        chain.produce_block(&[transaction]);
    }
    assert_eq!(fixture.run_json(command, 0)["previously_applied_count"], 2);
    write_list(&fixture, &[300, 100, 200]);
    fixture.assert_error(command, 1, "transaction 0 of the list is not the one");
    assert!(fixture.chain.lock().pending.is_empty());
}
