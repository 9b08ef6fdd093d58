//! Admission control: the excess is refused, what is admitted is served soon, and floods are isolated.

use dervanta_lanes::GroupUsage;
use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL, SECOND};
use crate::node::{CHAIN_ID, create_entry, create_group, create_group_receipt, extend_to_group};

const BLOCK_BYTES: usize = 5 << 20;

fn start_network(node_count: u32) -> Network {
    let mut network = Network::start(node_count);
    network.has_admission_control = true;
    network.parameters.max_block_bytes = BLOCK_BYTES as u32;
    network.run_for(ROUND_INTERVAL);
    network
}

/// Execution ends 3 s after a seal, as on a saturated core, so the windows are full part of the time.
#[test]
fn refuses_the_excess_of_twice_the_capacity_and_recovers_at_once() {
    let mut network = start_network(40);
    network.hedge_count = 4;

    network.nodes.values_mut().for_each(|node| node.execution_delay = 2 * SECOND);
    network.offer_load(500, 3000, 2 * ROUND_INTERVAL);
    let start_count = network.latencies.len();
    let mut admitted_ids = network.offer_load(500, 3000, 6 * ROUND_INTERVAL);
    let goodput_percent = 100 * (network.latencies.len() - start_count) * 3000 / (6 * BLOCK_BYTES);
    admitted_ids.retain(|id| !network.refused_ids.contains(id));
    network.nodes.values_mut().for_each(|node| node.execution_delay = Default::default());
    network.offer_load(200, 3000, 2 * ROUND_INTERVAL);
    let later_ids = network.offer_load(200, 3000, ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);

    let [latency, later_latency] =
        [&admitted_ids, &later_ids].map(|ids| network.compute_p99_latency(ids));
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    let forward_ratio = network.forwarded_bytes as f64 / (3000 * network.latencies.len()) as f64;
    println!(
        "goodput {goodput_percent}%, copies {copy_percent}%, forward_ratio {forward_ratio:.1}, \
         latency {latency:?}, later_latency {later_latency:?}"
    );
    assert!(goodput_percent >= 62 && copy_percent <= 103);
    assert!(latency < 3 * ROUND_INTERVAL && later_latency < ROUND_INTERVAL + SECOND);
}

/// The lanes are not full, but nodes verify only 1,000 entries a second.
#[test]
fn keeps_goodput_when_verification_is_the_bottleneck() {
    let mut network = start_network(24);
    (network.hedge_count, network.entry_verification_time) = (4, SECOND / 1000);
    network.parameters.max_block_bytes = 1 << 20;
    network.run_for(ROUND_INTERVAL);
    network.offer_load(1800, 80, 2 * ROUND_INTERVAL);
    let start_count = network.latencies.len();
    network.offer_load(1800, 80, 6 * ROUND_INTERVAL);
    let goodput = (network.latencies.len() - start_count) / 30;
    network.offer_load(500, 80, 3 * ROUND_INTERVAL);
    let ids = network.offer_load(500, 80, ROUND_INTERVAL);
    network.run_for(2 * ROUND_INTERVAL);
    let (latency, refused_count) = (network.compute_p99_latency(&ids), network.refused_ids.len());
    let copy_percent = 100 * network.final_entry_count / network.latencies.len();
    println!(
        "goodput {goodput}, copies {copy_percent}%, {refused_count} refused, latency {latency:?}"
    );
    assert!(goodput >= 800 && latency < ROUND_INTERVAL + SECOND);
}

#[test]
fn no_node_exceeds_its_uplink_when_the_lanes_fill_at_once() {
    let mut network = Network::start(96);
    network.uplink_mbit_per_second = 1000;
    network.offer_load(80, 3000, 2 * ROUND_INTERVAL);
    let mut peak_bytes = 0;
    for _ in 0..15 {
        network.nodes.values_mut().for_each(|node| node.sent_bytes = 0);
        network.offer_load(1500, 3000, SECOND);
        peak_bytes =
            network.nodes.values().map(|node| node.sent_bytes).fold(peak_bytes, usize::max);
    }
    let peak_mbit = peak_bytes * 8 / 1_000_000;
    let received_bytes: usize = network.nodes.values().map(|node| node.received_bytes).sum();
    println!(
        "peak {peak_mbit} Mbit/s, final_bytes {}, received_bytes {}",
        network.final_bytes,
        received_bytes / 96
    );
    // Packet headers add 5%.
    assert!(peak_mbit <= 95 && network.final_bytes > 45_000_000);
}

