//! Verified reads with failover.

use std::collections::HashSet;
use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::VerificationError::{self, MissingField};
use crate::node::RemoteRecord;
use crate::verifier::verify_finished_draw;
use crate::{Client, ClientError, NodeClient, NodeError, Verified, VerifiedState};

const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time for which a read of a receipt waits for a state certificate.
const CERTIFICATE_WAIT_MS: u64 = 1000;

impl Client {
    /// Returns the current state's roots and record counts.
    pub async fn get_state(&self) -> Result<Verified<VerifiedState>, ClientError> {
        let state = self.endpoints.read_with_failover(|node| self.fetch_state(node)).await?;
        Ok(Verified { height: state.get_height(), value: state })
    }

    /// Returns the current value of `account`.
    pub async fn get_account(&self, account: AccountId) -> Result<Verified<Account>, ClientError> {
        self.get_record(account.0.into()).await
    }

    /// Returns the recovery version and the replaced keys of `account`.
    pub async fn get_key_history(
        &self,
        account: AccountId,
    ) -> Result<Verified<KeyHistory>, ClientError> {
        self.get_record(account.0.into()).await
    }

    /// Returns the next numbers of the channels of `account`.
    pub async fn get_channels(
        &self,
        account: AccountId,
    ) -> Result<Verified<AccountChannels>, ClientError> {
        self.get_record(account.0.into()).await
    }

    /// Returns the current value of `item`.
    pub async fn get_item(&self, item: ItemId) -> Result<Verified<Item>, ClientError> {
        self.get_record(item.0).await
    }

    /// Returns the current value of `collection`.
    pub async fn get_collection(
        &self,
        collection: CollectionId,
    ) -> Result<Verified<Collection>, ClientError> {
        self.get_record(collection.0).await
    }

    /// Returns the current value of `draw`.
    pub async fn get_draw(&self, draw: DrawId) -> Result<Verified<Draw>, ClientError> {
        let client = self.clone();
        let read = async move {
            let fetch_record = |node| client.fetch_draw_record(node, draw);
            client.look_up_record::<Draw, _, _>(draw.0, fetch_record).await
        };
        self.endpoints.read_in_turn(read).await
    }

    /// Repeats `read` while it reports an absent or unfinished draw from a state that may lack a block
    /// that was final at the start of the call. Fails with [`ClientError::Timeout`] if no endpoint
    /// has a later state within the read timeout.
    pub async fn retry_draw_read<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, ClientError> {
        let round_interval_ms = self.get_genesis().parameters.round_interval_ms;
        let min_timestamp_ms = get_unix_time_ms().saturating_sub(round_interval_ms);
        let (start_time, mut is_current) = (Instant::now(), false);
        loop {
            match read().await {
                Err(
                    ClientError::NotFound { .. }
                    | ClientError::NoTicketResult(_, DrawStatus::Open | DrawStatus::Closed { .. })
                    | ClientError::DrawNotClosed(_, DrawStatus::Open),
                ) if !is_current => {}
                result => return result,
            }
            if start_time.elapsed() >= self.config.read_timeout {
                return Err(ClientError::Timeout(self.config.read_timeout));
            }
            self.wait_for_current_state().await?;
            is_current = self.config.allow_stale
                || (self.get_highest_statement())
                    .is_some_and(|statement| statement.timestamp_ms > min_timestamp_ms);
        }
    }

