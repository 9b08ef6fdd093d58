//! An upgrade to the test-only protocol version 7 on real processes, under load.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_client::{Client, NodeClient, SendOutcome, Wallet};
use dervanta_devnet::testing::{WAIT_TIMEOUT, create_test_options, find_events, poll_until_some};
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::api::StatusResponse;
use dervanta_types::*;
use tokio::task::JoinSet;
use tokio::time::sleep;

/// Without a behaviour, it is the production node.
const OLD_EXECUTABLE: &str = env!("CARGO_BIN_EXE_dervanta-byzantine");
const NEW_EXECUTABLE: &str = env!("CARGO_BIN_EXE_dervanta-version7");
const NODE_COUNT: u16 = 4;
/// The node that is replaced only after the activation.
const LATE_INDEX: usize = 3;
const SEND_INTERVAL: Duration = Duration::from_millis(50);

async fn get_status(devnet: &Devnet, index: usize) -> StatusResponse {
    NodeClient::new(&devnet.get_manifest().nodes[index].api_url).get_status().await.unwrap()
}

/// A restarted node is ready only after a new block, so this also shows that the chain advances.
async fn replace_node(devnet: &mut Devnet, index: usize, is_signalling: bool) {
    devnet.set_node_executable(index, Path::new(NEW_EXECUTABLE)).unwrap();
    let flag = is_signalling.then(|| "--signal-version=7".to_owned());
    devnet.edit_node_command(index, |command| command.extend(flag));
    devnet.restart_node(index).unwrap();
    devnet.wait_until_ready([index], WAIT_TIMEOUT).await.unwrap();
}

/// Sends one coin from account 0 to account 1 in each interval, and returns all outcomes.
async fn send_load(
    client: Client,
    wallet: Wallet,
    is_stopped: Arc<AtomicBool>,
) -> Vec<SendOutcome> {
    let (signer, mut sends) = (Arc::new(wallet.create_signer().unwrap()), JoinSet::new());
    while !is_stopped.load(Ordering::Relaxed) {
        let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
        let (client, signer) = (client.clone(), signer.clone());
        sends.spawn(
            async move { client.execute_operation(&signer, operation).await.unwrap().outcome },
        );
        sleep(SEND_INTERVAL).await;
    }
    sends.join_all().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn activates_version_7_while_nodes_are_replaced_one_by_one() {
    let directory = tempfile::tempdir().unwrap();
    let flags = ChainFlags {
        round_interval: Some(Duration::from_millis(500)),
        epoch_length: Some(60),
        ejection_timeout: Some(720),
        upgrade_notice_period: Some(12),
        ..ChainFlags::default()
    };
    let options = create_test_options(directory.path(), OLD_EXECUTABLE, flags);
    let mut devnet = Devnet::start(&options).await.unwrap();
    let client = Client::connect(devnet.get_manifest().create_client_config()).await.unwrap();
    let get_balance = async || client.get_account(AccountId(1)).await.unwrap().value.balance.0;
    let initial_balance = get_balance().await;
    let wallet = Wallet::load(&devnet.get_wallet_path(AccountId(0))).unwrap();
    let is_stopped = Arc::new(AtomicBool::new(false));
    let load = tokio::spawn(send_load(client.clone(), wallet, is_stopped.clone()));

    // Installing the release is no signal.
    replace_node(&mut devnet, 0, false).await;
    replace_node(&mut devnet, 1, true).await;
    replace_node(&mut devnet, 2, true).await;
    let protocol = poll_until_some("two signals", async || {
        Some(get_status(&devnet, LATE_INDEX).await.protocol)
            .filter(|status| status.signal_count >= 2)
    })
    .await;
    assert_eq!((protocol.signal_count, protocol.required_signal_count), (2, 3));
    assert_eq!((protocol.supported_version, protocol.activation_height), (6, None));

    replace_node(&mut devnet, 0, true).await;
    let activation_height = poll_until_some("the schedule", async || {
        get_status(&devnet, 0).await.protocol.activation_height
    })
    .await;
    let (index, exit_status) =
        poll_until_some("the old node's exit", async || devnet.reap_nodes().pop()).await;
    assert_eq!((index, exit_status.code()), (LATE_INDEX, Some(1)));
    let message = format!("protocol version 7 applies at height {activation_height}, but");
    let warnings = find_events(&devnet, LATE_INDEX, "version_unsupported");
    assert!(warnings[0].message.contains(&message), "{warnings:?}");
    let count_exits = |devnet: &Devnet| {
        let events = find_events(devnet, LATE_INDEX, "stopped").into_iter();
        events
            .filter(|event| event.get_field::<String>("error").unwrap().starts_with(&message))
            .count()
    };
    assert_eq!(count_exits(&devnet), 1);

    poll_until_some("blocks of version 7", async || {
        (get_status(&devnet, 0).await.height.0 > activation_height.0 + 4).then_some(())
    })
    .await;
    devnet.restart_node(LATE_INDEX).unwrap();
    let error = devnet.wait_until_ready([LATE_INDEX], WAIT_TIMEOUT).await.unwrap_err();
    assert_eq!(count_exits(&devnet), 2, "{error}");
    replace_node(&mut devnet, LATE_INDEX, false).await;
    assert_eq!(get_status(&devnet, LATE_INDEX).await.protocol.version, 7);

    is_stopped.store(true, Ordering::Relaxed);
    let outcomes = load.await.unwrap();
    let mut counts_by_version = [0; 2];
    for outcome in &outcomes {
        let &SendOutcome::Final { height, outcome: Outcome::Applied(_), fee, .. } = outcome else {
            panic!("expected an applied transaction, got {outcome:?}");
        };
        // A block charges the prices in its parent's state.
        let version_index = usize::from(height > activation_height);
        assert_eq!(fee, Some(Amount([1, 2][version_index])), "height {height}");
        counts_by_version[version_index] += 1;
    }
    assert!(!counts_by_version.contains(&0), "{counts_by_version:?}");
    assert_eq!(get_balance().await, initial_balance + outcomes.len() as u64);
    for index in 0..NODE_COUNT.into() {
        assert_eq!(find_events(&devnet, index, "peer_banned"), []);
    }
}
