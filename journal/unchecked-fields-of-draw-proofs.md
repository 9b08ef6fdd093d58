# Draw proofs verified with false fields

A model testing the clients added a day to a proof's closing time, rebuilt the file's own paths, and removed its certification. `draw verify --file` with endpoints exited 0, and `get_closing_time_ms` returned the false time. In TypeScript, a beacon of protocol version 2 could be proven by its header, which leaves `group_id` unchecked.

**Cause.** The online path compared only the record and the beacon with the proven ones, and ignored the rest of the anchor. TypeScript lacked Rust's check that such a header has version 1.

**Fix.** Online, both SDKs now check the anchor's own paths, and compare its two history entries with proven ones. Returning the proven time in `VerifiedDraw` would have been less work, but the file would still have passed with a false field. TypeScript checks the header's version.

A comparison of the two verifiers showed two more differences. TypeScript accepted unknown fields, against the specification, and accepted a damaged certification if a checkpoint committed to the root. It now rejects both, as Rust does. Two TypeScript tests had relied on unknown fields to build their files.

**Cost.** Two more reads in an online verification. The anchor's `history_root` and `certification` stay unconfirmed there, and no result holds them.

**Tests.** `refutes_a_false_closing_time_online` builds two chains that differ only in that time. `incomplete-answers.test.ts` and `proofs.test.ts` cover TypeScript. On real nodes, the altered file gets exit 5 and `false_beacon`.
