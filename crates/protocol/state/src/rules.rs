//! The protocol versions that a program can execute.

use dervanta_types::{Height, PROTOCOL_VERSION, ProtocolVersion};

use crate::State;

/// Converts the state at the start of a version's first block. It must be deterministic.
pub type Migration = fn(&mut State);

/// The chain has, or will have, a version whose rules the program lacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "protocol version {version} applies at height {height}, but this release supports only \
     versions up to {supported_version}; install a newer release and restart the node"
)]
#[expect(missing_docs, reason = "the message describes the fields")]
pub struct UnsupportedVersion {
    pub version: u32,
    pub height: Height,
    pub supported_version: u32,
}

/// The protocol versions that a program can execute. The default is this release's.
#[derive(Debug, Clone, Copy, Default)]
pub struct Rules {
    /// The migration of each version above [`ProtocolVersion::LATEST`], in order.
    pub migrations: &'static [Migration],
}

impl Rules {
    /// Returns the highest version.
    pub fn get_supported_version(&self) -> u32 {
        PROTOCOL_VERSION + self.migrations.len() as u32
    }

    /// Fails unless the program has the rules of `version`, which applies at `height`.
    pub fn check_version(&self, version: u32, height: Height) -> Result<(), UnsupportedVersion> {
        let supported_version = self.get_supported_version();
        let error = UnsupportedVersion { version, height, supported_version };
        if version <= supported_version { Ok(()) } else { Err(error) }
    }

    /// Fails unless the program can execute the block after `state`.
    pub fn check_next_block(&self, state: &State) -> Result<(), UnsupportedVersion> {
        self.check_version(state.get_next_version(), state.tip.height.get_next())
    }

    /// Fails if `state` has scheduled a version whose rules the program lacks.
    pub fn check_schedule(&self, state: &State) -> Result<(), UnsupportedVersion> {
        let upgrade = state.membership.get_upgrade();
        (upgrade.get_activation_height())
            .map_or(Ok(()), |height| self.check_version(upgrade.get_version(height), height))
    }

    /// Runs the migration of each version above the tip's, up to the `version` of the next block.
    pub(crate) fn migrate_state(&self, state: &mut State, version: u32) {
        if state.membership.get_upgrade().get_version(state.tip.height.get_next()) < version {
            state.membership.schedule_version(version);
        }
        let parent_version = ProtocolVersion::from_number(state.tip.version);
        if ProtocolVersion::from_number(version).assigns_item_versions(parent_version) {
            state.ledger.assign_item_versions();
        }
        for number in state.tip.version + 1..=version {
            match number.checked_sub(PROTOCOL_VERSION + 1) {
                Some(index) => self.migrations[index as usize](state),
                None => start_version(state, ProtocolVersion::from_number(number)),
            }
        }
    }
}

fn start_version(state: &mut State, version: ProtocolVersion) {
    match version {
        // A state of version 1 is converted when it is loaded, and version 3 changes no record.
        ProtocolVersion::V1 | ProtocolVersion::V2 | ProtocolVersion::V3 => {}
        // These need no signal, so a prepared block of the parent's version can compete with their
        // first block, which therefore samples nothing. Shards count from that height too.
        ProtocolVersion::V4 | ProtocolVersion::V6 => {
            state.membership.start_version(state.get_parameters().clone());
        }
        ProtocolVersion::V5 => {}
    }
}
