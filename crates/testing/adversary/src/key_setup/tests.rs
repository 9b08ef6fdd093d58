//! Fault schedules of the DKG. [`Simulation`] checks after each height that no correct validator is
//! slashed, and that the correct members of each activated group can sign.

use dervanta_membership::{Event, Offence, Phase, RemovalCause};
use dervanta_types::{GroupId, ValidatorId};

use super::simulation::{FAULTY_IDS, GENESIS_GROUP_COUNT, Simulation};
use crate::Behaviour;

const FIRST_GROUP_ID: GroupId = GroupId(GENESIS_GROUP_COUNT);
/// A correct validator, which `dkg-bad-shares` also chooses while it is online.
const VICTIM_ID: ValidatorId = ValidatorId(4);

/// The progress of the first on-chain group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Unplanned,
    Deal,
    Report,
    Qualified,
    Active,
    Removed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Outage {
    Restart,
    EmptyDisk,
    Partition,
}

fn find_stage(simulation: &Simulation) -> Stage {
    let membership = &simulation.membership;
    let setup = membership.get_key_setups().find(|setup| setup.get_group_id() == FIRST_GROUP_ID);
    match setup.map(|setup| setup.get_phase()) {
        Some(Phase::Deal) => Stage::Deal,
        Some(_) => Stage::Report,
        None if membership.get_group(FIRST_GROUP_ID).is_some() => Stage::Active,
        None if membership.get_group_entry(FIRST_GROUP_ID).is_some() => Stage::Qualified,
        None if simulation.events.contains(&Event::DkgStarted { group_id: FIRST_GROUP_ID }) => {
            Stage::Removed
        }
        None => Stage::Unplanned,
    }
}

fn replace_genesis_groups(simulation: &mut Simulation) {
    simulation.run_until(|state| state.membership.get_active_groups()[0].id >= FIRST_GROUP_ID);
    simulation.run_heights(4);
    simulation.check_stores();
}

/// Takes the victim offline one height into `first_stage`, until `resume_stage` has begun.
fn inject_outage(
    simulation: &mut Simulation,
    outage: Outage,
    first_stage: Stage,
    resume_stage: Stage,
) {
    simulation.run_until(|state| find_stage(state) >= first_stage);
    simulation.run_heights(1);
    simulation.set_online(VICTIM_ID, false);
    simulation.run_heights(1);
    simulation.run_until(|state| find_stage(state) >= resume_stage);
    match outage {
        Outage::Partition => simulation.set_online(VICTIM_ID, true),
        _ => simulation.restart_node(VICTIM_ID, outage == Outage::Restart),
    }
}

fn list_offences(simulation: &Simulation) -> Vec<Offence> {
    let offences = simulation.events.iter().filter_map(|event| match event {
        Event::Slashed { offence, .. } => Some(*offence),
        _ => None,
    });
    offences.collect()
}

#[test]
fn replaces_genesis_groups_under_each_behaviour_and_slashes_provable_ones() {
    for (behaviour, expected_offence) in [
        (Behaviour::DkgSilentDeal, None),
        (Behaviour::DkgSilentReport, None),
        (Behaviour::DkgCensor, None),
        (Behaviour::DkgPaddedReport, None),
        (Behaviour::DkgComplaintFlood, None),
        (Behaviour::FreeEntryFlood, None),
        (Behaviour::DkgBadShares, Some(Offence::BadDealing)),
        (Behaviour::DkgInvalidPoints, Some(Offence::BadDealing)),
        (Behaviour::DkgCopiedEphemeralKey, Some(Offence::BadDealing)),
        (Behaviour::DkgFalseComplaint, Some(Offence::FalseComplaint)),
    ] {
        let mut simulation = Simulation::new(1, &[behaviour]);
        replace_genesis_groups(&mut simulation);
        assert!(simulation.acted_behaviours.contains(&behaviour), "{behaviour:?}");
        let expected =
            expected_offence.map_or(Vec::new(), |offence| vec![offence; FAULTY_IDS.len()]);
        assert_eq!(list_offences(&simulation), expected, "{behaviour:?}");
    }
}

fn check_outage_in_each_phase(outage: Outage) {
    let stages = [Stage::Deal, Stage::Report, Stage::Qualified, Stage::Active, Stage::Removed];
    for (pair, seed) in stages.windows(2).zip(0..) {
        for (behaviour, resume_stage) in [
            (Behaviour::DkgSilentReport, pair[0]),
            (Behaviour::DkgSilentDeal, pair[1]),
            (Behaviour::Random, pair[1]),
        ] {
            println!("{behaviour:?}, {outage:?} from {:?} to {resume_stage:?}", pair[0]);
            let mut simulation = Simulation::new(seed + 10 * outage as u64, &[behaviour]);
            inject_outage(&mut simulation, outage, pair[0], resume_stage);
            replace_genesis_groups(&mut simulation);
        }
    }
}

#[test]
fn survives_restart_in_each_phase() {
    check_outage_in_each_phase(Outage::Restart);
}

#[test]
fn survives_empty_disk_in_each_phase() {
    check_outage_in_each_phase(Outage::EmptyDisk);
}

#[test]
fn survives_partition_in_each_phase() {
    check_outage_in_each_phase(Outage::Partition);
}

/// The bad shares go only to the absent victim, so the group qualifies with them.
#[test]
fn late_complaint_discards_group_with_bad_shares_for_absent_member() {
    use Behaviour::{DkgBadShares, DkgComplaintFlood, FreeEntryFlood};
    let expected = Event::Discarded { group_id: FIRST_GROUP_ID, cause: RemovalCause::BadDealing };
    for outage in [Outage::Partition, Outage::EmptyDisk] {
        let mut simulation = Simulation::new(2, &[DkgBadShares, DkgComplaintFlood, FreeEntryFlood]);
        inject_outage(&mut simulation, outage, Stage::Unplanned, Stage::Qualified);
        assert_eq!(list_offences(&simulation), [], "{outage:?}");
        replace_genesis_groups(&mut simulation);
        assert!(simulation.events.contains(&expected), "{}", simulation.describe_events());
    }
}

/// A return after activation is the limit of the protocol: the victim counts as crashed.
#[test]
fn complaint_after_activation_slashes_dealer() {
    for behaviour in [Behaviour::DkgBadShares, Behaviour::DkgLateComplaint] {
        let mut simulation = Simulation::new(2, &[behaviour]);
        if behaviour == Behaviour::DkgBadShares {
            inject_outage(&mut simulation, Outage::Restart, Stage::Unplanned, Stage::Active);
        }
        simulation.run_until(|state| find_stage(state) == Stage::Active);
        assert_eq!(list_offences(&simulation), [], "{behaviour:?}");
        simulation
            .run_until(|state| list_offences(state) == [Offence::BadDealing; FAULTY_IDS.len()]);
    }
}

#[test]
fn repeats_run_from_seed() {
    let [first_hash, second_hash] = [(); 2].map(|()| {
        let mut simulation = Simulation::new(3, &[Behaviour::Random]);
        simulation.run_until(|state| find_stage(state) >= Stage::Qualified);
        simulation.membership.compute_hash()
    });
    assert_eq!(first_hash, second_hash);
}
