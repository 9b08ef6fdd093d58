//! Steps of the scenarios with a draw.

use dervanta_simulator::{GENESIS_TIMESTAMP_MS, Simulation};
use dervanta_types::*;

use crate::support::*;

pub fn get_true_time_ms(simulation: &Simulation) -> u64 {
    GENESIS_TIMESTAMP_MS + simulation.get_time().as_millis() as u64
}

pub fn execute_operation(simulation: &mut Simulation, operation: Operation) -> TestResult {
    let id = simulation.submit_operation(1, operation).unwrap();
    simulation.run_until(TIMEOUT, "a receipt", |state| state.get_receipt_height(&id).is_some())?;
    Ok(())
}

/// Creates a draw, and returns its close time.
pub fn create_draw(simulation: &mut Simulation, duration_ms: u64) -> TestResult<u64> {
    let close_time_ms = get_true_time_ms(simulation) + duration_ms;
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1))]);
    let terms = DrawTerms { name, ticket_price: Amount(1), ticket_cap: 100, close_time_ms, prizes };
    execute_operation(simulation, Operation::CreateDraw(terms.into()))?;
    Ok(close_time_ms)
}

/// Returns the newest draw of [`create_draw`]. The random transaction with which a simulation tests
/// its recovery can create a later one, which has a name.
pub fn get_newest_draw_id(simulation: &Simulation) -> DrawId {
    let ledger = &simulation.get_state().ledger;
    let is_unnamed = |&id: &DrawId| ledger.get_draw(id).unwrap().terms.name.is_empty();
    ledger.iter_draw_ids().filter(is_unnamed).last().unwrap()
}

pub fn build_purchase(simulation: &Simulation) -> Operation {
    Operation::BuyTickets { draw: get_newest_draw_id(simulation), ticket_count: 1 }
}

pub fn get_draw(simulation: &Simulation) -> Draw {
    simulation.get_state().ledger.get_draw(get_newest_draw_id(simulation)).unwrap()
}
