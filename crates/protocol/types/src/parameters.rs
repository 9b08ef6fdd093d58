//! The parameters of a chain.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::ToSchema;

use crate::{Amount, ParameterExtension};

/// In the binary form, it replaces `upgrade_notice_period` if an extension follows. No chain has it.
const EXTENSION_MARKER: u64 = 0;

/// Protocol constants of one chain. Lengths, lifetimes and delays without a unit are in heights.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, remote = "Self")]
pub struct Parameters {
    /// Minimum time between the timestamps of consecutive blocks.
    pub round_interval_ms: u64,
    /// Time within which a broadcast normally reaches every node. All timeouts are multiples of it.
    pub network_delay_ms: u64,
    /// Maximum total size of a block's batches.
    pub max_block_bytes: u32,
    /// Fee of a trade or transfer while blocks are not congested.
    pub transaction_fee: Amount,
    /// Number of members of a group, if there are that many validators.
    pub group_size: u16,
    /// Number of active groups that the chain maintains.
    pub group_count: u32,
    /// The validator set changes only at multiples of this height.
    pub epoch_length: u64,
    /// Time for which a group stays active.
    pub group_lifetime: u64,
    /// Time between a group's qualification and its activation.
    pub activation_delay: u64,
    /// Length of the deal phase and of the report phase.
    pub dkg_phase_length: u64,
    /// Maximum total size of the dealings that one block executes.
    pub max_key_setup_bytes: u32,
    /// Coins that each validator bonds.
    pub bond: Amount,
    /// Time for which an offence can be proved, and a bond stays locked after its last duty.
    pub evidence_period: u64,
    /// Time without a certificate signature or a heartbeat after which a validator is ejected.
    pub ejection_timeout: u64,
    /// Coins that an ejected validator forfeits, up to its bond.
    pub ejection_penalty: Amount,
    /// Price of a byte of new state, while the state is far below `max_state_bytes`.
    #[serde(default = "get_default_state_byte_price")]
    pub state_byte_price: Amount,
    /// Size of the live state at which no account, item or draw can be created.
    #[serde(default = "get_default_max_state_bytes")]
    pub max_state_bytes: u64,
    /// Total size of the most recently finished draws that stay in the state.
    #[serde(default = "get_default_recent_draw_bytes")]
    pub recent_draw_bytes: u32,
    /// Time between a quorum of readiness signals and the first block of the next protocol version.
    #[serde(default = "Parameters::get_default_notice_period")]
    pub upgrade_notice_period: u64,
    /// Further parameters, by name. An absent one has its default.
    #[serde(
        default,
        skip_serializing_if = "ParameterExtension::is_empty",
        deserialize_with = "deserialize_json_extension"
    )]
    pub extension: ParameterExtension,
}

impl Parameters {
    /// Returns three days of 5-second rounds.
    pub(crate) fn get_default_notice_period() -> u64 {
        51_840
    }

    /// Returns 4 MiB for each second of `round_interval_ms`, at least 4 MiB and at most 20 MiB.
    pub fn compute_default_block_bytes(round_interval_ms: u64) -> u32 {
        ((4 << 20) * round_interval_ms.clamp(1000, 5000) / 1000) as u32
    }

    /// Returns the number of active groups that no retirement goes below.
    pub fn get_minimum_group_count(&self) -> usize {
        self.group_count.div_ceil(2) as usize
    }

    /// Returns 0.005% of `bond`. With the default bond, that is two days of a validator's income
    /// among 10,000 at 3,000 transactions a second.
    pub fn compute_default_ejection_penalty(bond: Amount) -> Amount {
        Amount(bond.0.div_ceil(20_000))
    }

    /// Returns `max_key_setup_bytes`, limited to the size of a block.
    pub fn get_key_setup_budget(&self) -> u32 {
        self.max_key_setup_bytes.min(self.max_block_bytes)
    }
}

