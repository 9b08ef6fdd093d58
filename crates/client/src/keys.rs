//! Follows the changes of group keys when a certificate or a beacon needs them.

use dervanta_types::api::BeaconResponse;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::{Client, ClientError, NodeClient, NodeError, VerificationError, VerifiedBeacon};

/// Maximum number of pages that one attempt requests in order to reach older keys.
const MAX_OLD_PAGE_COUNT: usize = 256;
/// Maximum number of keys in the changes of those pages, which are unverified until the last.
const MAX_OLD_KEY_COUNT: usize = 1 << 18;

impl Client {
    /// Follows the keys to the current state, and returns them as a root of trust.
    pub async fn export_checkpoint(&self) -> Result<Checkpoint, ClientError> {
        self.get_state().await?;
        Ok(self.verifier.get_checkpoint())
    }

    /// Verifies a `beacon` from any source. It contacts nodes only for keys that it lacks.
    pub async fn verify_beacon(
        &self,
        beacon: &BeaconResponse,
    ) -> Result<VerifiedBeacon, ClientError> {
        (self.endpoints)
            .read_with_failover(|node| self.accept_beacon(node, beacon.height, beacon))
            .await
    }

    pub(crate) async fn accept_beacon(
        &self,
        node: &NodeClient,
        height: Height,
        beacon: &BeaconResponse,
    ) -> Result<VerifiedBeacon, NodeError> {
        self.verify_with_keys(node, height, || self.verifier.verify_beacon(height, beacon)).await
    }

    /// Calls `verify`, which checks a signature of `height`. If that fails with keys that may be
    /// out of date, it obtains the missing ones from `node` and calls it again.
    pub(crate) async fn verify_with_keys<T>(
        &self,
        node: &NodeClient,
        height: Height,
        verify: impl Fn() -> Result<T, VerificationError>,
    ) -> Result<T, NodeError> {
        use TrustError::{Expired, GroupKeysMismatch, UnknownKeys, UntrustedGroup};
        use VerificationError::{Trust, WrongGroup};
        self.verifier.check_trust_age(get_unix_time_ms())?;
        let is_above_trusted_height = height > self.verifier.get_trusted_height();
        let value = match verify() {
            Err(Trust(UnknownKeys(key_height))) => {
                self.fetch_old_keys(node, key_height).await?;
                verify()
            }
            Err(
                Trust(GroupKeysMismatch(_) | UntrustedGroup { .. } | Expired(_))
                | WrongGroup { .. },
            ) if is_above_trusted_height => {
                self.fetch_new_keys(node, height).await?;
                verify()
            }
            result => result,
        }?;
        // The genesis keys have no age until they have verified a state.
        self.verifier.check_trust_age(get_unix_time_ms())?;
        Ok(value)
    }

    /// Applies updates until the trusted height reaches `height` or `node` has no more. Each page
    /// must raise the trusted height, so a node cannot prolong the loop.
    async fn fetch_new_keys(&self, node: &NodeClient, height: Height) -> Result<(), NodeError> {
        loop {
            let trusted_height = self.verifier.get_trusted_height();
            let page = node.get_key_updates(trusted_height).await?;
            if page.pruned_height > trusted_height {
                return Err(VerificationError::from(TrustError::Expired(trusted_height)).into());
            }
            for update in &page.updates {
                self.verifier.apply_key_update(update, get_unix_time_ms())?;
            }
            let new_height = self.verifier.get_trusted_height();
            if page.next_after.is_none() || new_height >= height || new_height == trusted_height {
                return Ok(());
            }
        }
    }

    /// Extends the known changes back to `height`, as far as `node` retains them.
    async fn fetch_old_keys(&self, node: &NodeClient, height: Height) -> Result<(), NodeError> {
        let oldest_height = self.verifier.get_oldest_key_height();
        let (mut after, mut changes, mut key_count) = (height, Vec::new(), 0);
        for _ in 0..MAX_OLD_PAGE_COUNT {
            let page = node.get_key_updates(after).await?;
            key_count += page.updates.iter().map(KeyUpdate::count_keys).sum::<usize>();
            changes.extend(page.updates.into_iter().flat_map(|update| update.changes));
            match page.next_after {
                Some(next) if next < oldest_height && key_count < MAX_OLD_KEY_COUNT => after = next,
                _ => break,
            }
        }
        Ok(self.verifier.prepend_key_changes(&changes)?)
    }
}
