//! The group keys whose bonds are certainly locked.

use std::collections::BTreeMap;

use dervanta_types::*;

#[derive(Debug, Clone, Copy)]
struct TrustedKey {
    key: GroupKey,
    /// The newest block at which the group is known to have been active.
    height: Height,
    /// Timestamp of that block, from which the key ages.
    timestamp_ms: u64,
    /// A height from which the group is known to certify nothing.
    retirement_height: Option<Height>,
}

/// The newest verified checkpoint, and the keys that have been proven on the way to it.
///
/// Each key ages from the block that proved it, so no answer can extend the life of its own signer.
#[derive(Debug)]
pub(crate) struct TrustedKeys {
    checkpoint: Checkpoint,
    keys: BTreeMap<GroupId, TrustedKey>,
    max_age_ms: u64,
}

impl TrustedKeys {
    pub fn from_genesis(genesis: &GenesisHeader) -> Self {
        let mut trusted_keys = Self::from_checkpoint(genesis, Checkpoint::from_genesis(genesis));
        trusted_keys.insert_keys(&genesis.group_keys, Height(0), genesis.timestamp_ms);
        trusted_keys
    }

    pub fn from_checkpoint(genesis: &GenesisHeader, checkpoint: Checkpoint) -> Self {
        Self { checkpoint, keys: BTreeMap::new(), max_age_ms: genesis.get_max_key_age_ms() }
    }

    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// Fails if the keys of `checkpoint` have expired at `now_ms`.
    pub fn check_age(&self, checkpoint: &Checkpoint, now_ms: u64) -> Result<(), TrustError> {
        let is_expired = checkpoint.timestamp_ms < self.get_min_timestamp_ms(now_ms);
        if is_expired { Err(TrustError::Expired(checkpoint.height)) } else { Ok(()) }
    }

    /// Returns the key that must verify `certificate`.
    pub fn find_signer(
        &self,
        certificate: &StateCertificate,
        now_ms: u64,
    ) -> Result<GroupKey, TrustError> {
        self.check_age(&self.checkpoint, now_ms)?;
        let (group_id, height) = (certificate.group_id, certificate.statement.height);
        (self.keys.get(&group_id))
            .filter(|entry| entry.timestamp_ms >= self.get_min_timestamp_ms(now_ms))
            .filter(|entry| entry.retirement_height.is_none_or(|limit| height < limit))
            .map(|entry| entry.key)
            .ok_or(TrustError::UntrustedGroup { group_id, height })
    }

    /// Adopts the verified `checkpoint` if it is newer.
    pub fn advance_checkpoint(&mut self, checkpoint: Checkpoint) {
        if checkpoint.height > self.checkpoint.height {
            self.checkpoint = checkpoint;
        }
    }

    /// Adds the keys of `path`, which has passed [`KeyPath::verify_keys`] from `start`.
    pub fn insert_path(&mut self, chain_id: &ChainId, start: &Checkpoint, path: &KeyPath) {
        // A step of protocol version 1 has no checkpoint, and lists only some of the active keys.
        let end =
            if path.steps.is_empty() { Some(*start) } else { path.get_end_checkpoint(chain_id) };
        let last_statement = path.steps.last().map(|step| step.certificate.statement);
        let (height, timestamp_ms) = (end.map(|end| (end.height, end.timestamp_ms)))
            .or(last_statement.map(|last| (last.height, last.timestamp_ms)))
            .expect("a path without steps ends at its start");
        self.insert_keys(&path.group_keys, height, timestamp_ms);

        if let Some(end) = end {
            self.advance_checkpoint(end);
            for entry in self.keys.values_mut().filter(|entry| entry.height < height) {
                entry.retirement_height =
                    Some(height.min(entry.retirement_height.unwrap_or(height)));
            }
        }
        let min_timestamp_ms = self.get_min_timestamp_ms(0);
        self.keys.retain(|_, entry| entry.timestamp_ms >= min_timestamp_ms);
    }

    fn insert_keys(&mut self, keys: &[GroupKey], height: Height, timestamp_ms: u64) {
        for &key in keys {
            let new_entry = TrustedKey { key, height, timestamp_ms, retirement_height: None };
            let entry = self.keys.entry(key.group_id).or_insert(new_entry);
            if entry.height < height {
                (entry.height, entry.timestamp_ms) = (height, timestamp_ms);
            }
        }
    }

    /// A verified timestamp bounds the time from below, even if the local clock is set back.
    fn get_min_timestamp_ms(&self, now_ms: u64) -> u64 {
        now_ms.max(self.checkpoint.timestamp_ms).saturating_sub(self.max_age_ms)
    }
}
