//! The marketplace queries. Their answers have no proof, and a node can omit entries.

use std::cmp::Reverse;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::{ErrorCode, ReadOptions};
use dervanta_types::marketplace::*;
use dervanta_types::*;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::node::{format_filter, format_query};
use crate::{Client, ClientError, NodeClient, NodeError};

/// The largest entry, a group of draws with 2,000 prizes in all, takes about 30 KiB.
const MAX_ENTRY_BYTES: usize = 40 * 1024;
/// Size of the winners of prize tiers in one page, whose number the node limits.
const MAX_TIER_WINNER_BYTES: usize = 1536 * 1024;
const MAX_PROXY_ATTEMPT_COUNT: usize = 6;

/// A list that nodes with an index serve, with entries of type `T`.
#[derive(Debug, Clone)]
pub struct List<T> {
    /// The route and its filter, ready for a further query parameter.
    path_prefix: String,
    /// Present if the list goes back in time, so that its end depends on a node's `first_height`.
    get_entry_height: Option<fn(&T) -> Height>,
}

impl<T> List<T> {
    fn new(path_prefix: String) -> Self {
        Self { path_prefix, get_entry_height: None }
    }

    fn create_history(path_prefix: String, get_entry_height: fn(&T) -> Height) -> Self {
        Self { path_prefix, get_entry_height: Some(get_entry_height) }
    }
}

impl List<RecordEntry<Account>> {
    /// The accounts whose current key is `public_key`, by ascending ID.
    pub fn for_public_key(public_key: &Ed25519PublicKey) -> Self {
        Self::new(format!("/v1/accounts?public_key={public_key}&"))
    }

    /// The accounts whose key `recovery_key` may replace, by ascending ID.
    pub fn for_recovery_key(recovery_key: &Ed25519PublicKey) -> Self {
        Self::new(format!("/v1/accounts?recovery_key={recovery_key}&"))
    }
}

impl List<RecordEntry<Item>> {
    /// The items that `owner` holds, by ascending ID.
    pub fn for_items(owner: AccountId) -> Self {
        Self::new(format!("/v1/accounts/{owner}/items?"))
    }

    /// The items that are for sale, by ascending ID.
    pub fn for_listings() -> Self {
        Self::for_filtered_listings(ListingFilter::default())
    }

    /// The items that are for sale and match `filter`, in its order.
    pub fn for_filtered_listings(filter: ListingFilter) -> Self {
        Self::new(format!("/v1/listings?{}", format_filter(&filter)))
    }

    /// The items of `collection` that are not burned, by ascending ID.
    pub fn for_collection_items(collection: CollectionId) -> Self {
        Self::new(format!("/v1/collections/{collection}/items?"))
    }
}

impl List<RecordEntry<Collection>> {
    /// The collections of `issuer`, or all collections, newest first.
    pub fn for_collections(issuer: Option<AccountId>) -> Self {
        Self::new(format!("/v1/collections?{}", format_filter(&json!({ "issuer": issuer }))))
    }
}

impl List<TradeEntry> {
    /// The changes of the owner of `item`, newest first.
    pub fn for_trades(item: ItemId) -> Self {
        Self::create_history(format!("/v1/items/{item}/trades?"), |entry| entry.height)
    }
}

impl List<RecordEntry<Draw>> {
    /// The draws in `stage`, or all draws, newest first.
    pub fn for_draws(stage: Option<DrawStage>) -> Self {
        Self::new(format!("/v1/draws?{}", format_filter(&json!({ "status": stage }))))
    }
}

impl List<TicketEntry> {
    /// The ticket purchases of `buyer`, newest first.
    pub fn for_tickets(buyer: AccountId) -> Self {
        Self::create_history(format!("/v1/accounts/{buyer}/tickets?"), |entry| entry.height)
    }
}

impl List<AccountHistoryEntry> {
    /// The transactions and prizes of `account`, newest first.
    pub fn for_history(account: AccountId) -> Self {
        Self::create_history(format!("/v1/accounts/{account}/history?"), |entry| match entry {
            AccountHistoryEntry::Transaction(transaction) => transaction.height,
            AccountHistoryEntry::Prize(prize) => prize.height,
        })
    }
}

