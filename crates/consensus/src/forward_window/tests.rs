use dervanta_crypto::Ed25519Signature;
use dervanta_types::{BatchId, BatchReference, ValidatorId, View};

use super::*;

const ROUND_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BLOCK_BYTES: usize = 4 << 20;
const HOLD_HEIGHT: Height = Height(10);

/// Each ID starts with its entry's age in seconds.
fn create_backlog(ages_s: &[u8]) -> Vec<BacklogEntry> {
    let create_entry = |&age_s: &u8| BacklogEntry {
        id: TransactionId([age_s; 32]),
        age: Duration::from_secs(age_s.into()),
        hold_height: HOLD_HEIGHT,
    };
    ages_s.iter().map(create_entry).collect()
}

fn create_window(ages_s: &[u8], rounding: u64) -> ForwardWindow {
    let mut window = ForwardWindow::default();
    window.withhold_backlog(&create_backlog(ages_s), HOLD_HEIGHT, ROUND_INTERVAL, rounding);
    window
}

/// Returns the number of newly released entries, and whether the stream is saturated.
fn observe_update(window: &mut ForwardWindow, sequence: u32, total_kib: u32) -> (usize, bool) {
    let stream = Stream {
        height: HOLD_HEIGHT,
        view: View(0),
        signer: ValidatorId(0),
        sequence,
        batches: vec![BatchReference { id: BatchId([0; 32]), size_bytes: total_kib << 10 }],
        signature: Ed25519Signature([0; 64]),
    };
    window.observe_stream(&stream, MAX_BLOCK_BYTES);
    (window.release_ids().count(), window.is_saturated())
}

#[test]
fn withholds_nothing_from_the_last_round() {
    assert_eq!(create_window(&[5; 1000], 0).release_ids().count(), 1000);
}

#[test]
fn doubles_release_only_after_update_with_spare_capacity() {
    let mut window = create_window(&[80; 1600], 0);
    assert_eq!(observe_update(&mut window, 0, 0), (100, false));
    assert_eq!(observe_update(&mut window, 1, 100), (100, false));
    assert_eq!(observe_update(&mut window, 1, 100), (0, false));
    assert_eq!(observe_update(&mut window, 2, 612), (0, true));
    assert_eq!(observe_update(&mut window, 3, 700), (200, false));
    assert_eq!(observe_update(&mut window, 10, 4090), (0, true));
    assert_eq!(observe_update(&mut window, 11, 4090), (0, true));
}

#[test]
fn releases_intended_fraction_of_single_entries() {
    let count_released = |rounding| create_window(&[40], rounding).release_ids().count() as u64;
    assert_eq!((0..ROUNDING_SCALE).map(count_released).sum::<u64>(), ROUNDING_SCALE / 8);
}

#[test]
fn doubles_first_release_for_each_height_since_the_last_saturation() {
    let backlog = create_backlog(&[80; 1600]);
    let count_first_release = |window: &mut ForwardWindow, height_count| {
        window.withhold_backlog(&backlog, Height(HOLD_HEIGHT.0 + height_count), ROUND_INTERVAL, 0);
        window.release_ids().count()
    };
    let mut window = ForwardWindow::default();
    assert_eq!(count_first_release(&mut window, 3), 800);
    assert_eq!(count_first_release(&mut window, 1 << 40), 1600);

    observe_update(&mut window, 0, 0);
    observe_update(&mut window, 1, 512);
    assert_eq!(count_first_release(&mut window, 1), 100);
    assert_eq!(count_first_release(&mut window, 3), 400);
}

fn list_release_ages(ages_s: &[u8], rounding: u64) -> Vec<u8> {
    create_window(ages_s, rounding).withheld_ids.iter().map(|id| id.0[0]).collect()
}

#[test]
fn alternates_between_newest_and_oldest_entry_from_a_random_side() {
    let ages_s = [60, 50, 40, 30, 11, 10, 3, 1];
    assert_eq!(list_release_ages(&ages_s, 0), [1, 60, 3, 50, 10, 40, 30, 11]);
    assert_eq!(list_release_ages(&ages_s, 1), [60, 1, 50, 3, 40, 10, 30, 11]);
}

/// A listing and its cancellation, sent to one node, should not change places on an idle chain.
#[test]
fn keeps_order_of_submission_without_old_entries() {
    for rounding in [0, 1] {
        assert_eq!(list_release_ages(&[10, 3, 1], rounding), [10, 3, 1]);
    }
}
