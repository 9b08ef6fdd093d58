//! The readable form of a transaction, decoded from the bytes that its parties sign.

use dervanta_client::{iter_steps, list_missing_signers};
use dervanta_types::*;
use serde_json::{Map, Value, json};

use crate::output::merge_objects;
use crate::timestamps::describe_close_times;

pub fn describe_transaction(chain_id: &ChainId, transaction: &Transaction) -> Value {
    let body = &transaction.body;
    let mut accounts: Vec<_> = body.iter_signers().filter_map(Cosigner::get_account).collect();
    let mut steps = Vec::new();
    for entry in iter_steps(body) {
        let GroupOperation { signer_index, ref operation, reference_mask } = entry;
        let mut step = json!({ "signer": body.get_signer(signer_index), "operation": operation });
        if reference_mask != 0 {
            step["reference_mask"] = reference_mask.into();
        }
        steps.push(step);
        accounts.extend(entry.list_literal_ids().into_iter().filter_map(|id| match id {
            RecordId::Account(account) => Some(account),
            _ => None,
        }));
    }
    let memo = body.extensions.iter().find_map(|extension| match extension {
        TransactionExtension::Memo(memo) => Some(memo),
        _ => None,
    });
    let addresses: Map<_, _> =
        accounts.iter().map(|id| (id.to_string(), id.format_address(chain_id).into())).collect();
    let mut fields = json!({
        "id": body.compute_id(chain_id),
        "chain_id": chain_id,
        "expiry": body.expiry,
        "payer": body.get_payer(),
        "max_fee": body.max_fee,
        "memo": memo,
        "preconditions": body.get_preconditions(),
        "steps": steps,
        "addresses": addresses,
        "signers": Vec::from_iter(body.iter_signers()),
        "missing_signers": list_missing_signers(transaction),
    });
    if let Some(key) = body.get_scoped_key() {
        fields["scoped_key"] = json!(key);
    }
    merge_objects(fields, describe_close_times(body))
}
