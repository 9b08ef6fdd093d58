//! The votes and the groups that a chain inherits from protocol version 1.

use dervanta_crypto::bls::VoteScheme;
use dervanta_types::Height;

use crate::GroupEntry;
use crate::state::State;

impl State {
    pub fn get_vote_scheme(&self, height: Height) -> VoteScheme {
        VoteScheme::from_parent_version(if height <= self.version_2_height { 1 } else { 2 })
    }

    /// Returns whether version 1 activated the group of `entry`. Its sample could be steered.
    pub fn is_from_version_1(&self, entry: &GroupEntry) -> bool {
        entry.status.activation_height < self.version_2_height
    }

    pub fn count_version_1_groups(&self) -> usize {
        self.groups.active.iter().filter(|entry| self.is_from_version_1(entry)).count()
    }
}
