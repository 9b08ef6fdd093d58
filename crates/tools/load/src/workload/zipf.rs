//! The distribution of popularity.

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// Returns a rank in `0..count`, with a probability close to that of Zipf's law with exponent 1.
/// `count` must be positive.
pub(super) fn sample_zipf_rank(rng: &mut ChaCha8Rng, count: usize) -> usize {
    let rank = (count as f64 + 1.0).powf(rng.random()) as usize;
    rank.clamp(1, count) - 1
}
