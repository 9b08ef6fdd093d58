//! Peers that have forwarded an invalid signature while they claimed a later height.
//!
//! Only a key change up to that height can explain it, so the verdict waits for the local tip.

use std::collections::BTreeMap;

use dervanta_overlay::{BanCause, is_guest};
use dervanta_types::{Entry, Height, TransactionId, ValidatorId};

use crate::environment::Environment;

/// A peer that claims to be further ahead may never get a verdict.
const MAX_LEAD_HEIGHT_COUNT: u64 = 2;

struct Suspect {
    /// The lowest `check_height` with which the peer has forwarded an invalid signature. A distant
    /// one counts only if there is no other.
    check_height: Height,
    /// That entry, unless `check_height` was distant.
    entry: Option<(TransactionId, Entry)>,
}

#[derive(Default)]
pub(super) struct Suspects {
    peers: BTreeMap<ValidatorId, Suspect>,
}

fn is_distant(env: &Environment, check_height: Height) -> bool {
    check_height.0.saturating_sub(env.tip.height.0) > MAX_LEAD_HEIGHT_COUNT
}

impl Suspects {
    /// Returns whether the entries that `peer` forwards with `check_height` are worth checking.
    pub fn accepts_entries(
        &self,
        env: &Environment,
        peer: ValidatorId,
        check_height: Height,
    ) -> bool {
        !is_distant(env, check_height) || !self.peers.contains_key(&peer)
    }

    /// Records that `peer` has forwarded an `entry` whose signature is invalid under the local keys,
    /// none of which has changed.
    pub fn record_forgery(
        &mut self,
        env: &Environment,
        (peer, check_height): (ValidatorId, Height),
        (id, entry): (TransactionId, Entry),
    ) {
        if is_guest(peer) {
            return;
        }
        // A validator's identity key never changes.
        let check_height =
            if matches!(entry, Entry::Validator(_)) { Height(0) } else { check_height };
        let entry = (!is_distant(env, check_height)).then_some((id, entry));
        // Only a record with an entry can lead to a ban, so it replaces any record without one.
        let is_preferred = |held: &Suspect| {
            (entry.is_none(), check_height) < (held.entry.is_none(), held.check_height)
        };
        if self.peers.get(&peer).is_none_or(is_preferred) {
            self.peers.insert(peer, Suspect { check_height, entry });
        }
    }

    /// Bans each suspect whose height the tip has reached without a key change of its entry's signers.
    pub fn ban_forgers(&mut self, env: &mut Environment) {
        let tip_height = env.tip.height;
        for (peer, suspect) in self.peers.extract_if(.., |_, held| held.check_height <= tip_height)
        {
            if let Some((id, entry)) = suspect.entry
                && !env.tip.keys.has_stale_signer(&entry, Height(0))
            {
                env.ban_peer(peer, BanCause::ForgedTransaction(id));
            }
        }
    }
}
