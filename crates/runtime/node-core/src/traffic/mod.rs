//! The defence against floods: a rate for each kind of message, and a budget of discarded bytes.

mod limits;
mod meter;
#[cfg(test)]
mod tests;

pub use limits::TrafficLimits;
pub use meter::{Throttle, TrafficMeter};
