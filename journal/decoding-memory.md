# Memory amplification of decoding

## Problem

The transport limits the bytes of a message, but a decoded value can be far larger than its encoding. A message is decoded before anything checks that it was requested.

Fuzzing did not show this. In the first runs of the nine targets (30 s each and 250 s for the replica, 38 million inputs in all, no sanitizer) nothing failed, but inputs were at most 16 KB. The cases below come from reading the types for lists whose smallest element is small on the wire and large in memory.

## Measurements

`crates/testkit/tests/decoding_memory.rs` measures the peak heap use over the input size, on lists of 2^17 + 1 elements. The count treats a reallocation as holding both buffers. The last column is computed from the ratio and the size limit.

| List | Size limit | Before | After | Worst case before |
| --- | --- | --- | --- | --- |
| Empty batches in a final block | 8 MiB | 63.9 | Rejected | 511 MiB |
| Prizes of one draw | 8 MiB | 24.0 | Rejected; 7.9 over many draws | 192 MiB |
| Entries | 8 MiB | 5.5 | Same | 44 MiB |
| Empty strings in a submit request | 2 MiB | 24.0 | Same | 48 MiB |
| Nested lists in an unknown field of a record response | 8 MiB, now 256 KiB | 62.2 | Same | 498 MiB |
| Ticket lists in a snapshot | Set by the caller | 18.0 | Same | |

An empty batch is 1 byte on the wire, and an `Arc` and a `Vec` in memory. A record response uses serde's `flatten`, which buffers unknown fields as a tree. Each level of nesting is 2 bytes on the wire and a vector of four 32-byte slots, so the ratio tends to 64.

## Options

| Option | Result |
| --- | --- |
| Check the length after decoding | The memory is already allocated |
| Bound every list | Changes each wire type, though most have ratios below 8 |
| Bound the two worst lists while decoding | Chosen. The encoding is unchanged. |
| Parse record responses without `flatten` | Needs a second definition of each record. A lower size limit in the client gives 16 MiB at worst, and was chosen instead. |

The bound on prizes is 2,048 and not the valid maximum of 256. Every list that fits in a transaction still decodes, so the client gets the form check's message with the actual count.
