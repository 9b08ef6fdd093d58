//! Accounts, items and draws as a deterministic state machine.
