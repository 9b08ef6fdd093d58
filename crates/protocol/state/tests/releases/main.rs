//! Replays and upgrades the chains that earlier releases stored in `fixtures`.

mod stored_chain;
mod upgrade;
mod version1;
