//! The rate at which DKGs fit into the key-setup budget.

use crate::types::{Parameters, compute_threshold};

use crate::membership::MAX_DEALER_COUNT;

/// Upper bound on the bytes of a validator transaction besides its dealing or complaints.
const ENVELOPE_BYTES: u64 = 96;

/// The cost of a DKG of one group size.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Pace {
    /// Key-setup bytes that one block may execute.
    pub budget_bytes: u64,
    /// Bytes of budget that one DKG takes, including the remainders that no dealing fits into.
    pub dkg_bytes: u64,
    /// Bytes that each block is planned to carry. The rest of the budget absorbs delays.
    pub drain_bytes: u64,
    /// Heights from the start of a DKG to its activation.
    pub lead_time: u64,
}

impl Pace {
    pub(crate) fn new(parameters: &Parameters, member_count: usize) -> Self {
        let budget_bytes = u64::from(parameters.get_key_setup_budget());
        let commitment_count = compute_threshold(member_count) as u64;
        let member_count = member_count as u64;
        // Commitments, ciphertexts, the ephemeral key and two proofs.
        let dealing_bytes = 96 * commitment_count + 32 * member_count + 160 + ENVELOPE_BYTES;
        let dealings_per_block = budget_bytes / dealing_bytes;
        let dealer_count = member_count.min(MAX_DEALER_COUNT.into());
        let dkg_bytes =
            dealer_count * budget_bytes / dealings_per_block + member_count * ENVELOPE_BYTES;
        Self {
            budget_bytes,
            dkg_bytes,
            drain_bytes: budget_bytes * 7 / 8,
            lead_time: dkg_bytes / budget_bytes
                + 2 * parameters.dkg_phase_length
                + parameters.activation_delay,
        }
    }

    /// Returns the number of heights that `dkg_count` consecutive DKGs occupy.
    pub(crate) fn compute_duration(&self, dkg_count: usize) -> u64 {
        dkg_count as u64 * self.dkg_bytes / self.drain_bytes
    }
}
