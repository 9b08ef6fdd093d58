//! The preimage of the state root.

use std::fmt;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tinyvec::ArrayVec;
use utoipa::ToSchema;

use crate::encoding::hash_value;
use crate::{ExtensionRoot, LedgerSummary, RootKind};

/// Maximum length of [`SummaryExtension::roots`].
pub const MAX_EXTENSION_ROOT_COUNT: usize = 24;
/// In the binary form, it stands where an older summary has `membership_hash`. No preimage is known.
const EXTENSION_MARKER: Hash = Hash([0xff; 32]);

/// The part of a summary that protocol version 4 added.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SummaryExtension {
    /// The time by which draws close, bonds unlock and keys age. It never falls. In a genesis it is
    /// 0, and the timestamp of the genesis applies.
    pub confirmed_time_ms: u64,
    /// The further trees of the state, ascending by kind. Empty trees are omitted.
    #[schema(value_type = Vec<ExtensionRoot>)]
    pub roots: ArrayVec<[ExtensionRoot; MAX_EXTENSION_ROOT_COUNT]>,
}

impl SummaryExtension {
    /// Returns the extension with those of `roots` that are not empty.
    pub fn new(
        confirmed_time_ms: u64,
        roots: impl IntoIterator<Item = (RootKind, MerkleRoot)>,
    ) -> Self {
        let roots = roots.into_iter().filter(|(_, root)| root.leaf_count > 0);
        let mut roots: ArrayVec<[_; MAX_EXTENSION_ROOT_COUNT]> =
            roots.map(|(kind, root)| ExtensionRoot { kind, root }).collect();
        roots.sort_by_key(|entry| entry.kind);
        Self { confirmed_time_ms, roots }
    }
}

/// The preimage of the state root.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(remote = "Self")]
pub struct StateSummary {
    /// Commitment to the ledger.
    pub ledger: LedgerSummary,
    /// Root over one [`HistoryEntry`](crate::HistoryEntry) for each block.
    pub history: MerkleRoot,
    /// Root over the keys of the groups that are active before or after the block, ascending by ID.
    pub group_keys: MerkleRoot,
    /// Commitment to validators and groups.
    pub membership_hash: Hash,
    /// Absent before protocol version 4.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub extension: Option<SummaryExtension>,
}

impl StateSummary {
    /// Returns the state root.
    pub fn compute_root(&self) -> Hash {
        hash_value("dervanta/state-summary", self)
    }

    /// Returns the root of the tree `kind`, which is empty unless the extension lists it.
    pub fn get_root(&self, kind: RootKind) -> MerkleRoot {
        kind.find_root(self.get_roots())
    }

    /// Returns the roots of the extension, if there is one.
    pub fn get_roots(&self) -> &[ExtensionRoot] {
        self.extension.as_ref().map_or(&[], |extension| &extension.roots)
    }
}

/// A summary without an extension keeps the binary form of versions 2 and 3, and thereby its root.
/// The key log holds summaries of both forms.
impl Serialize for StateSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { ledger, history, group_keys, membership_hash, extension } = self;
        match extension {
            Some(extension) if !serializer.is_human_readable() => {
                (ledger, history, group_keys, EXTENSION_MARKER, membership_hash, extension)
                    .serialize(serializer)
            }
            _ => Self::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for StateSummary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            Self::deserialize(deserializer)
        } else {
            deserializer.deserialize_tuple(2, BinarySummaryVisitor)
        }
    }
}

struct BinarySummaryVisitor;

impl<'de> Visitor<'de> for BinarySummaryVisitor {
    type Value = StateSummary;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a state summary")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<StateSummary, A::Error> {
        let (ledger, history, group_keys, membership_hash) =
            parts.next_element()?.ok_or_else(|| Error::missing_field("ledger"))?;
        let summary =
            StateSummary { ledger, history, group_keys, membership_hash, extension: None };
        if membership_hash != EXTENSION_MARKER {
            return Ok(summary);
        }
        let (membership_hash, extension) =
            parts.next_element()?.ok_or_else(|| Error::missing_field("extension"))?;
        Ok(StateSummary { membership_hash, extension: Some(extension), ..summary })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::encoding::{decode, decode_prefix, encode};
    use crate::extension_root::EMPTY_ROOT;

    const ROOT: MerkleRoot = MerkleRoot { leaf_count: 3, hash: Hash([5; 32]) };

    fn create_summary(extension: Option<SummaryExtension>) -> StateSummary {
        let (ledger, membership_hash) = (decode_prefix(&[1; 256]).unwrap(), Hash([7; 32]));
        StateSummary { ledger, history: ROOT, group_keys: ROOT, membership_hash, extension }
    }

    #[test]
    fn summary_without_an_extension_has_the_encoding_of_version_2() {
        let summary = create_summary(None);
        let fields = (summary.ledger, summary.history, summary.group_keys, summary.membership_hash);
        assert_eq!(encode(&summary), encode(&fields));
        assert_eq!(serde_json::to_value(summary).unwrap().get("extension"), None);
    }

    #[test]
    fn decodes_a_list_of_both_forms_with_unknown_kinds() {
        let roots = [(RootKind(900), ROOT), (RootKind(8), EMPTY_ROOT), (RootKind(70), ROOT)];
        let extension = SummaryExtension::new(12, roots);
        assert!(extension.roots.iter().map(|entry| entry.kind.0).eq([70, 900]));
        let summaries = [None, Some(extension), None].map(create_summary).to_vec();
        assert_eq!(decode(&encode(&summaries)), Ok(summaries.clone()));
        let json = serde_json::to_string(&summaries).unwrap();
        assert_eq!(serde_json::from_str::<Vec<StateSummary>>(&json).unwrap(), summaries);
        assert_eq!([900, 8].map(|kind| summaries[1].get_root(RootKind(kind))), [ROOT, EMPTY_ROOT]);
    }

    #[test]
    fn root_covers_each_part_of_the_extension() {
        let extensions = [
            None,
            Some(SummaryExtension::new(0, [])),
            Some(SummaryExtension::new(1, [])),
            Some(SummaryExtension::new(1, [(RootKind(900), ROOT)])),
            Some(SummaryExtension::new(1, [(RootKind(901), ROOT)])),
        ];
        let roots = extensions.map(|extension| create_summary(extension).compute_root());
        assert_eq!(std::collections::HashSet::from(roots).len(), roots.len());
    }
}
