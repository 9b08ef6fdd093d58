//! The share checks of many members in one process, as in a genesis ceremony.

use blstrs::{G2Affine, Scalar};
use ff::PrimeField;

use super::decoded::{get_common_parameters, is_share_committed};
use super::{DecodedDealing, DecryptionKey, DkgError};
use crate::curve::sum_weighted_g2;
use crate::hash_parts;

/// A random linear combination of dealings, which checks all of a member's shares with one
/// polynomial evaluation.
///
/// The 128-bit weights are a hash of all the dealings, so errors in two dealings cannot be chosen
/// to cancel. A pass therefore holds for each dealing, and for any subset that later qualifies.
/// Construction costs more than one member's [`DecodedDealing::verify_share`] of every dealing, so
/// a process with one member calls that instead.
#[derive(Debug, Clone)]
pub struct DealingBatch<'a> {
    weighted_dealings: Vec<(&'a DecodedDealing, u128)>,
    weighted_commitments: Vec<G2Affine>,
}

impl<'a> DealingBatch<'a> {
    /// Combines `dealings`, which are from distinct dealers of one DKG.
    pub fn new(dealings: impl IntoIterator<Item = &'a DecodedDealing>) -> Result<Self, DkgError> {
        let dealings: Vec<_> = dealings.into_iter().collect();
        let parameters = get_common_parameters(&dealings)?;
        let hashes: Vec<&[u8]> = dealings.iter().map(|item| &item.dealing_hash.0[..]).collect();
        let batch_hash = hash_parts("dervanta/dkg/batch", &hashes);
        let weighted_dealings: Vec<_> = (dealings.into_iter())
            .map(|dealing| {
                let dealer_bytes = dealing.dealer_index.to_be_bytes();
                let digest = hash_parts("dervanta/dkg/weight", &[&batch_hash.0, &dealer_bytes]);
                (dealing, u128::from_le_bytes(digest.0.as_chunks().0[0]))
            })
            .collect();
        let weighted_commitments = (0..usize::from(parameters.threshold))
            .map(|index| {
                let terms = (weighted_dealings.iter())
                    .map(|&(dealing, weight)| (dealing.commitments[index], weight));
                sum_weighted_g2(terms).into()
            })
            .collect();
        Ok(Self { weighted_dealings, weighted_commitments })
    }

    /// Returns the indices of the dealers whose share for `member_index` is invalid.
    pub fn find_bad_dealers(&self, member_index: u16, key: &DecryptionKey) -> Vec<u16> {
        let weighted_share: Option<Scalar> = (self.weighted_dealings.iter())
            .map(|&(dealing, weight)| {
                let share =
                    dealing.decrypt_share(member_index, &dealing.compute_shared_secret(key));
                Some(share? * Scalar::from_u128(weight))
            })
            .sum();
        if weighted_share.is_some_and(|share| {
            is_share_committed(&self.weighted_commitments, member_index, &share)
        }) {
            return Vec::new();
        }
        (self.weighted_dealings.iter())
            .filter(|(dealing, _)| !dealing.verify_share(member_index, key))
            .map(|(dealing, _)| dealing.dealer_index)
            .collect()
    }
}
