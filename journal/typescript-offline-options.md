# Offline signing in TypeScript ignored unknown keys

A model that tested the clients passed `{ sponsor: 0, max_fee: 1n }` to `signer.signOperation`. It signed, and the signer paid a fee of 38.

That method lacked the check of options that the client's methods have. It now accepts only `maxFee`, `salt` and `memo`.

The same mistake was in `signBody` and `signTransaction`: a body with `max_fee` was signed as format 1, without its extensions. They now compare the body with its decoded encoding, which costs one more encoding for each signature. `parseBondRequest` and `parseEvidence` fail at a key that their parser does not read. Responses of nodes, wallet files, transaction files and proofs may still have further keys.

`web/sdk/test/unknown-keys.test.ts` shows it, and the original reproduction no longer signs.
