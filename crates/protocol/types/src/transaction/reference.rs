//! References from an operation of a group to the records that earlier ones create.

use std::borrow::Cow;

use super::{Cosigner, FormError, GroupOperation, Operation, TransactionBody};
use crate::{
    AccountId, AssetId, CollectionId, Created, DrawId, DrawRule, DrawTerms, ItemId, OfferId, Prize,
    TableId,
};

/// The ID of a record of any kind.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum RecordId {
    /// An account.
    Account(AccountId),
    /// An item.
    Item(ItemId),
    /// A draw.
    Draw(DrawId),
    /// A collection.
    Collection(CollectionId),
    /// An asset.
    Asset(AssetId),
    /// A prize table.
    Table(TableId),
    /// An offer.
    Offer(OfferId),
}

impl RecordId {
    /// Returns the record's index in its table.
    pub fn get_index(self) -> u64 {
        match self {
            Self::Account(id) => id.0.into(),
            Self::Item(id) => id.0,
            Self::Draw(id) => id.0,
            Self::Collection(id) => id.0,
            Self::Asset(id) => id.0.into(),
            Self::Table(id) => id.0,
            Self::Offer(id) => id.0,
        }
    }
}

impl Created {
    /// Returns the record to which a later operation can refer. Of several items, it is the first.
    pub fn get_record_id(self) -> Option<RecordId> {
        match self {
            Self::Account(id) => Some(RecordId::Account(id)),
            Self::Item(id) | Self::Items { first_item: id } => Some(RecordId::Item(id)),
            Self::Draw(id) => Some(RecordId::Draw(id)),
            Self::Collection(id) => Some(RecordId::Collection(id)),
            Self::Asset(id) => Some(RecordId::Asset(id)),
            Self::Table(id) => Some(RecordId::Table(id)),
            Self::Offer(id) => Some(RecordId::Offer(id)),
            Self::Nothing
            | Self::Tickets { .. }
            | Self::Plays { .. }
            | Self::Grant(_)
            | Self::Validator(_) => None,
        }
    }
}

