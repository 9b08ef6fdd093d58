# Key changes and recovery

## Problem

A lost or stolen key meant a lost account. But nodes verify a batch once, at different heights, and before its block exists. All of that code assumed that a key never changes.
The options below were compared by reasoning.

## Authority

| Option | Assessment |
| --- | --- |
| The account's key can replace the recovery key | A thief does that first. |
| It can, after a delay | This also replaces a lost recovery key. It needs a queue in the state, and an owner who watches the chain. |
| Only the recovery key can replace itself | Chosen. |
| A recovery names the key that it replaces | This would order two recoveries. A thief could defeat it by changing the key in every block. |

A recovery is sent by any account, because the thief can empty the balance, and could make a transaction of that account stale. It pays for no state, so it works in a full one.

The new key must cosign. That prevents a mistyped key, and also this: an attacker sets its own recovery key, changes its account to a victim's public key, and waits until the victim's wallet finds and funds that account.

## Stale signatures

| Option | Assessment |
| --- | --- |
| A change takes effect after a delay | A batch can wait for as long as the chain pauses, and a thief keeps spending meanwhile. |
| The state keeps old keys, and a batch is verified at exactly its check height | It needs a bound on the age of check heights, and a further structure in snapshots. |
| A stale entry leaves its batch valid, and execution verifies it | The first plan. A faulty producer can state an old check height and fill its window with forgeries for one such account. That is 32,000 single verifications in each block, on the critical path and unpaid. |
| A stale entry leaves its batch valid, and is a no-op | Chosen. A correct producer's stale entries carry the old key's signature, so verification would fail them anyway. |

A correct producer's batch is valid at its check height and at every later one. A batch with a forgery can become valid when that signer changes its key, and the forgery
is then a no-op. Voters on one block share its parent state, so they agree.

The rule alone was not enough. These cases each needed their own fix:

| Case | Fix |
| --- | --- |
| A producer queues an entry for up to three heights, but states its tip as the check height | It drops entries that became stale in the queue. Stating the lowest height instead would break entries that need a newer key or account. |
| The state that checks an entry can be a block ahead of the data path | The check refuses a key that is newer than the data path's tip. |
| A relay that is ahead forwards a new key's signature, which looks forged | A forward states the sender's height. The executor announces each height before it publishes that state. |
| A stale copy of an ID in a lane would stop the resending of a valid copy | Stale entries do not count as seen. |
| Resending an applied transaction after the change was refused as an invalid signature, so crash recovery would pay again | Admission reports the outcome of a decided ID. The design missed this, and a test of the TypeScript SDK found it. |

A faulty relay can avoid its ban by stating a great height, or by forging for an account that has changed its key. Its byte budget still limits the cost.

Four real processes took 4.6 MB of transactions from 32 accounts, more than two blocks, while those accounts changed their keys. In seven runs, final blocks held 374 to 964 stale entries. None got a receipt, and nobody was banned.

## Storage

Keys lie in shared chunks of 64 KiB, so one change in place would copy a chunk, and a block of scattered changes would copy all keys. Changed keys are instead in a persistent map.
Other accounts take no more memory, and the data path can hold that map without retaining a whole state.