/// The flood has the size of a purchase, and no node holds much of it from any one account.
#[test]
fn admits_players_while_1000_accounts_flood() {
    let mut network = start_network(12);

    let mut ids = Vec::new();
    for step in 0..1000 {
        for index in 240 * step..240 * (step + 1) {
            let node = network.sample_correct_node();
            network.submit_entry(node, 900_000 + index % 1000, 120);
        }
        ids.push(network.submit_entry(ValidatorId(step % 12), step, 80));
        network.run_for(SECOND / 50);
    }
    network.run_for(2 * ROUND_INTERVAL);
    let refused_count = ids.iter().filter(|id| network.refused_ids.contains(id)).count();
    let (total_count, latency) =
        (network.refused_ids.len(), network.compute_p99_latency(&ids[500..]));
    println!("{refused_count} of {total_count} refusals are of players, latency {latency:?}");
    assert!(total_count > 10_000 && refused_count <= 10);
    assert!(latency < ROUND_INTERVAL + SECOND * 3 / 2);
}

/// The number of groups of 16 operations that spend the budget of a block of [`BLOCK_BYTES`].
const LARGE_GROUP_COUNT: usize = (BLOCK_BYTES / SPACE_UNIT_BYTES as usize).div_ceil(15);

/// The groups of [`offer_groups`] that did not execute.
struct GroupLosses {
    refused_salts: Vec<usize>,
    expired_count: usize,
}

/// Offers `load_percent` of `max_group_count` in each of 16 blocks. `create_group` takes a salt and
/// an expiry.
fn offer_groups(
    max_group_count: usize,
    load_percent: usize,
    create_group: impl Fn(usize, Height) -> Entry,
) -> GroupLosses {
    let mut network = start_network(8);
    network.max_group_count = max_group_count;
    let round_group_count = max_group_count * load_percent / 100;
    let mut ids = Vec::new();
    for salt in 0..16 * round_group_count {
        let group = create_group(salt, Height(network.height.0 + 12));
        let node = network.sample_correct_node();
        ids.push(network.submit_created_entry(node, group));
        network.run_for(ROUND_INTERVAL / round_group_count as u32);
    }
    let executed_count = network.latencies.len();
    assert!(executed_count >= 14 * max_group_count, "executed_count {executed_count} in 16 blocks");
    network.run_for(13 * ROUND_INTERVAL);
    let refused_salts =
        Vec::from_iter((0..ids.len()).filter(|&salt| network.refused_ids.contains(&ids[salt])));
    let accepted_count = ids.len() - refused_salts.len();
    println!("executed_count {executed_count}, accepted_count {accepted_count}");
    GroupLosses { refused_salts, expired_count: accepted_count - network.latencies.len() }
}

/// Like [`offer_groups`], with groups of 16 operations and the ledger's budget.
fn offer_large_groups(load_percent: usize, select_sender: impl Fn(usize) -> usize) -> GroupLosses {
    offer_groups(LARGE_GROUP_COUNT, load_percent, |salt, expiry| {
        extend_to_group(create_entry(select_sender(salt) as u32, salt, 80), 15, expiry)
    })
}

#[test]
fn refuses_the_groups_of_heavy_payers_beyond_the_block_budget() {
    let losses =
        offer_groups(1000, 250, |salt, expiry| create_group(salt as u32 % 40, salt, expiry));
    assert_eq!(losses.expired_count, 0);
}

#[test]
fn refuses_the_groups_of_light_payers_beyond_the_block_budget() {
    let losses =
        offer_groups(1000, 250, |salt, expiry| create_group(salt as u32 % 10_000, salt, expiry));
    assert_eq!(losses.expired_count, 0);
}

#[test]
fn refuses_the_large_groups_of_light_payers_at_5_times_the_block_budget() {
    assert_eq!(offer_large_groups(500, |salt| salt % 30_000).expired_count, 0);
}

/// Offers 2.5 budgets in each of 16 blocks, and returns the number of accepted groups that expire.
/// Each payer sends `burst_length` consecutive groups through `entry_node_count` nodes.
fn count_expired_burst_groups(burst_length: usize, entry_node_count: usize) -> usize {
    let mut network = start_network(8);
    network.max_group_count = LARGE_GROUP_COUNT;
    let round_group_count = LARGE_GROUP_COUNT * 5 / 2;
    for salt in 0..16 * round_group_count {
        let (payer_index, expiry) = (salt / burst_length, Height(network.height.0 + 12));
        let group = extend_to_group(create_entry(payer_index as u32, salt, 80), 15, expiry);
        let node_index = (payer_index + salt % entry_node_count) % 8;
        network.submit_created_entry(ValidatorId(node_index as u32), group);
        network.run_for(ROUND_INTERVAL / round_group_count as u32);
    }
    let executed_count = network.latencies.len();
    assert!(executed_count >= 13 * LARGE_GROUP_COUNT, "executed_count {executed_count}");
    network.run_for(13 * ROUND_INTERVAL);
    16 * round_group_count - network.refused_ids.len() - network.latencies.len()
}

