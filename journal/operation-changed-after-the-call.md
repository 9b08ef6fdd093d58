# TypeScript signed an operation that its caller changed after the call

A model reading the SDK suspected it, and a test on a devnet confirmed it. A loop that reuses one object for several calls, and awaits them together, signed the last values in every call.

**Cause.** The SDK copied the operation only after it had read the state. It read the options and the signers later still.

**Fix.** A call that quotes, signs or executes copies its operations, options and parties before its first `await`. The copy is not `structuredClone`, which would reject a function or a proxy before validation could name the field.

A model testing the clients found the same bug independently: three payments went to the last recipient. It also showed it in reads. `verifyExpiry` proved that an applied transaction had expired, and `getBalances` returned another account's balance. Those calls, the predictions, `getReceipt` and statements now copy their arguments too. A model testing that fix found that `Client.connect` lost a `minHeight` in the same way, and a history its `limit`.

**Cost.** None; the copy replaces the later one.

**Tests.** `uses the operations and options that a call had at its start`, and `changed-arguments.test.ts`.
