//! Verified reads with failover.

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::*;
use dervanta_types::*;
use serde::Serialize;

use crate::VerificationError::{self, MissingField};
use crate::node::RemoteRecord;
use crate::verifier::get_beacon_height;
use crate::{Client, ClientError, NodeClient, NodeError, Verified, VerifiedBeacon, VerifiedState};

/// A closed or settled draw with its recomputed winners.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedDraw {
    /// Height of the state that holds `draw`.
    pub height: Height,
    /// The certified record.
    pub draw: Draw,
    /// The complete ticket list.
    pub purchases: Vec<Purchase>,
    /// The deciding beacon.
    pub beacon: VerifiedBeacon,
    /// Winners in prize order.
    pub winners: Vec<Winner>,
}

/// The records of the leaf that holds an index, or `None` if a certified count excludes it.
type LeafLookup<R> = Verified<Option<Vec<R>>>;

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

    /// Returns the newest account with `public_key` among the newest `max_account_count` accounts.
    /// It makes one request for each leaf of 8 accounts.
    pub async fn find_account(
        &self,
        public_key: &Ed25519PublicKey,
        max_account_count: u32,
    ) -> Result<Option<AccountId>, ClientError> {
        let mut end_index = self.get_state().await?.value.get_ledger().account_count;
        let min_index = end_index.saturating_sub(max_account_count);
        while end_index > min_index {
            let first_index = (end_index - 1) - (end_index - 1) % Account::RECORDS_PER_LEAF as u32;
            let accounts = self.get_leaf::<Account>(first_index).await?.value;
            if let Some(offset) = accounts.iter().rposition(|entry| entry.public_key == *public_key)
            {
                return Ok(Some(AccountId(first_index + offset as u32)));
            }
            end_index = first_index;
        }
        Ok(None)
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
        let request = &ReceiptsRequest { queries: vec![ReceiptQuery { id, expiry }], wait_ms: 0 };
        self.endpoints
            .read_with_failover(|node| async move {
                let response = node.get_receipts(request).await?;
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

    /// Recomputes the winners of a closed or settled draw from its ticket list and its beacon.
    pub async fn verify_draw(&self, draw_id: DrawId) -> Result<VerifiedDraw, ClientError> {
        let Verified { height, value: draw } = self.get_draw(draw_id).await?;
        let beacon_height = get_beacon_height(&draw).ok_or(ClientError::DrawNotClosed(draw_id))?;
        let purchases = (self.endpoints)
            .read_with_failover(|node| self.fetch_tickets(node, draw_id, &draw))
            .await?;
        let beacon = self.get_beacon(beacon_height).await?;
        let winners = self.verifier.verify_draw(draw_id, &draw, &purchases, &beacon)?;
        Ok(VerifiedDraw { height, draw, purchases, beacon, winners })
    }

    async fn get_record<R: RemoteRecord>(&self, index: u32) -> Result<Verified<R>, ClientError> {
        let Verified { height, value: mut records } = self.get_leaf::<R>(index).await?;
        Ok(Verified { height, value: records.swap_remove(index as usize % R::RECORDS_PER_LEAF) })
    }

    /// Returns the records of a leaf, which include the one at `index`.
    async fn get_leaf<R: RemoteRecord>(&self, index: u32) -> Result<Verified<Vec<R>>, ClientError> {
        let Verified { height, value } =
            self.endpoints.read_with_failover(|node| self.look_up_leaf(node, index)).await?;
        let value = value.ok_or(ClientError::NotFound { kind: R::KIND, index, height })?;
        Ok(Verified { height, value })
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
        Ok(Verified { height: state.get_height(), value: Some(proof.record.leaf) })
    }

    async fn fetch_state(&self, node: &NodeClient) -> Result<VerifiedState, NodeError> {
        let options = self.get_read_options();
        self.accept_current_state(node, &node.get_state(options).await?.state, options).await
    }

    /// Downloads the ticket list. Pages must be full, so the certified `purchase_count` bounds both
    /// the memory and the number of requests.
    async fn fetch_tickets(
        &self,
        node: &NodeClient,
        draw_id: DrawId,
        draw: &Draw,
    ) -> Result<Vec<Purchase>, NodeError> {
        // The list of a closed draw never changes, so a node that is not synced may serve it.
        let options = ReadOptions { allow_stale: true, ..self.get_read_options() };
        let mut purchases = Vec::new();
        for cursor in (0..draw.purchase_count).step_by(MAX_PAGE_SIZE) {
            let expected = MAX_PAGE_SIZE.min((draw.purchase_count - cursor) as usize);
            let page = node.get_tickets(draw_id, cursor, expected, options).await?.purchases;
            check_entry_count(expected, page.len())?;
            purchases.extend(page);
        }
        self.verifier.verify_tickets(draw, &purchases)?;
        Ok(purchases)
    }
}

pub(crate) fn check_entry_count(expected: usize, actual: usize) -> Result<(), VerificationError> {
    if actual != expected {
        return Err(VerificationError::EntryCountMismatch { expected, actual });
    }
    Ok(())
}
