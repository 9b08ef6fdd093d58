//! Measures what one DKG of 400 costs a node that is not a member, and the costliest block.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_crypto::dkg::Complaint;
use dervanta_crypto::{Ed25519Signature, hash_bytes};
use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::*;
use dervanta_types::*;
use rayon::prelude::*;

const CHAIN_ID: ChainId = ChainId([1; 32]);
const MEMBER_COUNT: u16 = 400;
const DEALINGS_PER_BLOCK: usize = 9;
const RUN_COUNT: usize = 9;

fn create_identity(index: u16) -> Identity {
    Identity::from_seed(&hash_bytes(&[&index.to_le_bytes()]).0)
}

/// Executes and hashes a block in which each member sends an operation, and returns the time.
fn execute_block(state: &mut Membership, operations: &[(u16, ValidatorOperation)]) -> Duration {
    let height = state.get_height().get_next();
    let transactions: Vec<_> = (operations.iter().cloned())
        .map(|(index, operation)| {
            let validator = ValidatorId(index.into());
            let body = ValidatorTransactionBody { validator, signed_height: height, operation };
            ValidatorTransaction { body, signature: Ed25519Signature([0; 64]) }
        })
        .collect();
    let randomness = hash_bytes(&[&height.0.to_le_bytes()]);
    let context = MembershipContext {
        chain_id: CHAIN_ID,
        height,
        randomness,
        parent_signers: None,
        is_parent_certified: true,
        block: None,
        confirmed_time_ms: 0,
    };
    let start_time = Instant::now();
    state.execute_block(&context, transactions.iter());
    std::hint::black_box(state.compute_hash());
    start_time.elapsed()
}

fn advance_to(state: &mut Membership, height: Height) -> Duration {
    (state.get_height().0..height.0).map(|_| execute_block(state, &[])).sum()
}

fn print_median(label: &str, mut measure: impl FnMut() -> Duration) {
    let mut durations: Vec<_> = (0..RUN_COUNT).map(|_| measure()).collect();
    durations.sort();
    println!("{label}: {:.1?}", durations[RUN_COUNT / 2]);
}

fn main() -> Result<(), ceremony::CeremonyError> {
    let identities: Vec<_> = (0..MEMBER_COUNT).map(create_identity).collect();
    let registrations = (identities.iter())
        .map(|identity| identity.create_registration("node.test:7000".into(), AccountId(0)))
        .collect();
    let parameters = Parameters { group_count: 1, group_lifetime: 1, ..Parameters::default() };
    let ceremony = Ceremony::new(parameters, registrations, 1)?;
    let mut initial_state = run_local_ceremony(ceremony, &identities, drop)?.membership;
    execute_block(&mut initial_state, &[]);
    let setup = initial_state.get_key_setups().next().expect("the only group is due");
    let (plan, group_id) = (setup.get_plan(), setup.get_group_id());
    let dealings: Vec<_> = (plan.get_dealer_indices().par_iter())
        .map(|&index| plan.create_dealing(index, &identities[usize::from(index)]).map(Arc::new))
        .collect::<Result<_, _>>()?;
    let deals: Vec<_> = (plan.get_dealer_indices().iter().zip(dealings.clone()))
        .map(|(&index, dealing)| (index, ValidatorOperation::Deal { group_id, dealing }))
        .collect();
    let run_deal_phase = |state: &mut Membership| {
        let blocks = deals.chunks(DEALINGS_PER_BLOCK);
        blocks.map(|block| execute_block(state, block)).sum::<Duration>()
            + advance_to(state, setup.get_deal_deadline())
    };

    let reports: Vec<_> = (0..MEMBER_COUNT)
        .map(|index| (index, ValidatorOperation::Report { group_id, complaints: Vec::new() }))
        .collect();
    print_median("whole DKG", || {
        let mut state = initial_state.clone();
        let duration = run_deal_phase(&mut state)
            + execute_block(&mut state, &reports)
            + advance_to(&mut state, setup.get_report_deadline());
        assert_eq!(state.get_qualified_groups()[0].get_group().dealing_hashes.len(), deals.len());
        duration
    });

    let (parameters, dealer_index) = (plan.get_dkg_parameters(), deals[0].0);
    let false_reports: Vec<_> = (0..MEMBER_COUNT)
        .rev()
        .map(|index| {
            let key = &identities[usize::from(index)].decryption_key;
            let complaint = Complaint::create(parameters, dealer_index, &dealings[0], index, key)?;
            let complaints = deals
                .iter()
                .map(|&(dealer_index, _)| Complaint { dealer_index, ..complaint })
                .collect();
            Ok((index, ValidatorOperation::Report { group_id, complaints }))
        })
        .collect::<Result<_, ceremony::CeremonyError>>()?;
    let mut report_state = initial_state.clone();
    run_deal_phase(&mut report_state);
    print_median("block of false complaints", || {
        execute_block(&mut report_state.clone(), &false_reports)
    });
    Ok(())
}
