//! Beacon, notarization and finality as a deterministic state machine.
