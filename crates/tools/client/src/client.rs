//! The verifying client: its connection, its view of the chain, and signing.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dervanta_types::api::ReadOptions;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;
use serde::Serialize;

use crate::endpoints::Endpoints;
use crate::height_cache::HeightCache;
use crate::height_store::{HeightStore, StoredHeight};
use crate::own_listings::OwnListings;
use crate::pacing::Pacing;
use crate::read_permits::ReadPermits;
use crate::send_queue::SendQueue;
use crate::shared_reads::ReadLock;
use crate::{
    CheckpointStore, ClientConfig, ClientError, KnownTables, NodeClient, NodeError, Quote,
    VerificationError, VerifiedBeacon, VerifiedState, Verifier,
};

/// Allowance for the difference between the local clock and the proposers' clocks.
pub const CLOCK_SKEW: Duration = Duration::from_secs(10);
/// A transaction is built on a known state only if its validity is this multiple of the state's age.
const MIN_VALIDITY_TO_AGE_RATIO: u32 = 4;

/// A value that is proven against the state at `height`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Verified<T> {
    /// Height of the state.
    pub height: Height,
    /// The value in that state.
    pub value: T,
}

impl<T> Verified<T> {
    pub(crate) fn map_value<U>(self, convert: impl FnOnce(T) -> U) -> Verified<U> {
        Verified { height: self.height, value: convert(self.value) }
    }
}

/// Verified access to one chain through untrusted nodes.
///
/// Clones share connections, endpoint health, the resend budget, verified certificates and the
/// highest height.
#[derive(Clone)]
pub struct Client {
    pub(crate) config: Arc<ClientConfig>,
    pub(crate) endpoints: Arc<Endpoints>,
    pub(crate) verifier: Arc<Verifier>,
    pub(crate) checkpoint_store: Option<Arc<CheckpointStore>>,
    pub(crate) pacing: Arc<Pacing>,
    /// Belongs to `endpoints`, to which its chunks go.
    pub(crate) send_queue: Arc<SendQueue>,
    pub(crate) highest_state: Arc<Mutex<Option<VerifiedState>>>,
    /// Held during the read of the state for a quote.
    quote_read_lock: Arc<ReadLock>,
    /// Makes the calls that sign for items finish in the order in which they start.
    pub(crate) signing_permit: Arc<ReadPermits>,
    pub(crate) own_listings: Arc<Mutex<OwnListings>>,
    pub(crate) known_tables: Arc<Mutex<KnownTables>>,
    /// The last confirmed timestamp of `highest_state`, and its arrival. It corrects a slow clock.
    confirmed_timestamp: Arc<Mutex<Option<(u64, Instant)>>>,
    height_store: Option<Arc<HeightStore>>,
    pub(crate) beacon_reads: Arc<HeightCache<VerifiedBeacon>>,
    pub(crate) beacon_waits: Arc<HeightCache<VerifiedBeacon>>,
    /// What earlier clients had verified when this one connected.
    stored_height: StoredHeight,
}

impl Client {
    /// Downloads the genesis header that hashes to `config.chain_id`. Fails if every root of trust
    /// is older than the evidence period.
    pub async fn connect(config: ClientConfig) -> Result<Self, ClientError> {
        let client = Self::connect_without_keys(config).await?;
        client.select_root().await?;
        Ok(client)
    }

    /// Performs [`Self::connect`] for reads that need no unexpired group key.
    pub(crate) async fn connect_without_keys(config: ClientConfig) -> Result<Self, ClientError> {
        let endpoints = Endpoints::new(&config)?;
        let expected = config.chain_id;
        let verifier = endpoints
            .read_with_failover(|node| async move {
                let verifier = Verifier::new(node.get_genesis().await?);
                match verifier.get_chain_id() {
                    actual if actual == expected => Ok(verifier),
                    actual => Err(VerificationError::ChainIdMismatch { expected, actual }.into()),
                }
            })
            .await?;
        let checkpoint_store = (config.checkpoint_directory.as_ref())
            .map(|directory| Arc::new(CheckpointStore::new(directory, &expected)));
        let pacing = Arc::new(Pacing::new(&verifier.get_genesis().parameters));
        let height_store = config
            .height_directory
            .as_ref()
            .map(|directory| Arc::new(HeightStore::new(directory, &expected)));
        let stored_height =
            height_store.as_ref().and_then(|store| store.load_height()).unwrap_or_default();
        match verifier.get_genesis().version {
            1..=RELAUNCH_GENESIS_VERSION => Ok(Self {
                config: Arc::new(config),
                endpoints: Arc::new(endpoints),
                verifier: Arc::new(verifier),
                checkpoint_store,
                pacing,
                send_queue: Arc::default(),
                highest_state: Arc::default(),
                quote_read_lock: Arc::default(),
                signing_permit: Arc::new(ReadPermits::new(1)),
                own_listings: Arc::default(),
                known_tables: Arc::default(),
                confirmed_timestamp: Arc::default(),
                height_store,
                beacon_reads: Arc::default(),
                beacon_waits: Arc::default(),
                stored_height,
            }),
            version => Err(ClientError::UnsupportedVersion(version)),
        }
    }

