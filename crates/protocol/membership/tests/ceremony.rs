//! The genesis ceremony with honest, absent and faulty participants.

mod common;

use std::collections::BTreeSet;

use common::{create_ceremony, create_identities, create_registrations};
use dervanta_crypto::dkg::{Complaint, Dealing, DkgError, EncryptedShare, EncryptionKey};
use dervanta_crypto::threshold::PublicPolynomial;
use dervanta_crypto::{BlsPublicKey, Ed25519PublicKey};
use dervanta_membership::ceremony::{Ceremony, CeremonyError, GroupPlan, Report, Transcript};
use dervanta_membership::local_ceremony::run_local_ceremony;
use dervanta_membership::{Group, Identity, Registration, RegistrationError, hash_polynomial};
use dervanta_types::{GroupId, Parameters, ValidatorId};

/// One DKG of 16 members among 20 validators: 5 of 8 dealings and 10 reports are required.
struct TestDkg {
    identities: Vec<Identity>,
    plan: GroupPlan,
}

impl TestDkg {
    fn new() -> Self {
        let identities = create_identities(20);
        Self { plan: create_ceremony(&identities).plan_group(GroupId(0)), identities }
    }

    fn get_validator(&self, member_index: u16) -> ValidatorId {
        self.plan.get_members()[usize::from(member_index)]
    }

    fn get_identity(&self, member_index: u16) -> &Identity {
        &self.identities[self.get_validator(member_index).to_index()]
    }

    /// The first `bad_dealer_count` dealers give member 0 an invalid share.
    fn create_dealings(&self, bad_dealer_count: usize) -> Vec<(u16, Dealing)> {
        let mut dealings: Vec<_> = (self.plan.get_dealer_indices().iter())
            .map(|&index| {
                (index, self.plan.create_dealing(index, self.get_identity(index)).unwrap())
            })
            .collect();
        for (_, dealing) in &mut dealings[..bad_dealer_count] {
            dealing.encrypted_shares[0] = EncryptedShare([0; 32]);
        }
        dealings
    }

    fn create_transcript(
        &self,
        dealings: &[(u16, Dealing)],
    ) -> Result<Transcript<'_>, CeremonyError> {
        let accepted_dealings = (dealings.iter())
            .map(|(index, dealing)| self.plan.accept_dealing(*index, dealing.clone()).unwrap());
        Transcript::new(&self.plan, accepted_dealings.collect())
    }

    fn create_reports(&self, transcript: &Transcript<'_>) -> Vec<Report> {
        let reporter = transcript.create_reporter().unwrap();
        (0..16)
            .map(|index| reporter.create_report(index, self.get_identity(index)).unwrap())
            .collect()
    }
}

fn assert_shares_are_valid(group: &Group, coefficients: &[BlsPublicKey], identities: &[Identity]) {
    assert_eq!(Some(hash_polynomial(coefficients)), group.polynomial_hash);
    assert_eq!(coefficients.len(), group.get_threshold());
    let polynomial = PublicPolynomial::decode_trusted(coefficients).unwrap();
    assert_eq!(polynomial.get_group_key(), group.public_key);
    for &member in &group.members {
        let member_index = group.find_member_index(member).unwrap();
        let share = group.recover_share(member_index, &identities[member.to_index()]);
        assert_eq!(share.get_public_key(), polynomial.get_share_key(member_index).encode());
    }
}

#[test]
fn every_member_recovers_its_share_from_the_state() {
    for (validator_count, member_count, dealer_count) in [(1, 1, 1), (4, 4, 4), (20, 16, 8)] {
        let identities = create_identities(validator_count);
        let output = run_local_ceremony(create_ceremony(&identities), &identities, drop).unwrap();
        assert_eq!(output.dealer_count, dealer_count);
        let groups = output.membership.get_active_groups();
        assert_eq!(groups.iter().map(|group| group.public_key).collect::<BTreeSet<_>>().len(), 3);
        for (group, polynomial) in groups.iter().zip(&output.polynomials) {
            assert_eq!(group.members.len(), member_count);
            assert_eq!(group.dealing_hashes.len(), usize::from(dealer_count));
            assert_shares_are_valid(group, polynomial, &identities);
        }
    }
}

