//! Tests of the root of trust with a stored chain, real keys and real checkpoint sources.

mod catch_up;
mod checkpoints;
mod disk_faults;
mod history_stores;
mod pending_checkpoints;
mod tip_trust;
mod trust;

pub(super) use self::trust::Fixture;