impl List<TransactionEntry> {
    /// The executed transactions of the block at `height`, in order.
    pub fn for_block(height: Height) -> Self {
        Self::new(format!("/v1/blocks/{height}/transactions?"))
    }
}

impl NodeClient {
    /// Requests one page of `list`.
    pub async fn get_list_page<T: DeserializeOwned>(
        &self,
        list: &List<T>,
        list_options: ListOptions,
        options: ReadOptions,
    ) -> Result<ListPage<T>, NodeError> {
        self.get_page(&list.path_prefix, list_options, options).await
    }

    pub(crate) async fn get_page<P: DeserializeOwned>(
        &self,
        path_prefix: &str,
        ListOptions { cursor, limit }: ListOptions,
        options: ReadOptions,
    ) -> Result<P, NodeError> {
        let cursor = cursor.map(|cursor| format!("&cursor={cursor}")).unwrap_or_default();
        let path = format!("{path_prefix}limit={limit}{cursor}&{}", format_query(options));
        self.get_bounded_json(
            &path,
            limit.min(MAX_LIST_LIMIT) * MAX_ENTRY_BYTES + MAX_TIER_WINNER_BYTES,
        )
        .await
    }

    /// `GET /v1/transactions/{id}`
    pub async fn get_transaction(
        &self,
        id: TransactionId,
        options: ReadOptions,
    ) -> Result<TransactionEntry, NodeError> {
        let path = format!("/v1/transactions/{id}?{}", format_query(options));
        let result = self.get_bounded_json(&path, MAX_ENTRY_BYTES).await;
        let get_error_code = |result: &Result<_, NodeError>| result.as_ref().err()?.get_code();
        if get_error_code(&result) != Some(ErrorCode::NotFound) || self.get_other_node_count() == 0
        {
            return result;
        }
        // With expiry 1 a partial index answers `pruned`, so the repeats search for a longer one.
        let search_result =
            self.get_bounded_json(&format!("{path}&expiry=1"), MAX_ENTRY_BYTES).await;
        match get_error_code(&search_result) {
            Some(ErrorCode::Pruned | ErrorCode::NotIndexed) => result,
            _ => search_result,
        }
    }
}

impl Client {
    /// Returns one node's page of `list`, which is not verified. If a history ends at that node's
    /// `first_height`, the page continues with the older entries of another node.
    pub async fn get_unverified_list<T: DeserializeOwned>(
        &self,
        list: &List<T>,
        options: ListOptions,
    ) -> Result<ListPage<T>, ClientError> {
        let fetch_page = |node| async move {
            Ok((
                node,
                NodeClient::get_list_page(node, list, options, self.get_read_options()).await?,
            ))
        };
        let (first_node, mut page) = self.endpoints.read_from_index(fetch_page).await?;
        let (Some(get_entry_height), Some((max_height, cursor))) =
            (list.get_entry_height, find_omitted_range(&page, options))
        else {
            return Ok(page);
        };
        let free_count = options.limit.saturating_sub(page.entries.len());
        let older_options = ListOptions { cursor: Some(cursor), limit: free_count.max(1) };
        let is_valid = |node: &NodeClient, older: &ListPage<T>| {
            // Only the proxy that served `page` may state that the range below it has no entries.
            if older.entries.is_empty() {
                return node.get_endpoint() == first_node.get_endpoint()
                    && node.get_other_node_count() > 0
                    && older.next_cursor.is_none()
                    && older.first_height <= Some(max_height)
                    && older.height >= max_height;
            }
            older.entries.len() <= older_options.limit
                && older.entries.iter().all(|entry| get_entry_height(entry) <= max_height)
                && older.next_cursor.is_none_or(|next_cursor| next_cursor.0 < cursor.0)
        };
        if let Some(older) = self.find_older_page(first_node, list, older_options, is_valid).await?
        {
            append_older_page(&mut page, older, cursor, free_count);
        }
        Ok(page)
    }

