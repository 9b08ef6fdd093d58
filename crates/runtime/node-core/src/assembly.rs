//! Creates the components of a node.

use std::sync::Arc;

use anyhow::Result;
use dervanta_chain::{Chain, ChainWriter};
use dervanta_consensus::{ReplicaConfig, SafetyState};
use dervanta_context::{MemberKeyCache, find_local_id};
use dervanta_crypto::Hash;
use dervanta_membership::Identity;
use dervanta_storage::StoragePath;
use dervanta_sync::PinnedBlock;
use dervanta_types::encoding::hash_value;

use crate::consensus::ConsensusDriver;
use crate::duties::{DutyOptions, ValidatorDuties};
use crate::executor::Executor;
use crate::interface::Host;
use crate::key_setup::{FileStore, KeySetupWorker};
use crate::lanes::LaneDriver;
use crate::registry::RegistryFollower;
use crate::state_inputs::{IdentityInputs, StateInputs};

/// What stays constant while a node runs.
pub struct CoreConfig {
    /// The node's secret keys.
    pub identity: Arc<Identity>,
    /// The directory of the chain.
    pub data_directory: StoragePath,
    /// What the validator declares on the chain.
    pub duties: DutyOptions,
    /// A block that the chain must contain.
    pub pinned_block: Option<PinnedBlock>,
    /// Source of all random choices. It must be secret, and new at each start.
    pub seed: Hash,
}

/// The components of a node. Each may run on its own thread.
pub struct NodeCore {
    /// Runs the replica and the diagnosis, and accesses no file.
    pub consensus: ConsensusDriver,
    /// Runs the data path, and accesses no file.
    pub lanes: LaneDriver,
    /// Stores and executes blocks.
    pub executor: Executor,
    /// Takes part in DKGs.
    pub key_setup: KeySetupWorker,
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
        let CoreConfig { identity, data_directory, duties, pinned_block, seed } = config;
        let derive_seed = |name: &str| hash_value("dervanta/component-seed", &(seed, name));
        chain.head.check_protocol_support()?;
        let state = chain.head.read_state();
        let member_keys = Arc::new(MemberKeyCache::new(identity.clone()));
        let mut inputs = select_inputs(IdentityInputs::new(identity.clone(), member_keys.clone()));
        let replica_config = ReplicaConfig {
            chain_id: state.chain_id,
            local_id: find_local_id(&state.membership, &identity),
            signer: inputs.create_signer(),
            seed: derive_seed("consensus"),
        };
        let (context, tip) = (inputs.build_context(&chain)?, inputs.build_tip(&state));
        let mut registry = RegistryFollower::default();
        registry.follow_state(&state, &*inputs, &*host);
        let duties =
            ValidatorDuties::new(state.chain_id, identity.clone(), duties, derive_seed("duties"));
        duties.check_signal(&chain);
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
                FileStore::new(&data_directory),
                derive_seed("key-setup"),
            ),
            executor: Executor { chain, host, writer, inputs, registry, duties, pinned_block },
        })
    }
}
