//! What must be fixed before the public seed is known: everything else that affects the samples.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_membership::ceremony::{Ceremony, CeremonyError};
use dervanta_membership::{
    MAX_DEALER_COUNT, MIN_VALIDATOR_COUNT, RegistrationError, Validator, validate_parameters,
};
use dervanta_types::encoding::hash_value;
use dervanta_types::{AccountId, ExtensionParameter, Parameters, ValidatorId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::files::{SignedFile, read_text_file};
use super::predecessor::Predecessor;
use super::registration::Application;

const MAX_PARAMETERS_FILE_BYTES: u64 = 64 * 1024;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inputs {
    pub network: String,
    pub parameters: Parameters,
    /// Indexed by [`ValidatorId`].
    pub registrations: Vec<SignedFile<Application>>,
    /// The state that a relaunch continues.
    #[serde(default)]
    pub predecessor: Option<Predecessor>,
}

impl Inputs {
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/genesis/inputs", self)
    }

    pub fn get_validator(&self, validator: ValidatorId) -> &Validator {
        &self.registrations[validator.to_index()].content.registration.validator
    }

    /// Returns the account of each distinct owner key. They count from 0 in order of validator.
    pub fn assign_owner_accounts(&self) -> BTreeMap<Ed25519PublicKey, AccountId> {
        let mut accounts = BTreeMap::new();
        for file in &self.registrations {
            let next_account = AccountId(accounts.len() as u32);
            accounts.entry(file.content.owner_key).or_insert(next_account);
        }
        accounts
    }

    /// Verifies the parameters and every proof of possession, and that no key repeats.
    pub fn create_ceremony(&self) -> Result<Ceremony> {
        let owners = match &self.predecessor {
            Some(predecessor) => predecessor.owners.clone(),
            None => {
                let accounts = self.assign_owner_accounts();
                self.registrations.iter().map(|file| accounts[&file.content.owner_key]).collect()
            }
        };
        ensure!(
            owners.len() == self.registrations.len(),
            "owners and registrations differ in length"
        );
        ensure!(
            self.predecessor.is_none() || owners.len() >= MIN_VALIDATOR_COUNT,
            "a relaunch needs {MIN_VALIDATOR_COUNT} valid registrations, and has {}",
            owners.len()
        );
        let registrations = self.registrations.iter().zip(owners).map(|(file, owner)| {
            let mut registration = file.content.registration.clone();
            registration.validator.owner = owner;
            registration
        });
        match Ceremony::new(self.parameters.clone(), registrations.collect(), MAX_DEALER_COUNT) {
            // The files do not show which one is the copy, so neither is dropped automatically.
            Err(CeremonyError::Registration {
                validator,
                cause: RegistrationError::DuplicateKey { field, existing_validator },
            }) => bail!(
                "registrations {} and {} have the same {field}; remove the one that copies it",
                self.get_validator(existing_validator).identity_key,
                self.get_validator(validator).identity_key
            ),
            result => Ok(result?),
        }
    }
}

/// Reads a JSON object of [`Parameters`], in which an absent field takes its default.
pub fn read_parameters(path: &Path) -> Result<Parameters> {
    parse_parameters_file(path, parse_parameters)
}

/// Fails unless the file at `path` gives the `planned` parameters.
pub fn check_parameters(path: &Path, planned: &Parameters) -> Result<()> {
    parse_parameters_file(path, |text| compare_parameters(text, planned))
}

fn parse_parameters_file<T>(path: &Path, parse_text: impl FnOnce(&str) -> Result<T>) -> Result<T> {
    (read_text_file(path, MAX_PARAMETERS_FILE_BYTES).and_then(|text| parse_text(&text)))
        .with_context(|| format!("--parameters {}", path.display()))
}

fn compare_parameters(text: &str, planned: &Parameters) -> Result<()> {
    let mut parameters = parse_parameters(text)?;
    // In a plan by the release of version 2, the default penalty does not follow the bond.
    if planned.ejection_penalty == Parameters::default().ejection_penalty
        && serde_json::from_str::<Value>(text)?.get("ejection_penalty").is_none()
    {
        parameters.ejection_penalty = planned.ejection_penalty;
    }
    let (values, planned_values) =
        (serde_json::to_value(parameters)?, serde_json::to_value(planned)?);
    for name in
        [&values, &planned_values].into_iter().flat_map(Value::as_object).flat_map(Map::keys)
    {
        let (value, planned_value) = (&values[name], &planned_values[name]);
        ensure!(value == planned_value, "{name} is {value}, but the plan has {planned_value}");
    }
    Ok(())
}