    /// Returns the longest page that `is_valid` accepts. A claim that the history is complete
    /// without further entries ends the search only if several nodes make it. The search fails if
    /// `first_node` is a proxy whose failures may have hidden a longer index.
    async fn find_older_page<T: DeserializeOwned>(
        &self,
        first_node: &NodeClient,
        list: &List<T>,
        options: ListOptions,
        is_valid: impl Fn(&NodeClient, &ListPage<T>) -> bool,
    ) -> Result<Option<ListPage<T>>, ClientError> {
        let is_sufficient = |results: &[&(&NodeClient, ListPage<T>)]| {
            let mut complete_pages = results.iter().filter(|(_, page)| {
                page.next_cursor.is_some() || page.first_height <= Some(Height(1))
            });
            complete_pages.clone().count() >= self.endpoints.get_confirmation_count()
                || complete_pages
                    .any(|(node, page)| !page.entries.is_empty() && is_valid(node, page))
        };
        let proxy_error = &Mutex::new(None);
        let report_error = |node: &NodeClient, attempt_count, error| {
            let endpoint = node.get_endpoint().to_owned();
            if endpoint == first_node.get_endpoint() {
                *proxy_error.lock() =
                    Some(ClientError::Exhausted { attempt_count, endpoint, error });
            }
        };
        let fetch_page = |node| async move {
            let timeout = self.config.request_timeout.max(self.config.read_timeout / 2);
            let deadline = tokio::time::sleep(timeout).deadline();
            let fetch_page = |options| {
                retry_at_proxy(node, deadline, report_error, move || {
                    NodeClient::get_list_page(node, list, options, self.get_read_options())
                })
            };
            let page = fetch_page(options).await?;
            let other_node_count = node.get_other_node_count();
            let page =
                join_older_pages(page, options, other_node_count, deadline, fetch_page).await;
            if other_node_count > 0
                && tokio::time::Instant::now() >= deadline
                && find_omitted_range(&page, options).is_some()
            {
                let message = format!("the search of the endpoint's indexes exceeded {timeout:?}");
                report_error(node, 1, NodeError::Transport(message));
            }
            Ok((node, page))
        };
        let survey = self.endpoints.survey_indexes(fetch_page, is_sufficient).await;
        if survey.is_timed_out {
            return Err(ClientError::Timeout(self.config.read_timeout));
        }
        if let Some(error) = proxy_error.lock().take()
            && !is_sufficient(&Vec::from_iter(&survey.results))
        {
            return Err(error);
        }
        let valid_results = survey.results.into_iter().filter(|(node, page)| is_valid(node, page));
        Ok(valid_results.map(|(_, page)| page).max_by_key(|page| {
            (page.entries.len(), page.next_cursor.is_some(), Reverse(page.first_height))
        }))
    }

    /// Returns one node's description of the executed transaction `id`, which is not verified.
    pub async fn get_unverified_transaction(
        &self,
        id: TransactionId,
    ) -> Result<TransactionEntry, ClientError> {
        self.endpoints
            .read_from_index(|node| node.get_transaction(id, self.get_read_options()))
            .await
    }
}

/// A cursor of a history is a height, followed by 32 bits for the position in its block.
fn get_last_position(height: Height) -> u128 {
    u128::from(height.0) << u32::BITS | u128::from(u32::MAX)
}

/// Returns the highest height and the cursor below a last `page` that does not reach height 1.
fn find_omitted_range<T>(page: &ListPage<T>, options: ListOptions) -> Option<(Height, Cursor)> {
    let max_height = Height(page.first_height?.0.saturating_sub(1)).min(page.height);
    let max_position = options.cursor.map_or(u128::MAX, |cursor| cursor.0);
    (page.next_cursor.is_none() && max_height > Height(0))
        .then(|| (max_height, Cursor(get_last_position(max_height).min(max_position))))
}

