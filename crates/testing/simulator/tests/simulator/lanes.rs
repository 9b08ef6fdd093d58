//! Faulty and restarted producers, and proposers that omit lanes.

use std::time::Duration;

use dervanta_simulator::study::{LatencyStudy, Minority, Target};
use dervanta_simulator::{Corruption, Fault, MessageClass, SimulationConfig};
use dervanta_types::{Height, LANE_COUNT, MAX_EXPIRY_DISTANCE, View};

use crate::support::*;

/// The checker fails on two batches with one sequence number, and on any evidence.
#[test]
fn producer_that_restarts_in_mid_term_signs_no_further_batch_whatever_its_disks() -> TestResult {
    for (seed, is_disk_lost) in (0..8).zip([false, true].into_iter().cycle()) {
        let (mut simulation, height) = start_network(&SimulationConfig::new(seed, 10))?;
        let term = simulation.get_lane_schedule().get_terms()[0];
        let index = term.producer.to_index();
        simulation.run_for(Duration::from_secs(2))?;
        if is_disk_lost {
            simulation.apply_fault(Fault::DeleteSafetyLog(index));
            simulation.apply_fault(Fault::RestoreDataDirectory(index, Height(0)));
        }
        restart_nodes(&mut simulation, [index]);
        let mut segment_counts = Vec::new();
        for height in (height.0..height.0 + 4).map(Height) {
            run_to_height(&mut simulation, height)?;
            let segments = &simulation.get_final_block(height).unwrap().block.header.lanes;
            segment_counts.push(segments.iter().filter(|held| held.term == term.id).count());
        }
        assert_eq!(segment_counts, [1, 0, 0, 0], "seed {seed}");
        simulation.run_until_recovered(TIMEOUT)?;
    }
    Ok(())
}

/// Node 3 has never seen the block, and is part of the only quorum after the restart.
#[test]
fn prepared_lane_batches_survive_a_mass_restart_and_reach_a_node_that_lacks_them() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(1, 4))?;
    simulation.apply_fault(Fault::Crash(3));
    let id = simulation.submit_transaction(0).unwrap();
    drop_messages(&mut simulation, &[MessageClass::Commit]);
    run_until_logged(&mut simulation, 0..3, |record| is_commit_vote(record, height))?;
    restart_nodes(&mut simulation, 1..4);
    simulation.apply_fault(Fault::Crash(0));
    let is_block = |record: &_| {
        matches!(record, dervanta_consensus::SafetyRecord::Block(view, block)
            if *view > View(0) && !block.lane_batches.is_empty())
    };
    run_until_logged(&mut simulation, 3..4, is_block)?;
    simulation.apply_fault(Fault::HealNetwork);
    run_to_height(&mut simulation, height)?;
    assert!(simulation.get_receipt_height(&id).is_some());
    Ok(())
}

#[test]
fn receipts_arrive_in_time_whatever_30_percent_do_in_the_lanes() -> TestResult {
    for (behaviours, max_p99_s) in [
        ("censor", 11),
        ("censor=1", 11),
        ("drop-transactions,empty-proposal", 11),
        ("omit-lanes,withhold-batches,subscribe-all", 11),
        ("batches-to-proposer,delay-batches,unfinished-proposal", 12),
        ("batches-to-group,borderline-proposal", 12),
        ("split-view", 12),
        ("equivocate-batches,invalid-lane-batch", 12),
    ] {
        let report = create_latency_study(20, 6)
            .measure_latency(&Minority::Adversary(behaviours.parse()?))?;
        assert!(
            report.receipt_time.p99 < Duration::from_secs(max_p99_s),
            "{behaviours}: {report:?}"
        );
    }
    Ok(())
}

#[test]
fn receipts_arrive_within_7_s_on_short_rounds_while_30_percent_split_views() -> TestResult {
    let round_interval = Duration::from_millis(500);
    let study = LatencyStudy { round_interval, padding_bytes: 200, ..create_latency_study(20, 20) };
    for split in ["split-view", "split-ranks", "split-prepares", "late-body"] {
        let minority = Minority::Adversary(format!("{split},late-shares,censor,withhold").parse()?);
        let mut late_block_count = 0;
        for seed in 0..2 {
            let report = LatencyStudy { seed, ..study }.measure_latency(&minority)?;
            assert!(
                report.receipt_time.p99 < Duration::from_secs(7),
                "{split}, {seed}: {report:?}"
            );
            late_block_count += report.late_block_count;
        }
        assert!(late_block_count > 0, "{split} has split no view");
    }
    Ok(())
}

