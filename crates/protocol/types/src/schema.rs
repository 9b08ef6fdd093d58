//! The JSON schemas that utoipa cannot derive.

use dervanta_crypto::merkle::MerklePath;
use utoipa::openapi::{Array, ArrayBuilder, Object, ObjectBuilder, Ref, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::EventId;

/// Returns the schema of [`RecordProof<R>`](crate::RecordProof).
pub(crate) fn build_record_proof_schema<R: ToSchema>() -> Object {
    ObjectBuilder::new()
        .description(Some("The records of one leaf, with its Merkle path."))
        .property("leaf", ArrayBuilder::new().items(Ref::from_schema_name(R::name())))
        .required("leaf")
        .property("path", Ref::from_schema_name(MerklePath::name()))
        .required("path")
        .build()
}

/// Returns the schema of a list of [`RecordProof<R>`](crate::RecordProof).
pub(crate) fn build_record_proofs_schema<R: ToSchema>() -> Array {
    ArrayBuilder::new().items(build_record_proof_schema::<R>()).build()
}

impl PartialSchema for EventId {
    fn schema() -> RefOr<Schema> {
        ObjectBuilder::new()
            .schema_type(Type::String)
            .description(Some("A height and an index, which is below 2^32, as `HEIGHT-INDEX`."))
            .pattern(Some("^[0-9]{1,20}-[0-9]{1,10}$"))
            .into()
    }
}

impl ToSchema for EventId {}
