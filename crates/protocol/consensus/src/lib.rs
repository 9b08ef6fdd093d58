//! Beacon, notarization and finality as a deterministic state machine.
//!
//! [`Replica`] is one node's part in the protocol of `docs/spec/protocol.md`. It has no sockets,
//! files, threads or clock: its host passes [`Input`]s and the time, and carries out [`Action`]s.
//! The node and the simulator are two such hosts.
//!
//! Safety rests on four small modules: [`Finality`] holds the voting rules, `verifying` what a prepare
//! vote needs verified, [`SafetyState`] what survives a restart, and `fence` when a restarted node may
//! vote. Everything else decides which block is chosen and how fast messages travel.

mod aggregate_search;
mod aggregator;
mod backoff;
mod catch_up;
mod caution;
mod certifier;
mod collector;
mod context;
mod deferred;
mod environment;
mod fence;
mod finality;
mod interface;
mod lane_store;
mod message;
mod notary;
mod overlay;
mod proposer_batches;
mod ranks;
mod replica;
mod response_budget;
mod roles;
mod row_sums;
mod row_tally;
mod safety;
mod sample_votes;
mod shares;
mod slots;
mod sources;
mod subscribers;
mod suspicion;
mod ticket;
mod time_witness;
mod timing;
mod volunteers;

pub use dervanta_overlay::{FIRST_GUEST_ID, Grid, Now, UNREGISTERED_ID, is_guest};

pub use aggregate_search::{SearchJob, SearchResult};
pub use context::{
    GroupKeys, GroupSignature, HeightContext, ParentBlock, SigningGroup, ValidatorKeys,
    ValidatorSet, ValidatorSigner, VoteSum,
};
pub use finality::{Finality, Justification};
pub use interface::{Action, Input, ReplicaConfig, SliceRequest};
pub use message::{
    Artifact, CollectorOffer, HeightProof, Message, Notarization, Proposal, Route, Status, Subject,
};
pub use overlay::Overlay;
pub use ranks::{PUBLIC_RANK_COUNT, RANK_COUNT, Rank, rank_proposers};
pub use replica::{HeldSignatures, Replica, RoundProgress, StepRoles};
pub use roles::{GroupRoles, Recipients, VoteRoles};
pub use safety::{SafetyRecord, SafetyState};
pub use shares::{CombineJob, CombineResult};
pub use ticket::{Ticket, TicketInput, TicketRole};
pub use timing::ViewSchedule;
