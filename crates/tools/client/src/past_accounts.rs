//! Proofs of accounts at a past height.
//!
//! The history proves the next block, whose header holds the state root. No old group key is trusted.

use dervanta_crypto::Hash;
use dervanta_types::api::MAX_REQUEST_ENTRY_COUNT;
use dervanta_types::*;

use crate::VerificationError::{DisconnectedHeader, MissingField, PastStateMismatch};
use crate::read::check_entry_count;
use crate::verifier::verify_record;
use crate::{Client, ClientError, NodeClient, NodeError};

impl Client {
    /// Returns each of `accounts` as it was after the final `height`. It needs a node with an index.
    pub async fn get_past_accounts(
        &self,
        height: Height,
        accounts: &[AccountId],
    ) -> Result<Vec<Account>, ClientError> {
        let state_root = self.get_state_root(height).await?;
        // One node serves all requests, since it rebuilds the table of the height for the first.
        let request_count = accounts.len().div_ceil(MAX_REQUEST_ENTRY_COUNT) as u32;
        let transfer_time = self.config.request_timeout.saturating_mul(request_count);
        let timeout = self.config.read_timeout.saturating_add(transfer_time);
        (self.endpoints)
            .read_from_index_within(timeout, |node| {
                fetch_accounts(node, height, state_root, accounts)
            })
            .await
    }

    async fn get_state_root(&self, height: Height) -> Result<Hash, ClientError> {
        if self.get_highest_height() <= height {
            let statement = *self.get_state().await?.value.get_statement();
            if statement.height == height {
                return Ok(statement.state_root);
            } else if statement.height < height {
                return Err(ClientError::NotFound {
                    kind: "block",
                    index: height.0,
                    height: statement.height,
                });
            }
        }
        let next_height = height.get_next();
        let HistoryBlock::Recorded(block) = self.get_history_entry(next_height).await?.value.block
        else {
            return Err(ClientError::UnsupportedVersion(1));
        };
        (self.endpoints)
            .read_with_failover(|node| async move {
                let header =
                    node.get_block(next_height).await?.header.ok_or(MissingField("header"))?;
                if header.compute_id() != block.block_id {
                    return Err(DisconnectedHeader(next_height).into());
                }
                Ok(header.parent_state_root)
            })
            .await
    }
}

async fn fetch_accounts(
    node: &NodeClient,
    height: Height,
    state_root: Hash,
    ids: &[AccountId],
) -> Result<Vec<Account>, NodeError> {
    let mut accounts = Vec::with_capacity(ids.len());
    for ids in ids.chunks(MAX_REQUEST_ENTRY_COUNT) {
        let request = BalancesRequest { height, accounts: ids.into() };
        let BalancesResponse { summary, proofs, .. } = node.get_balances(&request).await?;
        if summary.compute_root() != state_root {
            return Err(PastStateMismatch(height).into());
        }
        check_entry_count(ids.len(), proofs.len())?;
        for (id, proof) in ids.iter().zip(&proofs) {
            accounts.push(verify_record(&summary, id.0.into(), proof)?);
        }
    }
    Ok(accounts)
}