    /// Returns a client that shares only what is verified about the chain. It has no connection,
    /// knows nothing about any node, and has its own resend budget. It is meant for one send, and
    /// closes an idle connection within a second.
    #[must_use]
    pub fn reset_endpoints(self) -> Self {
        Self {
            endpoints: Arc::new(self.endpoints.reset_connections()),
            pacing: Arc::new(Pacing::new(&self.get_genesis().parameters)),
            send_queue: Arc::default(),
            ..self
        }
    }

    /// Returns a client of other `endpoints`, which shares what is verified about the chain.
    pub fn with_endpoints(self, endpoints: Vec<String>) -> Result<Self, ClientError> {
        let config = ClientConfig { endpoints, ..ClientConfig::clone(&self.config) };
        let endpoints = Arc::new(Endpoints::new(&config)?);
        Ok(Self { endpoints, config: config.into(), send_queue: Arc::default(), ..self })
    }

    /// Returns the pinned chain ID.
    pub fn get_chain_id(&self) -> ChainId {
        self.config.chain_id
    }

    /// Returns the verified genesis header.
    pub fn get_genesis(&self) -> &GenesisHeader {
        self.verifier.get_genesis()
    }

    /// Returns the verifier, whose certificate cache the client shares.
    pub fn get_verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// Returns the highest height of any verified state. No later read returns a lower one.
    pub fn get_highest_height(&self) -> Height {
        self.get_highest_statement().map_or(Height(0), |statement| statement.height)
    }

    /// Returns certified prices for new transactions. It reads the state if no recent one is known.
    pub async fn get_quote(&self) -> Result<Quote, ClientError> {
        self.get_quote_for_validity(None).await
    }

    /// An expiry counts from the quote's height, so the age of a known state shortens `validity`.
    pub(crate) async fn get_quote_for_validity(
        &self,
        validity: Option<Duration>,
    ) -> Result<Quote, ClientError> {
        let parameters = &self.get_genesis().parameters;
        let validity = validity.unwrap_or(Duration::from_millis(
            parameters.round_interval_ms.saturating_mul(parameters.get_default_expiry_distance()),
        ));
        let max_age = self.get_max_tip_age().min(validity / MIN_VALIDITY_TO_AGE_RATIO);
        let find_recent_state = || {
            (self.highest_state.lock())
                .filter(|state| !self.may_have_fallen(state) && self.compute_age(state) <= max_age)
        };
        if let Some(state) = find_recent_state() {
            return Ok(self.create_quote(&state));
        }
        let _guard = self.quote_read_lock.take_or_wait().await;
        let state = match find_recent_state() {
            Some(state) => state,
            None => self.get_state().await?.value,
        };
        Ok(self.create_quote(&state))
    }

    /// Returns the prices in the highest verified state, whatever its age. It makes no request.
    pub fn get_known_quote(&self) -> Option<Quote> {
        self.highest_state.lock().as_ref().map(|state| self.create_quote(state))
    }

    pub(crate) fn create_quote(&self, state: &VerifiedState) -> Quote {
        let StateStatement { height, timestamp_ms, .. } = *state.get_statement();
        let parameters = self.get_genesis().parameters.clone();
        let (prices, state_bytes) = (state.get_ledger().prices, state.get_ledger().state_bytes);
        let known_tables = self.known_tables.lock().clone();
        let version = ProtocolVersion::from_roots(state.get_summary().get_roots());
        Quote { height, timestamp_ms, version, prices, state_bytes, parameters, known_tables }
    }

    /// Returns the expiry of a new transaction that stays valid for about a minute.
    pub async fn select_expiry(&self) -> Result<Height, ClientError> {
        Ok(self.get_quote().await?.get_default_expiry())
    }

