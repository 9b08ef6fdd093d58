# Where the TypeScript SDK records its own listings

## Problem

With [record versions](record-versions.md), a cancellation must accept the versions of its signer's pending listings, or it fails when such a listing arrives first. It must accept no listing of a later call, or it can undo that call. The SDK signs in three ways: through a client, with a prepared transaction, and offline without any client.

## Options

| Option | Result |
| --- | --- |
| Record a listing when its body is built | Prepare A, prepare B, sign B, sign A: B accepts A, and undoes the later signature. |
| Record it in the client | A listing that `Signer` signs by itself stays unknown. |
| Use the record as it is at the signature | A call with a slow read accepts a listing that started after it. My first version still did so while it waited for an earlier call. |
| Use the record as it is at the start of the call | A listing and a cancellation that start together do not know each other, so the cancellation can conflict. |
| **One record for the process. A call uses its content at the start, plus the listings of the calls that were running then.** | Chosen |

## Consequences

- A call waits until earlier calls for the same item have signed. It never waits for their outcomes.
- An explicit `salt` adds no version. A repeated listing would otherwise accept itself, get another ID and execute twice.
- Listings before the version that the caller has read are omitted, since that version never returns to them. Each version takes up to 10 bytes.
- The record is in memory, and holds 100,000 items. A restart risks one `version_conflict`, where the deleted sequence file risked a wrong order.

`item-versions.test.ts` sends three concurrent calls in all six orders, and blocks a call's read with clocks 3 s ahead and behind.
