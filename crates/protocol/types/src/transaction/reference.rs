//! References from an operation of a group to the records that earlier ones create.

use std::borrow::Cow;

use super::{FormError, GroupOperation, Operation};
use crate::{AccountId, CollectionId, Created, DrawId, ItemId, Prize};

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
}

/// A field of an operation that can hold a reference.
enum IdField<'a> {
    Account(&'a mut AccountId),
    Item(&'a mut ItemId),
    Draw(&'a mut DrawId),
    Collection(&'a mut CollectionId),
}

impl IdField<'_> {
    fn get_index(&self) -> usize {
        match self {
            Self::Account(id) => id.to_index(),
            Self::Item(id) => id.to_index(),
            Self::Draw(id) => id.to_index(),
            Self::Collection(id) => id.to_index(),
        }
    }

    /// Returns `None` if `created` is of another kind.
    fn set_id(&mut self, created: Created) -> Option<()> {
        match (self, created) {
            (Self::Account(field), Created::Account(id)) => **field = id,
            (Self::Item(field), Created::Item(id) | Created::Items { first_item: id }) => {
                **field = id;
            }
            (Self::Draw(field), Created::Draw(id)) => **field = id,
            (Self::Collection(field), Created::Collection(id)) => **field = id,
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
        CreateDraw(terms) | CreateDrawWithRules { terms, .. } => {
            let fields = terms.prizes.iter_mut().filter_map(|prize| match prize {
                Prize::Item(item) => Some(IdField::Item(item)),
                Prize::Coins(_) => None,
            });
            fields.collect()
        }
        _ => Vec::new(),
    }
}

impl Operation {
    /// Returns the IDs in the operation's fields, in the order of the bits of a reference mask.
    pub fn list_record_ids(&self) -> Vec<RecordId> {
        let copy_id = |field: IdField<'_>| match field {
            IdField::Account(id) => RecordId::Account(*id),
            IdField::Item(id) => RecordId::Item(*id),
            IdField::Draw(id) => RecordId::Draw(*id),
            IdField::Collection(id) => RecordId::Collection(*id),
        };
        list_id_fields(&mut self.clone()).into_iter().map(copy_id).collect()
    }
}

impl GroupOperation {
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
            _ => None,
        });
        result.map(drop)
    }
}
