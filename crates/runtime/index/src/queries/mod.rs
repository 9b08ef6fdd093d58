//! The marketplace queries, with their cursors and errors.

mod cursors;
mod market;
mod records;
mod statements;

use dervanta_api::{
    AccountEventPage, AccountEventRequest, IndexBackend, IndexResult, PageRequest, RecordPageResult,
};
use dervanta_types::api::{ApiError, BlockResponse, ErrorCode};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use tokio::sync::watch;

use self::cursors::{get_event_cursor_height, get_id_cursor_height};
use self::records::{collect_draws, collect_items, collect_records, scan_candidates};
use crate::Index;
use crate::history::{
    EventPage, HistoryReader, HistoryResult, HistoryStore, Position, StateReader,
};
use crate::records::{iter_newest_ids, list_keys};

impl IndexBackend for Index {
    fn get_history_height(&self) -> Option<Height> {
        *self.history_height.lock()
    }

    fn get_event_height(&self) -> Option<Height> {
        // Only the history thread takes the write lock, and a later advance wakes the caller.
        Some(StateReader::new(&*self.history.try_read_store()?)?.height)
    }

    fn subscribe_advances(&self) -> watch::Receiver<()> {
        self.advances.subscribe()
    }

    fn read_accounts(&self, key: AccountKey, page: PageRequest) -> RecordPageResult<Account> {
        self.read_records(page, |records, start| {
            collect_records(records.iter_accounts(key, start.unwrap_or(0)), page, |id| {
                let account = records.ledger.get_account(AccountId(id as u32));
                account.filter(|account| list_keys(account).contains(&Some(key)))
            })
        })
    }

    fn read_items(&self, owner: AccountId, page: PageRequest) -> RecordPageResult<Item> {
        self.check_height(get_id_cursor_height(page))?;
        self.check_account(owner)?;
        self.read_records(page, |records, start| {
            collect_items(records, records.items.iter_owned_items(owner, start.unwrap_or(0)), page)
        })
    }

    fn read_owned_editions(
        &self,
        owner: AccountId,
        collection: CollectionId,
        page: PageRequest,
    ) -> RecordPageResult<Item> {
        self.check_height(get_id_cursor_height(page))?;
        self.check_account(owner)?;
        self.check_record::<Collection>("collection", collection.0)?;
        self.read_id_page(page, |records, start| {
            let ids = records.items.iter_owned_members(owner, collection, start.unwrap_or(0));
            scan_candidates(ids.map(u128::from), page, |id| {
                let (id, item) = (id as u64, records.ledger.get_item(ItemId(id as u64)));
                let record = item.filter(|item| item.get_collection() == Some(collection))?;
                Some(RecordEntry { id, record })
            })
        })
    }

    fn read_listings(&self, filter: ListingFilter, page: PageRequest) -> RecordPageResult<Item> {
        self.list_listings(filter, page)
    }

    fn read_collections(
        &self,
        issuer: Option<AccountId>,
        page: PageRequest,
    ) -> RecordPageResult<Collection> {
        self.read_records(page, |records, start| {
            let ids = records.iter_collections(issuer, start.unwrap_or(u64::MAX));
            collect_records(ids, page, |id| records.ledger.get_collection(CollectionId(id)))
        })
    }

    fn read_collection_items(
        &self,
        collection: CollectionId,
        page: PageRequest,
    ) -> RecordPageResult<Item> {
        self.check_height(get_id_cursor_height(page))?;
        self.check_record::<Collection>("collection", collection.0)?;
        self.read_records(page, |records, start| {
            collect_items(records, records.items.iter_members(collection, start.unwrap_or(0)), page)
        })
    }

    fn read_draws(&self, filter: DrawFilter, page: PageRequest) -> RecordPageResult<Draw> {
        self.read_records(page, |records, start| {
            let ids = iter_newest_ids(&records.draws, (filter.creator, filter.status), start);
            collect_draws(records, ids, page)
        })
    }

