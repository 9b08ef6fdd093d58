//! Verified reads of a chain that a relaunch has replaced.
//!
//! The new genesis commits to the old chain's final roots, so these proofs need no signature and never
//! expire. They include a last block that has no state certificate.

use dervanta_crypto::ed25519::verify_signature;
use dervanta_types::api::{ApiError, ErrorCode, ReceiptQuery};
use dervanta_types::*;

use crate::draw::{get_beacon_height, recompute_winners};
use crate::read::{check_entry_count, explain_missing_receipt};
use crate::verifier::{verify_exclusion, verify_expiry, verify_finished_draw, verify_receipt};
use crate::{
    Client, ClientConfig, ClientError, DrawAnchor, DrawProof, NodeClient, NodeError,
    ProgressObserver, Verified, VerifiedBeacon, VerifiedDraw,
};

/// Access to a replaced chain through its untrusted archives.
pub struct PreviousChainClient {
    pub(crate) client: Client,
    pub(crate) chain: PreviousChain,
    /// The client of the current chain.
    pub(crate) successor: Client,
}

impl Client {
    /// Connects to `endpoints`, which are archives of the replaced chain `chain_id`. It may be `None`
    /// only after the first relaunch, because every chain but a transaction's own proves its absence.
    pub async fn connect_previous_chain(
        &self,
        endpoints: Vec<String>,
        chain_id: Option<ChainId>,
    ) -> Result<PreviousChainClient, ClientError> {
        let chains = &self.get_genesis().previous_chains;
        if chain_id.is_none() && chains.len() > 1 {
            return Err(ClientError::AmbiguousPreviousChain(chains.len()));
        }
        let chain = *(chains.iter())
            .find(|chain| chain_id.is_none_or(|chain_id| chain_id == chain.chain_id))
            .ok_or(ClientError::NoPreviousChain(self.get_chain_id()))?;
        let config = ClientConfig {
            checkpoint_directory: self.config.checkpoint_directory.clone(),
            observer: self.config.observer.clone(),
            request_timeout: self.config.request_timeout,
            read_timeout: self.config.read_timeout,
            ..ClientConfig::new(endpoints, chain.chain_id)
        };
        Ok(PreviousChainClient {
            client: Self::connect_without_keys(config).await?,
            chain,
            successor: self.clone(),
        })
    }

    /// Returns why a replaced chain may have executed `transaction`, or `None` if none has.
    pub(crate) async fn find_previous_chain_cause(
        &self,
        Transaction { body, signature, .. }: &Transaction,
    ) -> Result<Option<ApiError>, ClientError> {
        let genesis = self.get_genesis();
        // A relaunch keeps every account.
        if let Some(summary) = genesis.state.get_summary()
            && body.sender.0 >= summary.ledger.account_count
        {
            return Ok(None);
        }
        let Verified { height, value: account } = self.get_account(body.sender).await?;
        let is_signed_for = |chain_id: &ChainId| {
            let id = body.compute_id(chain_id);
            verify_signature(
                &body.select_sender_key(account.public_key),
                TRANSACTION_NAMESPACE,
                &id.0,
                signature,
            )
        };
        if is_signed_for(&self.get_chain_id()) {
            return Ok(None);
        }
        let mut chain_ids = genesis.previous_chains.iter().map(|chain| chain.chain_id);
        let message = match chain_ids.find(is_signed_for) {
            Some(chain_id) => format!(
                "the transaction belongs to the replaced chain {chain_id}, whose archives prove its outcome"
            ),
            None => format!(
                "the signature is not that of account {}'s current key, so a replaced chain may have \
                 executed the transaction; pass the ID of the chain for which it was signed",
                body.sender
            ),
        };
        Ok(Some(ApiError::new(ErrorCode::InvalidSignature, message, height)))
    }
}

impl PreviousChainClient {
    /// Returns the ID and the final roots of the replaced chain.
    pub fn get_chain(&self) -> &PreviousChain {
        &self.chain
    }

    /// Returns the receipt of the transaction `id` with the height of its block, or `None` if it is
    /// proven that the chain never included it.
    ///
    /// `expiry` must come from the transaction's body, because any other height also excludes the ID.
    pub async fn get_receipt(
        &self,
        id: TransactionId,
        expiry: Height,
    ) -> Result<Option<Verified<Receipt>>, ClientError> {
        if expiry == Height(0) {
            return Ok(None);
        }
        self.client.endpoints.read_with_failover(|node| self.fetch_receipt(node, id, expiry)).await
    }

