//! The curve arithmetic that every node performs on dealings.

use dervanta_crypto::dkg::{
    CombinedDealing, Complaint, ComplaintVerdict, Dealing, DkgError, DkgParameters, EncryptionKey,
};

/// The only replaceable part of the state machine, for simulations of thousands of DKGs.
pub trait DealingArithmetic {
    /// Performs [`Dealing::verify_public`].
    fn verify_dealing(
        &self,
        parameters: &DkgParameters,
        dealer_index: u16,
        dealing: &Dealing,
    ) -> bool;

    /// Performs [`Complaint::judge`].
    fn evaluate_complaint(
        &self,
        complaint: &Complaint,
        parameters: &DkgParameters,
        dealing: &Dealing,
        member_index: u16,
        member_key: &EncryptionKey,
    ) -> ComplaintVerdict;

    /// Performs [`CombinedDealing::combine`].
    fn combine_dealings(
        &self,
        parameters: &DkgParameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError>;
}

/// The arithmetic of the protocol.
#[derive(Debug, Clone, Copy)]
pub struct CurveArithmetic;

impl DealingArithmetic for CurveArithmetic {
    fn verify_dealing(
        &self,
        parameters: &DkgParameters,
        dealer_index: u16,
        dealing: &Dealing,
    ) -> bool {
        dealing.verify_public(parameters, dealer_index).is_ok()
    }

    fn evaluate_complaint(
        &self,
        complaint: &Complaint,
        parameters: &DkgParameters,
        dealing: &Dealing,
        member_index: u16,
        member_key: &EncryptionKey,
    ) -> ComplaintVerdict {
        complaint.judge(parameters, dealing, member_index, member_key)
    }

    fn combine_dealings(
        &self,
        parameters: &DkgParameters,
        dealings: &[(u16, &Dealing)],
    ) -> Result<CombinedDealing, DkgError> {
        CombinedDealing::combine(parameters, dealings.iter().copied())
    }
}
