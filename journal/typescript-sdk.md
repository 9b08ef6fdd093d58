# TypeScript SDK

All times are from a shared 32-core AMD EPYC guest at a load average of 56 to 83, with Node.js 20.20 and headless
Chromium 156. They vary by up to a factor of two between runs. The draw is `dervanta bench-draw` on a one-node
devnet of the dev profile: 1,000,000 purchases, 32 MB of JSON in 100 pages, and an 8.9 MB proof.

## The hash chain

The ticket list's hash is a chain, so its million SHA-256 calls cannot run in parallel. A link has 55 to 63 bytes,
and takes two compressions unless it has 55.

| Option | 1,000,000 links of 56 bytes in Node.js, three runs |
| --- | --- |
| `@noble/hashes`, one call on a reused buffer (chosen) | 1.53, 1.50, 1.54 s |
| `@noble/hashes`, `create().update().digest()` | 3.50, 3.56, 3.76 s |
| `node:crypto`, `hash()` | 2.65, 2.55, 3.14 s |
| `crypto.subtle.digest`, extrapolated from 10,000 links | 85, 49, 25 s |
| `hash-wasm`, alternating with the chosen option in a later run | 0.96, 0.95, 1.18 s against 1.16, 0.76, 1.39 s |

Native and WebAssembly hashing did not beat JavaScript here; by reasoning, the call costs more than the hash of so
short an input. `hash-wasm` was therefore no reason for another dependency. A hand-written compression function
was not tried.

## Pages

| Step, alone, for 100 pages | Three runs |
| --- | --- |
| Fetch one at a time | 2.26, 2.55, 2.82 s |
| Fetch four at a time (chosen) | 1.83, 1.61, 1.34 s |
| `JSON.parse` | 0.24, 0.22, 0.22 s |
| The same with the scan for large integers | 0.29, 0.28, 0.29 s |
| The same with validation | 0.55, 0.52, 0.51 s |
| Hash chain and ticket numbering | 1.91, 1.74, 1.78 s |

The client hashes one page while the next three download. `verifyDraw` took 4.0, 3.3 and 3.2 s in Node.js, and
3.2, 2.2 and 2.6 s in Chromium. A validator written for ticket pages alone could save at most 0.25 s, so the
general one stayed.

## Proof files

The first version parsed the whole file at once, which creates an array for each purchase.

| Parsing, in Node.js | `verifyDrawProof` | Longest block of the event loop |
| --- | --- | --- |
| Whole file | 3.3, 2.3, 2.9 s | 795, 593, 828 ms |
| The list in chunks of 100,000 characters (chosen) | 2.2, 2.2, 2.2 s | 123, 103, 66 ms |

In Chromium the chosen version took 1.4, 1.3 and 1.6 s.

## Integers above 2^53

`close_time_ms` is a JSON number that any user can set to 2^64 - 1. `JSON.parse` rounds it, so the draw's leaf would
hash wrongly, and Node.js 20 gives a reviver no source text. The SDK quotes such values before parsing, and exposes
the field as a `bigint`. The first version quoted every value of 16 digits, which made valid numbers from 10^15 to
2^53 fail; a shared vector with an expiry of 2^51 found that.

## Event streams

This section is reasoning. A stream that resumes from whatever ID a node sent lets one false ID, such as
`999999-2`, make every later connection wait or skip. With only the draw topic, a node that withholds events also
looks like a quiet chain. The stream therefore always requests beacons, and moves to the next height only on a
verified one. That costs one pairing equation for each height: 50 to 57 ms in Node.js and 25 to 28 ms in Chromium,
including the request.

## Keeping two verifiers equal

The Rust test changes each number and string of each proof in turn, and records its verifier's error. The
TypeScript verifier must give the same error for each of these 210 changes, and for 27 forgeries and edge cases,
such as a beacon that an unselected group signed.

## Protocol version 2

The port was written from the specification while the Rust side was still unmerged, and doubled as its review.

