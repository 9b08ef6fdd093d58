# The wallet file

## Problem

A wallet file holds the only copy of a key. It can be stolen, replaced by accident, or supplied by
another person. The options below are compared by reasoning; none was measured.

| Question | Option | Assessment |
| --- | --- | --- |
| Key derivation | PBKDF2 | It needs no memory, so a GPU tests many passwords at once. |
| | Argon2id with 64 MiB and 3 passes | Chosen. Each guess needs that memory. |
| Its costs | Stored in the file | They could rise without a new version, but a file could demand unbounded memory. |
| | Fixed by the version | Chosen. |
| Nonce | Random, and stored | Redundant: each encryption has a random salt, and so its own key. |
| | Zero | Chosen. |
| Public key and account | Encrypted | Showing an address or recording the account would need the password. |
| | In plain text | Chosen. Unlocking compares the public key with that of the seed. |
| An existing file | Replaced | One wrong path destroys a key. |
| | Replaced only if it has the same public key | Chosen. That still allows recording the account. |

A parse error gives only the line and column, because the parser's message can quote the seed.
