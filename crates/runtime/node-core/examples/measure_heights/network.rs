//! The other validators: a genesis with real keys, and what they sign.

use std::path::Path;
use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::genesis::Genesis;
use dervanta_consensus::GroupKeys;
use dervanta_context::BlsGroupKeys;
use dervanta_crypto::bls::{SecretKey, VoteScheme};
use dervanta_crypto::{BlsSignature, Hash};
use dervanta_ledger::LedgerBuilder;
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::{Group, Identity};
use dervanta_overlay::Grid;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

const VALIDATORS_PER_GROUP: u32 = 50;
/// The probabilities that a row sum lacks the vote of a running validator. An aggregator reports
/// after an interval, at two thirds of its row, at eight ninths and at the end.
const LATE_VOTE_PROBABILITIES: [f64; 4] = [0.4, 0.33, 0.11, 0.0];

pub struct Network {
    pub genesis: Arc<Genesis>,
    pub identities: Vec<Identity>,
    crashed_percent: u32,
    rng: ChaCha8Rng,
}

impl Network {
    /// Runs the ceremony with one dealer in each group, unless `directory` holds its genesis.
    pub fn open(directory: &Path, validator_count: u32, crashed_percent: u32) -> Result<Self> {
        let create_identity =
            |index| Identity::from_seed(&hash_value("example/identity", &index).0);
        let identities: Vec<_> =
            (0..validator_count).into_par_iter().map(create_identity).collect();
        if !directory.exists() {
            let parameters = Parameters {
                group_count: validator_count.div_ceil(VALIDATORS_PER_GROUP),
                ..Parameters::create_defaults(500)
            };
            let mut ledger = LedgerBuilder::new();
            ledger.set_bonded_coins(Amount(parameters.bond.0 * u64::from(validator_count)));
            ledger.add_account(Account::new(identities[0].signing_key.get_public_key(), Amount(0)));
            let registrations = (identities.par_iter())
                .map(|identity| identity.create_registration("127.0.0.1:1".into(), AccountId(0)));
            let ceremony = Ceremony::new(parameters.clone(), registrations.collect(), 1)?
                .with_regions((0..validator_count).map(|id| Region(1 + id as u8 % 8)).collect());
            let output = run_local_ceremony(ceremony, &identities, drop)?;
            Genesis::write(directory, &output, &ledger.build(&parameters)?, 0)?;
        }
        let genesis = Arc::new(Genesis::open(directory)?);
        Ok(Self { genesis, identities, crashed_percent, rng: ChaCha8Rng::seed_from_u64(0) })
    }

    pub fn is_running(&self, id: ValidatorId) -> bool {
        id.0 % 100 < 100 - self.crashed_percent
    }

    pub fn sign_as_group(&self, group: &Group, message: &Hash) -> BlsSignature {
        let sign_share = |index: u16| {
            let identity = &self.identities[group.members[usize::from(index)].to_index()];
            (index, group.recover_share(index, identity).sign(&message.0))
        };
        let shares: Vec<_> =
            (0..group.get_threshold() as u16).into_par_iter().map(sign_share).collect();
        BlsGroupKeys::new(group, None).recover_signature(&shares).expect("the shares are valid")
    }

    /// Returns the aggregate of the votes at the positions `signers` of `ids`.
    pub fn sign_votes(&self, ids: &[ValidatorId], signers: &Bitmap, vote: &Vote) -> BlsSignature {
        let get_key = |position: usize| &self.identities[ids[position].to_index()].vote_key;
        let message = vote.compute_message(&self.genesis.chain_id);
        let sign_vote = || {
            let key: SecretKey = signers.iter_positions().map(get_key).sum();
            key.sign_vote(VoteScheme::ProofOfPossession, &message.0)
        };
        // On the node's thread, this would fill its cache of message points.
        rayon::join(sign_vote, || ()).0
    }

    /// Takes row sums in a random order, and then the late votes, until they are a quorum. It omits
    /// `local_id`, which may not have voted.
    pub fn create_certificate(
        &mut self,
        ids: &[ValidatorId],
        local_id: ValidatorId,
        vote: Vote,
    ) -> Certificate {
        let grid = Grid::new(ids.len());
        let mut rows = Vec::from_iter(0..grid.iter_column(0).count());
        rows.shuffle(&mut self.rng);
        let mut late_probabilities = LATE_VOTE_PROBABILITIES.repeat(rows.len());
        late_probabilities.shuffle(&mut self.rng);
        let mut positions = Vec::from_iter(rows.into_iter().flat_map(|row| grid.iter_row(row)));
        positions.retain(|&position| ids[position] != local_id && self.is_running(ids[position]));
        positions.sort_by_cached_key(|&position| {
            self.rng.random_bool(late_probabilities[grid.get_row(position)])
        });
        let signers = Bitmap::from_iter(positions.into_iter().take(compute_quorum(ids.len())));
        Certificate { vote, signature: self.sign_votes(ids, &signers, &vote), signers }
    }
}