| Found | Fix |
| --- | --- |
| Offline, a checkpoint's history hash was not bound to the chain ID. With a test chain's checkpoint, a draw made there verified as one of another chain. | The hash covers the chain ID. |
| "Each key path must advance" let a faulty node answer with one true step of one height for as long as the read lasted. | A node gets one path, unless its steps are long. |
| A 404 of the key path surfaced as "no such record". | It becomes `untrusted_group`. |
| With 64-bit item IDs, one failing transaction with the ID 2^60 would make its block's list unreadable in JavaScript. | The form check requires IDs below 2^53. |
| A node named the wrong group in a version 1 beacon directly after a key change. The Rust test sampled seven heights and passed; a stream of all 58 stopped at 14. | It selects among the keys of height h - 2. |
| With a clock 300 s behind, an old height counted as recent for 300 s, so new transactions would expire at once (by reasoning). | The client's time is at least the newest timestamp plus the monotonic time since. |

**Key sync.** The first release made one pairing for each key change: 112 s for 2,400. A path of 13 steps, under 121 kB,
takes 1.0 to 1.2 s from navigation at a load average of 42, and 1.2 to 1.5 s at 77 to 120. Three round trips account for
0.45 s of that. With the CPU throttled by 4 it takes 2.6 to 2.8 s, and 3.4 to 4.3 s at the higher load, which is above
the goal of 3 s. Batching the pairings into one product would by reasoning halve their cost; it was not tried.

**The stored checkpoint.** A test network that starts again from genesis keeps its chain ID, and lacks the stored
height. Every unexpired root is safe, so a stored one that fails before its first state gives way to the next root.

**Testing a forgery.** The first attempt copied a one-node devnet at its first blocks and resumed the copy two evidence
periods later, as a real long-range fork. Its first 100 beacons equalled the true ones: dealings are deterministic, so
the fork generated the same keys. The test now derives a retired group's secret from the node's identity, and signs
changed answers with it. With the clock set back to genesis a client accepts each of them, which shows that only the age
of the key refuses them.

## Signing

The release signed in JavaScript, and derived the public key again for each signature: 1.0 ms each. 100,000 mints took
91 s, so half of them had expired before the last was signed.

| Option | Assessment |
| --- | --- |
| WebCrypto everywhere | It is asynchronous, so `Wallet.generate()` and `signer.signOperation` would break. A page on plain HTTP has none. |
| Conditional package exports | Correct, but every bundler and test runner must then select the right condition. |
| `process.getBuiltinModule('node:crypto')`, else WebCrypto, else JavaScript | Chosen. Node.js stays synchronous, and the client's methods were already asynchronous. |

At a load average of 81, `client.signOperation` signed 100,000 mints in 10.9 s, of which OpenSSL took about 45%. Sending
them to a four-node devnet and verifying each receipt took 49 s, and all were applied. The profile of that send is flat:
garbage collection, hex conversion and SHA-256 lead with 5 to 14% each. It was left so, because a collection
replaces such batches.

## The stored form

| Option | Assessment |
| --- | --- |
| The body as JSON, with the signatures | Readable, but both SDKs would need a second exact encoder, with `bigint` fields and unknown fields to decide. |
| The wire bytes, and a readable copy | A cosigner would read the copy and sign the bytes. |
| The wire bytes and the chain ID | Chosen. The codecs gained a decoder, which accepts only bytes that encode back to themselves. |

The offline signer's default maximum fee had assumed a short validity, so a node refused its long-lived transactions.

## One poll for each node

The first fix for browsers' six connections allowed two long polls, and a third request that all other sends shared. A send
left that request after each answer and queued again, and the first to return started the next request alone. The others
then waited up to 250 ms without a query at the node.

Now a poll stays in the poller until it has an outcome. A single send has a long poll. A second one aborts it, which costs one
connection, and several share requests that wait 250 ms. Aborting for every new send was rejected by reasoning: a steady stream of
sends would starve the request.
