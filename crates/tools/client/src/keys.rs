//! Keeps the client's root of trust current, and fetches the keys that a certificate needs.

use std::sync::atomic::{AtomicUsize, Ordering};

use dervanta_types::*;

use crate::checkpoint::fetch_checkpoint;
use crate::{Client, ClientError, NodeClient, NodeError, VerificationError, VerifiedState};

/// Without exits, a correct node's steps span nearly a group lifetime each. A node whose steps span
/// less than this fraction of it is replaced, so that it cannot use up the timeout of a read.
const MIN_STEP_LENGTH_DIVISOR: u64 = 8;

/// The number of attempts of one export that ended at short steps. Sustained exits shorten every
/// node's steps, so the export accepts them once enough nodes have served them.
#[derive(Default)]
pub(crate) struct ShortPathCounter(AtomicUsize);

impl Client {
    /// Verifies the current state, and returns it as a root of trust.
    pub async fn export_checkpoint(&self) -> Result<Checkpoint, ClientError> {
        self.get_state().await?;
        Ok(self.verifier.get_checkpoint())
    }

    /// Trusts the first unexpired of: the configured checkpoint, the stored one, genesis, and the
    /// checkpoint of a trusted URL.
    pub(crate) async fn select_root(&self) -> Result<(), ClientError> {
        let Self { config, verifier, .. } = self;
        let mut result = verifier.check_trust_age();
        // A node that lags behind the stored checkpoint has no key path from it.
        let stored_checkpoint = (self.checkpoint_store.as_ref())
            .and_then(|store| store.load_checkpoint())
            .filter(|_| !(config.allow_stale && result.is_ok()));
        for checkpoint in [config.checkpoint, stored_checkpoint].into_iter().flatten() {
            result = verifier.trust_checkpoint(checkpoint);
            if result.is_ok() {
                break;
            }
        }
        if result.is_err() && !config.checkpoint_urls.is_empty() {
            let (genesis, now_ms) = (verifier.get_genesis(), verifier.get_time_ms());
            let checkpoint = fetch_checkpoint(&config.checkpoint_urls, genesis, now_ms).await?;
            result = verifier.trust_checkpoint(checkpoint);
        }
        Ok(result?)
    }

    /// Verifies `state`, and obtains its signer's key from `node` if that is not trusted yet.
    pub(crate) async fn verify_state(
        &self,
        node: &NodeClient,
        state: &CertifiedState,
    ) -> Result<VerifiedState, NodeError> {
        node.record_height(state.get_height());
        let state = match self.verifier.verify_state(state) {
            Ok(state) => state,
            Err(_) => Box::pin(self.verify_with_new_keys(node, state)).await?,
        };
        if let Some(store) = &self.checkpoint_store {
            let max_key_age_ms = self.get_genesis().get_max_key_age_ms();
            let (checkpoint, now_ms) =
                (self.verifier.get_checkpoint(), self.verifier.get_time_ms());
            store.renew_checkpoint(&checkpoint, max_key_age_ms, now_ms);
        }
        Ok(state)
    }

    async fn verify_with_new_keys(
        &self,
        node: &NodeClient,
        state: &CertifiedState,
    ) -> Result<VerifiedState, NodeError> {
        if self.verifier.check_trust_age().is_err()
            && let Err(error) = self.select_root().await
        {
            tracing::debug!(?error, "cannot replace the expired checkpoint");
        }
        match self.verifier.verify_state(state) {
            Err(VerificationError::Trust(TrustError::UntrustedGroup { .. })) => {}
            result => return Ok(result?),
        }
        // Each node has its own lock, so that a faulty one delays no read at another.
        let _guard = node.key_path_lock.take_or_wait().await;
        let mut can_continue = true;
        loop {
            match self.verifier.verify_state(state) {
                Err(VerificationError::Trust(TrustError::UntrustedGroup { .. }))
                    if can_continue =>
                {
                    let start = self.verifier.get_checkpoint();
                    let path = fetch_key_path(node, &start, &state.certificate).await?;
                    self.verifier.apply_key_path(&start, &path)?;
                    can_continue = self.find_continuation(&start, &path).is_some();
                }
                result => return Ok(result?),
            }
        }
    }

    /// Returns the end of the verified `path`, if its node may be asked to continue from there.
    fn find_continuation(&self, start: &Checkpoint, path: &KeyPath) -> Option<Checkpoint> {
        let step_length = self.get_genesis().parameters.group_lifetime / MIN_STEP_LENGTH_DIVISOR;
        let min_distance = step_length.max(1).saturating_mul(MAX_PATH_STEP_COUNT as u64);
        path.get_end_checkpoint(&self.config.chain_id)
            .filter(|end| end.height.0 - start.height.0 >= min_distance)
    }

    /// Returns the verified `state` with the whole path from `start` to its signer.
    pub(crate) async fn fetch_certification(
        &self,
        node: &NodeClient,
        mut start: Checkpoint,
        state: CertifiedState,
        ShortPathCounter(short_path_count): &ShortPathCounter,
    ) -> Result<Certification, NodeError> {
        let accepts_short_steps =
            short_path_count.load(Ordering::Relaxed) >= self.endpoints.get_confirmation_count();
        let (chain_id, group_id) = (&self.config.chain_id, state.certificate.group_id);
        let (mut first_keys, mut steps) = (None, Vec::new());
        loop {
            let path = fetch_key_path(node, &start, &state.certificate).await?;
            path.verify_response(chain_id, &start).map_err(VerificationError::from)?;
            let end = if accepts_short_steps {
                path.get_end_checkpoint(chain_id)
            } else {
                self.find_continuation(&start, &path)
            };
            let start_keys = *first_keys.get_or_insert(path.start_keys);
            steps.extend(path.steps);
            if path.group_keys.iter().any(|key| key.group_id == group_id) {
                let key_path = KeyPath { start_keys, steps, group_keys: path.group_keys };
                return Ok(Certification { key_path, state });
            }
            let error = TrustError::UntrustedGroup { group_id, height: state.get_height() };
            start = end.ok_or_else(|| {
                short_path_count.fetch_add(1, Ordering::Relaxed);
                VerificationError::from(error)
            })?;
        }
    }
}

/// Returns the unverified path from `start` towards the signer of `certificate`.
async fn fetch_key_path(
    node: &NodeClient,
    start: &Checkpoint,
    &StateCertificate { statement, group_id, .. }: &StateCertificate,
) -> Result<KeyPath, NodeError> {
    node.get_key_path(start.height, group_id).await.map_err(|error| {
        // The caller must not mistake a missing path for the absence of what it reads.
        let trust_error = TrustError::UntrustedGroup { group_id, height: statement.height };
        if error.is_missing_data() { NodeError::Verification(trust_error.into()) } else { error }
    })
}
