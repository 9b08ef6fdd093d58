//! Draws across a pause of the processes, and across a wrong step of their system clocks.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use dervanta_client::{Client, SendOutcome};
use dervanta_types::api::SubmitRequest;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tokio::time::sleep;

use crate::support::*;

const PURCHASE: Operation = Operation::BuyTickets { draw: DrawId(0), ticket_count: 1 };

/// Creates draw 0, and returns a client of the network with the draw's close time.
async fn create_draw(network: &TestNetwork, duration_ms: u64) -> (Client, u64) {
    let (close_time_ms, prizes) = (get_unix_time_ms() + duration_ms, vec![Prize::Coins(Amount(1))]);
    let terms = DrawTerms {
        name: String::new(),
        ticket_price: Amount(1),
        ticket_cap: 9,
        close_time_ms,
        prizes,
    };
    network
        .execute_operation(&network.get_genesis_node(0), Operation::CreateDraw(terms.into()))
        .await;
    let config = network.devnet.get_manifest().create_client_config();
    (Client::connect(config).await.unwrap(), close_time_ms)
}

async fn wait_for_closing(client: &Client) -> Draw {
    let fetch_draw = async || client.get_draw(DrawId(0)).await;
    wait_for_value(fetch_draw, |draw| draw.value.status != DrawStatus::Open).await.value
}

#[tokio::test]
async fn accepted_purchase_counts_after_a_quorum_was_paused_across_the_close() {
    check_purchase_across_a_pause(false).await;
}

#[tokio::test]
async fn accepted_purchase_counts_after_a_paused_quorum_has_restarted() {
    check_purchase_across_a_pause(true).await;
}

/// The pause exceeds the jump threshold, and ends 15 s after the close time. With `has_restart`,
/// the paused processes are replaced, so they cannot attest it.
async fn check_purchase_across_a_pause(has_restart: bool) {
    let mut network = TestNetwork::start(|options| {
        (options.chain.jump_hold_length, options.snapshot_interval) = (Some(60), Some(10));
    })
    .await;
    let (client, close_time_ms) = create_draw(&network, 20_000).await;
    let signer = network.devnet.get_manifest().create_signer(AccountId(1));
    let purchase = client.sign_operation(&signer, PURCHASE).await.unwrap();
    (1..4).for_each(|index| network.devnet.pause_node(index).unwrap());
    let (node, request) =
        (network.get_genesis_node(0), SubmitRequest { transactions: vec![(&purchase).into()] });
    node.submit_transactions(&request).await.unwrap();
    sleep(Duration::from_millis((close_time_ms + 15_000 - get_unix_time_ms()).max(32_000))).await;
    let height = node.get_status().await.unwrap().height;
    for index in 1..4 {
        if has_restart {
            network.devnet.kill_node(index);
            network.devnet.restart_node(index).unwrap();
        } else {
            network.devnet.resume_node(index).unwrap();
        }
    }

    let fetch_state = async || client.get_state().await.map(|state| state.value);
    // Of an attested pause, only the time that the attestations take stays held.
    let min_held_ms = if has_restart { 30_000 } else { 0 };
    wait_for_value(fetch_state, |state| {
        state.get_statement().timestamp_ms > state.get_confirmed_time_ms() + min_held_ms
    })
    .await;
    // Node 0 restarts from a snapshot that holds the jump.
    wait_for_status(&node, |status| status.height.0 > height.0 + 15).await;
    network.devnet.kill_node(0);
    network.devnet.restart_node(0).unwrap();
    assert_eq!(wait_for_closing(&client).await.ticket_count, 1);
    let state = wait_for_value(fetch_state, |state| {
        state.get_statement().timestamp_ms == state.get_confirmed_time_ms()
    })
    .await;
    wait_for_status(&node, |status| status.height >= state.get_height()).await;
}

/// Returns a node executable whose wall clock has the offset in the file `offset_path`.
fn write_faketime_wrapper(offset_path: &Path) -> PathBuf {
    let output = std::process::Command::new("faketime")
        .args(["-m", "-f", "+0", "printenv", "LD_PRELOAD"])
        .output()
        .expect("`./dev setup` installs faketime");
    let library_path = String::from_utf8(output.stdout).unwrap();
    // The dynamic linker expands `$LIB` in this path, so the shell must not.
    let library_path = library_path.trim();
    let script = format!(
        "#!/bin/sh\nexec env LD_PRELOAD='{library_path}' FAKETIME_TIMESTAMP_FILE={offset_path:?} \
         FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1 {EXECUTABLE:?} \"$@\"\n"
    );
    let path = offset_path.with_file_name("node");
    fs::write(&path, script).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
    path
}

#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs LD_PRELOAD")]
async fn corrected_step_of_all_clocks_closes_no_draw_and_needs_no_restart() {
    check_draw_across_clock_steps(&[7200, 0, 200, 0]).await;
}

/// The last step expires the tip, which a devnet confirms by itself.
#[tokio::test]
#[cfg_attr(not(target_os = "linux"), ignore = "needs LD_PRELOAD")]
async fn corrected_steps_beyond_the_evidence_period_close_no_draw() {
    check_draw_across_clock_steps(&[6, 12, 400, 0].map(|day_count| day_count * 86_400)).await;
}

/// Gives all wall clocks each of `offsets_seconds`, and requires a draw to close on time afterwards.
async fn check_draw_across_clock_steps(offsets_seconds: &[u64]) {
    let directory = tempfile::tempdir().unwrap();
    let offset_path = directory.path().join("offset");
    let set_offset = |offset_seconds: u64| {
        fs::write(directory.path().join("next"), format!("+{offset_seconds}")).unwrap();
        fs::rename(directory.path().join("next"), &offset_path).unwrap();
    };
    set_offset(0);
    let executable = write_faketime_wrapper(&offset_path);
    let network = TestNetwork::start(|options| options.node_executable = Some(executable)).await;
    let (client, close_time_ms) = create_draw(&network, 90_000).await;
    let node = network.get_genesis_node(0);
    for &offset_seconds in offsets_seconds {
        set_offset(offset_seconds);
        let is_current = |status: &api::StatusResponse| {
            let expected_ms = get_unix_time_ms() + 1000 * offset_seconds;
            status.synced && status.timestamp_ms.abs_diff(expected_ms) < 15_000
        };
        // The blocks outlast the grace period, which also keeps a draw open.
        let height = wait_for_status(&node, is_current).await.height;
        wait_for_status(&node, |status| status.height.0 > height.0 + 30).await;
    }
    let signer = network.devnet.get_manifest().create_signer(AccountId(1));
    let outcome = client.execute_operation(&signer, PURCHASE).await.unwrap().outcome;
    assert!(
        matches!(outcome, SendOutcome::Final { outcome: Outcome::Applied(_), .. }),
        "{outcome:?}"
    );
    assert_eq!(wait_for_closing(&client).await.ticket_count, 1);
    assert!(get_unix_time_ms() > close_time_ms);
}
