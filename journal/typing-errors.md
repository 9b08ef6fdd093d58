# Typing errors, prechecks and the expiry of purchases

`draw buy 3` typed for `draw buy 2` paid 4,999,000 coins instead of 2, a mistyped recipient paid a stranger, and every detectable
mistake cost a fee. The comparisons are reasoning; only the last section has measurements.

## A mistyped draw

| Option | Result |
| --- | --- |
| Sign the total that the named draw asks | The wrong draw's total is signed. It protects nobody. |
| Require `--total`, or always prompt | Every released script breaks. |
| Confirm above a share of the balance | The 4,999,000 coins are 0.5% of a balance of a billion. |
| Confirm above 1,000 base fees | Chosen. It bounds the loss, and breaks only scripts with large purchases. |

A recipient's index stays valid for scripts, which do not mistype. A terminal shows its address for confirmation instead.

## Prechecks

The Rust SDK simulates on copies of proven records, as the TypeScript SDK does. Running the ledger itself would leave one copy of the
rules, but its tables are dense and a client has a few records. A seeded test compares the two on random groups instead.

- A first prediction may come from a lagging node. A fixed delay does not rule that out. A state whose timestamp is less than a round
  before the call does, because its successor cannot be final yet. The client waits for one before it believes a failure.
- A stored transaction that has executed looks like one that would fail: its coins are gone. Reporting that as a refusal would
  invite a second payment. `transaction send` therefore looks for a receipt, and without one says that the file stays valid.

## Key changes

Replacing the key inside the wallet file needs a file with two keys, or loses one in a crash. Two files need no new format. The new one
records the account first, and the chain says which is current.

## The expiry of a purchase

A purchase that a producer drops as late has no receipt, so its buyer waited a minute for the expiry. Timestamps are at least a round
apart, which gives an exact upper bound on the last height that sells. Slow rounds and pauses only lower that height.
The first version added a fixed two blocks. All purchases of a draw's last minute then had one expiry, so one block would retire up to
180,000 IDs instead of 15,000. The margin is now random, from 3 to 6 blocks.

## The extended load mix

A key change voids the account's transactions in flight. With Zipf-like senders it would void most of the load, so only separate
players with one request in flight change keys.

The schedule `marketplace` passed with seeds 11 and 12: 10 local nodes of a debug build on a shared machine, no added delay, 1 s rounds
and 300 transactions a second. Of 23,512 transactions, 23,279 were applied and 233 lost a race for an item or a ticket. None was refused or
expired, although players use a new key at once.