#[test]
fn complaint_excludes_bad_dealings_and_leaves_valid_shares() {
    let dkg = TestDkg::new();
    let dealings = dkg.create_dealings(3);
    let transcript = dkg.create_transcript(&dealings).unwrap();
    let result = transcript.qualify_group(&dkg.create_reports(&transcript)).unwrap();

    let (bad_dealings, good_dealings) = dealings.split_at(3);
    let expected_offenders = bad_dealings.iter().map(|(index, _)| dkg.get_validator(*index));
    assert_eq!(result.offenders, expected_offenders.collect());
    let expected_hashes: Vec<_> =
        good_dealings.iter().map(|entry| entry.1.compute_hash()).collect();
    assert_eq!(result.group.dealing_hashes, expected_hashes);
    assert_shares_are_valid(&result.group, &result.polynomial, &dkg.identities);
}

#[test]
fn false_complaint_convicts_its_author_and_keeps_the_dealing() {
    let dkg = TestDkg::new();
    let dealings = dkg.create_dealings(0);
    let transcript = dkg.create_transcript(&dealings).unwrap();
    let mut reports = dkg.create_reports(&transcript);
    let (dealer_index, dealing) = &dealings[0];
    let key = &dkg.get_identity(15).decryption_key;
    let complaint =
        Complaint::create(dkg.plan.get_dkg_parameters(), *dealer_index, dealing, 15, key);
    reports[15].complaints.push(complaint.unwrap());

    let result = transcript.qualify_group(&reports).unwrap();
    assert_eq!(result.offenders, BTreeSet::from([dkg.get_validator(15)]));
    assert_eq!(result.group.dealing_hashes.len(), 8);
}

#[test]
fn requires_five_eighths_of_dealings_before_and_after_complaints() {
    let dkg = TestDkg::new();
    let group_id = GroupId(0);
    let expected =
        CeremonyError::InsufficientDealings { group_id, dealing_count: 4, required_count: 5 };
    assert_eq!(dkg.create_transcript(&dkg.create_dealings(0)[..4]).unwrap_err(), expected);

    let transcript = dkg.create_transcript(&dkg.create_dealings(4)).unwrap();
    assert_eq!(transcript.qualify_group(&dkg.create_reports(&transcript)), Err(expected));
}

#[test]
fn requires_reports_from_five_eighths_of_distinct_members() {
    let dkg = TestDkg::new();
    let transcript = dkg.create_transcript(&dkg.create_dealings(0)).unwrap();
    let mut reports = dkg.create_reports(&transcript);
    assert!(transcript.qualify_group(&reports[..10]).is_ok());

    reports.truncate(9);
    reports.extend([0, 16].map(|member_index| Report { member_index, complaints: vec![] }));
    let group_id = GroupId(0);
    let expected =
        CeremonyError::InsufficientReports { group_id, report_count: 9, required_count: 10 };
    assert_eq!(transcript.qualify_group(&reports), Err(expected));
}

#[test]
fn rejects_dealing_of_unsampled_repeated_or_different_dealer() {
    let dkg = TestDkg::new();
    let mut dealings = dkg.create_dealings(0);
    let (dealer_index, dealing) = dealings[0].clone();
    let member_index =
        (0..16).find(|index| !dkg.plan.get_dealer_indices().contains(index)).unwrap();
    assert_eq!(
        dkg.plan.accept_dealing(member_index, dealing.clone()).unwrap_err(),
        CeremonyError::NotDealer { group_id: GroupId(0), member_index }
    );
    assert_eq!(
        dkg.plan.create_dealing(dealer_index, dkg.get_identity(member_index)),
        Err(CeremonyError::NotMember { group_id: GroupId(0), member_index: dealer_index })
    );
    assert!(dkg.plan.accept_dealing(dealings[1].0, dealing.clone()).is_err());
    dealings.push((dealer_index, dealing));
    let expected = DkgError::DuplicateDealer { dealer_index }.into();
    assert_eq!(dkg.create_transcript(&dealings).unwrap_err(), expected);
}

