//! The request for which a wallet has signed each channel number, and whether that has applied.

use std::collections::BTreeMap;
use std::ops::Range;

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::*;

use super::SigningLog;
use super::files::Retention;
use crate::iter_steps;

const NUMBERS_PER_FILE: u64 = 4096;

/// Returns a hash of the operations of `body`, their signers and its memo. It is the same whenever
/// one request is signed again.
pub fn compute_request_hash(body: &TransactionBody) -> Hash {
    let steps = Vec::from_iter(iter_steps(body).map(|mut step| {
        // This bound follows the stock, which a repeated request reads again.
        if let Operation::Market(operation) = &mut step.operation
            && let MarketOperation::Play(request) = &mut **operation
        {
            request.min_stock = None;
        }
        (body.get_signer(step.signer_index), step.operation, step.reference_mask)
    }));
    let memo = body.extensions.iter().find_map(|extension| match extension {
        TransactionExtension::Memo(memo) => Some(memo),
        _ => None,
    });
    hash_value("dervanta/request", &(steps, memo))
}

/// What is known about a transaction with a channel number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum NumberStatus {
    /// It may have applied.
    Signed,
    Applied,
    /// It has failed or expired.
    Void,
}

impl NumberStatus {
    fn get_name(self) -> &'static str {
        match self {
            Self::Signed => "signed",
            Self::Applied => "applied",
            Self::Void => "void",
        }
    }
}

/// A transaction that was signed for a channel number.
#[derive(Debug, Clone, Copy)]
pub(crate) struct NumberRecord {
    pub id: TransactionId,
    pub expiry: Height,
    pub request_hash: Hash,
    pub status: NumberStatus,
}

impl SigningLog {
    pub(crate) fn store_numbers(&self, chain_id: &ChainId, body: &TransactionBody) {
        self.append_records(chain_id, [(body, NumberStatus::Signed)], Retention::Permanent);
    }

    /// Records the status of each body durably.
    pub(crate) fn store_window<'a>(
        &self,
        chain_id: &ChainId,
        entries: impl IntoIterator<Item = (&'a TransactionBody, NumberStatus)>,
    ) {
        self.append_records(chain_id, entries, Retention::Synced);
    }

    fn append_records<'a>(
        &self,
        chain_id: &ChainId,
        entries: impl IntoIterator<Item = (&'a TransactionBody, NumberStatus)>,
        retention: Retention,
    ) {
        let mut texts = BTreeMap::<_, String>::new();
        for (body, status) in entries {
            for precondition in body.get_preconditions() {
                let Precondition::Channel { account, channel, number } = *precondition else {
                    continue;
                };
                let (id, hash) = (body.compute_id(chain_id), compute_request_hash(body));
                let line = format!("{number} {id} {} {hash} {}\n", body.expiry, status.get_name());
                let name = format_name(account, channel, number / NUMBERS_PER_FILE);
                texts.entry(name).or_default().push_str(&line);
            }
        }
        for (name, lines) in texts {
            self.0.append_lines(chain_id, &name, &lines, retention);
        }
    }

    /// Returns the transactions of each of the nonempty `numbers`, oldest first.
    pub(crate) fn load_numbers(
        &self,
        chain_id: &ChainId,
        (account, channel): (AccountId, ChannelId),
        numbers: Range<u64>,
    ) -> BTreeMap<u64, Vec<NumberRecord>> {
        let mut records = BTreeMap::<_, Vec<NumberRecord>>::new();
        for file_index in numbers.start / NUMBERS_PER_FILE..=(numbers.end - 1) / NUMBERS_PER_FILE {
            let text = self.0.read_text(chain_id, &format_name(account, channel, file_index));
            let entries = text.lines().filter_map(parse_line);
            for (number, record) in entries.filter(|(number, _)| numbers.contains(number)) {
                let records = records.entry(number).or_default();
                match records.iter_mut().find(|other| other.id == record.id) {
                    Some(other) if record.status != NumberStatus::Signed => *other = record,
                    Some(_) => {}
                    None => records.push(record),
                }
            }
        }
        records
    }
}

fn format_name(account: AccountId, channel: ChannelId, file_index: u64) -> String {
    format!("account-{account}-channel-{channel}-numbers-{file_index}")
}

fn parse_line(line: &str) -> Option<(u64, NumberRecord)> {
    use NumberStatus::{Applied, Signed, Void};

    let [number, id, expiry, hash, name] = Vec::from_iter(line.split(' '))[..] else { return None };
    let record = NumberRecord {
        id: id.parse().ok()?,
        expiry: expiry.parse().ok()?,
        request_hash: hash.parse().ok()?,
        status: [Signed, Applied, Void].into_iter().find(|status| status.get_name() == name)?,
    };
    Some((number.parse().ok()?, record))
}