/// Calls `send` again until `deadline` while `node` is a proxy and the error may be that of only
/// one of its nodes. `report_error` gets the attempt count and the last such error.
async fn retry_at_proxy<T, F: Future<Output = Result<T, NodeError>>>(
    node: &NodeClient,
    deadline: tokio::time::Instant,
    report_error: impl Fn(&NodeClient, usize, NodeError),
    send: impl Fn() -> F,
) -> Result<T, NodeError> {
    // HAProxy's own error responses state no node count.
    let was_proxy = node.get_other_node_count() > 0;
    let mut attempt_count = 0;
    loop {
        attempt_count += 1;
        let error = match send().await {
            Err(error) if was_proxy || node.get_other_node_count() > 0 => error,
            result => return result,
        };
        let code = error.get_code();
        if error.is_missing_data()
            || matches!(code, Some(ErrorCode::Pruned | ErrorCode::NotIndexed))
        {
            return Err(error);
        }
        if attempt_count == MAX_PROXY_ATTEMPT_COUNT
            || tokio::time::Instant::now() >= deadline
            || code == Some(ErrorCode::Overloaded)
        {
            report_error(node, attempt_count, error.clone());
            return Err(error);
        }
    }
}

/// Continues `page` with the longer indexes behind the same URL. A shorter index answers `pruned`
/// to a cursor below its `first_height`, so the repeats of `fetch_page` reach a longer one.
/// No request starts after `deadline`, so that a faulty endpoint cannot make a survey time out.
async fn join_older_pages<T, F: Future<Output = Result<ListPage<T>, NodeError>>>(
    mut page: ListPage<T>,
    options: ListOptions,
    other_node_count: u32,
    deadline: tokio::time::Instant,
    fetch_page: impl Fn(ListOptions) -> F,
) -> ListPage<T> {
    for _ in (0..other_node_count).take_while(|_| tokio::time::Instant::now() < deadline) {
        let Some((_, cursor)) = find_omitted_range(&page, options) else { break };
        let free_count = options.limit.saturating_sub(page.entries.len());
        let older_options = ListOptions { cursor: Some(cursor), limit: free_count.max(1) };
        let Ok(older) = fetch_page(older_options).await else { break };
        append_older_page(&mut page, older, cursor, free_count);
    }
    page
}

/// Appends `older`, which starts at `cursor`. A full `page` gets that cursor instead of entries.
fn append_older_page<T>(
    page: &mut ListPage<T>,
    older: ListPage<T>,
    cursor: Cursor,
    free_count: usize,
) {
    if free_count == 0 && !older.entries.is_empty() {
        page.next_cursor = Some(cursor);
    } else {
        page.entries.extend(older.entries);
        (page.first_height, page.next_cursor) = (older.first_height, older.next_cursor);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the page of the shortest of four indexes that covers `options.cursor`.
    async fn fetch_shortest_page(options: ListOptions) -> Result<ListPage<u64>, NodeError> {
        let max_height = options.cursor.map_or(100, |cursor| (cursor.0 >> u32::BITS) as u64);
        let first_height =
            [50, 30, 15, 1].into_iter().find(|&height| height <= max_height).unwrap();
        let mut entries = vec![70, 20, 10];
        entries.retain(|height| (first_height..=max_height).contains(height));
        let first_height = Some(Height(first_height));
        Ok(ListPage { height: Height(100), first_height, entries, next_cursor: None })
    }

    #[tokio::test]
    async fn joins_unequal_indexes_behind_one_url() {
        let deadline = tokio::time::Instant::now() + std::time::Duration::from_secs(600);
        for (limit, entries, position) in
            [(50, vec![70, 20, 10], None), (1, vec![70], Some(get_last_position(Height(29))))]
        {
            let options = ListOptions { cursor: None, limit };
            let page = fetch_shortest_page(options).await.unwrap();
            let page = join_older_pages(page, options, 3, deadline, fetch_shortest_page).await;
            assert_eq!(
                (page.entries, page.next_cursor.map(|cursor| cursor.0)),
                (entries, position)
            );
        }
    }
}
