//! Construction of a ledger from a genesis allocation, a migrated state, or a previous chain.

use dervanta_types::{
    Account, AccountId, Amount, BondTotals, Draw, DrawId, DrawRule, DrawStatus, Height, Item,
    MAX_EXPIRY_DISTANCE, Parameters, PreviousBeacon, ProtocolVersion, Purchase, TicketListFormat,
    TransactionId,
};

use crate::draws::{DrawLayout, Draws, edit_draw};
use crate::invariants::CheckedRecord;
use crate::prices::compute_prices;
use crate::table::{COMMIT_INTERVAL, Layout, Table};
use crate::{InvariantError, Ledger};

/// Collects the records of an initial state. IDs count from 0 in order of addition.
pub struct LedgerBuilder {
    ledger: Ledger,
    draws: Table<DrawLayout>,
    /// The first error of any addition.
    error: Option<InvariantError>,
}

impl Default for LedgerBuilder {
    fn default() -> Self {
        Self::at_height(Height(0), BondTotals::default())
    }
}

impl LedgerBuilder {
    /// Starts a genesis state with no account and no item.
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts the state after the block of version 1 at `height`.
    pub fn at_height(height: Height, bonds: BondTotals) -> Self {
        Self { ledger: Ledger::create_empty(height, bonds), draws: Table::default(), error: None }
    }

    /// Appends `account`. Its key is trusted, since a weak-key check costs a point decompression.
    pub fn add_account(&mut self, account: Account) {
        append_record(&mut self.ledger.accounts, account, &mut self.error);
    }

    /// Appends `item`. Its owner and issuer must exist by the time of [`Self::build`].
    pub fn add_item(&mut self, item: Item) {
        append_record(&mut self.ledger.items, item, &mut self.error);
    }

    /// Appends a `draw` of version 1. Unless it is finished, it commits to its ticket list
    /// `purchases` with a tree from now on.
    pub fn add_draw(&mut self, draw: Draw, purchases: impl IntoIterator<Item = Purchase>) {
        let is_finished = draw.is_finished();
        if let Some(index) = append_record(&mut self.draws, draw, &mut self.error)
            && !is_finished
        {
            edit_draw(&mut self.draws, DrawId(index), |draw| {
                draw.tickets.append_purchases(purchases);
                draw.record.ticket_list_hash = draw.tickets.get_root().hash;
                draw.record.ticket_list_format = TicketListFormat::Tree;
            });
        }
    }

    /// Adds a transaction that a block of version 1 included to the replay set.
    pub fn add_included_id(&mut self, id: TransactionId, expiry: Height) {
        let height = self.ledger.height;
        if expiry > height && expiry.0 - height.0 <= MAX_EXPIRY_DISTANCE {
            self.ledger.replay_set.insert_id(id, expiry);
        } else {
            self.error.get_or_insert(InvariantError::InvalidReplayBucket { expiry, height });
        }
    }

    /// Sets the sum of the genesis validators' bonds. No account pays for them.
    pub fn set_bonded_coins(&mut self, amount: Amount) {
        self.ledger.bonds.bonded = amount;
    }

    /// Checks that the records are consistent, and sets the prices that `parameters` give.
    pub fn build(self, parameters: &Parameters) -> Result<Ledger, InvariantError> {
        let Self { mut ledger, mut draws, error } = self;
        error.map_or(Ok(()), Err)?;
        ledger.accounts.commit_changes();
        ledger.items.commit_changes();
        draws.commit_changes();
        ledger.draws = Draws::new(draws);
        ledger.has_reservations = ledger.has_deposits();
        ledger.release_reservations();
        // Each bucket gets one run, on which all versions agree.
        ledger.replay_set.commit_ids(None, ProtocolVersion::V2);
        ledger.prices = compute_prices(parameters, 0, ledger.get_state_bytes(), 0);
        ledger.check_invariants()?;
        Ok(ledger)
    }
}

impl Ledger {
    /// Returns the genesis state of a chain that continues this one, with the same IDs and supply.
    /// Finished draws, the replay set and the key histories are dropped, and `bond_refunds` are paid to their accounts.
    /// `next_beacon` is this chain's beacon of the next height, which then decides the closed draws
    /// and the pending plays.
    ///
    /// # Panics
    ///
    /// Panics if `bond_refunds` name an unknown account, or exceed the bonded coins.
    pub fn create_successor(
        &self,
        next_beacon: Option<&PreviousBeacon>,
        bond_refunds: impl IntoIterator<Item = (AccountId, Amount)>,
        parameters: &Parameters,
    ) -> Result<Self, InvariantError> {
        let mut builder = LedgerBuilder::at_height(Height(0), self.bonds);
        let LedgerBuilder { ledger, draws, .. } = &mut builder;
        (ledger.accounts, ledger.items) = (self.accounts.clone(), self.items.clone());
        (ledger.burned, *draws) = (self.burned, self.draws.get_table().clone());
        ledger.collections = self.collections.clone();
        ledger.market = self.market.create_successor(next_beacon);
        for &account in self.get_key_records().get_records().keys() {
            ledger.accounts.edit_keys(account, |keys| keys.change.height = Height(0));
        }
        bond_refunds.into_iter().for_each(|(owner, amount)| ledger.refund_bond(owner, amount));
        // A payment that is signed again for the new chain must not apply twice.
        ledger.channels = self.channels.clone();
        // Signatures cover the chain ID, so versions can start again, which saves their memory.
        ledger.items.replace_versions(|row| row.version.0 > 0, Default::default());
        for (id, draw) in self.draws.iter_draws() {
            if draw.record.is_finished() {
                draws.edit_row(id.0, Option::take);
                continue;
            }
            edit_draw(draws, id, |draw| {
                draw.record.status_height = Height(0);
                if let DrawStatus::Closed { closing_height } = &mut draw.record.status {
                    *closing_height = Height(0);
                    // A chain without a block still holds the beacon of the relaunch before it.
                    if let (Some(beacon), None) = (next_beacon, draw.record.get_previous_beacon()) {
                        draw.record.rules.push(DrawRule::PreviousBeacon(beacon.clone().into()));
                    }
                }
            });
        }
        builder.build(parameters)
    }
}

/// Appends `record` and returns its index, or sets `first_error` if that is `None`.
fn append_record<L: Layout<Record: CheckedRecord>>(
    table: &mut Table<L>,
    record: L::Record,
    first_error: &mut Option<InvariantError>,
) -> Option<u64> {
    if table.get_record_count().is_multiple_of(COMMIT_INTERVAL) {
        table.commit_changes();
    }
    (record.check_fields())
        .and_then(|()| table.push_record(record).map_err(|_| InvariantError::TooManyRecords))
        .map_err(|error| first_error.get_or_insert(error))
        .ok()
}
