# The OpenAPI document

The document must describe every route exactly, and stay exact when the code changes.

| Option | Reasoning |
|---|---|
| A handwritten file | Only a test would connect it to the code, and that test cannot see a route which the file omits. |
| Separate API types with the derives | Over 100 types would be defined twice. |
| Derives behind a Cargo feature | Each type needs a `cfg_attr` line, and the one binary enables the feature anyway. |
| **`ToSchema` on the wire types, and `routes!` for the handlers** | One word for each type. Clippy forbids the router methods that take no description. |

## What utoipa 6 generated wrongly

`openapi/refinement.rs` corrects these once, instead of an attribute on each field.

| Generated | Correct |
|---|---|
| An `Option` field is optional | serde always writes it, so it is required and nullable |
| A flattened `Option` allows `null` in place of the object, and no retired group matches | its fields are absent |
| The format `u-int32`, with no maximum | `uint32`, with one |
| A response has no description, which openapi-spec-validator rejects | the reason phrase |
| A type argument's schema is copied | a reference |
| A tuple may be shorter | `minItems` |

`LeafProof<Vec<R>>` did not compile in a generic type, with or without an explicit bound, so its schema is
handwritten. The derive also rejects a length on an enum variant: the two lists of `Conflict` have exactly two
entries, which the document does not state. Neither does it state the limits on names and prizes.

## The test

Response schemas stay open, so that a later release can add a field. The test closes them with
`unevaluatedProperties`; `additionalProperties` would reject the fields of the other parts of an `allOf`.
Eight corrupted responses show that the closed schemas reject what they should.

It produces every documented status of all 34 operations in about 22 s, except a 503 whose only cause is
`unavailable`. The 429s and two 503s come from a server in the test's process, on the devnet's genesis.

## Schemathesis

Version 4.32.5 with all checks, against a devnet, on every operation except the endless event stream.

| Run | Cases | Note |
|---|---|---|
| Defaults | 398 | Most of the 100 s went to waits for a random `min_height`. |
| `min_height` and `wait_ms` parameters fixed at 0 | 1,974 | The tool crashed on three operations with an error of Python's `ast` module. |
| Those operations, on one thread | 626 | No failure. |

| Finding | Action |
|---|---|
| `cursor=0` on an account's history or tickets got 410 from a complete index | Fixed: 400 |
| The schema allowed an empty transaction | Fixed |
| `1630.0` is an integer in JSON Schema, and serde refuses it | Stated in the document |
| 503 for an unreached `min_height`, a 30 s long poll, 400 for another list's cursor | As documented |

No response violated its schema, and no status was undocumented.
