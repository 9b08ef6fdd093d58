//! Corrects the generated document where it differs from what serde reads and writes, so that the
//! protocol's types need a derive and no attributes.

use axum::http::StatusCode;
use serde_json::{Map, Value, json};

type Object = Map<String, Value>;

const REFERENCE_PREFIX: &str = "#/components/schemas/";

pub(super) fn refine_document(document: &mut Value) {
    replace_copies_with_references(document);
    visit_objects(document, &mut |object| {
        bound_integer(object);
        bound_tuple(object);
        require_nullable_properties(object);
        make_flattened_options_optional(object);
        describe_responses(object);
        remove_rust_syntax(object);
    });
}

/// Applies `visit` to every object in `value`, parents first.
fn visit_objects(value: &mut Value, visit: &mut impl FnMut(&mut Object)) {
    match value {
        Value::Object(object) => {
            visit(object);
            object.values_mut().for_each(|child| visit_objects(child, visit));
        }
        Value::Array(items) => items.iter_mut().for_each(|item| visit_objects(item, visit)),
        _ => {}
    }
}

/// utoipa copies the schema of a type argument, so a code generator would define that type twice.
fn replace_copies_with_references(document: &mut Value) {
    let Some(schemas) = document["components"]["schemas"].as_object_mut() else { return };
    let originals = schemas.clone();
    for child in schemas.values_mut().filter_map(Value::as_object_mut).flat_map(Map::values_mut) {
        visit_objects(child, &mut |object| {
            let original = originals.iter().find(|(_, schema)| schema.as_object() == Some(object));
            if let Some((name, _)) = original {
                *object =
                    Map::from_iter([("$ref".into(), json!(REFERENCE_PREFIX.to_owned() + name))]);
            }
        });
    }
}

/// Gives an unsigned integer its registered format and the maximum of its type.
fn bound_integer(schema: &mut Object) {
    let format = schema.get("format").and_then(Value::as_str);
    let bit_count = format.and_then(|format| format.strip_prefix("u-int")?.parse::<u32>().ok());
    if let Some(bit_count) = bit_count {
        schema.insert("format".into(), json!(format!("uint{bit_count}")));
        schema.entry("maximum").or_insert(json!(u64::MAX >> (u64::BITS - bit_count)));
    }
}

fn bound_tuple(schema: &mut Object) {
    if let Some(items) = schema.get("prefixItems").and_then(Value::as_array) {
        schema.insert("minItems".into(), json!(items.len()));
    }
}

/// serde writes `None` as `null`, and a field that it skips instead has `nullable = false`. A
/// request type, which denies unknown fields, may omit such a property.
fn require_nullable_properties(schema: &mut Object) {
    let Some(properties) = schema.get("properties").and_then(Value::as_object) else { return };
    let nullable_properties = properties.iter().filter(|(_, property)| is_nullable(property));
    let mut names: Vec<_> = nullable_properties.map(|(name, _)| json!(name)).collect();
    if !names.is_empty()
        && !schema.contains_key("additionalProperties")
        && let Value::Array(required_names) = schema.entry("required").or_insert(json!([]))
    {
        names.retain(|name| !required_names.contains(name));
        required_names.append(&mut names);
    }
}

/// A flattened `None` adds no field, whereas utoipa would allow `null` in place of the object.
fn make_flattened_options_optional(schema: &mut Object) {
    let parts = schema.get_mut("allOf").and_then(Value::as_array_mut);
    for part in parts.into_iter().flatten().filter(|part| is_nullable(part)) {
        let mut variants = part["oneOf"].as_array().into_iter().flatten();
        if let Some(fields) = variants.find(|variant| !is_nullable(variant)) {
            *part = json!({ "anyOf": [fields, { "type": "object" }] });
        }
    }
}

fn is_nullable(schema: &Value) -> bool {
    schema["type"] == "null"
        || schema["type"].as_array().is_some_and(|types| types.contains(&json!("null")))
        || schema["oneOf"].as_array().is_some_and(|variants| variants.iter().any(is_nullable))
}

/// OpenAPI 3.1 requires a description of each response.
fn describe_responses(operation: &mut Object) {
    let responses = operation.get_mut("responses").and_then(Value::as_object_mut);
    for (status, response) in responses.into_iter().flatten() {
        let reason = status.parse().ok().and_then(|status: StatusCode| status.canonical_reason());
        if response["description"].is_null() {
            response["description"] = json!(reason);
        }
    }
}

/// Descriptions are doc comments. Their links to Rust items have no target in the document.
fn remove_rust_syntax(object: &mut Object) {
    if let Some(Value::String(text)) = object.get_mut("description") {
        while let Some((start, link)) = text.split_once("](crate::")
            && let Some((_, end)) = link.split_once(')')
        {
            *text = format!("{start}]{end}");
        }
        *text = text.replace("[`", "`").replace("`]", "`").replace("`None`", "`null`");
    }
}
