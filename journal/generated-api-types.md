# The TypeScript SDK's API types are generated

## Problem

The SDK repeated each unverified response as an interface and a parser. They had drifted: the status lacked `indexed_height`, `clock_ms` and `executed_tip`, and the diagnosis three more fields.

## Options

| Option | Result |
| --- | --- |
| `openapi-typescript` | It emits types of the JSON, with decimal strings, snake case and no validation. Responses are untrusted, so the parsers and the public types would both have stayed. Rejected without a run. |
| Generate every codec | A hashed type's codec also defines its bytes. The document states neither those nor the limits that verification needs. |
| **Generate the unverified types with their parsers** | Chosen. The generator is a test helper, and fails at a schema that it does not support. |

`api-types.test.ts` compares the committed module with one generated from a running node. For the binary codecs of operations, extensions and outcomes, it checks that they know every variant of the document. The vectors test their bytes.

## Unknown values

Every generated enum parses an unknown name as `other`, and unknown fields are dropped. An account's history lists an entry with an unknown kind, operation or outcome as `other`. A block's transactions, a lookup by ID and the `transaction` topic have no such variant, and fail on an operation of a later version.