impl Default for Parameters {
    fn default() -> Self {
        let bond = Amount(1_000_000_000);
        Self {
            round_interval_ms: 5000,
            network_delay_ms: 500,
            max_block_bytes: Self::compute_default_block_bytes(5000),
            transaction_fee: Amount(1),
            group_size: 400,
            group_count: 200,
            epoch_length: 60,
            group_lifetime: 8640,
            activation_delay: 720,
            dkg_phase_length: 30,
            max_key_setup_bytes: 300_000,
            bond,
            evidence_period: 120_960,
            ejection_timeout: 720,
            ejection_penalty: Self::compute_default_ejection_penalty(bond),
            upgrade_notice_period: Self::get_default_notice_period(),
            state_byte_price: get_default_state_byte_price(),
            max_state_bytes: get_default_max_state_bytes(),
            recent_draw_bytes: get_default_recent_draw_bytes(),
            extension: ParameterExtension::default(),
        }
    }
}

/// The fields of protocol version 2.
#[derive(Serialize, Deserialize)]
struct BaseFields(#[serde(with = "Parameters")] Parameters);

/// Parameters without an extension keep the binary form of version 2, and thereby their chain ID.
impl Serialize for Parameters {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_base_form =
            self.extension.is_empty() && self.upgrade_notice_period != EXTENSION_MARKER;
        if has_base_form || serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let mut base = Self { upgrade_notice_period: EXTENSION_MARKER, ..self.clone() };
        let extension = std::mem::take(&mut base.extension);
        (BaseFields(base), self.upgrade_notice_period, extension).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Parameters {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(2, BinaryParametersVisitor)
        }
    }
}

struct BinaryParametersVisitor;

impl<'de> Visitor<'de> for BinaryParametersVisitor {
    type Value = Parameters;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the parameters of a chain")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<Parameters, A::Error> {
        let BaseFields(base) =
            parts.next_element()?.ok_or_else(|| Error::missing_field("round_interval_ms"))?;
        if base.upgrade_notice_period != EXTENSION_MARKER {
            return Ok(base);
        }
        let (upgrade_notice_period, extension) =
            parts.next_element()?.ok_or_else(|| Error::missing_field("extension"))?;
        Ok(Parameters { upgrade_notice_period, extension, ..base })
    }
}

/// Reads no byte of the binary form, in which the extension follows [`BaseFields`].
fn deserialize_json_extension<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ParameterExtension, D::Error> {
    if deserializer.is_human_readable() {
        ParameterExtension::deserialize(deserializer)
    } else {
        Ok(ParameterExtension::default())
    }
}

fn get_default_state_byte_price() -> Amount {
    Amount(1)
}

fn get_default_max_state_bytes() -> u64 {
    16 << 30
}

fn get_default_recent_draw_bytes() -> u32 {
    8 << 20
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ExtensionParameter;
    use crate::encoding::{decode, encode};

    #[test]
    fn extension_is_encoded_only_if_it_has_a_value() {
        let base = Parameters { upgrade_notice_period: 9, ..Parameters::default() };
        let extension =
            ParameterExtension::default().with_value(&ExtensionParameter::JUMP_HOLD_LENGTH, 7);
        let extended = Parameters { extension, ..base.clone() };
        let base_bytes = encode(&base);
        let prefix = base_bytes.strip_suffix(&[9]).unwrap();
        assert_eq!(encode(&extended), [prefix, &[0, 9, 1, 16], b"jump_hold_length", &[7]].concat());
        assert_eq!(serde_json::to_value(&base).unwrap().get("extension"), None);

        let values = vec![extended, Parameters { upgrade_notice_period: 0, ..base.clone() }, base];
        assert_eq!(decode(&encode(&values)), Ok(values.clone()));
        let json = serde_json::to_string(&values).unwrap();
        assert_eq!(serde_json::from_str::<Vec<Parameters>>(&json).unwrap(), values);
    }
}
