//! The chain as the source of the marketplace index.

use std::iter;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use dervanta_api::Access;
use dervanta_index::{BlockAbsence, ChainSource};
use dervanta_ledger::Ledger;
use dervanta_types::{BlockResults, ChainId, Height, Transaction, TransactionId};

use super::Chain;
use super::recovery::{is_connected, load_snapshot};

impl ChainSource for Chain {
    fn get_chain_id(&self) -> ChainId {
        self.genesis.chain_id
    }

    fn get_height(&self) -> Height {
        Chain::get_height(self)
    }

    fn get_max_expiry_distance(&self) -> u64 {
        self.read_state().get_parameters().get_max_expiry_distance()
    }

    fn is_pending(&self, id: &TransactionId) -> bool {
        self.pending.lock().contains_id(id)
    }

    fn read_ledger(&self) -> Arc<Ledger> {
        self.read_state().ledger.load_shared().clone()
    }

    fn load_block(
        &self,
        height: Height,
    ) -> Result<(Vec<Transaction>, Arc<BlockResults>), BlockAbsence> {
        let Some(block) = self.store.read_block(height) else {
            let is_retained = height >= self.get_oldest_height();
            return Err(if is_retained {
                BlockAbsence::AwaitingRepair
            } else {
                BlockAbsence::Lost
            });
        };
        let recent = self.read_state().recent.clone();
        let results = self.load_results(&recent, height, Access::Disk).ok().flatten();
        let results = results.ok_or(BlockAbsence::Lost)?.results.clone();
        Ok((block.block.iter_transactions().collect(), results))
    }

    fn load_base_ledger(&self, min_height: Height) -> Option<Ledger> {
        (iter::once(Height(0)).chain(self.list_snapshot_heights()))
            .filter(|&height| height >= min_height)
            .filter(|&height| {
                height == self.get_height() || is_connected(&self.store.blocks, height)
            })
            .find_map(|height| {
                let result = self.load_stored_ledger(height);
                result
                    .inspect_err(
                        |error| tracing::warn!(height = height.0, %error, "cannot load a ledger"),
                    )
                    .ok()
            })
    }

    fn retain_blocks_after(&self, height: Height) {
        self.indexed_height.store(height.0, Ordering::Relaxed);
    }
}

impl Chain {
    fn load_stored_ledger(&self, height: Height) -> anyhow::Result<Ledger> {
        let state = match height {
            Height(0) => self.genesis.load_state()?,
            _ => load_snapshot(&self.genesis, &self.store, height)?,
        };
        Ok(Ledger::clone(&state.ledger))
    }
}
