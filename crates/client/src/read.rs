//! Verified reads with failover.

use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::*;

use crate::VerificationError::{self, MissingField};
use crate::node::RemoteRecord;
use crate::{Client, ClientError, NodeClient, NodeError, Verified, VerifiedBeacon, VerifiedState};

const SETTLEMENT_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// Time for which a read of a receipt waits for a state certificate.
const CERTIFICATE_WAIT_MS: u64 = 1000;

/// The verified leaf that holds an index, or `None` if a certified count excludes it.
type LeafLookup<R> = Verified<Option<ProvenRecord<R>>>;

impl Client {
    /// Returns the current state's roots and record counts.
    pub async fn get_state(&self) -> Result<Verified<VerifiedState>, ClientError> {
        let state = self.endpoints.read_with_failover(|node| self.fetch_state(node)).await?;
        Ok(Verified { height: state.get_height(), value: state })
    }

    /// Returns the current value of `account`.
    pub async fn get_account(&self, account: AccountId) -> Result<Verified<Account>, ClientError> {
        self.get_record(account.0).await
    }

    /// Returns the current value of `item`.
    pub async fn get_item(&self, item: ItemId) -> Result<Verified<Item>, ClientError> {
        self.get_record(item.0).await
    }

    /// Returns the current value of `draw`.
    pub async fn get_draw(&self, draw: DrawId) -> Result<Verified<Draw>, ClientError> {
        self.get_record(draw.0).await
    }

    /// Polls `draw` until it is settled, and returns it. Fails if that takes over `wait_timeout`.
    pub async fn wait_for_settlement(
        &self,
        draw: DrawId,
        wait_timeout: Duration,
    ) -> Result<Verified<Draw>, ClientError> {
        let poll_draw = async {
            loop {
                let record = self.get_draw(draw).await?;
                match record.value.status {
                    DrawStatus::Settled { .. } => return Ok(record),
                    DrawStatus::Cancelled => return Err(ClientError::DrawNotClosed(draw)),
                    _ => tokio::time::sleep(SETTLEMENT_POLL_INTERVAL).await,
                }
            }
        };
        let result = tokio::time::timeout(wait_timeout, poll_draw).await;
        result.map_err(|_| ClientError::DrawNotSettled { draw, wait_timeout })?
    }

    /// Returns the beacon of `height`.
    pub async fn get_beacon(&self, height: Height) -> Result<VerifiedBeacon, ClientError> {
        self.endpoints
            .read_with_failover(|node| async move {
                self.accept_beacon(node, height, &node.get_beacon(height).await?).await
            })
            .await
    }

    /// Returns the outcome of the included transaction `id`, with the height of its block.
    ///
    /// `expiry` only tells nodes where to search. An ID does not reveal its expiry, so only
    /// [`Self::send_transactions`], which has the body, can prove that a transaction expired.
    pub async fn get_receipt(
        &self,
        id: TransactionId,
        expiry: Option<Height>,
    ) -> Result<Verified<Outcome>, ClientError> {
        self.endpoints
            .read_with_failover(|node| async move {
                let response = fetch_receipt(node, ReceiptQuery { id, expiry }).await?;
                let proof = (response.results.first())
                    .and_then(|result| result.receipt_proof.as_ref())
                    .ok_or(NodeError::NoReceipt(id))?;
                let state = response.state.as_ref().ok_or(MissingField("state"))?;
                let state = self.accept_state(node, state).await?;
                let (height, value) = self.verifier.verify_receipt(&state, &id, proof)?;
                Ok(Verified { height, value })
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

    /// Returns at most `limit` validators, groups or DKGs from the ID `cursor`, as one node
    /// describes them. They are not verified.
    pub async fn get_unverified_page<V: MembershipView>(
        &self,
        cursor: u32,
        limit: usize,
    ) -> Result<ViewPage<V>, ClientError> {
        (self.endpoints)
            .read_with_failover(|node| node.get_view_page(cursor, limit, self.get_read_options()))
            .await
    }

    async fn get_record<R: RemoteRecord>(&self, index: u32) -> Result<Verified<R>, ClientError> {
        let ProvenRecord { state, record } = self.get_leaf::<R>(index).await?;
        let (height, mut records) = (state.certificate.statement.height, record.leaf);
        Ok(Verified { height, value: records.swap_remove(index as usize % R::RECORDS_PER_LEAF) })
    }

    /// Returns a verified leaf, whose records include the one at `index`.
    pub(crate) async fn get_leaf<R: RemoteRecord>(
        &self,
        index: u32,
    ) -> Result<ProvenRecord<R>, ClientError> {
        let Verified { height, value } =
            self.endpoints.read_with_failover(|node| self.look_up_leaf(node, index)).await?;
        value.ok_or(ClientError::NotFound { kind: R::KIND, index, height })
    }

    async fn look_up_leaf<R: RemoteRecord>(
        &self,
        node: &NodeClient,
        index: u32,
    ) -> Result<LeafLookup<R>, NodeError> {
        match self.fetch_leaf(node, index).await {
            Err(error) if error.get_code() == Some(ErrorCode::NotFound) => {}
            result => return result,
        }
        let state = self.fetch_state(node).await?;
        if index >= R::get_count(state.get_ledger()) {
            return Ok(Verified { height: state.get_height(), value: None });
        }
        // A block may have created the record between the two requests. The next request has that
        // block as its `min_height`, so a second denial is false.
        self.fetch_leaf(node, index).await.map_err(|error| match error.get_code() {
            Some(ErrorCode::NotFound) => MissingField("proof of a record that exists").into(),
            _ => error,
        })
    }

    async fn fetch_leaf<R: RemoteRecord>(
        &self,
        node: &NodeClient,
        index: u32,
    ) -> Result<LeafLookup<R>, NodeError> {
        let options = self.get_read_options();
        let proof =
            node.get_record::<R>(index, options).await?.proof.ok_or(MissingField("proof"))?;
        let state = self.accept_current_state(node, &proof.state, options).await?;
        self.verifier.verify_record(&state, index, &proof.record)?;
        Ok(Verified { height: state.get_height(), value: Some(proof) })
    }

    async fn fetch_state(&self, node: &NodeClient) -> Result<VerifiedState, NodeError> {
        let options = self.get_read_options();
        self.accept_current_state(node, &node.get_state(options).await?.state, options).await
    }
}

/// After each block, even an old receipt is `pending` until that block's state certificate arrives.
/// Only that status justifies a wait, so the read of an unknown transaction fails at once.
async fn fetch_receipt(
    node: &NodeClient,
    query: ReceiptQuery,
) -> Result<ReceiptsResponse, NodeError> {
    let request = ReceiptsRequest { queries: vec![query], wait_ms: 0 };
    let response = node.get_receipts(&request).await?;
    if response.results.first().is_some_and(|result| result.status == TransactionStatus::Pending) {
        return node
            .get_receipts(&ReceiptsRequest { wait_ms: CERTIFICATE_WAIT_MS, ..request })
            .await;
    }
    Ok(response)
}

pub(crate) fn check_entry_count(expected: usize, actual: usize) -> Result<(), VerificationError> {
    if actual != expected {
        return Err(VerificationError::EntryCountMismatch { expected, actual });
    }
    Ok(())
}
