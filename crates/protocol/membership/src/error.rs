//! The errors of a stored state, and of the steps of a DKG.

use dervanta_crypto::dkg::DkgError;
use dervanta_types::{GroupId, ValidatorId};

use crate::{RangeError, RegistrationError};

/// Reason that decoded data is not a membership state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum StateError {
    #[error(transparent)]
    Parameter(#[from] RangeError),
    #[error(transparent)]
    Registration(#[from] RegistrationError),
    #[error("a validator set is empty, repeats an ID, or holds one that is not registered")]
    InvalidValidatorSet,
    #[error("a queue or a lane names validator {validator}, which is not registered")]
    UnknownValidator { validator: ValidatorId },
    #[error("the registry's tables differ in row count, or its IDs do not ascend")]
    InconsistentRegistry,
    #[error("there is no active group, or the groups or key setups do not ascend by ID")]
    InvalidGroupList,
    #[error("the members, keys and ciphertexts of group {group_id} are inconsistent")]
    InconsistentGroup { group_id: GroupId },
}

/// Reason that a step of the ceremony failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum CeremonyError {
    #[error(transparent)]
    Parameter(#[from] RangeError),
    #[error("registration of validator {validator} is refused: {cause}")]
    Registration { validator: ValidatorId, cause: RegistrationError },
    #[error("member_index {member_index} is not a dealer of group {group_id}")]
    NotDealer { group_id: GroupId, member_index: u16 },
    #[error("identity is not that of member_index {member_index} in group {group_id}")]
    NotMember { group_id: GroupId, member_index: u16 },
    #[error("group {group_id} has {dealing_count} valid dealings; {required_count} are required")]
    InsufficientDealings { group_id: GroupId, dealing_count: usize, required_count: usize },
    #[error("group {group_id} has {report_count} reports; {required_count} are required")]
    InsufficientReports { group_id: GroupId, report_count: usize, required_count: usize },
    #[error("groups are not the {group_count} groups of this ceremony in order of ID")]
    GroupListMismatch { group_count: u32 },
    #[error(transparent)]
    Dkg(#[from] DkgError),
    #[error(transparent)]
    State(#[from] StateError),
}
