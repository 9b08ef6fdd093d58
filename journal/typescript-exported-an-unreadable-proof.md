# TypeScript exported a proof that the command line could not read

A model testing proofs let one endpoint add a field to its genesis header. TypeScript exported a player's proof with that field and accepted it, but the command line failed on the file.

**Cause.** The export copies the node's JSON, and checks it with TypeScript's parser, which accepted more than Rust's.

**Fix.** TypeScript's parser of both proof files rejects an unknown field or parameter of the genesis header. The export then replaces that node.

A comparison of both verifiers, which deleted, retyped and extended the fields of one proof, found 19 more differences. All were a u64 as a number instead of a string, or the reverse, which the parser now rejects too.

**Cost.** The parser lists those fields by name, because the shared codec must keep reading both forms. A test retypes every integer of a proof, so it fails if the list misses one of those. `parseJson` quotes numbers above 2^53, so only TypeScript accepts such a value in the wrong form.

**Tests.** `incomplete-answers.test.ts`.
The finder's script shows no bug.
