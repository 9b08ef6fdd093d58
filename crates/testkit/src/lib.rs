//! Devnet, load generator, history checker and simulator.