/// The attacker pauses each producer 2 s after it is known.
fn check_chosen_producers(
    minority: &Minority,
    round_interval_ms: u64,
    height_count: u64,
    max_p99_s: u64,
) -> TestResult {
    for seed in 0..2 {
        let study = LatencyStudy {
            seed,
            round_interval: Duration::from_millis(round_interval_ms),
            padding_bytes: 2000,
            ..create_latency_study(56, height_count)
        };
        let report = study.measure_latency(minority)?;
        assert!(
            report.receipt_time.p99 < Duration::from_secs(max_p99_s)
                && report.received_bytes < 2 * report.block_bytes,
            "seed {seed}: {report:?}"
        );
    }
    Ok(())
}

#[test]
fn receipts_arrive_within_5_s_on_short_rounds_with_paused_producers() -> TestResult {
    check_chosen_producers(&Minority::Chosen(vec![Target::Producers]), 500, 20, 5)
}

#[test]
fn receipts_arrive_within_5_s_on_short_rounds_with_paused_producers_and_censors() -> TestResult {
    check_chosen_producers(&Minority::ChosenProducersAndCensors, 500, 20, 5)
}

#[test]
fn receipts_arrive_within_12_s_on_long_rounds_with_paused_producers() -> TestResult {
    check_chosen_producers(&Minority::Chosen(vec![Target::Producers]), 5000, 5, 12)
}

#[test]
fn receipts_arrive_within_12_s_on_long_rounds_with_paused_producers_and_censors() -> TestResult {
    check_chosen_producers(&Minority::ChosenProducersAndCensors, 5000, 5, 12)
}

/// The attacker replaces most victims at once, so the quorum needs the released ones to catch up.
#[test]
fn receipts_arrive_within_5_s_while_all_victims_are_replaced_at_once() {
    for seed in [1, 0, 2, 3] {
        let round_interval = Duration::from_millis(500);
        let study = LatencyStudy { seed, round_interval, ..create_latency_study(25, 20) };
        let minority = Minority::Chosen(vec![Target::Producers, Target::Proposers]);
        let report = study.measure_latency(&minority).unwrap();
        assert!(report.receipt_time.p99 < Duration::from_secs(5), "seed {seed}: {report:?}");
    }
}

/// No first term ends by itself within 45 s.
#[test]
fn idle_chain_ends_no_term_while_30_percent_omit_lanes_from_their_proposals() -> TestResult {
    for (round_interval_ms, behaviours) in [
        (100, "omit-lanes"),
        (500, "empty-proposal"),
        (500, "borderline-proposal"),
        (5000, "omit-lanes"),
    ] {
        let mut config = SimulationConfig::new(0, 10);
        config.parameters.round_interval_ms = round_interval_ms;
        let (mut simulation, _) = start_network(&config)?;
        for index in 0..3 {
            simulation.corrupt_node(index, Corruption::Adversary(behaviours.parse()?));
        }
        simulation.run_for(Duration::from_secs(45) - simulation.get_time())?;
        let terms = simulation.get_lane_schedule().get_terms();
        assert!(
            terms.iter().all(|term| term.id.start_height == Height(1)),
            "{behaviours}, round_interval_ms {round_interval_ms}: {terms:?}"
        );
    }
    Ok(())
}

/// Every proposer then holds batches that no member can get.
#[test]
fn heights_become_final_while_no_lane_message_arrives() -> TestResult {
    let (mut simulation, height) = start_network(&SimulationConfig::new(0, 4))?;
    drop_messages(&mut simulation, &[MessageClass::Lane]);
    run_to_height(&mut simulation, height)?;
    run_to_height(&mut simulation, height.get_next())?;
    Ok(())
}

