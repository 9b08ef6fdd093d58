//! Atomic groups take the capacity of their weight, and fare like plain transactions of that size.

use dervanta_types::*;

use crate::network::{Network, ROUND_INTERVAL};
use crate::node::{create_entry, create_group, extend_to_group};

/// An overload that lasts for 16 blocks.
#[derive(Clone, Copy)]
struct Load {
    block_bytes: usize,
    load_percent: usize,
    /// Takes a payer, a salt and an expiry.
    create_entry: fn(u32, usize, Height) -> Entry,
    select_payer: fn(usize) -> usize,
    /// Takes a salt. Without it, entry nodes are random.
    select_node: Option<fn(usize) -> usize>,
}

const LARGE_GROUPS: Load = Load {
    block_bytes: 5 << 20,
    load_percent: 250,
    create_entry: |payer, salt, expiry| extend_to_group(create_entry(payer, salt, 80), 15, expiry),
    select_payer: |salt| salt,
    select_node: None,
};
const SMALL_GROUPS: Load =
    Load { block_bytes: 1 << 20, create_entry: create_group, ..LARGE_GROUPS };

#[derive(Debug)]
struct Outcomes {
    refused_salts: Vec<usize>,
    executed_count: usize,
    /// The executed weight, in full blocks.
    block_count: f64,
    expired_count: usize,
}

/// Returns a transaction of one operation with the payer, expiry and weight of `group`.
fn convert_to_plain(group: Entry) -> Entry {
    let weight = group.get_weight();
    let mut transaction = group.into_transaction().unwrap();
    transaction.body.extensions.clear();
    let padding = "0".repeat(weight - transaction.body.get_weight());
    let Operation::MintItem { name } = &mut transaction.body.operation else { unreachable!() };
    name.push_str(&padding);
    Entry::Account(transaction)
}

impl Load {
    fn offer_entries(self, convert_entry: fn(Entry) -> Entry) -> Outcomes {
        let mut network = Network::start(8);
        (network.has_admission_control, network.has_block_limit) = (true, true);
        network.parameters.max_block_bytes = self.block_bytes as u32;
        network.run_for(ROUND_INTERVAL);
        let block_entry_count =
            self.block_bytes / (self.create_entry)(0, 0, Height(0)).get_weight();
        let round_entry_count = block_entry_count * self.load_percent / 100;
        let mut ids = Vec::new();
        for salt in 0..16 * round_entry_count {
            let (payer, expiry) = ((self.select_payer)(salt) as u32, Height(network.height.0 + 12));
            let node = match self.select_node {
                Some(select_node) => ValidatorId(select_node(salt) as u32 % 8),
                None => network.sample_correct_node(),
            };
            let entry = convert_entry((self.create_entry)(payer, salt, expiry));
            ids.push(network.submit_created_entry(node, entry));
            network.run_for(ROUND_INTERVAL / round_entry_count as u32);
        }
        let executed_count = network.latencies.len();
        let block_count = executed_count as f64 / block_entry_count as f64;
        network.run_for(13 * ROUND_INTERVAL);
        let refused_salts =
            Vec::from_iter((0..ids.len()).filter(|&salt| network.refused_ids.contains(&ids[salt])));
        let expired_count = ids.len() - refused_salts.len() - network.latencies.len();
        println!("block_count {block_count:.2}, expired_count {expired_count} of {}", ids.len());
        Outcomes { refused_salts, executed_count, block_count, expired_count }
    }

    /// Checks that blocks are full, that no accepted group expires, and that the other counts are
    /// those of plain transactions, within 5% of the executed ones.
    fn compare_with_plain_transactions(self) -> Outcomes {
        let (groups, plain) =
            (self.offer_entries(|group| group), self.offer_entries(convert_to_plain));
        let tolerance = plain.executed_count / 20;
        assert!(groups.executed_count.abs_diff(plain.executed_count) <= tolerance);
        assert!(groups.refused_salts.len().abs_diff(plain.refused_salts.len()) <= tolerance);
        assert_eq!((groups.expired_count, plain.expired_count), (0, 0));
        assert!((14.0..=16.0).contains(&groups.block_count), "block_count {}", groups.block_count);
        groups
    }
}

