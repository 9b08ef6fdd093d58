# A Rust cosigner could not check a signing height

A model testing the clients read that the [check of a request's signing height](recoveries-without-a-signing-height.md) existed in the command line and in TypeScript, but not in the Rust SDK. Its manual said to check another party's body, and gave no means to.

**Fix.** The rule moved from the command line to the SDK, as `check_signing_height`, and the manual's example calls it. `detects_a_signing_height_that_its_cosigner_could_not_revoke` shows it.

**Not automatic.** Rust's signing functions still sign whatever body they get, as they would a transfer of every coin. They are synchronous and have no client.
A height kept for the whole process, as in TypeScript, would refuse honest requests whenever that client had been idle, because these functions cannot read a newer one.
