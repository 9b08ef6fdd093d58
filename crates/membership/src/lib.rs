//! Validator sets, groups and key setup.
