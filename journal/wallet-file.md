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

## Passwords

The first release hashed the password's bytes. "ñ" is one code point on most keyboards and two on some, and Notepad can
start a password file with a byte order mark, so a correct password could fail on another machine. The CLI refused an empty
password, which both SDKs accepted, and only TypeScript read a wallet file that started with a byte order mark.

| Option | Assessment |
| --- | --- |
| Normalize, and write version 2 | One derivation for each attempt. But the released programs could not open a new file, even with an ASCII password. |
| Normalize, and then try the password as given | Chosen. An incorrect password costs a second derivation, and only if normalization changes it. |
| Also try NFC, NFD and an added byte order mark | It would open a released wallet from another keyboard too. A typing error would cost up to eight derivations, of seconds each in JavaScript. |

NFKC rather than NFC, because East Asian input methods type full-width digits and letters. Rust uses `icu_normalizer`,
which URL parsing had already brought in.