    fn read_tickets(
        &self,
        buyer: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<TicketEntry>> {
        self.check_height(get_event_cursor_height(page))?;
        self.check_account(buyer)?;
        self.read_events(page, |reader, start| {
            reader.list_tickets(&self.chain.read_ledger(), buyer, start, page.list.limit)
        })
    }

    fn read_history(
        &self,
        account: AccountId,
        page: PageRequest,
    ) -> IndexResult<ListPage<AccountHistoryEntry>> {
        self.check_height(get_event_cursor_height(page))?;
        self.check_account(account)?;
        self.read_events(page, |reader, start| {
            reader.list_history(account, start, page.list.limit, page.has_returns)
        })
    }

    fn read_trades(&self, item: ItemId, page: PageRequest) -> IndexResult<ListPage<TradeEntry>> {
        self.check_height(get_event_cursor_height(page))?;
        self.check_record::<Item>("item", item.0)?;
        let start = self.parse_cursor(page, Position::from_cursor)?;
        self.read_state(get_required_height(page, start), |reader| {
            let from_height = self.resolve_from_height(reader, page.range.from_height)?;
            self.list_from_height(reader, from_height, start, |_| {
                reader.with_first_height(from_height).list_trades(item, start, page.list.limit)
            })
        })
    }

    fn read_statement(
        &self,
        account: AccountId,
        asset: AssetId,
        period: StatementPeriod,
        page: PageRequest,
    ) -> IndexResult<StatementPage> {
        self.list_statement(HoldingKey { account, asset }, period, page)
    }

    fn read_balances(&self, request: &BalancesRequest) -> IndexResult<BalancesResponse> {
        self.prove_balances(request)
    }

    fn read_account_events(&self, request: &AccountEventRequest) -> IndexResult<AccountEventPage> {
        self.read_state(request.ids.end().height, |reader| {
            self.check_retention(reader, request.ids.start().height)?;
            self.check_result(reader.list_events(request))
        })
    }

    fn find_block(&self, height: Height) -> IndexResult<Option<BlockResponse>> {
        match self
            .history
            .read_store()
            .as_deref()
            .filter(|store| self.is_verified(store))
            .map(HistoryReader::new)
        {
            Some(reader) if (reader.first_height..=reader.height).contains(&height) => {
                self.check_result(reader.find_block(height))
            }
            _ => Ok(None),
        }
    }

    fn read_block_transactions(
        &self,
        height: Height,
        page: PageRequest,
    ) -> IndexResult<ListPage<TransactionEntry>> {
        self.check_finality(height)?;
        let is_in_block = |start: &Position| start.height == height && start.is_transaction();
        let start =
            self.parse_cursor(page, |cursor| Position::from_cursor(cursor).filter(is_in_block))?;
        let start = start.unwrap_or(Position::for_transaction(height, 0));
        self.read_store(page.min_height.max(height), |reader| {
            // Genesis has no transactions, so every history covers it.
            if height > Height(0) {
                self.check_retention(reader, height)?;
            }
            self.build_event_page(reader, reader.list_transactions(start, page.list.limit))
        })
    }

    fn read_transaction(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
        min_height: Height,
    ) -> IndexResult<TransactionEntry> {
        self.read_store(min_height, |reader| {
            let result = self.check_result(reader.find_transaction(id))?;
            result.ok_or_else(|| self.create_absence_error(reader, id, expiry))
        })
    }
}

fn get_required_height(page: PageRequest, start: Option<Position>) -> Height {
    start.map_or(page.min_height, |position| position.height.max(page.min_height))
}

impl Index {
    fn read_events<T>(
        &self,
        page: PageRequest,
        read: impl FnOnce(&HistoryReader, Option<Position>) -> EventPage<T>,
    ) -> IndexResult<ListPage<T>> {
        let start = self.parse_cursor(page, Position::from_cursor)?;
        let from_height = page.range.from_height.unwrap_or_default().max(Height(1));
        self.read_store(get_required_height(page, start), |reader| {
            self.list_from_height(reader, from_height, start, |reader| read(reader, start))
        })
    }

    /// Returns the page at `start` of a list that goes back to `from_height`. Every page fails unless
    /// `reader` covers all of those heights, so that no list ends early.
    fn list_from_height<T>(
        &self,
        reader: &HistoryReader,
        from_height: Height,
        start: Option<Position>,
        read: impl FnOnce(&HistoryReader) -> EventPage<T>,
    ) -> IndexResult<ListPage<T>> {
        self.check_retention(reader, from_height)?;
        let reader = reader.with_first_height(from_height);
        let is_empty = start.map_or(reader.height, |position| position.height) < from_height;
        self.build_event_page(
            &reader,
            if is_empty { Ok((Vec::new(), None)) } else { read(&reader) },
        )
    }

    fn build_event_page<T>(
        &self,
        reader: &HistoryReader,
        page: EventPage<T>,
    ) -> IndexResult<ListPage<T>> {
        let HistoryReader { first_height, height, .. } = *reader;
        let (entries, next_position) = self.check_result(page)?;
        let next_cursor = next_position.map(Position::to_cursor);
        Ok(ListPage { height, first_height: Some(first_height), entries, next_cursor })
    }