#[test]
fn refuses_the_groups_of_new_payers_with_bursts_of_40() {
    assert_eq!(count_expired_burst_groups(40, 1), 0);
}

#[test]
fn refuses_the_groups_of_new_payers_with_bursts_of_400() {
    assert_eq!(count_expired_burst_groups(400, 1), 0);
}

#[test]
#[should_panic(expected = "known issue: accepted groups expire")]
fn known_issue_groups_expire_after_bursts_through_several_nodes() {
    let expired_count = count_expired_burst_groups(160, 8);
    assert!(expired_count == 0, "known issue: accepted groups expire: {expired_count}");
}

#[test]
fn admits_the_groups_of_light_payers_while_each_block_has_one_new_heavy_payer() {
    let is_light = |salt: usize| salt.is_multiple_of(100);
    let select_sender =
        |salt| if is_light(salt) { 100 + salt } else { salt / (LARGE_GROUP_COUNT * 5) };
    let losses = offer_large_groups(500, select_sender);
    assert_eq!(losses.refused_salts.into_iter().find(|&salt| is_light(salt)), None);
    assert_eq!(losses.expired_count, 0);
}

#[test]
fn admits_the_groups_of_light_payers_while_heavy_payers_spend_the_budget() {
    let is_light = |salt: usize| salt.is_multiple_of(100);
    let losses =
        offer_large_groups(250, |salt| if is_light(salt) { 100 + salt } else { salt % 40 });
    assert_eq!(losses.refused_salts.into_iter().find(|&salt| is_light(salt)), None);
    assert_eq!(losses.expired_count, 0);
}

#[test]
fn admits_the_groups_of_light_payers_while_100_heavy_payers_spend_the_budget() {
    let is_light = |salt: usize| salt.is_multiple_of(101);
    let losses =
        offer_large_groups(250, |salt| if is_light(salt) { 100 + salt } else { salt % 100 });
    assert_eq!(losses.refused_salts.into_iter().find(|&salt| is_light(salt)), None);
    assert_eq!(losses.expired_count, 0);
}

#[test]
fn node_without_a_skipped_group_refuses_only_groups_and_only_during_the_overload() {
    let mut network = start_network(8);
    network.max_group_count = 100;
    for salt in 0..500 {
        network.submit_created_entry(ValidatorId(0), create_group(salt as u32, salt, Height(60)));
    }
    network.run_for(ROUND_INTERVAL);
    let refused_id = network.submit_created_entry(ValidatorId(1), create_group(500, 0, Height(60)));
    network.submit_entry(ValidatorId(1), 500, 300);
    network.run_for(4 * ROUND_INTERVAL);
    network.submit_created_entry(ValidatorId(1), create_group(500, 1, Height(60)));
    network.run_for(ROUND_INTERVAL);
    assert_eq!(network.refused_ids, [refused_id].into());
    assert_eq!(network.latencies.len(), 502);
}

/// A faulty producer can add copies, unpaid groups, and groups that offer less than the price.
#[test]
fn counts_only_the_executed_groups_toward_a_spent_budget() {
    let groups = Vec::from_iter((0..200).map(|salt| {
        let body = create_group(salt, 0, Height(60)).into_transaction().unwrap().body;
        CheckedTransaction { id: body.compute_id(&CHAIN_ID), check_height: Height(1), body }
    }));
    let is_budget_spent = |receipts: &[Receipt]| {
        GroupUsage::measure_block(100, groups.iter().chain(&groups).cloned(), receipts).is_some()
    };
    let mut receipts =
        Vec::from_iter(groups[..100].iter().map(|group| create_group_receipt(group.id)));
    assert!(is_budget_spent(&receipts));
    assert!(!is_budget_spent(&receipts[1..]));
    (receipts[0].outcome, receipts[0].group) = (Outcome::Failed(Failure::FeeBelowPrice), None);
    assert!(!is_budget_spent(&receipts));
}

/// The nodes accept the budgets of 15 blocks before the first block shows the overload.
#[test]
#[should_panic(expected = "known issue: accepted groups expire")]
fn known_issue_accepted_groups_expire_after_a_burst() {
    let expired_count =
        offer_groups(200, 1500, |salt, expiry| create_group(salt as u32, salt, expiry))
            .expired_count;
    assert!(expired_count == 0, "known issue: accepted groups expire: {expired_count}");
}
