//! The newest state certificates that a client or a peer can verify.
//!
//! A new group can certify a state before the key log covers its key, and during a pause no block
//! extends that log. Such a certificate counts only once an older group's certificate proves the key.

use dervanta_membership::Membership;
use dervanta_types::encoding::Versioned;
use dervanta_types::{CertifiedState, GroupId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct CertifiedStates {
    /// The newest state whose signer the key log covers.
    pub logged: Option<CertifiedState>,
    /// The newest state whose signer the key log or `logged` proves.
    pub newest: Option<CertifiedState>,
}

impl Versioned for CertifiedStates {
    const FORMAT_VERSION: u8 = 1;
}

impl CertifiedStates {
    /// Keeps `state` if it is newer and has a key path. `membership` is not older than `state`.
    pub fn insert_state(&mut self, state: CertifiedState, membership: &Membership) {
        let is_newer = |other: Option<CertifiedState>| {
            other.is_none_or(|other| other.get_height() < state.get_height())
        };
        let group_id = state.certificate.group_id;
        let is_logged = !membership.get_key_log().is_key_pending(group_id);
        if is_logged && is_newer(self.logged) {
            self.logged = Some(state);
        }
        if is_newer(self.newest) && (is_logged || self.proves_key(group_id, membership)) {
            self.newest = Some(state);
        }
    }

    /// Inserts those states of `other` that are not newer than `membership`.
    pub fn merge_states(&mut self, other: &Self, membership: &Membership) {
        (other.iter_states().filter(|state| state.get_height() <= membership.get_height()))
            .for_each(|state| self.insert_state(state, membership));
    }

    /// Returns the states, ascending by height.
    pub fn iter_states(&self) -> impl Iterator<Item = CertifiedState> + use<> {
        self.logged.into_iter().chain(self.newest)
    }

    /// Returns whether the group keys of `logged` include `group_id`.
    pub fn proves_key(&self, group_id: GroupId, membership: &Membership) -> bool {
        self.logged.is_some_and(|state| {
            let active_keys = membership.get_group_keys();
            let keys = membership.get_key_log().list_signer_keys(&active_keys, state.get_height());
            keys.iter().any(|key| key.group_id == group_id)
        })
    }
}
