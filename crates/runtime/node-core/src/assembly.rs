//! Creates the components of a node.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use dervanta_chain::{Chain, ChainWriter};
use dervanta_consensus::{ReplicaConfig, SafetyState};
use dervanta_context::find_local_id;
use dervanta_crypto::Hash;
use dervanta_membership::Identity;
use dervanta_storage::StoragePath;
use dervanta_types::encoding::hash_value;
use parking_lot::Mutex;

use crate::consensus::ConsensusDriver;
use crate::declarations::Declarer;
use crate::duties::{DutyOptions, ValidatorDuties};
use crate::executor::Executor;
use crate::interface::Host;
use crate::key_setup::{FileStore, KeySetupWorker};
use crate::lanes::LaneDriver;
use crate::registry::RegistryFollower;
use crate::state_inputs::{IdentityInputs, StateInputs};
use crate::sync::{CheckpointConfig, GapFiller, Scrubber, SyncConfig, SyncDriver, SyncService};

/// What stays constant while a node runs.
pub struct CoreConfig {
    /// The node's secret keys.
    pub identity: Arc<Identity>,
    /// It holds the operator's confirmation of a pause.
    pub key_directory: StoragePath,
    /// What the validator declares on the chain.
    pub duties: DutyOptions,
    /// The operator's checkpoints.
    pub checkpoints: CheckpointConfig,
    /// Whether the node has an index history or a published one that no snapshot may skip.
    pub has_index: bool,
    /// Source of all random choices. It must be secret, and new at each start.
    pub seed: Hash,
}

/// The components of a node. Each may run on its own thread.
pub struct NodeCore {
    /// Runs the replica and the diagnosis, and accesses no file.
    pub consensus: ConsensusDriver,
    /// Runs the data path, and accesses no file.
    pub lanes: LaneDriver,
    /// Stores and executes blocks. Between two, `sync` may take the lock.
    pub executor: Arc<Mutex<Executor>>,
    /// Takes part in DKGs.
    pub key_setup: KeySetupWorker,
    /// Downloads, serves and repairs blocks and snapshots.
    pub sync: SyncDriver,
    /// Looks for damage on the disk.
    pub scrubber: Scrubber,
    /// Restores the records that need no peer.
    pub gap_filler: GapFiller,
}

impl NodeCore {
    /// Starts at the tip of `chain`, with the content `safety` of the safety log. A real node's
    /// `select_inputs` returns its argument.
    pub fn start(
        config: CoreConfig,
        (chain, writer): (Arc<Chain>, ChainWriter),
        safety: SafetyState,
        host: Arc<dyn Host>,
        select_inputs: impl FnOnce(IdentityInputs) -> Box<dyn StateInputs>,
    ) -> Result<Self> {
        let CoreConfig { identity, key_directory, duties, checkpoints, has_index, seed } = config;
        let derive_seed = |name: &str| hash_value("dervanta/component-seed", &(seed, name));
        chain.head.check_protocol_support()?;
        let state = chain.head.read_state();
        let (pinned_block, group_store) =
            (checkpoints.pinned_block, FileStore::new(chain.stored.get_directory()));
        let sync_config = SyncConfig {
            identity: identity.clone(),
            checkpoints,
            key_directory,
            has_index,
            seed: derive_seed("sync"),
        };
        let sync_service = SyncService::start(chain.clone(), group_store.clone(), sync_config)?;

        let inputs = IdentityInputs::new(chain.head.get_genesis().clone(), identity.clone());
        let (member_keys, mut inputs) = (inputs.member_keys.clone(), select_inputs(inputs));
        let replica_config = ReplicaConfig {
            chain_id: state.chain_id,
            local_id: find_local_id(&state.membership, &identity),
            signer: inputs.create_signer(),
            seed: derive_seed("consensus"),
        };
        let (context, tip) = (
            inputs.build_context(&state, chain.stored.get_oldest_height())?,
            inputs.build_tip(&state),
        );
        let mut registry = RegistryFollower::default();
        registry.follow_state(&state, &*inputs, &*host);
        let declarer = Declarer::new(identity.clone(), duties.region);
        let duties =
            ValidatorDuties::new(state.chain_id, identity.clone(), duties, derive_seed("duties"));
        duties.check_signal(&chain);
        let executor = Executor {
            chain: chain.clone(),
            host: host.clone(),
            writer,
            inputs,
            registry,
            duties,
            declarer,
            unlinked_block: None,
        };
        let executor = Arc::new(Mutex::new(executor));

        let round_interval_ms = chain.head.get_genesis().header.parameters.round_interval_ms;
        let scrub_interval_ms =
            round_interval_ms.saturating_mul(chain.stored.get_options().snapshot_interval);
        Ok(Self {
            consensus: ConsensusDriver::new(
                chain.clone(),
                host.clone(),
                replica_config,
                safety,
                context,
            ),
            lanes: LaneDriver::new(chain.clone(), host.clone(), tip, derive_seed("lanes")),
            key_setup: KeySetupWorker::new(
                chain.clone(),
                host.clone(),
                identity,
                member_keys,
                group_store,
                derive_seed("key-setup"),
            ),
            scrubber: Scrubber::new(&chain.stored, Duration::from_millis(scrub_interval_ms)),
            gap_filler: GapFiller::new(pinned_block),
            sync: SyncDriver::new(sync_service, chain, host, executor.clone()),
            executor,
        })
    }
}
