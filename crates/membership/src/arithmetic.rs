//! The curve arithmetic that every node performs on dealings.

use dervanta_crypto::dkg::{CombinedDealing, Dealing, DkgError, Parameters};

/// The only replaceable part of the state machine, for simulations of thousands of DKGs.
pub trait DealingArithmetic {
    /// Performs [`Dealing::verify_public`].
    fn verify_dealing(&self, parameters: &Parameters, dealer_index: u16, dealing: &Dealing)
    -> bool;

    /// Performs [`CombinedDealing::combine`].
    fn combine_dealings(
        &self,
        parameters: &Parameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError>;
}

/// The arithmetic of the protocol.
#[derive(Debug, Clone, Copy)]
pub struct CurveArithmetic;

impl DealingArithmetic for CurveArithmetic {
    fn verify_dealing(
        &self,
        parameters: &Parameters,
        dealer_index: u16,
        dealing: &Dealing,
    ) -> bool {
        dealing.verify_public(parameters, dealer_index).is_ok()
    }

    fn combine_dealings(
        &self,
        parameters: &Parameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError> {
        CombinedDealing::combine(parameters, dealings.iter().copied())
    }
}
