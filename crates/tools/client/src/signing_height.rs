//! The height at which a transaction claims to be signed, which orders listings and recoveries.
//!
//! The author of a transaction chooses that height. A party that signs a future one cannot revoke
//! its signature before the chain has passed it.

use dervanta_types::*;

use crate::client::Client;
use crate::error::{ClientError, SigningHeightError};
use crate::signer::is_listing;

/// Returns all operations of `body`, with their signers and references.
pub fn iter_steps(body: &TransactionBody) -> impl Iterator<Item = GroupOperation> {
    let operation = body.operation.clone();
    let first_step = GroupOperation { signer_index: 0, operation, reference_mask: 0 };
    std::iter::once(first_step).chain(body.get_group_operations().iter().cloned())
}

/// Returns the height at which the listings of `body` claim to be signed. Only a cancellation in a
/// later block revokes them.
pub fn get_listing_height(body: &TransactionBody) -> Option<Height> {
    body.iter_operations().any(is_listing).then(|| get_signing_height(body.get_listing_sequence()))
}

/// Returns whether the ledger orders `operation` among the recoveries of an account.
fn is_recovery_step(operation: &Operation) -> bool {
    matches!(operation, Operation::RecoverAccount { .. } | Operation::SetRecoveryKey { .. })
}

/// Returns the height at which the recoveries and changes of a recovery key in `body` claim to be
/// signed, if it states one. Only another in a later block revokes them.
pub fn get_recovery_height(body: &TransactionBody) -> Option<Height> {
    let has_recovery = body.iter_operations().any(is_recovery_step);
    body.get_explicit_sequence().filter(|_| has_recovery).map(get_signing_height)
}

/// Fails if `signer` authorizes a listing, a recovery or a change of a recovery key in `body`, and
/// one in a block above `final_height` might not revoke that.
pub fn check_signing_height(
    body: &TransactionBody,
    signer: Cosigner,
    final_height: Height,
) -> Result<(), SigningHeightError> {
    let is_requester = |step: &GroupOperation| body.get_signer(step.signer_index) == Some(signer);
    // Under protocol version 2, an item that leaves its owner and returns loses its cancellations.
    let mut transferred_items = Vec::new();
    for step in iter_steps(body).filter(is_requester) {
        match step.operation {
            // Bit 0 marks an item that the transaction creates.
            _ if step.reference_mask & 1 != 0 => {}
            Operation::TransferItem { item, .. } => transferred_items.push(item),
            Operation::ListItem { item, .. } if transferred_items.contains(&item) => {
                return Err(SigningHeightError::ListingAfterTransfer(item));
            }
            _ => {}
        }
    }
    if iter_steps(body).any(|step| is_listing(&step.operation) && is_requester(&step))
        && let Some(height) = get_listing_height(body).filter(|&height| height > final_height)
    {
        return Err(SigningHeightError::FutureListing { height, final_height });
    }
    // The account that requests a recovery only pays for it.
    let is_authorizer = iter_steps(body).any(|step| match signer {
        Cosigner::Key(_) => is_recovery_step(&step.operation),
        Cosigner::Account(_) => {
            matches!(step.operation, Operation::SetRecoveryKey { .. }) && is_requester(&step)
        }
    });
    if is_authorizer {
        let height = get_recovery_height(body).ok_or(SigningHeightError::UnorderedRecovery)?;
        if height > final_height {
            return Err(SigningHeightError::FutureRecovery { height, final_height });
        }
    }
    Ok(())
}

impl Client {
    /// Performs [`check_signing_height`] with a verified height. Call it before `signer` signs
    /// another party's `body`.
    pub async fn check_signing_height(
        &self,
        body: &TransactionBody,
        signer: Cosigner,
    ) -> Result<(), ClientError> {
        let check_body = || check_signing_height(body, signer, self.get_highest_height());
        if check_body().is_err() {
            self.get_state().await?;
        }
        if check_body().is_err() {
            self.wait_for_current_state().await?;
        }
        Ok(check_body()?)
    }
}
