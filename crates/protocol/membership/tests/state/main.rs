//! The membership state machine, coupled to the ledger and driven with real cryptography.

mod bonds;
mod encoding;
mod epochs;
mod exits;
mod fixture;
mod key_log;
mod key_setup;
mod participant;
mod participation;
mod quotas;
mod random_blocks;
mod regions;
mod rotation;
mod sampling;
mod slashing;
mod times;
mod upgrades;
