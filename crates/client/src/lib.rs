//! Rust SDK and light verification.
