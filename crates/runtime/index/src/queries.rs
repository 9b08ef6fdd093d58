//! The marketplace queries, with their cursors and errors.

use dervanta_api::{IndexBackend, IndexResult, PageRequest, RecordPageResult};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_ledger::Ledger;
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tokio::sync::watch;

use crate::Index;
use crate::history::{EventPage, HistoryError, HistoryReader, Position};
use crate::records::RecordIndex;

impl IndexBackend for Index {
    fn get_history_height(&self) -> Option<Height> {
        *self.history_height.lock()
    }

    fn subscribe_advances(&self) -> watch::Receiver<()> {
        self.advances.subscribe()
    }

    fn read_accounts(
        &self,
        key: &Ed25519PublicKey,
        page: PageRequest,
    ) -> RecordPageResult<Account> {
        self.read_records(page, |records, ledger, start| {
            let get_account = |id| {
                ledger
                    .get_account(AccountId(id as u32))
                    .filter(|account| account.public_key == *key)
            };
            collect_records(records.iter_accounts(key, start.unwrap_or(0)), page, get_account)
        })
    }

    fn read_items(&self, owner: AccountId, page: PageRequest) -> RecordPageResult<Item> {
        self.check_account(owner)?;
        self.read_records(page, |records, ledger, start| {
            let ids = records.iter_items(owner, start.unwrap_or(0));
            collect_records(ids, page, |id| ledger.get_item(ItemId(id)))
        })
    }

    fn read_listings(&self, page: PageRequest) -> RecordPageResult<Item> {
        self.read_records(page, |records, ledger, start| {
            let ids = records.iter_listings(start.unwrap_or(0));
            collect_records(ids, page, |id| ledger.get_item(ItemId(id)))
        })
    }

    fn read_draws(&self, stage: Option<DrawStage>, page: PageRequest) -> RecordPageResult<Draw> {
        self.read_records(page, |records, ledger, start| {
            let (start, get_draw) = (start.unwrap_or(u64::MAX), |id| ledger.get_draw(DrawId(id)));
            collect_records(records.iter_draws(stage, start), page, get_draw)
        })
    }

    fn read_tickets(
        &self,
        buyer: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<TicketEntry>> {
        self.check_account(buyer)?;
        let start = self.parse_cursor(page, Position::from_cursor)?;
        self.read_events(page, start, |reader| reader.list_tickets(buyer, start, page.list.limit))
    }

    fn read_history(
        &self,
        account: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<AccountHistoryEntry>> {
        self.check_account(account)?;
        let start = self.parse_cursor(page, Position::from_cursor)?;
        self.read_events(page, start, |reader| reader.list_history(account, start, page.list.limit))
    }

    fn read_block_transactions(
        &self,
        height: Height,
        page: PageRequest,
    ) -> IndexResult<ListPage<TransactionEntry>> {
        if height > self.chain.get_height() {
            let message = format!("height {height} is not final at this node");
            return Err(self.create_error(ErrorCode::NotFinal, message));
        }
        let is_in_block = |start: &Position| start.height == height && start.is_transaction();
        let start =
            self.parse_cursor(page, |cursor| Position::from_cursor(cursor).filter(is_in_block))?;
        let start = start.unwrap_or(Position::for_transaction(height, 0));
        // Genesis has no transactions, so every history covers it.
        let required_start = (height > Height(0)).then_some(start);
        self.read_events(page, required_start, |reader| {
            reader.list_transactions(start, page.list.limit)
        })
    }

    fn read_transaction(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
        min_height: Height,
    ) -> IndexResult<TransactionEntry> {
        self.read_store(min_height, |reader| {
            let result = reader.find_transaction(id).map_err(|error| self.report_error(error))?;
            result.ok_or_else(|| self.create_absence_error(reader, id, expiry))
        })
    }
}

/// Entries, and the ID of the one after them.
type RecordPage<R> = (Vec<RecordEntry<R>>, Option<u64>);

fn collect_records<R>(
    ids: impl Iterator<Item = u64>,
    page: PageRequest,
    get_record: impl Fn(u64) -> Option<R>,
) -> RecordPage<R> {
    let mut entries = ids.filter_map(|id| Some(RecordEntry { id, record: get_record(id)? }));
    (entries.by_ref().take(page.list.limit).collect(), entries.next().map(|entry| entry.id))
}

impl Index {
    /// The records come from the ledger, so the index must be at exactly its height.
    fn read_records<R>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&RecordIndex, &Ledger, Option<u64>) -> RecordPage<R>,
    ) -> RecordPageResult<R> {
        let start = self.parse_cursor(page, |Cursor(value)| value.try_into().ok())?;
        // In this order, the ledger is at least as new as the records.
        let (records, ledger) = (self.records.read(), self.chain.read_ledger());
        let height = ledger.get_height().max(page.min_height);
        match &*records {
            Some(records) if records.height == height => {
                let (entries, next_id) = read(records, &ledger, start);
                let next_cursor = next_id.map(|id| Cursor(id.into()));
                Ok(ListPage { height, first_height: None, entries, next_cursor })
            }
            records => {
                Err(self.create_lag_error(records.as_ref().map(|records| records.height), height))
            }
        }
    }

