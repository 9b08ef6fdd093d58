//! Wire types and their encoding.
