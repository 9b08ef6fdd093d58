//! The curve arithmetic of Ed25519 batch verification, in the vector registers of x86-64.
//!
//! It takes variable time, so it is only for public values. Each lane of a vector sums another
//! window of the same scalar. A window thus has one set of buckets whatever the number of lanes, and
//! a batch of a few hundred signatures costs little more for each than one of thousands.

#![cfg(target_arch = "x86_64")]

mod avx2;
mod backend;
mod decompression;
mod field;
mod ifma;
mod multiscalar;
mod point;
pub mod scalar;

pub use self::multiscalar::{Term, Window};

/// An instruction set that this processor has.
#[derive(Clone, Copy, Debug)]
pub struct InstructionSet(Variant);

#[derive(Clone, Copy, Debug)]
enum Variant {
    Ifma(ifma::Features),
    Avx2(avx2::Avx2),
}

impl InstructionSet {
    /// Returns the instruction sets of this processor, the fastest first.
    pub fn iter_available() -> impl Iterator<Item = Self> {
        let ifma = ifma::Features::try_new().map(Variant::Ifma);
        ifma.into_iter().chain(avx2::Avx2::try_new().map(Variant::Avx2)).map(Self)
    }

    /// Returns whether every point of `terms` is on the curve, and their sum has small order.
    ///
    /// As in ZIP-215, an encoding of a point need not be canonical.
    #[must_use]
    pub fn has_small_order_sum(self, terms: &[Term], window: Window) -> bool {
        match self.0 {
            Variant::Ifma(features) => {
                multiscalar::has_small_order_sum(ifma::Ifma::new(features), terms, window)
            }
            Variant::Avx2(backend) => multiscalar::has_small_order_sum(backend, terms, window),
        }
    }
}
