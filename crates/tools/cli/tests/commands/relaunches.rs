//! Lookups and repetitions of a transaction after relaunches.

use dervanta_mock_node::{self as mock, Fault, MockChain, SharedChain};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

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
