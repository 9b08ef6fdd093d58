//! The history of version 1 as that of version 2.

use dervanta_version1 as version1;

use super::reencode;
use crate::History;

pub(super) fn migrate_history(source: &version1::State) -> History {
    reencode(&source.ledger.get_history())
}
