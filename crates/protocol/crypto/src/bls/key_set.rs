//! The keys of a validator set, arranged so that the sum of a certificate's signers has few terms.
//!
//! Keys whose indices agree modulo the square root of their number form a row, as in the overlay's
//! grid. A certificate has most of a row or none of it, so a sum starts from whole rows. A row is
//! divided into windows, and any subset of a window is one term once that window has its table.

use std::sync::{Arc, Mutex, OnceLock};

use blstrs::{G2Affine, G2Projective};
use group::Group;

use super::{SignatureClaim, VerifyingKey, VoteScheme};
use crate::curve::{decompress_g2, normalize_g2, sum_g2};
use crate::{BlsPublicKey, BlsSignature, CryptoError};

/// The tables of 10,000 keys take 5 MB. One more key in a window would double that, for a tenth
/// fewer terms.
const WINDOW_LENGTH: usize = 4;
/// Number of a window's subsets that have two or more keys.
const TABLE_LENGTH: usize = (1 << WINDOW_LENGTH) - WINDOW_LENGTH - 1;

/// A subset of a window. Bit `i` stands for its key `i`.
type Mask = u8;

/// The sums of a window's subsets with two or more keys, in the order of their masks.
type Table = [G2Affine; TABLE_LENGTH];

/// Returns the index in a [`Table`] of `mask`, which has two or more bits.
fn get_table_index(mask: Mask) -> usize {
    // The table omits the empty mask, and the powers of two below `mask`.
    usize::from(mask) - 2 - mask.ilog2() as usize
}

/// The sum of some keys of a [`KeySet`].
#[derive(Debug)]
struct KeySum {
    /// One for each window.
    masks: Vec<Mask>,
    point: G2Affine,
}

/// An ordered list of decompressed keys, for the verification of multisignatures.
///
/// Window `w` is in row `w % row_count`, and follows window `w - row_count` there.
#[derive(Debug)]
pub struct KeySet {
    keys: Vec<G2Affine>,
    row_count: usize,
    /// The keys that exist in each window. Only the last windows lack some.
    full_masks: Vec<Mask>,
    tables: Vec<OnceLock<Arc<Table>>>,
    row_sums: Vec<G2Affine>,
    /// The newest sum of more than half of the keys. While many validators are down, every row has
    /// gaps, but consecutive certificates have nearly the same signers.
    last_majority: Mutex<Option<Arc<KeySum>>>,
}

