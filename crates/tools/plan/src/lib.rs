//! Fault plans: one TOML language for the named schedules and for testnet runs.
//!
//! A [`Plan`] is a list of phases with [`Step`]s. [`NodeSets`] resolves a step's nodes from the
//! seed, and an [`Executor`] applies its fault to the processes of one [`Machine`].
//! `docs/testing/plans.md` describes the language.

mod churn;
mod conditions;
mod duration;
mod executor;
mod fleet;
mod link;
mod nodes;
mod phase;
mod plan;
mod random;
mod step;
mod stores;
mod victims;

pub use churn::{ChurnKind, PlannedRequest};
pub use conditions::Conditions;
pub use executor::{Executor, Machine};
pub use fleet::{Fleet, MachineClass, MachineProfile};
pub use link::LinkSettings;
pub use nodes::{NodeSets, Nodes, Selector, count_tolerated_nodes};
pub use phase::{Flood, Phase};
pub use plan::{GroupSize, HistorySource, Plan, Setup};
pub use random::RandomFaults;
pub use step::{ResumeLimit, Role, Step, TurnoverStep};
pub use stores::Store;
pub use victims::{VictimSchedule, VictimSelector};
