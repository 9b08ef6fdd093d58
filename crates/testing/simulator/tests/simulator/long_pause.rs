//! A height that cannot be notarized while a quorum keeps skipping its views.

use std::time::Duration;

use dervanta_simulator::{Fault, NodeIndex, Simulation, SimulationConfig};
use dervanta_types::encoding::get_encoded_size;

use crate::support::*;

const VIEW_COUNT: u32 = 5000;
/// A view leaves one skip certificate, which later proposals need as justification.
const MAX_LOG_BYTES_PER_VIEW: usize = 64;
const MAX_HEAP_BYTES_PER_VIEW: usize = 512;
const MAX_RESUMPTION_TIME: Duration = Duration::from_secs(30);

/// Returns the size of a node's compacted log, and the memory that a restart frees.
fn measure_node(simulation: &mut Simulation, index: NodeIndex) -> (usize, usize) {
    let records = simulation.get_replica(index).unwrap().get_safety_state().to_records();
    let allocations = allocation_counter::measure(|| simulation.apply_fault(Fault::Crash(index)));
    simulation.apply_fault(Fault::Start(index));
    (get_encoded_size(&records), usize::try_from(-allocations.bytes_current).unwrap())
}

#[test]
fn pause_of_thousands_of_views_keeps_one_certificate_for_each_and_resumes() -> TestResult {
    let mut config = SimulationConfig::new(1, 4);
    config.parameters.group_size = 2;
    let (mut simulation, height) = start_network(&config)?;
    let members = simulation.get_membership().get_group_members(height);
    let (absent_member, observer) = (members[0].to_index(), members[1].to_index());
    simulation.apply_fault(Fault::Crash(absent_member));
    simulation.submit_transaction(observer);
    simulation.run_until(VIEW_COUNT * TIMEOUT, "the last view", |state| {
        state.get_replica(observer).unwrap().get_view().0 >= VIEW_COUNT
    })?;
    assert!(simulation.get_final_height() < height);

    let (log_bytes, heap_bytes) = measure_node(&mut simulation, observer);
    let [log_bytes, heap_bytes] = [log_bytes, heap_bytes].map(|size| size / VIEW_COUNT as usize);
    // The absent member needs every skip certificate before it may sign a fresh block.
    simulation.apply_fault(Fault::Start(absent_member));
    let resumption_time = run_to_height(&mut simulation, height)?;
    println!("for each view: {log_bytes} log bytes, {heap_bytes} heap bytes");
    println!("resumed after {resumption_time:?}");
    assert!(log_bytes <= MAX_LOG_BYTES_PER_VIEW, "log_bytes is {log_bytes}");
    assert!(heap_bytes <= MAX_HEAP_BYTES_PER_VIEW, "heap_bytes is {heap_bytes}");
    assert!(resumption_time <= MAX_RESUMPTION_TIME, "resumption_time is {resumption_time:?}");
    simulation.run_until_recovered(TIMEOUT)?;
    Ok(())
}
