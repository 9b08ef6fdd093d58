//! What the generator copies from the replay, so that a send never waits for the model's lock.

use std::sync::Arc;

use dervanta_client::Quote;
use dervanta_history::History;
use dervanta_history::replay::{Model, ReplayedBlock};
use dervanta_types::{GenesisHeader, Height};
use parking_lot::Mutex;

use crate::{BlockUsage, Keyring, Workload};

/// Its locks follow that of the model.
pub(crate) struct ChainView {
    pub history: Arc<History>,
    pub keyring: Arc<Keyring>,
    /// `None` until the replay has caught up.
    pub workload: Mutex<Option<Workload>>,
    /// The prices after the last replayed block.
    pub quote: Mutex<Quote>,
    /// One entry for each replayed block, from height 1.
    pub usages: Mutex<Vec<BlockUsage>>,
}

impl ChainView {
    /// Takes a `history` that has replayed no block.
    pub fn new(genesis: &GenesisHeader, history: Arc<History>, keyring: Keyring) -> Self {
        let state_bytes = history.read_model().state_bytes;
        let quote = Quote {
            height: Height(0),
            timestamp_ms: genesis.timestamp_ms,
            // Its fees are the highest, so each maximum fee suffices in every version.
            version: dervanta_types::ProtocolVersion::LATEST,
            prices: history.read_model().prices,
            state_bytes,
            parameters: genesis.parameters.clone(),
            known_tables: Default::default(),
        };
        let (workload, usages) = Default::default();
        Self { history, keyring: Arc::new(keyring), workload, quote: Mutex::new(quote), usages }
    }

    /// Takes the state after `block`.
    pub fn observe_block(&self, model: &Model, block: &ReplayedBlock<'_>) {
        let charged_prices = {
            let mut quote = self.quote.lock();
            quote.height = model.get_height();
            quote.timestamp_ms = model.get_timestamp_ms(quote.height).expect("it is replayed");
            quote.state_bytes = model.state_bytes;
            std::mem::replace(&mut quote.prices, model.prices)
        };
        let usage = BlockUsage::measure_block(block, charged_prices);
        self.usages.lock().push(usage);
        if let Some(workload) = self.workload.lock().as_mut() {
            workload.observe_block(model, block);
        }
    }
}
