//! The sampling of plays, against its specification and against the stated odds.

use dervanta_crypto::{Hash, Sampler, hash_bytes};
use dervanta_types::encoding::hash_value;

use super::*;

fn create_table(kind: TableKind, weights: &[u32]) -> PrizeTable {
    let outcomes =
        weights.iter().map(|&weight| TableOutcome { weight, prize: TablePrize::Nothing }).collect();
    let (name, asset, price) = (String::new(), AssetId::COIN, Amount(0));
    PrizeTable::new(AccountId(0), TableTerms { name, kind, asset, price, outcomes })
}

fn sample_outcomes(randomness: &Hash, table: &PrizeTable, count: u32) -> Vec<u8> {
    let play = PendingPlay { table: TableId(7), recipient: AccountId(0), first_position: 0, count };
    PlaySampler::new(randomness, play.table, table).unwrap().iter_outcomes(&play).collect()
}

/// Returns Pearson's statistic of `counts`, whose expected values are proportional to `weights`.
fn compute_chi_square(counts: &[u32], weights: &[u32]) -> f64 {
    let [total_count, total_weight] =
        [counts, weights].map(|values| values.iter().copied().map(f64::from).sum::<f64>());
    let terms = counts.iter().zip(weights).map(|(&count, &weight)| {
        let expected = total_count * f64::from(weight) / total_weight;
        (f64::from(count) - expected).powi(2) / expected
    });
    terms.sum()
}

#[test]
fn million_plays_of_each_kind_have_the_stated_odds() {
    const WEIGHTS: [u32; 6] =
        [100_000, 1_000_000, 10_000_000, 88_900_000, 300_000_000, 600_000_000];
    for kind in [TableKind::FixedOdds, TableKind::Series] {
        let (mut fixture, mut counts) = (create_market(), [0; WEIGHTS.len()]);
        fixture.apply_operations(&[(
            0,
            build_table(kind, (0, 0), &WEIGHTS.map(|weight| (weight, TablePrize::Nothing))),
        )]);
        for _ in 0..=400 {
            fixture.execute_operations(&vec![(1, build_play(0, 25, (0, 0), 1)); 100]);
            for settled in fixture.ledger.iter_settled_plays() {
                settled
                    .results
                    .iter()
                    .for_each(|result| counts[usize::from(result.outcome_index)] += 1);
            }
        }
        assert_eq!(counts.iter().sum::<u32>(), 1_000_000);
        let statistic = compute_chi_square(&counts, &WEIGHTS);
        println!("{kind:?}: {counts:?}, chi-square {statistic:.1}");
        // The 99.9th percentile with 5 degrees of freedom.
        assert!(statistic < 20.5);
    }
}

/// No position in a block is better than another, also given the results of the other positions.
#[test]
fn series_deals_every_order_of_its_last_cards_equally_often() {
    let (table, mut counts) =
        (create_table(TableKind::Series, &[1; 5]), std::collections::BTreeMap::new());
    for height in (0..60_000).map(Height) {
        *counts.entry(sample_outcomes(&derive_randomness(height), &table, 5)).or_default() += 1;
    }
    assert!(counts.keys().all(|order| (0..5).all(|outcome| order.contains(&outcome))));
    assert_eq!(counts.len(), 120);
    let statistic = compute_chi_square(&Vec::from_iter(counts.into_values()), &[1; 120]);
    println!("chi-square {statistic:.1}");
    // The 99.9th percentile with 119 degrees of freedom.
    assert!(statistic < 172.4);
}

/// Repeats the pseudocode of `docs/spec/market.md`, and checks the example there.
#[test]
fn sampling_follows_the_specification() {
    let (randomness, weights, total) = (Hash([1; 32]), [1, 3, 6], 10);
    let find_outcome = |value| [0, 1, 1, 1, 2, 2, 2, 2, 2, 2][value as usize];
    let seed = hash_value("dervanta/table", &(randomness, 7_u64));
    let independent_outcomes = (0..total).map(|position: u64| {
        find_outcome(
            Sampler::new(hash_value("dervanta/play", &(seed, position))).sample_below(total),
        )
    });
    let series_outcomes = (0..total).map(|mut value| {
        let mut sampler = Sampler::new(seed);
        let offset = sampler.sample_below(total);
        for round in 0..32 {
            let partner = (sampler.sample_below(total) + total - value) % total;
            if hash_bytes(&[&seed.0, &[round], &value.max(partner).to_be_bytes()]).0[0] & 1 == 1 {
                value = partner;
            }
        }
        find_outcome((value + offset) % total)
    });
    let actual = [TableKind::FixedOdds, TableKind::Series]
        .map(|kind| sample_outcomes(&randomness, &create_table(kind, &weights), 10));
    assert_eq!(actual, [Vec::<u8>::from_iter(independent_outcomes), series_outcomes.collect()]);
    assert_eq!(actual, [[2, 1, 1, 2, 2, 2, 1, 1, 2, 2], [2, 1, 1, 2, 1, 2, 0, 2, 2, 2]]);
}
