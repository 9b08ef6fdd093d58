//! Authenticated, encrypted and prioritized peer connections.
