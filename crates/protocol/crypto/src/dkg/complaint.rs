//! A member's accusation of a dealer, and its public judgement.

use curve25519_dalek::RistrettoPoint;
use curve25519_dalek::ristretto::CompressedRistretto;
use group::Group;
use serde::{Deserialize, Serialize};

use super::proof::Statement;
use super::{
    Dealing, DecodedDealing, DecryptionKey, DkgError, DkgParameters, EncryptionKey, Proof,
    SharedSecret, hash_dealer_context,
};
use crate::hash_parts;

/// Reveals one member's share of one dealing, so that anybody can check it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Complaint {
    /// The accused dealer.
    pub dealer_index: u16,
    /// The Diffie-Hellman secret of the member's key and the dealing's ephemeral key.
    pub shared_secret: SharedSecret,
    /// DLEQ proof that `shared_secret` is correct.
    pub proof: Proof,
}

/// The outcome of a complaint.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ComplaintVerdict {
    /// The dealing is malformed, or the member's share does not match its commitments.
    BadDealing,
    /// The complaint's proof is invalid, or the member's share is valid.
    FalseComplaint,
}

impl Complaint {
    /// Creates the complaint of `member_index`, without checking that it is true.
    ///
    /// Fails unless `dealing` passes [`Dealing::verify_public`]: the secret for an ephemeral key
    /// with no proof of knowledge could decrypt the share of another dealing.
    pub fn create(
        parameters: &DkgParameters,
        dealer_index: u16,
        dealing: &Dealing,
        member_index: u16,
        key: &DecryptionKey,
    ) -> Result<Self, DkgError> {
        dealing.verify_public(parameters, dealer_index)?;
        let ephemeral_point = dealing.ephemeral_key.decode_point()?;
        let secret_point = ephemeral_point * key.0;
        let points = [key.get_public_point(), ephemeral_point, secret_point];
        let statement = build_statement(parameters, dealer_index, member_index, points);
        Ok(Self {
            dealer_index,
            shared_secret: SharedSecret(secret_point.compress().0),
            proof: statement.create_proof(&key.0),
        })
    }

    /// Decides who is at fault. `dealing` is the one that `self.dealer_index` published, and
    /// `member_key` is the registered key of the complaining `member_index`.
    pub fn judge(
        &self,
        parameters: &DkgParameters,
        dealing: &Dealing,
        member_index: u16,
        member_key: &EncryptionKey,
    ) -> ComplaintVerdict {
        let Ok(decoded_dealing) = DecodedDealing::decode(parameters, self.dealer_index, dealing)
        else {
            return ComplaintVerdict::BadDealing;
        };
        let is_justified = member_index < parameters.member_count
            && self.verify_secret(parameters, &dealing.ephemeral_key, member_index, member_key)
            && !decoded_dealing.verify_share_with_secret(member_index, &self.shared_secret);
        if is_justified { ComplaintVerdict::BadDealing } else { ComplaintVerdict::FalseComplaint }
    }

    fn verify_secret(
        &self,
        parameters: &DkgParameters,
        ephemeral_key: &EncryptionKey,
        member_index: u16,
        member_key: &EncryptionKey,
    ) -> bool {
        let (Ok(member_point), Ok(ephemeral_point), Some(secret_point)) = (
            member_key.decode_point(),
            ephemeral_key.decode_point(),
            CompressedRistretto(self.shared_secret.0).decompress(),
        ) else {
            return false;
        };
        let points = [member_point, ephemeral_point, secret_point];
        build_statement(parameters, self.dealer_index, member_index, points)
            .verify_proof(&self.proof)
    }
}

fn build_statement(
    parameters: &DkgParameters,
    dealer_index: u16,
    member_index: u16,
    [member_point, ephemeral_point, secret_point]: [RistrettoPoint; 3],
) -> Statement<RistrettoPoint, 2> {
    let dealer_context = hash_dealer_context(&parameters.context, dealer_index);
    let context =
        hash_parts("dervanta/dkg/member", &[&dealer_context.0, &member_index.to_be_bytes()]);
    let pairs = [(RistrettoPoint::generator(), member_point), (ephemeral_point, secret_point)];
    Statement::new("dervanta/dkg/complaint", &context, pairs)
}
