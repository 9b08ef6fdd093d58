# Clients see only certified heights

## Problem

A client saw a block at its commit, but its proof needs the group's later signature. If a pause began in between, the status named a height without a proof. Three mechanisms worked around that: a fallback that needed both `allow_stale` and `min_height`, [receipts without a proof](uncertified-last-block.md), and a second kind of draw proof, which expired. After a relaunch, the manual advised signing again on a node's unproven denial.

## Options

| Option | Result |
| --- | --- |
| Sign the state before the commit | Every final block has a proof, but execution and one more signature delay every vote. |
| Prove a block by its commit certificate | That covers the transactions and not their outcomes, and a client would need 10,000 vote keys. |
| Show only the certified state, and let a relaunch commit to the rest | Chosen |

A receipt's proof already waited for the certificate, so its path is unchanged. A proven read no longer waits. Events and unproven reads are one signing step later.

## What still uses the executed tip

- **Admission,** or it would accept what the next block cannot execute. A transaction in an uncertified block is `pending`, because `unknown` would make clients send it again.
- **Beacons,** which verify themselves, and which a relaunch needs.
- **Checkpoints,** and any request with `root_height`, since that client has its own root.
- **The checks for forks and pauses,** through the status's `executed_tip`.

The visible height must survive a restart. A certificate that arrived before its block used to be served before it was stored. One that only an older header carried was found again, but without its ledger. Both are now stored first.

## The link in the genesis

| Option | Result |
| --- | --- |
| Roots in the state summary | Every certificate would carry them forever, and a chain ID is no tree. |
| The old state root only | It covers the replay set, but that hashes whole runs, so one absence would need all IDs with that expiry. |
| A list in the genesis header | Chosen. It accumulates, so a second relaunch keeps the first chain provable. |

An ID does not reveal its expiry, and any wrong expiry also excludes it. Only `resend`, which has the transaction, therefore says that signing again is safe.

The tree of unexpired IDs takes a sort of the whole replay set. Only an archive whose chain has stopped builds it, once.

## True proofs with a wrong meaning

A transaction's ID covers its chain ID, so every other chain truthfully proves its absence.

- After two relaunches, a lookup used the last replaced chain by default, and so denied the first chain's payments. The chain must now be named. Taking it from the archive would let a faulty archive choose a chain without the payment.
- Both SDKs returned `expired`, which permits signing again, for an applied transaction that was sent to the new chain. The first fix looked for a signature under a previous chain ID, and so missed a sender whose key had changed. An expiry now needs evidence for the new chain: a signature of the current key, a sender that the genesis lacks, or the caller's statement of the chain ID. Calls that sign state it themselves. Without that statement, every expiry after a key change would stay unknown forever. Trying the genesis key was rejected, since the key can also have changed before the relaunch.

Pollers beside kills and restarts found one more uncertified height, in the error of `/v1/beacons`. Errors and refusals now state the certified height.

## Wrong guess

Treating an answer without a `cause` as a denial looked like the removal of code for old nodes. A test with proxies that omit the field showed that it also defends against faulty ones, so it stays an incomplete answer.