    /// Returns a clone that accepts state of any age.
    pub(crate) fn allow_staleness(&self) -> Self {
        let config = ClientConfig { allow_stale: true, ..ClientConfig::clone(&self.config) };
        Self { config: config.into(), ..self.clone() }
    }

    pub(crate) fn get_highest_statement(&self) -> Option<StateStatement> {
        self.highest_state.lock().as_ref().map(|state| *state.get_statement())
    }

    fn get_max_tip_age(&self) -> Duration {
        Duration::from_millis(self.get_genesis().parameters.get_max_tip_age_ms())
    }

    fn get_max_state_age(&self) -> Duration {
        self.config.max_state_age.unwrap_or(self.get_max_tip_age().saturating_add(CLOCK_SKEW))
    }

    pub(crate) fn get_read_options(&self) -> ReadOptions {
        // An older entry may be of a test chain that has since started anew with the same ID.
        let StoredHeight { height, timestamp_ms, .. } = self.stored_height;
        let age = Duration::from_millis(get_unix_time_ms().saturating_sub(timestamp_ms));
        let is_required = !self.config.allow_stale && age <= self.get_max_state_age();
        let stored_height = if is_required { height } else { Height(0) };
        let min_height = self.get_highest_height().max(stored_height);
        ReadOptions { min_height, allow_stale: self.config.allow_stale, proof: true }
    }

    /// Verifies the `state` that `node` sent, and raises the highest height to it.
    pub(crate) async fn accept_state(
        &self,
        node: &NodeClient,
        state: &CertifiedState,
    ) -> Result<VerifiedState, NodeError> {
        let state = self.verify_state(node, state).await?;
        let mut highest_state = self.highest_state.lock();
        if highest_state.as_ref().is_none_or(|highest| highest.get_height() < state.get_height()) {
            *highest_state = Some(state);
            drop(highest_state);
            let time_ms = state.get_confirmed_time_ms();
            if time_ms == state.get_statement().timestamp_ms {
                *self.confirmed_timestamp.lock() = Some((time_ms, Instant::now()));
            }
            if let Some(store) = &self.height_store {
                store.store_height(state.get_statement(), state.get_confirmed_time_ms());
            }
        }
        Ok(state)
    }

    /// Verifies `state` as the answer to a read of current state with `options`.
    pub(crate) async fn accept_current_state(
        &self,
        node: &NodeClient,
        state: &CertifiedState,
        options: ReadOptions,
    ) -> Result<VerifiedState, NodeError> {
        let state = self.accept_state(node, state).await?;
        let (height, mut min_height) = (state.get_height(), options.min_height);
        // On one chain, the confirmed time rises with the height.
        if !options.allow_stale
            && state.get_confirmed_time_ms() <= self.stored_height.confirmed_time_ms
        {
            min_height = min_height.max(self.stored_height.height);
        }
        if height < min_height {
            return Err(VerificationError::HeightBelowMinimum { height, min_height }.into());
        }
        let max_age = self.get_max_state_age();
        let age = self.compute_age(&state);
        if age > max_age && !options.allow_stale {
            let (age_ms, max_age_ms) = (age.as_millis() as u64, max_age.as_millis() as u64);
            return Err(VerificationError::StaleState { height, age_ms, max_age_ms }.into());
        }
        if !options.allow_stale {
            Box::pin(self.cross_check_state(node, &state, max_age)).await?;
        }
        Ok(state)
    }

    /// Returns whether the timestamp of `state` is unconfirmed and in the future, so it shows no age.
    fn may_have_fallen(&self, state: &VerifiedState) -> bool {
        let proven_time_ms = (self.confirmed_timestamp.lock())
            .map_or(0, |(time_ms, instant)| time_ms + instant.elapsed().as_millis() as u64);
        let max_time_ms = get_unix_time_ms().max(proven_time_ms) + CLOCK_SKEW.as_millis() as u64;
        state.get_statement().timestamp_ms > max_time_ms.max(state.get_confirmed_time_ms())
    }

    /// A timestamp in the future may have been corrected since, so the confirmed time replaces it.
    fn compute_age(&self, state: &VerifiedState) -> Duration {
        let time_ms = if self.may_have_fallen(state) {
            state.get_confirmed_time_ms()
        } else {
            state.get_statement().timestamp_ms
        };
        Duration::from_millis(get_unix_time_ms().saturating_sub(time_ms))
    }
}