/// A field of an operation that can hold a reference.
pub(crate) enum IdField<'a> {
    Account(&'a mut AccountId),
    Item(&'a mut ItemId),
    Draw(&'a mut DrawId),
    Collection(&'a mut CollectionId),
    Asset(&'a mut AssetId),
    Table(&'a mut TableId),
    Offer(&'a mut OfferId),
}

impl IdField<'_> {
    fn get_index(&self) -> usize {
        match self {
            Self::Account(id) => id.to_index(),
            Self::Item(id) => id.to_index(),
            Self::Draw(id) => id.to_index(),
            Self::Collection(id) => id.to_index(),
            Self::Asset(id) => id.to_index(),
            Self::Table(id) => id.to_index(),
            Self::Offer(id) => id.to_index(),
        }
    }

    /// Returns `None` if `created` is of another kind.
    fn set_id(&mut self, created: Created) -> Option<()> {
        match (self, created.get_record_id()?) {
            (Self::Account(field), RecordId::Account(id)) => **field = id,
            (Self::Item(field), RecordId::Item(id)) => **field = id,
            (Self::Draw(field), RecordId::Draw(id)) => **field = id,
            (Self::Collection(field), RecordId::Collection(id)) => **field = id,
            (Self::Asset(field), RecordId::Asset(id)) => **field = id,
            (Self::Table(field), RecordId::Table(id)) => **field = id,
            (Self::Offer(field), RecordId::Offer(id)) => **field = id,
            _ => return None,
        }
        Some(())
    }
}

fn list_id_fields(operation: &mut Operation) -> Vec<IdField<'_>> {
    use Operation::*;

    match operation {
        Transfer { recipient: account, .. } | RecoverAccount { account, .. } => {
            vec![IdField::Account(account)]
        }
        TransferItem { item, recipient } => vec![IdField::Item(item), IdField::Account(recipient)],
        ListItem { item, .. }
        | CancelListing { item }
        | BuyItem { item, .. }
        | BurnItem { item } => {
            vec![IdField::Item(item)]
        }
        BuyTickets { draw, .. } | BuyTicketsWithTotal { draw, .. } | CancelDraw { draw } => {
            vec![IdField::Draw(draw)]
        }
        MintEditions { collection, recipient, .. } => {
            vec![IdField::Collection(collection), IdField::Account(recipient)]
        }
        CreateDraw(terms) => list_draw_fields(terms, &mut []),
        CreateDrawWithRules { terms, rules } => list_draw_fields(terms, rules),
        Market(operation) => operation.list_id_fields(),
        CreateAccount { .. }
        | MintItem { .. }
        | Bond(_)
        | Exit { .. }
        | Withdraw { .. }
        | WithdrawIncome { .. }
        | SubmitEvidence(_)
        | ChangeKey { .. }
        | SetRecoveryKey { .. }
        | CreateCollection(_) => Vec::new(),
    }
}

fn list_draw_fields<'a>(terms: &'a mut DrawTerms, rules: &'a mut [DrawRule]) -> Vec<IdField<'a>> {
    let prize_fields = terms.prizes.iter_mut().filter_map(|prize| match prize {
        Prize::Item(item) => Some(IdField::Item(item)),
        Prize::Asset { asset, .. } => Some(IdField::Asset(asset)),
        Prize::Coins(_) => None,
    });
    let rule_fields = rules.iter_mut().filter_map(|rule| match rule {
        DrawRule::Asset(asset) => Some(IdField::Asset(asset)),
        _ => None,
    });
    prize_fields.chain(rule_fields).collect()
}

impl Operation {
    /// Returns the IDs in the operation's fields, in the order of the bits of a reference mask.
    pub fn list_record_ids(&self) -> Vec<RecordId> {
        let copy_id = |field: IdField<'_>| match field {
            IdField::Account(id) => RecordId::Account(*id),
            IdField::Item(id) => RecordId::Item(*id),
            IdField::Draw(id) => RecordId::Draw(*id),
            IdField::Collection(id) => RecordId::Collection(*id),
            IdField::Asset(id) => RecordId::Asset(*id),
            IdField::Table(id) => RecordId::Table(*id),
            IdField::Offer(id) => RecordId::Offer(*id),
        };
        list_id_fields(&mut self.clone()).into_iter().map(copy_id).collect()
    }

    /// Returns those of [`Self::list_record_ids`] that `reference_mask` does not make references.
    pub(super) fn list_unmasked_ids(&self, reference_mask: u32) -> Vec<RecordId> {
        let ids = (0..).zip(self.list_record_ids());
        ids.filter_map(|(bit, id)| (reference_mask.unbounded_shr(bit) & 1 == 0).then_some(id))
            .collect()
    }
}

impl TransactionBody {
    /// Returns the account that requests each operation, or `None` if the transaction creates it.
    pub fn list_requesters(&self) -> Vec<Option<AccountId>> {
        let entries = (self.get_group_operations().iter())
            .map(|entry| (entry.signer_index, &entry.operation, entry.reference_mask));
        let mut key_holders: Vec<(_, Option<AccountId>)> = Vec::new();
        let steps = std::iter::once((0, &self.operation, 0)).chain(entries);
        Vec::from_iter(steps.map(|(signer_index, operation, reference_mask)| {
            let requester = self.get_signer(signer_index).and_then(|signer| match signer {
                Cosigner::Account(account) => Some(account),
                Cosigner::Key(key) => key_holders.iter().rfind(|(other, _)| *other == key)?.1,
            });
            let holder = if let Operation::RecoverAccount { account, .. } = *operation {
                (reference_mask == 0).then_some(account)
            } else {
                requester.filter(|_| !matches!(operation, Operation::CreateAccount { .. }))
            };
            key_holders.extend(operation.get_assigned_key().map(|key| (key, holder)));
            requester
        }))
    }
}

impl GroupOperation {
    /// Returns the IDs in the operation that are not references to earlier ones.
    pub fn list_literal_ids(&self) -> Vec<RecordId> {
        self.operation.list_unmasked_ids(self.reference_mask)
    }

    /// Returns the operation with each reference replaced by an ID. `get_created` returns what the
    /// earlier operation at an index created.
    pub fn resolve_references(
        &self,
        get_created: impl Fn(usize) -> Option<Created>,
    ) -> Result<Cow<'_, Operation>, FormError> {
        let mut operation = Cow::Borrowed(&self.operation);
        if self.reference_mask != 0 {
            let mut fields = list_id_fields(operation.to_mut());
            for bit in (0..u32::BITS).filter(|bit| self.reference_mask >> bit & 1 == 1) {
                (fields.get_mut(bit as usize))
                    .and_then(|field| field.set_id(get_created(field.get_index())?))
                    .ok_or(FormError::InvalidReference(bit))?;
            }
        }
        Ok(operation)
    }

    /// Checks that the references resolve, whichever IDs the earlier operations create.
    pub(super) fn check_references<'a>(
        &self,
        get_earlier: impl Fn(usize) -> Option<&'a Operation>,
    ) -> Result<(), FormError> {
        use Operation::*;

        let result = self.resolve_references(|index| match get_earlier(index)? {
            CreateAccount { .. } => Some(Created::Account(AccountId(0))),
            MintItem { .. } | MintEditions { .. } => Some(Created::Item(ItemId(0))),
            CreateDraw(_) | CreateDrawWithRules { .. } => Some(Created::Draw(DrawId(0))),
            CreateCollection(_) => Some(Created::Collection(CollectionId(0))),
            Market(operation) => operation.get_created_kind(),
            Transfer { .. }
            | TransferItem { .. }
            | ListItem { .. }
            | CancelListing { .. }
            | BuyItem { .. }
            | BuyTickets { .. }
            | CancelDraw { .. }
            | Bond(_)
            | Exit { .. }
            | Withdraw { .. }
            | WithdrawIncome { .. }
            | SubmitEvidence(_)
            | BurnItem { .. }
            | ChangeKey { .. }
            | SetRecoveryKey { .. }
            | RecoverAccount { .. }
            | BuyTicketsWithTotal { .. } => None,
        });
        result.map(drop)
    }
}
