//! `testnet report` on synthetic records, whose figures are known.

mod conflicts;
mod figures;
mod fixture;
mod inputs;
mod time;