    /// Performs [`Self::get_receipt`] for an `id` whose chain is not certain, and also returns the
    /// chain of the receipt. Every chain but a transaction's own proves its absence, so `None` needs
    /// an archive of each replaced chain among the endpoints.
    pub async fn find_receipt(
        &self,
        id: TransactionId,
        expiry: Height,
    ) -> Result<Option<(ChainId, Verified<Receipt>)>, ClientError> {
        if let Some(receipt) = self.get_receipt(id, expiry).await? {
            return Ok(Some((self.chain.chain_id, receipt)));
        }
        if let Ok(receipt) = self.successor.get_receipt_with_fee(id, Some(expiry)).await {
            return Ok(Some((self.successor.get_chain_id(), receipt)));
        }
        let mut result = Ok(None);
        let chains = self.successor.get_genesis().previous_chains.iter();
        for chain_id in chains.map(|chain| chain.chain_id).filter(|&id| id != self.chain.chain_id) {
            let read_receipt = async {
                let endpoints = self.client.config.endpoints.clone();
                let archive = self.successor.connect_previous_chain(endpoints, Some(chain_id));
                archive.await?.get_receipt(id, expiry).await
            };
            match read_receipt.await {
                Ok(Some(receipt)) => return Ok(Some((chain_id, receipt))),
                Ok(None) => {}
                Err(_) => result = Err(ClientError::AbsenceNotProven(chain_id)),
            }
        }
        result
    }

    async fn fetch_receipt(
        &self,
        node: &NodeClient,
        id: TransactionId,
        expiry: Height,
    ) -> Result<Option<Verified<Receipt>>, NodeError> {
        let (chain, query) = (&self.chain, ReceiptQuery { id, expiry: Some(expiry) });
        let response = node.get_receipt_at(query, chain.get_height()).await?;
        check_entry_count(1, response.results.len())?;
        let result = &response.results[0];
        if let Some(proof) = &result.receipt_proof {
            let (height, _) = verify_receipt(&chain.history, &id, proof)?;
            return Ok(Some(Verified { height, value: proof.receipt.leaf.clone() }));
        }
        match (&result.expiry_proof, &result.absence_proof) {
            (Some(proof), _) => verify_expiry(&chain.history, &id, expiry, proof)?,
            // An included ID leaves the unexpired IDs at its expiry.
            (None, Some(AbsenceProof { predecessor, successor }))
                if expiry > chain.get_height() =>
            {
                verify_exclusion(
                    &chain.unexpired_ids,
                    &id,
                    predecessor.as_ref(),
                    successor.as_ref(),
                )?;
            }
            (None, _) => return Err(explain_missing_receipt(query, &response)),
        }
        Ok(None)
    }

    /// Returns the record of a draw that was settled, cancelled or refunded before the relaunch.
    pub async fn get_draw(&self, draw_id: DrawId) -> Result<Draw, ClientError> {
        Ok(self.prove_draw(draw_id).await?.record.leaf.draw)
    }

    /// Verifies a draw that was settled before the relaunch, and returns a proof that the new chain ID
    /// verifies offline at any later time.
    pub async fn export_draw(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<DrawProof, ClientError> {
        let (draw, anchor) = self.verify_anchored_draw(draw_id, on_progress).await?;
        Ok(DrawProof::new(self.client.get_genesis().clone(), draw_id, draw, anchor))
    }

    /// Recomputes the winners of a draw that was settled before the relaunch.
    pub async fn verify_draw(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<VerifiedDraw, ClientError> {
        Ok(self.verify_anchored_draw(draw_id, on_progress).await?.0)
    }

    async fn verify_anchored_draw(
        &self,
        draw_id: DrawId,
        on_progress: ProgressObserver<'_>,
    ) -> Result<(VerifiedDraw, DrawAnchor), ClientError> {
        let (client, height) = (&self.client, self.chain.get_height());
        let proof = self.prove_draw(draw_id).await?;
        let draw = proof.record.leaf.draw.clone();
        let beacon_height = get_beacon_height(&draw)
            .ok_or_else(|| ClientError::DrawNotClosed(draw_id, draw.status.clone()))?;
        let (beacon, beacon_proof) = match draw.get_previous_beacon() {
            Some(previous) => (client.verifier.verify_previous_beacon(previous)?, None),
            None => client.read_history(|node| self.fetch_beacon(node, beacon_height)).await?,
        };
        let purchases = client.download_tickets(draw_id, &draw, Some(height), on_progress).await?;
        let winners = recompute_winners(draw_id, &draw, &purchases, &beacon)?;
        let anchor = DrawAnchor {
            history_root: self.chain.history,
            draw: proof,
            beacon: beacon_proof,
            certification: None,
            successor: Some(Box::new(self.successor.get_genesis().clone())),
        };
        Ok((VerifiedDraw { height, draw, purchases, beacon, winners }, anchor))
    }

    async fn prove_draw(&self, draw_id: DrawId) -> Result<FinishedDrawProof, ClientError> {
        (self.client.endpoints)
            .read_with_failover(|node| async move {
                let proof =
                    node.get_finished_draw(draw_id, Some(self.chain.get_height())).await?.proof;
                verify_finished_draw(&self.chain.history, draw_id, &proof)?;
                Ok(proof)
            })
            .await
    }

    async fn fetch_beacon(
        &self,
        node: &NodeClient,
        height: Height,
    ) -> Result<(VerifiedBeacon, Option<BeaconProof>), NodeError> {
        let (client, root) = (&self.client, self.chain.history);
        let beacon = node.get_beacon(height).await?;
        let (_, proof) = client.fetch_beacon_proof(node, height, Some(root)).await?.unzip();
        Ok((
            client.verifier.verify_beacon_under_root(&root, height, &beacon, proof.as_ref())?,
            proof,
        ))
    }
}