impl KeySet {
    /// Decodes keys that each passed [`VerifyingKey::decode`] and a proof of possession before.
    ///
    /// One key without such a proof could forge an aggregate of all the others.
    pub fn decode_trusted<'a>(
        public_keys: impl IntoIterator<Item = &'a BlsPublicKey>,
    ) -> Result<Self, CryptoError> {
        let keys = public_keys.into_iter().map(decompress_g2).collect::<Result<Vec<_>, _>>()?;
        Ok(Self::from_points(keys, None))
    }

    /// Collects decoded keys that each passed a proof of possession before. The set shares the
    /// tables of the windows that `previous` has too.
    pub fn from_trusted_keys(keys: &[VerifyingKey], previous: Option<&Self>) -> Self {
        Self::from_points(keys.iter().map(|key| key.0).collect(), previous)
    }

    fn from_points(keys: Vec<G2Affine>, previous: Option<&Self>) -> Self {
        let row_count = keys.len().isqrt().max(1);
        let window_count = keys.len().div_ceil(WINDOW_LENGTH * row_count) * row_count;
        let (full_masks, row_sums, last_majority) = Default::default();
        let tables = vec![OnceLock::new(); window_count];
        let mut set = Self { keys, row_count, full_masks, tables, row_sums, last_majority };
        set.full_masks = set.compute_masks(0..set.keys.len());
        if let Some(previous) = previous {
            for (window, table) in previous.tables.iter().enumerate().take(window_count) {
                if set.iter_window_keys(window).eq(previous.iter_window_keys(window)) {
                    set.tables[window] = table.clone();
                }
            }
        }
        let sum_row = |row| {
            let mut terms = Vec::new();
            for window in (row..window_count).step_by(row_count) {
                set.push_terms(&mut terms, window, set.full_masks[window]);
            }
            sum_g2(terms)
        };
        set.row_sums = normalize_g2(&Vec::from_iter((0..row_count).map(sum_row)));
        set
    }

    /// Builds the tables of at most `max_count` further windows, each for the cost of about 25 terms
    /// of a sum. No result depends on them.
    pub fn build_tables(&self, max_count: usize) {
        let windows = (0..self.tables.len()).filter(|&window| self.tables[window].get().is_none());
        let windows = Vec::from_iter(windows.take(max_count));
        let mut points = Vec::with_capacity(windows.len() * TABLE_LENGTH);
        for &window in &windows {
            // No sum uses the entries of a key that the window lacks.
            let mut sums = [G2Projective::identity(); 1 << WINDOW_LENGTH];
            for (bit, key) in self.iter_window_keys(window).enumerate() {
                for mask in 0..1 << bit {
                    sums[1 << bit | mask] = if mask == 0 { key.into() } else { sums[mask] + key };
                }
            }
            let masks = (0..sums.len()).filter(|mask| mask.count_ones() > 1);
            points.extend(masks.map(|mask| sums[mask]));
        }
        for (window, table) in windows.into_iter().zip(normalize_g2(&points).as_chunks().0) {
            _ = self.tables[window].set(Arc::new(*table));
        }
    }

    /// Returns whether `signature` aggregates one vote on `message` from each signer.
    ///
    /// Returns `false` unless `signer_indices` is non-empty, strictly ascending and in range.
    #[must_use]
    pub fn verify_aggregate(
        &self,
        scheme: VoteScheme,
        signer_indices: &[usize],
        message: &[u8],
        signature: &BlsSignature,
    ) -> bool {
        self.decode_aggregate(scheme, signer_indices, message, signature)
            .is_some_and(|claim| claim.verify_alone())
    }

    /// Performs [`Self::verify_aggregate`] on each of `sums`, with one pairing check. Unlike in a
    /// check of their total, the errors of two cannot cancel.
    #[must_use]
    pub fn verify_aggregates(
        &self,
        scheme: VoteScheme,
        sums: &[(Vec<usize>, BlsSignature)],
        message: &[u8],
    ) -> bool {
        let claims = sums.iter().map(|sum| self.decode_aggregate(scheme, &sum.0, message, &sum.1));
        claims
            .collect::<Option<Vec<_>>>()
            .is_some_and(|claims| SignatureClaim::verify_each(&claims))
    }

    /// Returns the claim that [`Self::verify_aggregate`] checks, unless an argument is malformed.
    pub fn decode_aggregate(
        &self,
        scheme: VoteScheme,
        signer_indices: &[usize],
        message: &[u8],
        signature: &BlsSignature,
    ) -> Option<SignatureClaim> {
        if !signer_indices.is_sorted_by(|left, right| left < right)
            || *signer_indices.last()? >= self.keys.len()
        {
            return None;
        }
        let key = VerifyingKey(self.sum_keys(signer_indices).into());
        key.decode_claim_with_dst(message, scheme.get_dst(), signature)
    }

    /// Starts from whole rows or from the last majority, whichever differs in fewer windows.
    fn sum_keys(&self, signer_indices: &[usize]) -> G2Projective {
        if signer_indices.len() <= self.row_count {
            return sum_g2(signer_indices.iter().map(|&index| &self.keys[index]));
        }
        let masks = self.compute_masks(signer_indices.iter().copied());
        let lock_majority = || self.last_majority.lock().expect("no holder of the lock panics");
        let (majority, (mut base_masks, mut added)) =
            (lock_majority().clone(), self.select_rows(&masks));
        if let Some(majority) = &majority
            && count_terms(&majority.masks, &masks) < count_terms(&base_masks, &masks) + added.len()
        {
            (base_masks, added) = (majority.masks.clone(), vec![&majority.point]);
        }
        let mut subtracted = Vec::new();
        for (window, (&base, &mask)) in base_masks.iter().zip(&masks).enumerate() {
            self.push_terms(&mut added, window, mask & !base);
            self.push_terms(&mut subtracted, window, base & !mask);
        }
        let sum = sum_g2(added) - sum_g2(subtracted);
        if 2 * signer_indices.len() > self.keys.len() {
            *lock_majority() = Some(Arc::new(KeySum { masks, point: sum.into() }));
        }
        sum
    }

    /// Returns the masks and the sums of the rows of which `masks` have more keys than they lack.
    fn select_rows(&self, masks: &[Mask]) -> (Vec<Mask>, Vec<&G2Affine>) {
        let mut surpluses = vec![0; self.row_count];
        let blocks = masks.chunks(self.row_count).zip(self.full_masks.chunks(self.row_count));
        for (masks, full_masks) in blocks {
            for (surplus, (mask, full)) in surpluses.iter_mut().zip(masks.iter().zip(full_masks)) {
                *surplus += 2 * mask.count_ones() as i32 - full.count_ones() as i32;
            }
        }
        let windows = self.full_masks.iter().zip(surpluses.iter().cycle());
        let rows = self.row_sums.iter().zip(&surpluses).filter(|&(_, &surplus)| surplus > 0);
        (
            windows.map(|(&full, &surplus)| if surplus > 0 { full } else { 0 }).collect(),
            rows.map(|(sum, _)| sum).collect(),
        )
    }

    /// Returns the mask of each window for `indices`, which ascend and are in range.
    fn compute_masks(&self, indices: impl Iterator<Item = usize>) -> Vec<Mask> {
        let (mut masks, mut column) = (vec![0; self.tables.len()], 0);
        for index in indices {
            while index >= (column + 1) * self.row_count {
                column += 1;
            }
            let row = index - column * self.row_count;
            masks[column / WINDOW_LENGTH * self.row_count + row] |= 1 << (column % WINDOW_LENGTH);
        }
        masks
    }

    fn iter_window_keys(&self, window: usize) -> impl Iterator<Item = &G2Affine> {
        let (row, column) = (window % self.row_count, window / self.row_count * WINDOW_LENGTH);
        let columns = column..column + WINDOW_LENGTH;
        columns.map_while(move |column| self.keys.get(column * self.row_count + row))
    }

    /// Appends points that add up to the keys of `mask` in `window`.
    fn push_terms<'a>(&'a self, terms: &mut Vec<&'a G2Affine>, window: usize, mask: Mask) {
        if mask == 0 {
            return;
        }
        if let Some(table) = self.tables[window].get().filter(|_| !mask.is_power_of_two()) {
            return terms.push(&table[get_table_index(mask)]);
        }
        let keys = self.iter_window_keys(window).enumerate();
        terms.extend(keys.filter(|(bit, _)| mask >> bit & 1 == 1).map(|(_, key)| key));
    }
}