    /// Fails unless the history covers `start`.
    fn read_events<T>(
        &self,
        page: PageRequest,
        start: Option<Position>,
        read: impl FnOnce(&HistoryReader) -> EventPage<T>,
    ) -> IndexResult<ListPage<T>> {
        let start_height = start.map(|position| position.height);
        self.read_store(page.min_height.max(start_height.unwrap_or_default()), |reader| {
            let HistoryReader { first_height, height, .. } = *reader;
            if let Some(start_height) = start_height.filter(|&start| start < first_height) {
                let message = format!(
                    "height {start_height} is below the index's first_height {first_height}"
                );
                return Err(self.create_error(ErrorCode::Pruned, message));
            }
            let (entries, next_position) =
                read(reader).map_err(|error| self.report_error(error))?;
            let next_cursor = next_position.map(Position::to_cursor);
            Ok(ListPage { height, first_height: Some(first_height), entries, next_cursor })
        })
    }

    fn read_store<T>(
        &self,
        min_height: Height,
        read: impl FnOnce(&HistoryReader) -> IndexResult<T>,
    ) -> IndexResult<T> {
        match self.history.read().as_ref().map(HistoryReader::new) {
            Some(reader) if reader.height >= min_height => read(&reader),
            reader => Err(self.create_lag_error(reader.map(|reader| reader.height), min_height)),
        }
    }

    fn parse_cursor<T>(
        &self,
        page: PageRequest,
        parse: impl FnOnce(Cursor) -> Option<T>,
    ) -> IndexResult<Option<T>> {
        let Some(cursor) = page.list.cursor else { return Ok(None) };
        parse(cursor).map(Some).ok_or_else(|| {
            let message = format!("cursor {cursor} does not belong to this list");
            self.create_error(ErrorCode::InvalidRequest, message)
        })
    }

    fn check_account(&self, id: AccountId) -> IndexResult<()> {
        let account = self.chain.read_ledger().get_account(id);
        account.map(drop).ok_or_else(|| {
            self.create_error(ErrorCode::NotFound, format!("account {id} does not exist"))
        })
    }

    /// Hands damage to the history thread, which rebuilds the store.
    fn report_error(&self, error: HistoryError) -> ApiError {
        tracing::warn!(%error, "cannot read the history");
        if error.is_damage() {
            *self.history_damage.lock() = Some(error);
        }
        let message = "the index cannot be read at this node; use another node";
        self.create_error(ErrorCode::Unavailable, message.into())
    }

    /// Explains why `reader` does not hold the transaction `id`.
    fn create_absence_error(
        &self,
        reader: &HistoryReader,
        id: TransactionId,
        expiry: Option<Height>,
    ) -> ApiError {
        let HistoryReader { first_height, height, .. } = *reader;
        // A transaction stops being pending when its ledger is published. In this order of reads,
        // `ledger_height` therefore covers the block that removed it; `get_height` might not.
        let is_pending = self.chain.is_pending(&id);
        let ledger = self.chain.read_ledger();
        let ledger_height = ledger.get_height();
        let may_precede_index = expiry.is_some_and(|expiry| {
            let first_valid_height = expiry.0.saturating_sub(self.chain.get_max_expiry_distance());
            first_valid_height.max(1) < first_height.0
                && (expiry <= ledger_height || ledger.is_included(&id, expiry))
        });
        let (code, cause) = if is_pending {
            (ErrorCode::NotFinal, "; it is pending")
        } else if height < ledger_height {
            return self.create_lag_error(Some(height), ledger_height);
        } else if may_precede_index {
            (ErrorCode::Pruned, "; an earlier block may hold it")
        } else if expiry.is_some_and(|expiry| expiry > height) {
            (ErrorCode::NotFinal, "; it has not expired")
        } else {
            (ErrorCode::NotFound, "")
        };
        let range = format!("from first_height {first_height} to height {height}");
        self.create_error(code, format!("no block {range} holds transaction {id}{cause}"))
    }

    fn create_lag_error(&self, height: Option<Height>, min_height: Height) -> ApiError {
        let message = match height {
            Some(height) => format!("the index lags at height {height}; expected {min_height}"),
            None => "the index is being opened or rebuilt".into(),
        };
        self.create_error(ErrorCode::HeightNotReached, message)
    }

    fn create_error(&self, code: ErrorCode, message: String) -> ApiError {
        ApiError { code, message, height: self.chain.get_height() }
    }
}