#[test]
fn rejects_incomplete_group_list() {
    let error = create_ceremony(&create_identities(4)).finish(vec![]).unwrap_err();
    assert_eq!(error, CeremonyError::GroupListMismatch { group_count: 3 });
}

/// Applies `edit` to the second of two registrations, and returns the reason that it is refused.
fn get_refusal(edit: impl FnOnce(&mut Registration, &Registration)) -> RegistrationError {
    let mut registrations = create_registrations(&create_identities(2));
    let [first, second] = &mut registrations[..] else { unreachable!() };
    edit(second, first);
    match Ceremony::new(Parameters::default(), registrations, 8) {
        Err(CeremonyError::Registration { validator: ValidatorId(1), cause }) => cause,
        result => panic!("expected a refusal of validator 1, got {result:?}"),
    }
}

#[test]
fn rejects_invalid_registrations() {
    assert_eq!(
        get_refusal(|entry, other| entry.possession_proof = other.possession_proof),
        RegistrationError::InvalidPossessionProof
    );
    assert_eq!(
        get_refusal(|entry, _| entry.validator.address = "host".into()),
        RegistrationError::InvalidAddress { address: "host".into() }
    );
    let refusals = [
        get_refusal(|entry, _| entry.validator.identity_key = Ed25519PublicKey([0; 32])),
        get_refusal(|entry, _| entry.validator.vote_key = BlsPublicKey([0; 96])),
        get_refusal(|entry, _| entry.validator.encryption_key = EncryptionKey([0; 32])),
    ];
    let fields = ["identity_key", "vote_key", "encryption_key"];
    assert_eq!(refusals, fields.map(|field| RegistrationError::InvalidKey { field }));
}

#[test]
fn rejects_each_kind_of_duplicate_key() {
    let refusals = [
        get_refusal(|entry, other| entry.validator.identity_key = other.validator.identity_key),
        get_refusal(|entry, other| {
            entry.validator.vote_key = other.validator.vote_key;
            entry.possession_proof = other.possession_proof;
        }),
        get_refusal(|entry, other| entry.validator.network_key = other.validator.network_key),
        get_refusal(|entry, other| entry.validator.encryption_key = other.validator.encryption_key),
    ];
    let expected = ["identity_key", "vote_key", "network_key", "encryption_key"]
        .map(|field| RegistrationError::DuplicateKey { field, existing_validator: ValidatorId(0) });
    assert_eq!(refusals, expected);
}

#[test]
fn names_the_parameter_that_is_out_of_range() {
    let registrations = create_registrations(&create_identities(1));
    let defaults = Parameters::default;
    for (parameters, field) in [
        (Parameters { round_interval_ms: 0, ..defaults() }, "round_interval_ms"),
        (Parameters { network_delay_ms: u64::MAX, ..defaults() }, "network_delay_ms"),
        (Parameters { max_block_bytes: 1, ..defaults() }, "max_block_bytes"),
        (Parameters { group_size: 1025, ..defaults() }, "group_size"),
        (Parameters { group_count: 0, ..defaults() }, "group_count"),
        (Parameters { epoch_length: 0, ..defaults() }, "epoch_length"),
        (Parameters { group_lifetime: 0, ..defaults() }, "group_lifetime"),
        (Parameters { activation_delay: u64::MAX, ..defaults() }, "activation_delay"),
        (Parameters { dkg_phase_length: 0, ..defaults() }, "dkg_phase_length"),
    ] {
        let message = Ceremony::new(parameters, registrations.clone(), 8).unwrap_err().to_string();
        assert!(message.starts_with(field), "{message}");
    }
    let error = Ceremony::new(defaults(), vec![], 8).unwrap_err();
    assert_eq!(error.to_string(), "validator_count is 0; expected 1 to 65536");
}