/// Both sides of each comparison use `get_weight`, so those would pass with a wrong one.
#[test]
fn each_further_operation_weighs_at_least_one_space_unit() {
    let (plain, group) = (create_entry(0, 0, 80), (LARGE_GROUPS.create_entry)(0, 0, Height(0)));
    assert!(group.get_weight() >= plain.get_weight() + 15 * SPACE_UNIT_BYTES as usize);
}

#[test]
fn refuses_the_groups_of_heavy_payers_beyond_the_capacity() {
    Load { select_payer: |salt| salt % 40, ..SMALL_GROUPS }.compare_with_plain_transactions();
}

#[test]
fn refuses_the_groups_of_light_payers_beyond_the_capacity() {
    Load { select_payer: |salt| salt % 10_000, ..SMALL_GROUPS }.compare_with_plain_transactions();
}

#[test]
fn refuses_the_large_groups_of_light_payers_at_5_times_the_capacity() {
    Load { load_percent: 500, select_payer: |salt| salt % 30_000, ..LARGE_GROUPS }
        .compare_with_plain_transactions();
}

#[test]
fn refuses_the_groups_of_new_payers_with_bursts_of_40() {
    let select_payer = |salt| salt / 40;
    Load { select_payer, select_node: Some(select_payer), ..LARGE_GROUPS }
        .compare_with_plain_transactions();
}

#[test]
fn refuses_the_groups_of_new_payers_with_bursts_of_400() {
    let select_payer = |salt| salt / 400;
    Load { select_payer, select_node: Some(select_payer), ..LARGE_GROUPS }
        .compare_with_plain_transactions();
}

#[test]
fn no_group_expires_after_bursts_through_several_nodes() {
    let load = Load {
        select_payer: |salt| salt / 160,
        select_node: Some(|salt| salt / 160 + salt),
        ..LARGE_GROUPS
    };
    load.compare_with_plain_transactions();
}

#[test]
fn no_accepted_group_expires_after_a_burst_of_15_times_the_capacity() {
    let load = Load { load_percent: 1500, ..SMALL_GROUPS };
    load.compare_with_plain_transactions();
}

/// Checks that `load` refuses no group whose salt is a multiple of `salt_period`.
fn check_light_payers(load: Load, salt_period: usize) {
    let refused_salts = load.compare_with_plain_transactions().refused_salts;
    assert_eq!(refused_salts.into_iter().find(|salt| salt.is_multiple_of(salt_period)), None);
}

#[test]
fn admits_the_groups_of_light_payers_while_each_block_has_one_new_heavy_payer() {
    let select_payer = |salt| if salt % 100 == 0 { 100 + salt } else { salt / 12_600 };
    check_light_payers(Load { load_percent: 500, select_payer, ..LARGE_GROUPS }, 100);
}

#[test]
fn admits_the_groups_of_light_payers_while_heavy_payers_fill_the_blocks() {
    let select_payer = |salt| if salt % 100 == 0 { 100 + salt } else { salt % 40 };
    check_light_payers(Load { select_payer, ..LARGE_GROUPS }, 100);
}

#[test]
fn admits_the_groups_of_light_payers_while_100_heavy_payers_fill_the_blocks() {
    let select_payer = |salt| if salt % 101 == 0 { 100 + salt } else { salt % 100 };
    check_light_payers(Load { select_payer, ..LARGE_GROUPS }, 101);
}

/// A light sender's allowance is 4 KiB.
#[test]
fn admits_one_group_that_exceeds_the_allowance_of_its_light_payer() {
    let load = Load {
        create_entry: |payer, salt, expiry| {
            let size_bytes = if payer >= 100 { 4000 } else { 80 };
            extend_to_group(create_entry(payer, salt, size_bytes), 15, expiry)
        },
        select_payer: |salt| if salt % 100 == 0 { 100 + salt } else { salt % 40 },
        ..LARGE_GROUPS
    };
    check_light_payers(load, 100);
}

#[test]
fn overload_by_few_payers_leaves_no_lane_idle() {
    let select_payer = |salt| salt / 400;
    let load = Load { select_payer, select_node: Some(select_payer), ..LARGE_GROUPS };
    let block_count = load.offer_entries(|group| group).block_count;
    assert!(block_count >= 14.0, "block_count {block_count}");
}
