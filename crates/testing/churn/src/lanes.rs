//! Independent producers that fill a block with validator transactions.

use std::collections::BTreeMap;

use dervanta_crypto::Hash;
use dervanta_membership::Membership;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Entry, LANE_COUNT, ValidatorOperationKind, ValidatorTransaction};
use rand::RngExt;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::arithmetic::NullArithmetic;
use super::{CHAIN_ID, Condition, Population};

const TERM_LENGTH: u64 = 12;
/// In each lane, each kind may take this fraction of `max_key_setup_bytes`.
const SHARE_DIVISOR: usize = 3;

/// The condition of each lane's producer.
#[derive(Default)]
pub(super) struct Lanes([Condition; LANE_COUNT]);

impl Lanes {
    /// Returns the transactions of the next block.
    ///
    /// A correct sender reaches one random lane at each height, and a faulty one reaches all. Faulty
    /// producers include only faulty transactions, and put them first. They omit the dealings, which
    /// then also take the shares of the correct lanes.
    pub fn fill_block<'a>(
        &mut self,
        membership: &Membership,
        population: &Population,
        [correct_transactions, faulty_transactions]: [&'a [ValidatorTransaction]; 2],
        random: &mut ChaCha8Rng,
    ) -> Vec<&'a ValidatorTransaction> {
        let height = membership.get_height().get_next();
        if let Some(condition) = self.0.get_mut((height.0 % TERM_LENGTH) as usize) {
            let producer = membership.get_validator_set(height).choose(random);
            *condition = population.get_condition(*producer.expect("a set is not empty"));
        }
        let mut queues: [Vec<_>; LANE_COUNT] = Default::default();
        for transaction in correct_transactions {
            queues[random.random_range(0..LANE_COUNT)].push(transaction);
        }
        let mut block = Vec::new();
        if self.0.contains(&Condition::Faulty) {
            block.extend(faulty_transactions.iter().filter(|transaction| {
                transaction.body.operation.get_kind() != ValidatorOperationKind::Deal
            }));
        }
        let useful_transactions: Vec<_> =
            faulty_transactions.iter().filter(|entry| membership.is_useful(entry)).collect();
        for (mut queue, condition) in queues.into_iter().zip(self.0) {
            if condition == Condition::Correct {
                queue.extend(&useful_transactions);
                block.extend(select_transactions(membership, queue, &Hash(random.random())));
            }
        }
        block
    }
}

/// Returns what a correct producer includes from `queue`.
fn select_transactions<'a>(
    membership: &Membership,
    queue: Vec<&'a ValidatorTransaction>,
    seed: &Hash,
) -> Vec<&'a ValidatorTransaction> {
    let share_bytes = membership.get_parameters().get_key_setup_budget() as usize / SHARE_DIVISOR;
    let queue: BTreeMap<_, _> = (queue.into_iter())
        .map(|transaction| (membership.get_priority(&transaction.body, seed), transaction))
        .collect();
    let (mut bytes_by_kind, mut transactions) = (BTreeMap::new(), Vec::new());
    for (priority, transaction) in queue {
        let used_bytes: &mut usize = bytes_by_kind.entry(priority.kind).or_default();
        if *used_bytes > share_bytes {
            continue;
        }
        let entry = Entry::Validator(Box::new(transaction.clone()));
        if membership.verify_entry_with(&CHAIN_ID, &entry, &NullArithmetic).is_ok() {
            *used_bytes += get_encoded_size(transaction);
            transactions.extend((*used_bytes <= share_bytes).then_some(transaction));
        }
    }
    transactions
}