    /// Returns the first height of trades or a statement. No node has those for protocol version 1,
    /// so by default they start after it.
    fn resolve_from_height(
        &self,
        reader: &StateReader,
        from_height: Option<Height>,
    ) -> IndexResult<Height> {
        if from_height.is_none() && reader.first_height > Height(1) {
            let base_state = reader.describe_state(Height(reader.first_height.0 - 1));
            if self.check_result(base_state)?.summary.is_none() {
                return Ok(reader.first_height);
            }
        }
        Ok(from_height.unwrap_or_default().max(Height(1)))
    }

    /// Returns whether the last block of `store` is the chain's. An earlier release may have indexed
    /// forged blocks.
    fn is_verified(&self, store: &HistoryStore) -> bool {
        matches!(self.check_result(store.compare_tip(&*self.chain)), Ok(Some(true)))
    }

    fn read_state<T>(
        &self,
        min_height: Height,
        read: impl FnOnce(&StateReader) -> IndexResult<T>,
    ) -> IndexResult<T> {
        match self
            .history
            .read_store()
            .as_deref()
            .filter(|store| self.is_verified(store))
            .and_then(StateReader::new)
        {
            Some(reader) if reader.height >= min_height => read(&reader),
            reader => Err(self.create_lag_error(reader.map(|reader| reader.height), min_height)),
        }
    }

    fn read_store<T>(
        &self,
        min_height: Height,
        read: impl FnOnce(&HistoryReader) -> IndexResult<T>,
    ) -> IndexResult<T> {
        match self
            .history
            .read_store()
            .as_deref()
            .filter(|store| self.is_verified(store))
            .map(HistoryReader::new)
        {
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

    /// Fails while the node is below the `height` of a cursor, so that it denies no newer record.
    fn check_height(&self, height: Height) -> IndexResult<()> {
        match self.chain.read_ledger().get_height() {
            node_height if node_height >= height => Ok(()),
            node_height => Err(self.create_lag_error(Some(node_height), height)),
        }
    }

    fn check_account(&self, id: AccountId) -> IndexResult<()> {
        self.check_record::<Account>("account", id.0.into())
    }

    fn check_record<R: Record>(&self, record_name: &str, id: u64) -> IndexResult<()> {
        let summary = self.chain.read_ledger().get_summary();
        if id < R::get_record_count(&summary) {
            return Ok(());
        }
        let message = format!("{record_name} {id} does not exist");
        Err(ApiError::new(ErrorCode::NotFound, message, summary.height))
    }

    fn check_finality(&self, height: Height) -> IndexResult<()> {
        let tip_height = self.chain.get_height();
        if height <= tip_height {
            return Ok(());
        }
        let message = format!("height {height} is not final at this node");
        Err(ApiError::new(ErrorCode::NotFinal, message, tip_height))
    }

    fn check_retention(&self, reader: &HistoryReader, height: Height) -> IndexResult<()> {
        let first_height = reader.first_height;
        if height >= first_height {
            return Ok(());
        }
        let message = format!("height {height} is below the index's first_height {first_height}");
        let first_height = Some(first_height);
        Err(ApiError { first_height, ..self.create_error(ErrorCode::Pruned, message) })
    }

    /// Hands possible damage to the history thread, which verifies the store.
    fn check_result<T>(&self, result: HistoryResult<T>) -> IndexResult<T> {
        result.map_err(|error| {
            tracing::warn!(%error, "cannot read the history");
            if error.suggests_damage() {
                *self.history_damage.lock() = Some(error);
            }
            self.create_unavailable_error()
        })
    }

    fn create_unavailable_error(&self) -> ApiError {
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
        let may_precede_index = expiry.map_or(first_height > Height(1), |expiry| {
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
        let message = format!("no block {range} holds transaction {id}{cause}");
        let first_height = (code == ErrorCode::Pruned).then_some(first_height);
        ApiError { first_height, ..ApiError::new(code, message, ledger_height) }
    }

    fn create_lag_error(&self, height: Option<Height>, min_height: Height) -> ApiError {
        let message = match height {
            Some(height) => format!("the index lags at height {height}; expected {min_height}"),
            None => "the index is being opened, updated or rebuilt".into(),
        };
        self.create_error(ErrorCode::HeightNotReached, message)
    }

    fn create_error(&self, code: ErrorCode, message: String) -> ApiError {
        ApiError::new(code, message, self.chain.get_height())
    }
}
