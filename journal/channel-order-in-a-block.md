# A block orders each channel

## Problem

With `--wan`, every payout of 5,000 transfers paid for early numbers, although entry nodes and producers kept their order. The blocks showed runs of about 416 entries in reverse:

    1840..1999 early, 1420..1839 early, 1000..1419 applied

Such a run is 64 KiB, the amount that a producer verifies at once. A producer with several lanes fills them from one queue, and the block order rotates and interleaves the lanes. A retry or a change of terms also splits a window between lanes, so a large network has the same fault more rarely.

My first guess was retries after a timeout, which would not split at 64 KiB. My second was messages that overtake each other, but the transport keeps their order. I read the producer's part from its code, and did not trace the lanes of each run.

## Options

| Option | Why not |
| --- | --- |
| A producer sorts each batch, as before | The runs are in different batches. |
| A producer keeps a sender in one lane | It covers neither retries nor changes of terms. |
| Windows of at most 64 KiB | 2.4 times as many rounds |
| Sort a channel within the positions of its entries | A sender could reserve an early position with a high number, and fill it after seeing another's purchase. |
| The ledger retries early numbers within the block | Indexes and replays could no longer derive the order from the block alone. |
| **The block order moves an entry after its lower numbers** | Chosen |

An entry never moves forward. The proposer's batch takes no part, or a copy of a used number in it could move a lane's entry behind the proposer's own. A faulty producer can still defer a channel's entries among the lanes in that way. It cannot make them early.

## Measurements

Each run sent 5,000 transfers with memos, on a devnet of 4 nodes with `--wan` and 500 ms rounds. Two or three such devnets shared 4 cores of a busy machine, in the optimized development profile. The minimum fee is 5,128 coins.

| Sender | Before, 4 runs | After, 8 runs |
| --- | --- | --- |
| Command line | 4.7 to 7.2 s; 5,708 to 5,953 coins | 3.9 to 5.0 s; 5,128 coins |
| TypeScript | 8.2 to 13.3 s; 5,708 to 6,957 coins | 7.5 to 9.6 s; 5,128 coins |

On 8 nodes, of which one was killed and one paused, all 8 runs also paid the minimum. They took 5.8 to 8.1 s from the command line, and 11.0 to 19.5 s in TypeScript.

An entry is still early if a lower number reaches only a later block.
