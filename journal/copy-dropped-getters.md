# TypeScript dropped the fields that are getters

A model testing recent fixes passed class instances with getters. `predictEffect` gave a wrong result, and `predictFailure` threw. Signing also omitted an optional field that was a getter, such as a draw's `rules`.

**Cause.** The [copy of a call's arguments](operation-changed-after-the-call.md) had only their own enumerable properties. So did the signer's `structuredClone`.

**Fix.** Both now use one copy, which also reads each inherited property that has the name of a transaction field. The type check keeps that list complete. An unknown own key is still an error.

**Rejected.** A copy of every getter would report a class's other getters as unknown keys, and would not terminate for one that returns a new instance.

**Cost.** A getter that has the name of another record's field, such as `total` in a transfer, is now an unknown key.

**Test.** `web/sdk/test/class-instances.test.ts`, on a devnet.
