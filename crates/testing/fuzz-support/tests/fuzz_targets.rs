//! Runs each fuzz target on its seeds and on seeded mutations of them.

use std::panic::catch_unwind;

use dervanta_fuzz_support::{TARGETS, Target};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MUTATION_COUNT: usize = 2000;
/// The largest encodings of a `u32` and of a `u64`.
const EXTREME_VARINTS: [&[u8]; 2] =
    [b"\xff\xff\xff\xff\x0f", b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"];

fn mutate_input(input: &mut Vec<u8>, rng: &mut ChaCha8Rng) {
    let index = rng.random_range(0..input.len());
    let end = input.len().min(index + rng.random_range(1..200));
    match rng.random_range(0..8) {
        0..3 => input[index] ^= 1 << rng.random_range(0..8),
        3 | 4 => input[index] = rng.random_range(0..6),
        5 => _ = input.splice(index..=index, EXTREME_VARINTS.choose(rng).unwrap().iter().copied()),
        6 => _ = input.drain(index + 1..end),
        _ => _ = input.splice(index..index, input[index..end].to_vec()),
    }
}

#[test]
fn accepts_every_seed() {
    for Target { name, check_input, create_seeds } in TARGETS {
        for (index, seed) in create_seeds().iter().enumerate() {
            assert!(check_input(seed), "target {name} rejects seed {index}");
        }
    }
}

#[test]
fn keeps_invariants_on_mutated_seeds() {
    for Target { name, check_input, create_seeds } in TARGETS {
        let (seeds, mut rng) = (create_seeds(), ChaCha8Rng::seed_from_u64(1));
        let mut rejected_count = 0;
        for _ in 0..MUTATION_COUNT {
            let mut input = seeds.choose(&mut rng).unwrap().clone();
            for _ in 0..rng.random_range(1..4) {
                mutate_input(&mut input, &mut rng);
            }
            let is_accepted = catch_unwind(|| check_input(&input))
                .unwrap_or_else(|_| panic!("target {name} fails on {}", hex::encode(&input)));
            rejected_count += usize::from(!is_accepted);
        }
        assert!(rejected_count > 0, "target {name} accepts every mutation");
    }
}
