//! Tests of the SDK against mock nodes on loopback.

mod builder;
mod bursts;
mod checkpoints;
mod draw_proof;
mod effects;
mod expiries;
mod fallen_timestamps;
mod later_names;
mod load_balancer;
mod marketplace;
mod ordering;
mod other_questions;
mod outbox;
mod payouts;
mod plays;
mod precheck;
mod quote;
mod read;
mod resend;
mod rotation;
mod send;
mod statements;
mod subscriptions;
mod throughput;
mod vectors;
mod verifier;
mod wallet;

use dervanta_mock_node as mock;
