//! The in-memory forms of the market's records.

use dervanta_types::encoding::append_encoding;
use dervanta_types::*;

use crate::shared_table::SharedRecord;
use crate::sparse_table::SparseRecord;
use crate::table::Layout;
use crate::tree::FANOUT;

impl SharedRecord for Asset {
    const MAX_COUNT: u64 = u32::MAX as u64;

    fn get_state_bytes(&self) -> u64 {
        self.terms.get_record_bytes()
    }
}

impl SharedRecord for PrizeTable {
    fn get_state_bytes(&self) -> u64 {
        self.terms.get_record_bytes() + self.terms.measure_editions(self.pending_count)
    }
}

impl SharedRecord for PendingPlay {
    const MAX_COUNT: u64 = u32::MAX as u64;
}

impl SharedRecord for SettledPlay {}

impl SharedRecord for Offer {
    fn get_state_bytes(&self) -> u64 {
        OFFER_STATE_BYTES
    }
}

impl SharedRecord for Grant {
    const MAX_COUNT: u64 = MAX_GRANT_COUNT;

    fn get_state_bytes(&self) -> u64 {
        self.terms.get_record_bytes()
    }
}

impl SparseRecord for AccountGrants {
    fn get_state_bytes(&self) -> u64 {
        if *self == Self::default() { 0 } else { ACCOUNT_GRANTS_STATE_BYTES }
    }
}

#[derive(Clone, Default)]
pub(crate) struct HoldingLayout;

impl Layout for HoldingLayout {
    type Record = Holding;
    type Row = Holding;
    type Leaves = [[Holding; HOLDINGS_PER_LEAF]; FANOUT];
    const RECORDS_PER_LEAF: usize = HOLDINGS_PER_LEAF;

    fn create_row(&mut self, _: u64, record: Holding) -> Holding {
        record
    }

    fn encode_record(&self, _: u64, row: &Holding, buffer: &mut Vec<u8>) {
        append_encoding(row, buffer);
    }

    fn measure_row(&self, _: &Holding) -> u64 {
        HOLDING_STATE_BYTES
    }

    fn write_row(leaves: &mut Self::Leaves, child: usize, offset: usize, row: Holding) {
        leaves[child][offset] = row;
    }

    fn unpack_leaf(leaf: &[Holding; HOLDINGS_PER_LEAF]) -> impl Iterator<Item = Holding> {
        leaf.iter().copied()
    }
}
