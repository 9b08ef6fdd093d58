# Channels, and the ordered sender

## Problem

A backend that pays 5,000 winners in order of priority had two choices. Sent at once, the payouts were reordered: with funds for the first 4,000, between 605 and 744 of those failed while later ones applied. Sent as serial groups of 16, they took an estimated 26 minutes. Either way, a lost outbox paid everybody twice.

## Options

| Option | Why not |
| --- | --- |
| A nonce in every transaction | Every purchase grows, and one lost transaction blocks a player's others. |
| A fixed salt and expiry as an idempotency key | It gives no order, costs 41 coins, and lasts one day. |
| Nodes hold early numbers back | Each producer needs a queue of unpaid entries, and lanes do not see each other's in time. |
| **An optional counter; an early number fails with a receipt** | Chosen |

An account has 256 channels in one leaf. A tree with a leaf for each of 2^32 channels would allow one channel for each job, but a sparse leaf costs kilobytes of private nodes. A failure leaves the counter alone, so a list stops at the payout that cannot be paid.

## The sender

The [sender](../docs/spec/clients.md#ordered-sending) is go-back-N with the chain as its only record. A window is one request, because concurrent requests reach different nodes. It halves after a reordering, which bounds the wasted fees and guarantees progress against a producer that shuffles every block.

The first version ignored the balance. When the payer ran dry within a window, the fees of the early failures emptied it, nodes dropped the rest, and the call waited for their expiry. A window now ends within the balance.

## Measurements

`dervanta transaction send-in-order` sent 5,000 transfers on a devnet of 8 nodes with `--wan` and 500 ms rounds. All processes shared 4 cores of a busy machine, in the optimized development profile. Each recipient's balance was exact after every run. A killed run includes a SIGKILL after 1 to 2.5 s, and a restart without any stored state.

| Conditions | Uninterrupted | Killed |
| --- | --- | --- |
| Idle chain (6 and 3 runs) | 4.8 to 5.5 s | 5.4 to 6.0 s |
| 2 nodes killed, 500 other transactions a second, before the changes below (12 and 6 runs) | 5.6 to 13.4 s | 7.6 to 11.0 s |
| The same, after them (6 and 3 runs) | 5.6 to 7.7 s | 10.4 to 12.3 s |

A kill wastes up to one window of fees: the restarted sender signs again what is still in flight.

Under faults, 11 of 12 uninterrupted runs paid for early numbers, up to 3,046 coins. An entry node ordered its retries by transaction ID, so one silent producer shuffled a whole window. Retries now keep the order of submission, and a producer sorts each channel within a batch. One of 6 runs then paid for early numbers, 284 coins. The two changes were measured only together. The killed runs did not improve; they came last, while the machine's load average was near 30, and I did not isolate the cause.

A third rule was there from the start: a producer queues a channel's entries in one class, since memos would otherwise split them between its two queues by size. Two lanes can still reorder a window, as at a change of terms.

## The TypeScript sender

`sendInOrder` sent 5,000 transfers with memos on a devnet of 4 nodes with 500 ms rounds, in the development profile. All processes shared 4 cores, and the machine's load average was about 45. Times include each process's start. A killed run has three SIGKILLs, each 0.8 to 2.5 s after a start, and no stored state. The recipient's statement had all memos once and in order after each of the 24 runs, three for each cell.

| Conditions | Uninterrupted | Killed | Fees; the minimum is 5,128 coins |
| --- | --- | --- | --- |
| Loopback, before the changes above | 6.7 to 12.6 s | 9.6 to 17.5 s | 5,128 to 8,332 |
| Loopback, after them | 5.7 to 5.8 s | 7.7 to 9.3 s | 5,128 |
| `--wan`, before them | 8.1 to 14.1 s | 12.1 to 13.7 s | 5,222 to 6,929 |
| `--wan`, after them | 9.1 to 12.5 s | 10.1 to 11.1 s | 5,433 to 7,079 |

Every run with `--wan` still paid more than the minimum, also without a kill. [The block order](channel-order-in-a-block.md) was the cause.

## A list that has stopped

A list of 2,011 payouts had an unknown recipient at number 10. Three runs of the command paid 3,128 coins of fees, since each sent a full window behind that payout. The TypeScript sender paid 1,128. The Rust sender now also predicts its first transaction, and sends it alone if it would fail: 1,130 coins. The first run still pays for the rest of its window.

Two concurrent workers pay each winner once, but each pays all fees: 10,128 coins for 5,000 payouts in both SDKs.
