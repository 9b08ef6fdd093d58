//! Groups, sponsors, the expiry of purchases, and stored transactions.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_client::*;
use dervanta_types::*;

use crate::mock::Fault::Honest;
use crate::mock::*;
use crate::send::{TRANSFER, is_applied, send_all};

const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::test]
async fn reports_what_each_operation_of_a_group_created_or_which_one_failed() {
    let client = connect_client(&start_chain(100), &[Honest]).await;
    let (chain_id, player) = (client.get_chain_id(), Wallet::generate());
    let public_key = player.get_public_key();
    let creation = Operation::CreateAccount { public_key, amount: Amount(0) };
    let created = vec![Created::Account(AccountId(20)), Created::Item(ItemId(0))];
    for (operation, expected) in [
        (TRANSFER, GroupOutcome::Failed { operation_index: 1 }),
        (Operation::MintItem { name: "Sword".into() }, GroupOutcome::Applied(created)),
    ] {
        let builder = TransactionBuilder::new(AccountId(1), creation.clone())
            .add_dependent_operation(Cosigner::Key(public_key), operation, 0);
        let mut transaction = client.prepare_transaction(builder).await.unwrap();
        create_signer(1).sign_transaction(&chain_id, &mut transaction).unwrap();
        let error = client.execute_transaction(transaction.clone()).await.unwrap_err();
        match (error, &expected) {
            (ClientError::WouldFail(failure), GroupOutcome::Failed { .. }) => {
                assert_eq!(failure.operation_index, Some(1));
            }
            (ClientError::WouldBeRefused(error), GroupOutcome::Applied(_)) => {
                assert_eq!(error.message, format!("key {public_key} has not signed"));
            }
            (error, _) => panic!("{error:?}"),
        }
        player.cosign_transaction(&chain_id, &mut transaction).unwrap();
        let outcome = send_all(&client, &[transaction], TIMEOUT).await.remove(0);
        let SendOutcome::Final { group, .. } = outcome else { panic!("{outcome:?}") };
        assert_eq!(group, Some(expected.into()));
    }
}

#[tokio::test]
async fn sponsors_only_a_bounded_fee() {
    use SigningError::*;

    let client = connect_client(&create_chain(60_000), &[Honest]).await;
    let (sponsor, maximum) = (AccountId(3), Amount(20));
    let request = TransactionBuilder::new(AccountId(1), TRANSFER).with_sponsor(sponsor);
    for (builder, expected) in [
        (request.clone().with_max_fee(maximum), Ok(())),
        (
            request.clone().with_max_fee(Amount(21)),
            Err(FeeAboveMaximum { actual: Amount(21), maximum }),
        ),
        (
            request.clone().with_precondition(Precondition::new(
                PreconditionKey::Channel(sponsor, ChannelId(0)),
                1,
            )),
            Err(ChannelOfSponsor(sponsor)),
        ),
        (request.add_operation(sponsor, TRANSFER), Err(OperationOfSponsor(sponsor))),
        (TransactionBuilder::new(sponsor, TRANSFER), Err(OperationOfSponsor(sponsor))),
        (
            TransactionBuilder::new(AccountId(1), TRANSFER),
            Err(NotASigner(Cosigner::Account(sponsor))),
        ),
    ] {
        let unsigned = client.prepare_transaction(builder).await.unwrap();
        let mut transaction = unsigned.clone();
        let result =
            create_signer(3).sponsor_transaction(&client.get_chain_id(), &mut transaction, maximum);
        assert_eq!((transaction == unsigned, result), (expected.is_err(), expected));
    }
}

