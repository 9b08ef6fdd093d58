//! The dervanta command.

fn main() {}
