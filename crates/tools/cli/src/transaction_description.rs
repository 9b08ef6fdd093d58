//! The readable form of a transaction, decoded from the bytes that its parties sign.

use dervanta_client::list_missing_signers;
use dervanta_types::*;
use serde_json::{Map, Value, json};

pub fn describe_transaction(chain_id: &ChainId, transaction: &Transaction) -> Value {
    let body = &transaction.body;
    let operation = body.operation.clone();
    let first_entry = GroupOperation { signer_index: 0, operation, reference_mask: 0 };
    let mut accounts: Vec<_> = body.iter_signers().filter_map(Cosigner::get_account).collect();
    let mut steps = Vec::new();
    for entry in std::iter::once(&first_entry).chain(body.get_group_operations()) {
        let GroupOperation { signer_index, ref operation, reference_mask } = *entry;
        let mut step = json!({ "signer": body.get_signer(signer_index), "operation": operation });
        if reference_mask != 0 {
            step["reference_mask"] = reference_mask.into();
        }
        steps.push(step);
        accounts.extend((0..u32::BITS).zip(operation.list_record_ids()).filter_map(|(bit, id)| {
            let RecordId::Account(account) = id else { return None };
            (reference_mask >> bit & 1 == 0).then_some(account)
        }));
    }
    let memo = body.extensions.iter().find_map(|extension| match extension {
        TransactionExtension::Memo(memo) => Some(memo),
        _ => None,
    });
    let addresses: Map<_, _> =
        accounts.iter().map(|id| (id.to_string(), id.format_address(chain_id).into())).collect();
    json!({
        "id": body.compute_id(chain_id),
        "chain_id": chain_id,
        "expiry": body.expiry,
        "payer": body.get_payer(),
        "max_fee": body.max_fee,
        "memo": memo,
        "steps": steps,
        "addresses": addresses,
        "signers": Vec::from_iter(body.iter_signers()),
        "missing_signers": list_missing_signers(transaction),
    })
}