/// Blocks at the minimum interval give the highest height that can still sell a ticket.
#[tokio::test]
async fn expires_a_purchase_3_to_6_blocks_after_the_last_that_can_apply_it() {
    for lead_ms in [1, 799, 800, 801, 4_321] {
        let chain = create_chain(1_000);
        let client = connect_client(&chain, &[Honest]).await;
        let start_ms = client.get_quote().await.unwrap().timestamp_ms + 1_000;
        let execute_operation = |round: u64, operation| {
            let mut chain = chain.lock();
            let transaction =
                create_signer(1).sign_operation(&chain.chain_id, Height(50), operation);
            chain.fixed_timestamp_ms = Some(start_ms + 1_000 * round);
            chain.produce_block(&[transaction]);
            (chain.get_height(), chain.ledger.get_draw(DrawId(0)).unwrap().ticket_count)
        };
        let (name, close_time_ms, prizes) =
            (String::new(), start_ms + lead_ms, vec![Prize::Coins(Amount(1))]);
        let terms =
            DrawTerms { name, ticket_price: Amount(1), ticket_cap: 99, close_time_ms, prizes };
        execute_operation(0, Operation::CreateDraw(terms.into()));
        client.get_state().await.unwrap();
        let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 };
        let builder = TransactionBuilder::new(AccountId(1), purchase.clone());
        let (builder, quote) =
            (builder.with_close_time(close_time_ms), client.get_quote().await.unwrap());
        let sample_expiry = |_| builder.clone().build_transaction(&quote).unwrap().body.expiry;
        let sale_heights = (1..).map_while(|round| {
            let (height, ticket_count) = execute_operation(round, purchase.clone());
            (u64::from(ticket_count) == round).then_some(height)
        });
        let last_height = sale_heights.last().unwrap();
        // After a gap, the draw would sell for this many more blocks.
        let grace_count = quote.parameters.count_rounds(CLOSING_GRACE_MS);
        let margins =
            (0..200).map(sample_expiry).map(|expiry| expiry.0 - last_height.0 - grace_count);
        assert_eq!(BTreeSet::from_iter(margins), [3, 4, 5, 6].into(), "{lead_ms}");
    }
}

#[tokio::test]
async fn executes_a_stored_transaction_once_and_never_overwrites_it() {
    let (chain, directory) = (start_chain(100), tempfile::tempdir().unwrap());
    let client = connect_client(&chain, &[Honest]).await;
    let (chain_id, path) = (client.get_chain_id(), directory.path().join("payout.json"));
    for is_first in [true, false] {
        let transaction = client.sign_operation(&create_signer(1), TRANSFER).await.unwrap();
        assert_eq!(save_transaction(&path, &chain_id, &transaction).is_ok(), is_first);
        let restarted_client = connect_client(&chain, &[Honest]).await;
        let loaded = load_transaction(&path, &chain_id).unwrap();
        assert!(is_applied(&send_all(&restarted_client, &[loaded], TIMEOUT).await[0]));
    }
    let balance = client.get_account(AccountId(2)).await.unwrap().value.balance;
    assert_eq!(balance, Amount(INITIAL_BALANCE + 10));
}

#[test]
fn names_the_defect_of_a_transaction_file() {
    let chain_id = ChainId([1; 32]);
    let transaction = create_signer(1).sign_operation(&chain_id, Height(9), TRANSFER);
    let text = format_transaction(&chain_id, &transaction);
    let edited_text = format!("\u{feff}{{\"note\": 1,\r\n{}\r\n", &text[1..]);
    assert_eq!(parse_transaction(&chain_id, edited_text).unwrap(), transaction);
    for (text, expected_message) in [
        (format_transaction(&ChainId([2; 32]), &transaction), "belongs to chain 0202"),
        (text.replace(":1,", ":2,"), "has version 2"),
        (text.replace("\"}", "00\"}"), "does not decode"),
        (text[..50].to_owned(), "not a transaction file"),
        (text + &" ".repeat(64 * 1024), "exceeds 65536 bytes"),
    ] {
        let message = parse_transaction(&chain_id, text).unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
}

#[tokio::test]
async fn keeps_every_signature_that_parties_save_concurrently() {
    let client = connect_client(&create_chain(60_000), &[Honest]).await;
    let (chain_id, directory) = (client.get_chain_id(), tempfile::tempdir().unwrap());
    let path = directory.path().join("group.json");
    let builder = (2..8).fold(TransactionBuilder::new(AccountId(1), TRANSFER), |builder, index| {
        builder.add_operation(AccountId(index), TRANSFER)
    });
    let unsigned = client.prepare_transaction(builder).await.unwrap();
    let save_signature = &|signer: Signer| {
        let mut transaction = unsigned.clone();
        signer.sign_transaction(&chain_id, &mut transaction).unwrap();
        save_transaction(&path, &chain_id, &transaction)
    };
    std::thread::scope(|scope| {
        for index in 1..8 {
            scope.spawn(move || save_signature(create_signer(index)).unwrap());
        }
    });
    let signed = load_transaction(&path, &chain_id).unwrap();
    assert_eq!(list_missing_signers(&signed), []);

    let wrong_signer = Wallet::from_seed([2; 32], Some(AccountId(1))).create_signer().unwrap();
    let message = save_signature(wrong_signer).unwrap_err().to_string();
    assert!(message.contains("another signature of account 1"), "{message}");
    assert_eq!(load_transaction(&path, &chain_id).unwrap(), signed);
}
