//! A running index, and reads that wait for it.

use std::num::NonZeroU64;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_api::{IndexBackend, IndexResult, PageRequest};
use dervanta_index::{ChainSource, Index, Indexer};
use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::{Cursor, HistoryRange, ListOptions, ListPage};
use dervanta_types::{AccountId, Height};

use crate::chain::TestChain;

const WAIT_TIMEOUT: Duration = Duration::from_secs(60);
/// Small, so that most lists have several pages.
pub const PAGE_LIMIT: usize = 7;

pub struct Node {
    pub chain: Arc<TestChain>,
    pub index: Arc<Index>,
    indexer: Indexer,
}

impl Node {
    /// Keeps the history in `data_directory`/index.
    pub fn start(chain: &Arc<TestChain>, data_directory: &Path) -> Self {
        Self::start_with_retention(chain, data_directory, None)
    }

    pub fn start_with_retention(
        chain: &Arc<TestChain>,
        data_directory: &Path,
        retention: Option<NonZeroU64>,
    ) -> Self {
        let indexer =
            Indexer::start(chain.clone(), data_directory.join("index"), retention, || {}).unwrap();
        Self { chain: chain.clone(), index: indexer.get_index(), indexer }
    }

    /// Wakes the threads after each block, so that they run while the ledger advances.
    pub fn execute_random_blocks(&self, block_count: usize) {
        for _ in 0..block_count {
            self.chain.execute_random_blocks(1);
            self.indexer.wake_threads();
        }
    }

    pub fn wait_until(&self, is_satisfied: impl Fn() -> bool) {
        let deadline = Instant::now() + WAIT_TIMEOUT;
        while !is_satisfied() {
            assert!(Instant::now() < deadline, "timeout after {WAIT_TIMEOUT:?}");
            self.indexer.wake_threads();
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Waits until the history has the chain's height. Unlike a query, it holds no version of the
    /// store, which would keep an expired partition on the disk.
    pub fn wait_for_history(&self) {
        self.wait_until(|| self.index.get_history_height() == Some(self.chain.get_height()));
    }

    /// Repeats `read` while the index lags or reports damage.
    pub fn read_when_ready<T>(&self, read: impl Fn(&Index) -> IndexResult<T>) -> IndexResult<T> {
        let result = std::cell::Cell::new(None);
        self.wait_until(|| {
            let attempt = read(&self.index);
            let code = attempt.as_ref().err().map(|error| error.code);
            result.set(Some(attempt));
            !matches!(code, Some(ErrorCode::HeightNotReached | ErrorCode::Unavailable))
        });
        result.into_inner().unwrap()
    }

    /// Requests a page at the chain's height.
    pub fn create_request(&self, cursor: Option<Cursor>) -> PageRequest {
        let list = ListOptions { cursor, limit: PAGE_LIMIT };
        PageRequest { list, min_height: self.chain.get_height(), ..PageRequest::default() }
    }

    /// Returns the first height of the history, as a request for all of it reveals that.
    pub fn get_first_height(&self) -> Height {
        let request = self.create_request(None);
        match self.read_when_ready(|index| index.read_history(AccountId(0), request)) {
            Ok(_) => Height(1),
            Err(error) => error.first_height.ok_or(error).unwrap(),
        }
    }

    /// Concatenates the pages of a list from `first_height`, and checks their heights and sizes.
    pub fn read_list<T>(
        &self,
        first_height: Option<Height>,
        read: impl Fn(&Index, PageRequest) -> IndexResult<ListPage<T>>,
    ) -> Vec<T> {
        let (mut entries, mut cursor) = (Vec::new(), None);
        loop {
            let range = HistoryRange { from_height: first_height };
            let request = PageRequest { range, ..self.create_request(cursor) };
            let page = self.read_when_ready(|index| read(index, request)).unwrap();
            assert_eq!((page.height, page.first_height), (self.chain.get_height(), first_height));
            assert!(cursor.is_none() || !page.entries.is_empty());
            assert!(page.next_cursor.is_none() || page.entries.len() == PAGE_LIMIT);
            entries.extend(page.entries);
            cursor = page.next_cursor;
            if cursor.is_none() {
                return entries;
            }
        }
    }
}

pub fn get_error_code<T: std::fmt::Debug>(result: IndexResult<T>) -> ErrorCode {
    result.unwrap_err().code
}

/// Returns the offset of each batch after the first in a journal of fjall.
pub fn list_batch_offsets(journal: &[u8]) -> Vec<usize> {
    let windows = journal.windows(5).enumerate();
    windows.filter(|(_, window)| window == b"FJL\x03\x01").map(|(offset, _)| offset + 4).collect()
}