fn parse_parameters(text: &str) -> Result<Parameters> {
    let mut values: Map<String, Value> = serde_json::from_str(text)?;
    move_extension_parameters(&mut values)?;
    let round_interval_ms = values.get("round_interval_ms").and_then(Value::as_u64);
    let mut parameters = round_interval_ms.map(Parameters::create_defaults).unwrap_or_default();
    let has_ejection_penalty = values.contains_key("ejection_penalty");
    for (name, value) in values {
        let mut fields = serde_json::to_value(&parameters)?;
        fields[&name] = value;
        parameters = serde_json::from_value(fields).with_context(|| {
            let quoted_name = format!("{name:?}");
            match text.lines().position(|line| line.contains(&quoted_name)) {
                Some(line_index) => format!("line {}: {name}", line_index + 1),
                None => name,
            }
        })?;
    }
    if !has_ejection_penalty {
        parameters.ejection_penalty = Parameters::compute_default_ejection_penalty(parameters.bond);
    }
    if let Some(name) = parameters.extension.find_unknown_name() {
        bail!("extension has the unknown parameter {name:?}");
    }
    validate_parameters(&parameters)?;
    if let Err(warning) = parameters.check_round_interval() {
        crate::output::print_warning(warning);
    }
    Ok(parameters)
}

/// Moves each parameter of the object `extension` that `values` states at the top level into it.
fn move_extension_parameters(values: &mut Map<String, Value>) -> Result<()> {
    for &ExtensionParameter { name, .. } in ExtensionParameter::ALL {
        let Some(value) = values.remove(name) else { continue };
        ensure!(value.is_u64(), "{name} is {value}; expected an unsigned integer");
        let extension = values.entry("extension").or_insert_with(|| Map::new().into());
        let extension = extension.as_object_mut().context("extension is not an object")?;
        ensure!(extension.insert(name.into(), value).is_none(), "{name} is also in extension");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scales_default_periods_and_keeps_explicit_heights() {
        let parameters =
            parse_parameters(r#"{"epoch_length": 4, "round_interval_ms": 500}"#).unwrap();
        assert_eq!((parameters.epoch_length, parameters.dkg_phase_length), (4, 300));
    }

    #[test]
    fn scales_the_default_ejection_penalty_with_the_bond() {
        let get_penalty = |text| parse_parameters(text).unwrap().ejection_penalty.0;
        assert_eq!(get_penalty(r#"{"bond": "200000"}"#), 10);
        assert_eq!(get_penalty(r#"{"ejection_penalty": "7", "bond": "200000"}"#), 7);
    }

    #[test]
    fn accepts_the_default_penalty_of_version_2_in_a_plan() {
        let mut planned = parse_parameters(r#"{"bond": "200000"}"#).unwrap();
        compare_parameters(r#"{"bond": "200000"}"#, &planned).unwrap();
        planned.ejection_penalty.0 = 50_000;
        compare_parameters(r#"{"bond": "200000"}"#, &planned).unwrap();
        let error = compare_parameters(r#"{"bond": "200000", "ejection_penalty": "7"}"#, &planned);
        let expected = r#"ejection_penalty is "7", but the plan has "50000""#;
        assert_eq!(error.unwrap_err().to_string(), expected);
        planned.ejection_penalty.0 = 49_999;
        assert!(compare_parameters(r#"{"bond": "200000"}"#, &planned).is_err());
    }

    #[test]
    fn reads_min_shard_size_at_the_top_level_or_in_the_extension() {
        assert_eq!(parse_parameters("{}").unwrap().get_min_shard_size(), 600);
        let text = r#"{"extension": {"min_shard_size": 5001, "sample_interval": 9}}"#;
        let parameters = parse_parameters(text).unwrap();
        assert_eq!(parameters.compute_shard_count(10_000), 1);
        let text = r#"{"min_shard_size": 5001, "extension": {"sample_interval": 9}}"#;
        compare_parameters(text, &parameters).unwrap();
    }

    #[test]
    fn applies_defaults_and_names_invalid_field() {
        let expected = Parameters { group_count: 3, ..Parameters::default() };
        assert_eq!(parse_parameters("{\r\n\r\n\"group_count\": 3}").unwrap(), expected);
        for (text, expected_text) in [
            ("{\n\"group_count\": -1}", "line 2: group_count"),
            ("{\n\n\"groups\": 1}", "line 3: groups: unknown field"),
            ("{\"group_size\": 0}", "group_size is 0"),
            (r#"{"min_shard_size": 0}"#, "min_shard_size is 0"),
            (r#"{"min_shard_size": "5"}"#, "min_shard_size is \"5\""),
            (r#"{"min_shard_size": 5, "extension": {"min_shard_size": 5}}"#, "also in extension"),
            ("{\n\"group_size\" 1}", "line 2"),
        ] {
            let message = format!("{:#}", parse_parameters(text).unwrap_err());
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