    /// Polls `draw` until it is settled, and returns it. Fails if that takes over `wait_timeout`.
    /// It waits through a pause of the chain and an outage of the endpoints, but fails at once if every
    /// endpoint answers `pruned`.
    pub async fn wait_for_settlement(
        &self,
        draw: DrawId,
        wait_timeout: Duration,
    ) -> Result<Verified<Draw>, ClientError> {
        let poll_draw = async {
            loop {
                let pruned_endpoints = &Mutex::new(HashSet::new());
                let fetch_record = |node| async move {
                    self.fetch_draw_record(node, draw).await.inspect_err(|error| {
                        if error.get_code() == Some(ErrorCode::Pruned) {
                            pruned_endpoints.lock().insert(node.get_endpoint().to_owned());
                        }
                    })
                };
                let read_draw = || self.look_up_record::<Draw, _, _>(draw.0, fetch_record);
                match self.retry_draw_read(read_draw).await {
                    Ok(record) => match record.value.status {
                        DrawStatus::Settled { .. } => return Ok(record),
                        DrawStatus::Cancelled | DrawStatus::Refunded { .. } => {
                            return Err(ClientError::DrawNotClosed(draw, record.value.status));
                        }
                        DrawStatus::Open | DrawStatus::Closed { .. } => {}
                    },
                    Err(error)
                        if is_transient(&error)
                            && pruned_endpoints.lock().len() < self.endpoints.count_nodes() =>
                    {
                        tracing::debug!(%draw, ?error, "waiting for a draw");
                    }
                    Err(error) => return Err(error),
                }
                tokio::time::sleep(SETTLEMENT_POLL_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(wait_timeout, poll_draw).await;
        result.map_err(|_| ClientError::DrawNotSettled { draw, wait_timeout })?
    }

    /// Returns the outcome of the included transaction `id`, with the height of its block.
    ///
    /// `expiry` only tells nodes where to search. An ID does not reveal its expiry, so only
    /// [`Self::send_transactions`], which has the body, can prove that a transaction expired.
    ///
    /// After a node's error with the code `not_final` or `pruned`, the transaction may have executed.
    pub async fn get_receipt(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
    ) -> Result<Verified<Outcome>, ClientError> {
        let Verified { height, value } = self.get_receipt_with_fee(id, expiry).await?;
        Ok(Verified { height, value: value.outcome })
    }

    /// Performs [`Self::get_receipt`], and returns the whole receipt.
    pub async fn get_receipt_with_fee(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
    ) -> Result<Verified<Receipt>, ClientError> {
        self.endpoints
            .read_with_failover(|node| async move {
                let query = ReceiptQuery { id, expiry };
                let mut result = fetch_receipt(node, query).await;
                if let Err(NodeError::NoReceipt(_, height)) = result {
                    // A denial describes current state, but `/v1/receipts` takes no `ReadOptions`.
                    let state_height = node.get_state(self.get_read_options()).await?.height;
                    if height < state_height {
                        result = fetch_receipt(node, query).await;
                    }
                    // A node's height never decreases, so a proxy has chosen another, lagging node.
                    if let Err(NodeError::NoReceipt(_, height)) = result
                        && height < state_height
                    {
                        return Err(NodeError::Lagging { height, verified_height: state_height });
                    }
                }
                let (state, proof) = result?;
                let state = self.accept_state(node, &state).await?;
                let (height, _) = self.verifier.verify_receipt(&state, &id, &proof)?;
                Ok(Verified { height, value: proof.receipt.leaf })
            })
            .await
    }

    /// Returns one node's description of the block at `height`, which is not verified.
    pub async fn get_unverified_block(&self, height: Height) -> Result<BlockResponse, ClientError> {
        self.endpoints.read_with_failover(|node| node.get_block(height)).await
    }

    /// Returns one node's description of the validator, group or DKG `id`, which is not verified.
    pub async fn get_unverified_view<V: MembershipView>(
        &self,
        id: u32,
    ) -> Result<ViewResponse<V>, ClientError> {
        self.endpoints.read_with_failover(|node| node.get_view(id, self.get_read_options())).await
    }

    /// Returns at most `limit` validators, groups or DKGs as one node describes them. They are
    /// not verified. `cursor` is the previous page's `next_cursor`, or the first ID.
    pub async fn get_unverified_page<V: MembershipView>(
        &self,
        cursor: u64,
        limit: usize,
    ) -> Result<ViewPage<V>, ClientError> {
        (self.endpoints)
            .read_with_failover(|node| async move {
                let page = node.get_view_page(cursor, limit, self.get_read_options()).await?;
                self.accept_view_page(node, page).await
            })
            .await
    }

    /// Performs [`Self::get_unverified_page`] for the groups in `stage`.
    pub async fn get_unverified_groups(
        &self,
        stage: GroupStage,
        cursor: u64,
        limit: usize,
    ) -> Result<ViewPage<GroupView>, ClientError> {
        (self.endpoints)
            .read_with_failover(|node| async move {
                let page = node.get_groups(stage, cursor, limit, self.get_read_options()).await?;
                self.accept_view_page(node, page).await
            })
            .await
    }

    async fn get_record<R: RemoteRecord>(&self, index: u64) -> Result<Verified<R>, ClientError> {
        Ok(extract_record(self.get_leaf(index).await?, index))
    }

    /// Returns a verified leaf, whose records include the one at `index`.
    pub(crate) async fn get_leaf<R: RemoteRecord>(
        &self,
        index: u64,
    ) -> Result<ProvenRecord<R>, ClientError> {
        let client = self.clone();
        let read = async move {
            let client = &client;
            let fetch_leaf = |node| async move {
                Ok(client.fetch_leaf(node, index).await?.ok_or(MissingField("proof"))?)
            };
            client.look_up_record::<R, _, _>(index, fetch_leaf).await
        };
        self.endpoints.read_in_turn(read).await
    }

    /// Returns the result of `fetch`, unless a certified count excludes the record `R` at `index`.
    async fn look_up_record<'a, R: RemoteRecord, T, F: Future<Output = Result<T, NodeError>>>(
        &'a self,
        index: u64,
        fetch: impl Fn(&'a NodeClient) -> F,
    ) -> Result<T, ClientError> {
        let fetch = &fetch;
        let look_up = |node| async move {
            match fetch(node).await {
                Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {}
                result => return result.map(Ok),
            }
            let state = self.fetch_state(node).await?;
            if index >= R::get_record_count(state.get_ledger()) {
                let height = state.get_height();
                return Ok(Err(ClientError::NotFound { kind: R::KIND, index, height }));
            }
            // A block may have created the record between the two requests. The next request has
            // that block as its `min_height`, so a second denial is false.
            fetch(node).await.map(Ok).map_err(|error| match error.get_code() {
                Some(ErrorCode::NotFound) => MissingField("proof of a record that exists").into(),
                _ => error,
            })
        };
        self.endpoints.read_with_failover(look_up).await?
    }

    /// Returns the verified leaf that holds `index`, or `None` if the response has no proof.
    async fn fetch_leaf<R: RemoteRecord>(
        &self,
        node: &NodeClient,
        index: u64,
    ) -> Result<Option<ProvenRecord<R>>, NodeError> {
        let options = self.get_read_options();
        let Some(proof) = node.get_record::<R>(index, options).await?.proof else {
            return Ok(None);
        };
        let state = self.accept_current_state(node, &proof.state, options).await?;
        self.verifier.verify_record(&state, index, &proof.record)?;
        Ok(Some(proof))
    }

    /// A draw that has left the state never changes again, so a state of any age may prove it.
    async fn fetch_draw_record(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
    ) -> Result<Verified<Draw>, NodeError> {
        if let Some(proof) = self.fetch_leaf(node, draw_id.0).await? {
            return Ok(extract_record(proof, draw_id.0));
        }
        let response = node.get_finished_draw(draw_id, None).await?;
        let root = self.accept_history_root(node, &response, None).await?;
        let value = verify_finished_draw(&root, draw_id, &response.proof)?;
        Ok(Verified { height: self.get_highest_height(), value })
    }

    /// Makes all later reads include the block of `min_height`, or fails if no node has it.
    pub(crate) async fn reach_height(&self, min_height: Height) -> Result<(), ClientError> {
        let options = ReadOptions { min_height, ..self.get_read_options() };
        self.endpoints.read_with_failover(|node| self.fetch_state_with(node, options)).await?;
        Ok(())
    }

    /// Makes all later reads include the `height` of a page that `node` has served. A node below it
    /// could end the list early.
    pub(crate) async fn verify_page_height(
        &self,
        node: &NodeClient,
        height: Height,
    ) -> Result<(), NodeError> {
        if height > self.get_highest_height() {
            let options = ReadOptions { min_height: height, ..self.get_read_options() };
            self.fetch_state_with(node, options).await?;
        }
        Ok(())
    }

    async fn accept_view_page<V>(
        &self,
        node: &NodeClient,
        page: ViewPage<V>,
    ) -> Result<ViewPage<V>, NodeError> {
        if page.next_cursor.is_some() {
            self.verify_page_height(node, page.height).await?;
        }
        Ok(page)
    }

    async fn fetch_state(&self, node: &NodeClient) -> Result<VerifiedState, NodeError> {
        self.fetch_state_with(node, self.get_read_options()).await
    }

    async fn fetch_state_with(
        &self,
        node: &NodeClient,
        options: ReadOptions,
    ) -> Result<VerifiedState, NodeError> {
        self.accept_current_state(node, &node.get_state(options).await?.state, options).await
    }
}

/// Returns the record at `index` of the verified `proof`.
fn extract_record<R: Record>(proof: ProvenRecord<R>, index: u64) -> Verified<R> {
    let value = proof.record.leaf.into_iter().nth(index as usize % R::RECORDS_PER_LEAF);
    let value = value.or(R::REMOVED).expect("verify_record has found the record");
    Verified { height: proof.state.get_height(), value }
}

/// A receipt in the newest block is `pending` until that block's state certificate arrives.
/// Only that status justifies a wait, so the read of an unknown transaction fails at once.
async fn fetch_receipt(
    node: &NodeClient,
    query: ReceiptQuery,
) -> Result<(CertifiedState, ReceiptProof), NodeError> {
    let request = ReceiptsRequest { queries: vec![query], wait_ms: 0 };
    let get_proof = |response: &ReceiptsResponse| response.results.first()?.receipt_proof.clone();
    let mut response = node.get_receipts(&request).await?;
    if response.results.first().is_some_and(|result| result.cause == Some(UnknownCause::Pruned)) {
        // A proxy passes this route to its archives.
        response = node.get_receipt(query).await?;
    }
    if response.results.first().is_some_and(|result| result.status == TransactionStatus::Pending) {
        let long_poll = ReceiptsRequest { wait_ms: CERTIFICATE_WAIT_MS, ..request };
        // Only a proof replaces `pending`, because a proxy can route `long_poll` to another node.
        let later_response = node.get_receipts(&long_poll).await.ok();
        response = later_response.filter(|later| get_proof(later).is_some()).unwrap_or(response);
    }
    let proof = get_proof(&response).ok_or_else(|| explain_missing_receipt(query, &response))?;
    Ok((response.state.ok_or(MissingField("state"))?, proof))
}

/// Only a search of every block that may include the transaction yields [`NodeError::NoReceipt`].
/// One that may have missed a block counts as `pruned`, so that the read looks for an archive among
/// all endpoints.
pub(crate) fn explain_missing_receipt(
    query: ReceiptQuery,
    response: &ReceiptsResponse,
) -> NodeError {
    use ErrorCode::{NotFinal, Pruned};

    let answer = response.results.first().map(|result| (result.status, result.cause));
    let (code, reason) = match answer {
        Some((_, Some(UnknownCause::Pruned))) => (Pruned, "has pruned"),
        Some((_, Some(UnknownCause::Unavailable | UnknownCause::ReadLimit))) => {
            (Pruned, "cannot read")
        }
        Some((TransactionStatus::Unknown, None)) if query.expiry.is_some() => {
            (Pruned, "may have pruned")
        }
        Some((TransactionStatus::Pending, _)) => (NotFinal, "awaits the state certificate of"),
        _ => return NodeError::NoReceipt(query.id, response.height),
    };
    let message = format!(
        "transaction {} may have executed: the node {reason} a block of its validity window",
        query.id
    );
    let error = ApiError::new(code, message, response.height);
    NodeError::Api { status: 200, error, retry_after: None }
}

/// Returns whether a read that failed with `error` can succeed later without the caller's help.
pub(crate) fn is_transient(error: &ClientError) -> bool {
    match error {
        ClientError::Exhausted { error, .. } => !matches!(
            error,
            NodeError::Verification(
                VerificationError::Trust(TrustError::Expired(_))
                    | VerificationError::ClockBehind { .. }
            )
        ),
        error => matches!(error, ClientError::Timeout(_)),
    }
}

pub(crate) fn check_entry_count(expected: usize, actual: usize) -> Result<(), VerificationError> {
    if actual != expected {
        return Err(VerificationError::EntryCountMismatch { expected, actual });
    }
    Ok(())
}
