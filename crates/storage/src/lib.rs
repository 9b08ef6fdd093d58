//! Block log, snapshots and safety log.
