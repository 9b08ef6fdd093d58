//! Proves an anchor of protocol version 1, which no history entry names.
//!
//! The proof is a group's signature on the state after the anchor or after a descendant, with the key
//! path to that group. A peer of an earlier release bans the sender of an unknown message, so the proof
//! is sent as a [`Certification`]. Its summary is unused, since a state of version 1 has none.

mod ancestor_search;

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::*;

pub(crate) use self::ancestor_search::AncestorSearch;
use crate::local_chain::LocalChain;
use crate::message::Offer;

/// Maximum number of the newest state signatures for whose signers one request searches a key path.
const MAX_RECENT_SIGNATURE_COUNT: usize = 16;

/// The server's side of the proof.
#[derive(Default)]
pub(crate) struct AnchorCertifier {
    /// Each costs the read of a whole block. No request selects their heights.
    headers: BTreeMap<Height, Arc<Header>>,
}

impl AnchorCertifier {
    /// Certifies the first signed state from an anchor of version 1 among the `offers` above
    /// `tip_height`. If no key path leads to its signer, it returns `newest_certification`, or else
    /// certifies one of the last states of version 1.
    pub fn certify_offers(
        &mut self,
        chain: &impl LocalChain,
        offers: &[Offer],
        tip_height: Height,
        trusted_height: Height,
        newest_certification: Option<Certification>,
    ) -> Option<Certification> {
        let mut offers =
            offers.iter().filter(|offer| offer.anchor.version == 1 && offer.height > tip_height);
        let state = chain.read_state();
        let end_height = state.membership.get_version_2_height().min(state.tip.height);
        let iter_heights = |offer: &Offer| (offer.anchor.height.0..end_height.0).map(Height);
        (offers.clone())
            .find_map(|offer| {
                self.certify_first_state(chain, iter_heights(offer), 1, trusted_height)
            })
            .or(newest_certification)
            .or_else(|| {
                let heights = iter_heights(offers.next_back()?).rev();
                self.certify_first_state(chain, heights, MAX_RECENT_SIGNATURE_COUNT, trusted_height)
            })
    }

    /// Tries the first `signature_count` signed states among those of `heights`.
    fn certify_first_state(
        &mut self,
        chain: &impl LocalChain,
        heights: impl Iterator<Item = Height>,
        signature_count: usize,
        trusted_height: Height,
    ) -> Option<Certification> {
        heights
            .filter_map(|height| {
                Some((
                    self.load_header(chain, height)?,
                    self.load_header(chain, height.get_next())?,
                ))
            })
            .filter(|(_, child)| child.parent_state_signature.is_some())
            .take(signature_count)
            .find_map(|(header, child)| certify_anchor(chain, &header, &child, trusted_height))
    }

    fn load_header(&mut self, chain: &impl LocalChain, height: Height) -> Option<Arc<Header>> {
        Some(match self.headers.entry(height) {
            Entry::Occupied(entry) => entry.get().clone(),
            Entry::Vacant(entry) => {
                entry.insert(chain.load_final_block(height)?.block.header).clone()
            }
        })
    }
}

/// Returns the proof of `anchor`, unless its child lacks a state signature or the signer has no key
/// path from `trusted_height`.
fn certify_anchor(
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

/// Returns the statement that a group at the end of the key path has signed. The
/// caller has verified that path.
pub(crate) fn verify_certified_block(
    chain_id: &ChainId,
    Certification { key_path, state }: &Certification,
) -> Option<StateStatement> {
    let certificate = &state.certificate;
    let signer = key_path.group_keys.iter().find(|key| key.group_id == certificate.group_id)?;
    certificate.verify_signature(chain_id, signer).ok()?;
    Some(certificate.statement)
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
    StateSummary {
        ledger,
        history: root,
        group_keys: root,
        membership_hash: Hash::ZERO,
        extension: None,
    }
}
