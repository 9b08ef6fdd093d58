//! Proves an anchor of protocol version 1, which no history entry names.
//!
//! The proof is a group's signature on the state after the anchor, with the key path to that group.
//! A peer of an earlier release bans the sender of an unknown message, so the proof is sent as a
//! [`Certification`]. Its summary is unused, since a state of version 1 has none.

use dervanta_crypto::Hash;
use dervanta_types::*;

use crate::local_chain::LocalChain;

/// Returns the proof of `anchor`, unless its child lacks a state signature or the signer has no key
/// path from `trusted_height`.
pub(crate) fn certify_anchor(
    chain: &impl LocalChain,
    anchor: &Header,
    child: &Header,
    trusted_height: Height,
) -> Option<Certification> {
    let (state, parent_height) = (chain.read_state(), anchor.height.get_previous()?);
    let (active_keys, log) = (state.membership.get_group_keys(), state.membership.get_key_log());
    if trusted_height.min(parent_height) < log.get_pruned_height()
        || trusted_height > state.tip.height
    {
        return None;
    }
    let keys = log.list_signer_keys(&active_keys, parent_height);
    let randomness = compute_randomness(&state.chain_id, Some(&anchor.beacon));
    let certificate = StateCertificate {
        statement: StateStatement {
            height: anchor.height,
            block_id: child.parent_id,
            timestamp_ms: anchor.timestamp_ms,
            state_root: child.parent_state_root,
        },
        group_id: keys[select_group_index(&randomness, keys.len())].group_id,
        signature: child.parent_state_signature?,
    };
    let key_path = log.find_path(&active_keys, trusted_height, certificate.group_id)?;
    let state = CertifiedState { certificate, summary: create_unused_summary() };
    Some(Certification { key_path, state })
}

/// Returns the ID of the final block whose state a group at the end of the key path has signed. The
/// caller has verified that path.
pub(crate) fn verify_certified_block(
    chain_id: &ChainId,
    Certification { key_path, state }: &Certification,
) -> Option<BlockId> {
    let certificate = &state.certificate;
    let signer = key_path.group_keys.iter().find(|key| key.group_id == certificate.group_id)?;
    certificate.verify_signature(chain_id, signer).ok()?;
    Some(certificate.statement.block_id)
}

fn create_unused_summary() -> StateSummary {
    let root = History::default().get_root();
    let ledger = LedgerSummary {
        height: Height(0),
        account_count: 0,
        item_count: 0,
        draw_count: 0,
        accounts: root,
        items: root,
        draws: root,
        collections: root,
        replay_set_hash: Hash::ZERO,
        bonds: BondTotals::default(),
        burned: Amount(0),
        state_bytes: 0,
        congestion: 0,
        prices: Prices::default(),
    };
    StateSummary { ledger, history: root, group_keys: root, membership_hash: Hash::ZERO }
}
