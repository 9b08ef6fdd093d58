//! The local validator's key material for each of its groups.
//!
//! The key-setup thread completes it while the group awaits activation, and consensus reads it.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use dervanta_crypto::bls::VerifyingKey;
use dervanta_crypto::threshold::PublicPolynomial;
use dervanta_crypto::{BlsPublicKey, BlsSignature, Hash, bls};
use dervanta_membership::{Group, Identity, Membership};
use dervanta_types::{GroupId, ValidatorId};
use parking_lot::Mutex;

/// What a member needs to sign for its group, and to find invalid shares as a collector.
pub struct MemberKeys {
    identity: Arc<Identity>,
    group: Arc<Group>,
    member_index: u16,
    secret_share: OnceLock<bls::SecretKey>,
    /// Set once the member's report is final, or it has checked the share against the polynomial.
    is_share_valid: AtomicBool,
    polynomial: OnceLock<Vec<BlsPublicKey>>,
    /// Set once the member is a primary collector of the group.
    are_share_keys_requested: AtomicBool,
    share_keys: OnceLock<Vec<VerifyingKey>>,
}

impl MemberKeys {
    /// Signs only with a share that is known to be valid, because collectors ban the sender of an
    /// invalid one.
    pub fn sign_share(&self, message: &Hash) -> Option<BlsSignature> {
        self.is_share_valid.load(Ordering::Relaxed).then(|| self.load_share().sign(&message.0))
    }

    /// Returns the group.
    pub fn get_group(&self) -> &Group {
        &self.group
    }

    /// Returns the keys that verify the members' shares, or `None` until the polynomial is known.
    /// It derives them outside the cell, so that consensus never waits for the low-priority thread.
    pub fn load_share_keys(&self) -> Option<&[VerifyingKey]> {
        if self.share_keys.get().is_none() {
            let polynomial = PublicPolynomial::decode_trusted(self.polynomial.get()?)
                .expect("the polynomial is a sum of decoded dealings");
            self.set_share_keys(polynomial.list_share_keys(self.group.members.len()));
        }
        self.share_keys.get().map(Vec::as_slice)
    }

    /// Asks the key-setup thread to load the share keys before a height needs them.
    pub fn request_share_keys(&self) {
        self.are_share_keys_requested.store(true, Ordering::Relaxed);
    }

    /// Restores a result of [`Self::load_share_keys`].
    pub fn set_share_keys(&self, share_keys: Vec<VerifyingKey>) {
        _ = self.share_keys.set(share_keys);
    }

    /// Decrypts the share, and stores the group's `polynomial`.
    pub fn set_polynomial(&self, polynomial: Vec<BlsPublicKey>, is_share_valid: bool) {
        self.load_share();
        _ = self.polynomial.set(polynomial);
        self.is_share_valid.store(is_share_valid, Ordering::Relaxed);
    }

    /// Decrypts outside the cell, so that consensus never waits for the low-priority thread.
    fn load_share(&self) -> &bls::SecretKey {
        self.secret_share.get().unwrap_or_else(|| {
            let share = self.group.recover_share(self.member_index, &self.identity);
            self.secret_share.get_or_init(|| share)
        })
    }
}

/// The [`MemberKeys`] of each group of one validator.
pub struct MemberKeyCache {
    identity: Arc<Identity>,
    groups: Mutex<BTreeMap<GroupId, Arc<MemberKeys>>>,
}

impl MemberKeyCache {
    /// Returns an empty cache for `identity`.
    pub fn new(identity: Arc<Identity>) -> Self {
        Self { identity, groups: Mutex::default() }
    }

    /// Returns the keys of `local_id` in `group`, if it is a member. It performs no curve operation.
    pub fn load_keys(
        &self,
        membership: &Membership,
        group: &Arc<Group>,
        local_id: ValidatorId,
    ) -> Option<Arc<MemberKeys>> {
        let member_index = group.find_member_index(local_id)?;
        let entry = membership.get_group_entry(group.id);
        let keys = MemberKeys {
            identity: self.identity.clone(),
            group: group.clone(),
            member_index,
            secret_share: OnceLock::new(),
            is_share_valid: entry.is_some_and(|entry| entry.has_reported(member_index)).into(),
            polynomial: OnceLock::new(),
            are_share_keys_requested: AtomicBool::new(false),
            share_keys: OnceLock::new(),
        };
        Some(self.groups.lock().entry(group.id).or_insert_with(|| Arc::new(keys)).clone())
    }

    /// Returns the keys of the groups whose share keys are requested and not in memory.
    pub fn list_without_share_keys(&self) -> Vec<Arc<MemberKeys>> {
        self.groups
            .lock()
            .values()
            .filter(|keys| keys.are_share_keys_requested.load(Ordering::Relaxed))
            .filter(|keys| keys.share_keys.get().is_none())
            .cloned()
            .collect()
    }

    /// Returns whether the cache has the keys of `group_id`.
    pub fn contains_group(&self, group_id: GroupId) -> bool {
        self.groups.lock().contains_key(&group_id)
    }

    /// Drops the keys of the groups that are neither in `membership` nor in use by consensus.
    pub fn remove_unused_keys(&self, membership: &Membership) {
        self.groups.lock().retain(|&group_id, keys| {
            Arc::strong_count(keys) > 1
                || membership.get_group_entry(group_id).is_some()
                || membership.get_tip_group().is_some_and(|group| group.id == group_id)
        });
    }
}
