//! States from a forward step of the validators' clocks, which a node replays after the correction.

use dervanta_client::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::mock::*;

/// Produces a block whose timestamp and confirmed time are these numbers of seconds from now.
fn produce_block_at(chain: &SharedChain, timestamp_offset: i64, confirmed_offset: i64) {
    let mut chain = chain.lock();
    chain.fixed_timestamp_ms = Some(get_unix_time_ms().strict_add_signed(1000 * timestamp_offset));
    chain.held_jump_ms = 1000 * timestamp_offset.abs_diff(confirmed_offset);
    chain.produce_block(&[]);
}

#[tokio::test]
async fn future_timestamp_is_current_only_while_its_confirmed_time_is() {
    for (confirmed_offset, is_current) in [(0, true), (-60, false)] {
        let chain = create_chain(5000);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        produce_block_at(&chain, 1800, confirmed_offset);
        let result = client.get_account(AccountId(1)).await;
        let error = result.as_ref().err().and_then(ClientError::get_verification_error);
        assert_eq!(result.is_ok(), is_current, "{result:?}");
        assert_eq!(matches!(error, Some(VerificationError::StaleState { .. })), !is_current);
    }
}

#[tokio::test]
async fn stored_height_excludes_a_lower_one_at_any_later_time() {
    let (chain, directory) = (create_chain(5000), tempfile::tempdir().unwrap());
    let read_height = async |allow_stale| {
        let height_directory = Some(directory.path().into());
        let config = create_config(&chain, &[Fault::Honest]).await;
        let client =
            Client::connect(ClientConfig { height_directory, allow_stale, ..config }).await;
        client.unwrap().get_state().await.map(|state| state.height)
    };
    // The true time has reached the timestamp of height 2, which fell at height 3.
    produce_block_at(&chain, 0, -1800);
    produce_block_at(&chain, -1700, -1700);
    assert_eq!(read_height(true).await, Ok(Height(3)));
    chain.lock().states.pop();
    let expected =
        VerificationError::HeightBelowMinimum { height: Height(2), min_height: Height(3) };
    assert_eq!(read_height(false).await.unwrap_err().get_verification_error(), Some(&expected));

    // A test chain that has started anew has a later confirmed time at a lower height.
    chain.lock().states.pop();
    assert_eq!(read_height(false).await, Ok(Height(1)));
}

#[tokio::test]
async fn state_from_before_a_pause_corrects_a_slow_clock_after_it() {
    let chain = create_chain(5000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    produce_block_at(&chain, 60, 60);
    client.get_state().await.unwrap();
    // Only the held jump of the pause matters, so the test need not wait for it.
    for (timestamp_offset, is_current) in [(61, true), (600, false)] {
        produce_block_at(&chain, timestamp_offset, -1800);
        assert_eq!(client.get_state().await.is_ok(), is_current, "{timestamp_offset}");
    }
}

#[tokio::test]
async fn other_node_refutes_the_state_of_a_corrected_step() {
    let chain = create_chain(5000);
    // The true time is about to reach the timestamp of the replayed state.
    produce_block_at(&chain, 5, -1800);
    chain.lock().states.remove(0);
    (-6..=0).for_each(|index| produce_block_at(&chain, 5 * index, 5 * index));
    let expected_height = chain.lock().get_height();
    let config = create_config(&chain, &[Fault::StaleReplay, Fault::Honest]).await;
    // Each client starts at a random node.
    for _ in 0..16 {
        let client = Client::connect(config.clone()).await.unwrap();
        assert_eq!(client.get_state().await.map(|state| state.height), Ok(expected_height));
    }
}

#[tokio::test]
async fn state_after_a_pause_needs_no_answer_of_another_node() {
    let chain = create_chain(5000);
    produce_block_at(&chain, 0, -1800);
    for fault in [Fault::Dead, Fault::Stall, Fault::StaleReplay] {
        let client = connect_client(&chain, &[Fault::Honest, fault]).await;
        assert!(client.get_account(AccountId(1)).await.is_ok(), "{fault:?}");
    }
}

/// The state has the same times as one whose jump is held after a long pause, and no other node
/// answers.
#[tokio::test]
#[should_panic(expected = "known issue: the client accepts the replayed state")]
async fn known_issue_client_without_a_stored_height_accepts_the_state_of_a_corrected_step() {
    let chain = create_chain(5000);
    let client = connect_client(&chain, &[Fault::Honest]).await;
    // The true time is about to reach the timestamp of height 2, which fell at height 3.
    produce_block_at(&chain, 5, -1800);
    produce_block_at(&chain, -1700, -1700);
    chain.lock().states.pop();
    let height = client.get_state().await.map(|state| state.height);
    assert_ne!(height, Ok(Height(2)), "known issue: the client accepts the replayed state");
}
