//! Checks one block against the state before it.

use dervanta_chain::verify_block_entries;
use dervanta_context::ValidatorSetCache;
use dervanta_state::{Rules, State};
use dervanta_types::{Certificate, FinalBlock, Height, compute_beacon_message};
use rayon::prelude::*;

use crate::error::{HistoryError, Result, check_condition};

/// Returns whether only a descendant or a trust anchor can prove the tip of `state`.
pub(crate) fn has_placeholder_certificate(state: &State) -> bool {
    (state.tip.header.as_ref().zip(state.tip.certificate.as_ref())).is_some_and(
        |(header, certificate)| *certificate == Certificate::create_placeholder(header),
    )
}

/// Checks the header and every signature of the block after `state`.
pub(crate) fn verify_block(
    state: &State,
    FinalBlock { block, certificate }: &FinalBlock,
    validator_sets: &mut ValidatorSetCache,
) -> Result<()> {
    let (header, tip, chain_id) = (&block.header, &state.tip, &state.chain_id);
    let height = tip.height.get_next();
    Rules::default().check_next_block(state)?;
    let parent_validators = validator_sets.load_set(&state.membership, tip.height);
    let validators = validator_sets.load_set(&state.membership, height);
    let is_parent_unproven = has_placeholder_certificate(state);
    let verify_parent_certificate = || match &header.parent_certificate {
        None => tip.height == Height(0),
        certificate if *certificate == tip.certificate => !is_parent_unproven,
        Some(certificate) => {
            certificate.vote.commits_block(tip.height, tip.block_id)
                && parent_validators.verify_certificate(chain_id, certificate)
        }
    };
    if is_parent_unproven {
        let cause = "neither its record nor its child has a valid commit certificate of it";
        check_condition(verify_parent_certificate(), tip.height, cause)?;
    }
    state.check_header(header).map_err(|error| HistoryError::reject_height(height, error))?;

    let group_key = tip.group.get_key();
    let checks: [(&str, &(dyn Fn() -> bool + Sync)); 5] = [
        ("its commit certificate is invalid", &|| {
            *certificate == Certificate::create_placeholder(header)
                || (certificate.vote.commits_block(height, header.compute_id())
                    && validators.verify_certificate(chain_id, certificate))
        }),
        ("its parent_certificate is invalid", &|| {
            is_parent_unproven || verify_parent_certificate()
        }),
        ("its beacon is invalid", &|| {
            let message = compute_beacon_message(chain_id, height, tip.beacon.as_ref());
            group_key.verify_signature(&message, &header.beacon)
        }),
        ("its parent_state_signature is invalid", &|| {
            let message = state.get_statement().compute_message(chain_id);
            header
                .parent_state_signature
                .is_none_or(|signature| group_key.verify_signature(&message, &signature))
        }),
        ("a transaction is malformed or has an invalid signature", &|| {
            verify_block_entries(state, block)
        }),
    ];
    match checks.par_iter().find_first(|(_, is_valid)| !is_valid()) {
        Some((cause, _)) => Err(HistoryError::reject_height(height, cause)),
        None => Ok(()),
    }
}
