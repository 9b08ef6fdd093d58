# The market in the TypeScript SDK, and passkeys

## Prechecks

The SDK is pure TypeScript, so it repeats the ledger's rules, and the ledger's results for seeded random transactions test them. Those cases found one real error: the precheck did not read a grant's counterparties, and so refused every grant that had one.

Which holdings a transaction needs depends on its listings, tables and offers. A list for each operation would repeat the rules again, and reading on demand would cost a round trip for each holding. A first simulation therefore assumes the highest balance, and records which holdings it uses. They are then read together. Neither alternative was built.

## Passkeys

Verifying WebAuthn signatures in the ledger would add P-256 to the critical path. The key is instead a hash of the passkey's PRF output, and the ledger is unchanged. The cost is that every page of the passkey's domain can derive the key, and that the passkey works on no other domain.

The PRF input omits the chain ID, since a relaunch changes that. The user handle is random, since a repeated one overwrites a passkey. Anybody can create further accounts for a published key, so a sign-in takes the lowest ID.

The test of a second device clears the site's storage, and keeps Chromium's virtual authenticator. No physical authenticator has been tested.
