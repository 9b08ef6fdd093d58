//! The files that a validator keeps for its groups.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::dkg::{Dealing, DecryptionKey, DkgParameters};
use dervanta_membership::participant::{GroupStore, MemoryStore, Participant};
use dervanta_types::{ChainId, GroupId};

use crate::fixture::*;

/// The validator is not registered yet in the old state, so it is a member of no group there.
#[test]
fn keeps_the_dealings_of_groups_that_start_after_its_state() {
    let membership = TestChain::new(4, create_parameters()).membership;
    let next_group_id = GroupId(membership.get_active_groups().len() as u32);
    let parameters = DkgParameters { context: Hash::ZERO, member_count: 1, threshold: 1 };
    let member_key = DecryptionKey::from_seed(&[1; 32]).get_encryption_key();
    let dealing = Arc::new(Dealing::create(&parameters, 0, &[member_key], &[2; 32]).unwrap());
    let store = MemoryStore::default();
    for group_id in [GroupId(0), next_group_id] {
        store.write_dealing(group_id, &dealing);
    }
    Participant::new(ChainId([0; 32]), Arc::new(create_identity(9)), store.clone(), membership);
    assert_eq!(store.list_group_ids(), [next_group_id]);
}
