//! The ranking of proposers.

use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Replica};
use dervanta_simulator::{Behaviour, Fault, MessageClass, SimulationConfig};
use dervanta_types::{ValidatorId, View};

use crate::support::*;

fn find_unranked_node(ranking: &[ValidatorId]) -> usize {
    (0..).map(ValidatorId).find(|id| !ranking.contains(id)).unwrap().to_index()
}

/// The five public ranks and seven liars are 30% of the validators.
#[test]
fn correct_ticket_holder_ends_view_0_without_the_public_ranks() -> TestResult {
    for (seed, behaviour) in
        (0..8).zip([Behaviour::FalseTickets, Behaviour::Equivocate].into_iter().cycle())
    {
        let (mut simulation, current_height) = start_network(&SimulationConfig::new(seed, 40))?;
        let height = current_height.get_next();
        let ranking = simulation.get_membership().get_ranking(height, View(0));
        let liars =
            Vec::from_iter((0..).map(ValidatorId).filter(|id| !ranking.contains(id)).take(7));
        run_to_height(&mut simulation, current_height)?;
        liars.iter().for_each(|id| simulation.corrupt_node(id.to_index(), [behaviour].into()));
        ranking.iter().for_each(|id| simulation.apply_fault(Fault::Crash(id.to_index())));
        run_to_height(&mut simulation, height)?;
        let block = simulation.get_final_block(height).unwrap();
        assert_eq!(block.certificate.vote.view, View(0), "seed {seed}");
        assert!(!liars.contains(&block.block.header.proposer), "seed {seed}");
    }
    Ok(())
}

#[test]
fn worse_ranks_that_propose_early_cannot_censor() -> TestResult {
    for seed in 0..10 {
        let (mut simulation, current_height) = start_network(&SimulationConfig::new(seed, 10))?;
        let height = current_height.get_next();
        let ranking = simulation.get_membership().get_ranking(height, View(0));
        let signers =
            observe_messages(&mut simulation, move |envelope| match envelope.get_message()? {
                Message::Artifact(_, Artifact::Proposal(proposal)) => {
                    (proposal.header.height == height).then_some(proposal.signer)
                }
                _ => None,
            });
        run_to_height(&mut simulation, current_height)?;
        for id in &ranking[1..4] {
            simulation.corrupt_node(id.to_index(), [Behaviour::EarlyProposal].into());
        }
        let id = simulation.submit_transaction(find_unranked_node(&ranking)).unwrap();
        simulation.run_for(Duration::from_secs(2))?;
        assert!(signers.borrow().iter().all(|signer| ranking[1..4].contains(signer)));
        assert_eq!(signers.borrow().len(), 3, "seed {seed}");

        run_to_height(&mut simulation, height)?;
        let block = simulation.get_final_block(height).unwrap();
        assert_eq!(block.block.header.proposer, ranking[0], "seed {seed}");
        assert_eq!(block.certificate.vote.view, View(0), "seed {seed}");
        assert!(simulation.get_receipt_height(&id).is_some(), "seed {seed}");
    }
    Ok(())
}

#[test]
fn three_crashed_ranks_cost_one_network_delay() -> TestResult {
    for seed in 0..10 {
        let config = SimulationConfig::new(seed, 10);
        let measure_round =
            |first_crashed_rank: usize, expected_rank: usize| -> TestResult<[Duration; 2]> {
                let (mut simulation, current_height) = start_network(&config)?;
                let height = current_height.get_next();
                let ranking = simulation.get_membership().get_ranking(height, View(0));
                run_to_height(&mut simulation, current_height)?;
                for id in &ranking[first_crashed_rank..first_crashed_rank + 3] {
                    simulation.apply_fault(Fault::Crash(id.to_index()));
                }
                let id = simulation.submit_transaction(find_unranked_node(&ranking)).unwrap();
                let duration = simulation.run_until(TIMEOUT, "a notarization", |state| {
                    let replicas = (0..10).filter_map(|index| state.get_replica(index));
                    replicas
                        .map(Replica::get_status)
                        .any(|status| status.height == height && status.notarization_count > 0)
                })?;
                let final_duration = duration + run_to_height(&mut simulation, height)?;
                let block = simulation.get_final_block(height).unwrap();
                assert_eq!(block.certificate.vote.view, View(0), "seed {seed}");
                let header = &block.block.header;
                assert_eq!(header.proposer, ranking[expected_rank], "seed {seed}");
                assert!(simulation.get_receipt_height(&id).is_some(), "seed {seed}");
                Ok([duration, final_duration])
            };
        let (baselines, durations) = (measure_round(1, 0)?, measure_round(0, 3)?);
        let tolerance = Duration::from_millis(config.parameters.network_delay_ms * 3 / 2);
        for (duration, baseline) in durations.into_iter().zip(baselines) {
            assert!(
                duration < baseline + tolerance,
                "seed {seed}: {duration:?} against {baseline:?}"
            );
        }
    }
    Ok(())
}

/// An old timestamp would let the block sell tickets of a draw that closed during the pause.
#[test]
fn best_ranks_cannot_backdate_the_first_block_after_a_pause() -> TestResult {
    let (mut simulation, parent_height) = start_network(&SimulationConfig::new(0, 10))?;
    let height = parent_height.get_next();
    let ranking = simulation.get_membership().get_ranking(height, View(0));
    drop_messages(&mut simulation, &[MessageClass::Beacon]);
    run_to_height(&mut simulation, parent_height)?;
    simulation.run_for(Duration::from_secs(90))?;
    for id in &ranking[..3] {
        simulation.corrupt_node(id.to_index(), [Behaviour::BackdatedProposal].into());
    }
    simulation.apply_fault(Fault::HealNetwork);
    run_to_height(&mut simulation, height)?;
    let [parent, header] = [parent_height, height]
        .map(|height| &simulation.get_final_block(height).unwrap().block.header);
    assert_eq!(header.proposer, ranking[3]);
    assert!(header.timestamp_ms >= parent.timestamp_ms + 90_000);
    Ok(())
}