/// View 3 is the first recovery view.
#[test]
fn heights_end_by_view_3_and_transactions_execute_while_no_lane_message_arrives() -> TestResult {
    let mut config = SimulationConfig::new(8, 7);
    config.parameters.round_interval_ms = 10;
    let (mut simulation, height) = start_network(&config)?;
    drop_messages(&mut simulation, &[MessageClass::Lane]);
    restart_nodes(&mut simulation, 0..7);
    let (submission_height, mut pending_ids) = (Height(height.0 + 20), Vec::new());
    for height in (height.0..=submission_height.0 + MAX_EXPIRY_DISTANCE).map(Height) {
        run_to_height(&mut simulation, height)?;
        let view = simulation.get_final_block(height).unwrap().certificate.vote.view;
        assert!(view <= View(3), "height {height} is final in {view:?}");
        if height == submission_height {
            pending_ids.extend((0..7).map(|index| simulation.submit_transaction(index).unwrap()));
        }
        pending_ids.retain(|id| simulation.get_receipt_height(id).is_none());
        if height >= submission_height && pending_ids.is_empty() {
            break;
        }
    }
    assert!(pending_ids.is_empty(), "the transactions {pending_ids:?} have expired");
    Ok(())
}

/// Every validator is correct and every consensus message arrives, so no height needs a recovery view.
#[test]
fn heights_end_before_view_3_while_no_lane_message_arrives() -> TestResult {
    for (seed, has_restart) in [(8, true), (0, true), (1, true), (2, false), (3, false)] {
        let mut config = SimulationConfig::new(seed, 7);
        config.parameters.round_interval_ms = 10;
        let (mut simulation, height) = start_network(&config)?;
        drop_messages(&mut simulation, &[MessageClass::Lane]);
        if has_restart {
            restart_nodes(&mut simulation, 0..7);
        }
        for height in (height.0..=height.0 + 20).map(Height) {
            run_to_height(&mut simulation, height)?;
            let view = simulation.get_final_block(height).unwrap().certificate.vote.view;
            assert!(view < View(3), "seed {seed}: height {height} is final in {view:?}");
        }
    }
    Ok(())
}

/// The first block holds the restart fences. A chain with a genesis of version 2 needs no signal for this.
#[test]
fn second_block_after_a_mass_restart_names_every_lane() -> TestResult {
    let expected_counts = [0, LANE_COUNT, LANE_COUNT];
    for protocol_version in [2, 4] {
        for (seed, validator_count) in [(0, 4), (1, 7), (2, 30)] {
            let config = SimulationConfig {
                protocol_version,
                ..SimulationConfig::new(seed, validator_count)
            };
            let (mut simulation, height) = start_network(&config)?;
            restart_nodes(&mut simulation, 0..validator_count);
            run_to_height(&mut simulation, Height(height.0 + 2))?;
            let segment_counts = [0, 1, 2].map(|offset| {
                let final_block = simulation.get_final_block(Height(height.0 + offset)).unwrap();
                final_block.block.header.lanes.len().min(LANE_COUNT)
            });
            assert_eq!(segment_counts, expected_counts, "version {protocol_version}, seed {seed}");
        }
    }
    Ok(())
}

#[test]
fn transactions_execute_while_no_scheduled_lane_is_live_and_rounds_are_shorter_than_heights()
-> TestResult {
    let cases = [(true, 7), (true, 30), (false, 7), (false, 30)];
    for (seed, (are_lanes_silent, validator_count)) in
        (0..3).flat_map(|seed| cases.map(|case| (seed, case)))
    {
        let mut config = SimulationConfig::new(seed, validator_count);
        config.parameters.round_interval_ms = 10;
        let (mut simulation, height) = start_network(&config)?;
        if are_lanes_silent {
            simulation.apply_fault(Fault::StopScheduledProducers);
        }
        restart_nodes(&mut simulation, 0..validator_count);
        run_to_height(&mut simulation, Height(height.0 + 20))?;
        let ids = Vec::from_iter((0..7).map(|index| simulation.submit_transaction(index).unwrap()));
        run_to_height(&mut simulation, Height(height.0 + 26))?;
        let receipt_count = ids.iter().filter_map(|id| simulation.get_receipt_height(id)).count();
        assert_eq!(receipt_count, ids.len(), "seed {seed}, validator_count {validator_count}");
    }
    Ok(())
}
