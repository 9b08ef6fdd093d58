//! The JSON schemas that utoipa cannot derive.

use dervanta_crypto::merkle::MerklePath;
use utoipa::ToSchema;
use utoipa::openapi::{
    Array, ArrayBuilder, Object, ObjectBuilder, OneOfBuilder, Ref, RefOr, Schema, Type,
};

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

/// Returns the schema of an optional [`RecordProof<R>`](crate::RecordProof).
pub(crate) fn build_optional_record_proof_schema<R: ToSchema>() -> Schema {
    allow_null(Schema::Object(build_record_proof_schema::<R>()))
}

/// Returns the schema of `Option<R>`. For a type parameter, utoipa derives that of `R`.
pub(crate) fn build_optional_record_schema<R: ToSchema>() -> Schema {
    allow_null(Ref::from_schema_name(R::name()))
}

fn allow_null(schema: impl Into<RefOr<Schema>>) -> Schema {
    let null = ObjectBuilder::new().schema_type(Type::Null);
    Schema::OneOf(OneOfBuilder::new().item(null).item(schema).build())
}