/// Returns the number of terms between the sums of `base_masks` and of `masks`, with all tables.
fn count_terms(base_masks: &[Mask], masks: &[Mask]) -> usize {
    let count =
        |(base, mask): (&Mask, &Mask)| u32::from(mask & !base != 0) + u32::from(base & !mask != 0);
    base_masks.iter().zip(masks).map(count).sum::<u32>() as usize
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bls::SecretKey;
    use crate::{Hash, Sampler};

    fn create_keys(count: u8) -> Vec<VerifyingKey> {
        let create_key = |seed| SecretKey::from_seed(&[seed; 32]).get_public_key();
        (0..count).map(|seed| VerifyingKey::decode_trusted(&create_key(seed)).unwrap()).collect()
    }

    fn check_sum(set: &KeySet, keys: &[VerifyingKey], indices: &[usize]) {
        let expected: G2Projective =
            indices.iter().map(|&index| G2Projective::from(keys[index].0)).sum();
        assert_eq!(set.sum_keys(indices), expected, "indices {indices:?}");
    }

    #[test]
    fn sums_the_keys_of_every_subset() {
        let keys = create_keys(10);
        let set = KeySet::from_trusted_keys(&keys, None);
        for table_count in [0, 1, usize::MAX] {
            set.build_tables(table_count);
            // Consecutive subsets are similar in the first pass, and unrelated in the second.
            for subset in (0..1024).chain((0..1024).map(|index| index * 619 % 1024)) {
                let indices = (0..keys.len()).filter(|index| subset >> index & 1 == 1);
                check_sum(&set, &keys, &Vec::from_iter(indices));
            }
        }
    }

    /// A validator can register the negation of another key of its own, which puts the identity
    /// into a table.
    #[test]
    fn sums_cancelling_keys_with_the_tables_of_earlier_sets() {
        let (mut all_keys, mut sampler) = (create_keys(125), Sampler::new(Hash::ZERO));
        for index in 0..10 {
            all_keys[index + 10].0 = -all_keys[index].0;
            all_keys[index + 30].0 = -all_keys[index + 20].0;
        }
        let mut set = KeySet::from_trusted_keys(&[], None);
        for (key_count, swapped_index) in
            [(100, 0), (100, 57), (101, 99), (99, 3), (120, 80), (105, 1)]
        {
            all_keys.swap(swapped_index, 124);
            let keys = &all_keys[..key_count];
            set = KeySet::from_trusted_keys(keys, Some(&set));
            for percent in [100, 10, 50, 67, 67, 90, 100] {
                let indices = (0..key_count).filter(|_| sampler.sample_below(100) < percent);
                check_sum(&set, keys, &Vec::from_iter(indices));
                set.build_tables(8);
            }
        }
    }

    #[test]
    fn keeps_the_tables_of_unchanged_windows() {
        let mut keys = create_keys(65);
        let previous = KeySet::from_trusted_keys(&keys[..64], None);
        previous.build_tables(usize::MAX);
        keys.swap_remove(9);
        let set = KeySet::from_trusted_keys(&keys, Some(&previous));
        assert_eq!(set.tables.iter().filter(|table| table.get().is_none()).count(), 1);
    }
}
