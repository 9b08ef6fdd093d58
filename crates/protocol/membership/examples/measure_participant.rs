//! Runs one DKG of 400 members with the default byte budget, and prints what it costs one member
//! and the executor. The other members deal when it is due, and report without checking.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_membership::ceremony::Ceremony;
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::participant::{MemoryStore, Participant, StepResult};
use dervanta_membership::{Identity, Membership, MembershipContext, Phase};
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::*;

const MEMBER_COUNT: u32 = 400;
const CHAIN_ID: ChainId = ChainId([1; 32]);

fn list_transactions(
    membership: &Membership,
    identities: &[Identity],
) -> Vec<ValidatorTransaction> {
    let Some(setup) = membership.get_key_setups().next() else { return Vec::new() };
    let (group_id, signed_height) = (setup.get_group_id(), membership.get_height().get_next());
    let phase_length = membership.get_parameters().dkg_phase_length;
    let create_transaction = |(identity, index): (&Identity, u16)| {
        let operation = match setup.get_phase() {
            Phase::Deal if setup.find_deal_height(index, phase_length) == Some(signed_height) => {
                let dealing = Arc::new(setup.get_plan().create_dealing(index, identity).ok()?);
                ValidatorOperation::Deal { group_id, dealing }
            }
            Phase::Report if !setup.has_reported(index) => {
                ValidatorOperation::Report { group_id, complaints: Vec::new() }
            }
            _ => return None,
        };
        let validator = ValidatorId(index.into());
        let body = ValidatorTransactionBody { validator, signed_height, operation };
        Some(identity.sign_transaction(&CHAIN_ID, body))
    };
    identities.iter().zip(0..).filter_map(create_transaction).collect()
}

fn main() {
    let create_identity = |index| Identity::from_seed(&hash_value("dervanta/example", &index).0);
    let identities: Vec<_> = (0..MEMBER_COUNT).map(create_identity).collect();
    let registrations = (identities.iter().zip(0..))
        .map(|(held, index)| held.create_registration(format!("node{index}:1"), AccountId(index)));
    let parameters = Parameters {
        group_count: 1,
        group_lifetime: 44,
        dkg_phase_length: 8,
        activation_delay: 2,
        ..Parameters::default()
    };
    let ceremony = Ceremony::new(parameters, registrations.collect(), 1).unwrap();
    let mut membership = run_local_ceremony(ceremony, &identities, |_| {}).unwrap().membership;
    // The last member has the largest evaluation point.
    let identity = Arc::new(create_identity(MEMBER_COUNT - 1));
    let mut participant =
        Participant::new(CHAIN_ID, identity, MemoryStore::default(), membership.clone());

    let [mut member_time, mut max_step_time, mut executor_time] = [Duration::ZERO; 3];
    let mut max_block_bytes = 0;
    while membership.get_active_groups()[0].id == GroupId(0) {
        let transactions = list_transactions(&membership, &identities);
        max_block_bytes = max_block_bytes.max(transactions.iter().map(get_encoded_size).sum());
        let height = membership.get_height().get_next();
        let context = MembershipContext {
            chain_id: CHAIN_ID,
            height,
            randomness: hash_value("dervanta/example", &height),
            parent_signers: None,
            is_parent_certified: true,
            block: None,
            confirmed_time_ms: 0,
        };
        let start_time = Instant::now();
        let events = membership.execute_block(&context, transactions.iter());
        executor_time += start_time.elapsed();
        events.iter().for_each(|event| println!("height {height}: {event}"));

        participant.set_state(membership.clone());
        let mut progress = StepResult::Busy;
        while !matches!(progress, StepResult::Idle) {
            let start_time = Instant::now();
            progress = participant.run_step();
            member_time += start_time.elapsed();
            max_step_time = max_step_time.max(start_time.elapsed());
        }
    }
    println!("member {member_time:.2?}, longest step {max_step_time:.2?}");
    println!("executor {executor_time:.2?}, at most {max_block_bytes} bytes in a block");
}
