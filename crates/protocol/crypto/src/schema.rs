//! Support for the JSON schemas that [`define_byte_array`](crate::define_byte_array) generates.

use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
pub use utoipa::{PartialSchema, ToSchema};

/// The result of [`PartialSchema::schema`].
pub type JsonSchema = RefOr<Schema>;

/// Returns the schema of `byte_count` bytes as hex.
pub fn build_hex_schema(description: &str, byte_count: usize) -> JsonSchema {
    ObjectBuilder::new()
        .schema_type(Type::String)
        .description(Some(description.trim()))
        .pattern(Some(format!("^[0-9a-f]{{{}}}$", 2 * byte_count)))
        .into()
}
