# The restart fence

## Problem

Threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548) lets a member sign several blocks in a round, so it has no vote to remember. Our finality rule does: a validator that forgets a commit vote and then skips is Byzantine in effect. The model check finds a fork from one such validator plus one Byzantine validator out of four ([finality-model-check.md](finality-model-check.md)).

A synced log covers a crash. It does not cover a disk that is empty or restored from a snapshot, and an old log looks exactly like a current one.

## Options

The comparison is reasoning.

| Option | Result |
| --- | --- |
| Trust the log | A restored disk votes twice at the height in progress |
| Ask peers for the height, and vote above it | Faulty or partitioned peers report a low height. Waiting for a quorum of answers needs thousands of links. |
| Wait for some time, or for a block with a recent timestamp | Makes safety depend on clocks |
| Wait until a fresh nonce is in a final block | Safe with no assumption on time, but deadlocks once a third of the validators restart together |
| The nonce, with a fallback to the log during a stall | Chosen |

A block that holds the nonce was built after the start. Nobody votes at `H+1` before block `H` is final, so all of the validator's earlier votes are at `H` or below.

## The fallback

The fallback brings back the risk that the fence removes, so it is narrowed in three ways:

- It needs a stall, 15 s by default, and ends when the chain advances without the node.
- A log that is missing or corrupt, or that the node's own signature in a certificate or block shows to be old, is marked incomplete. Such a log never supports a fallback. The mark is durable, or a second restart would erase the knowledge.
- The log is kept with the key and not with the data, so the usual repair of deleting the data directory loses no vote.

## What remains

A validator with an old log that is cut off from all evidence falls back and may vote twice. No rule can separate it from a validator that crashed during a real stall, and the latter must vote for the chain to resume. It counts toward the 30%.

The fence costs a restarted validator a height or two of voting, and one heartbeat in a block.

## Two later changes

**An old log beside a current data directory went unnoticed.** The first version looked for the
node's own signatures only in certificates and blocks that passed through the replica. Blocks that
were already on disk, or that a snapshot skipped, never do. A review of the code against the rule
found this; no test had. The replica now compares the log with the state's record of its last vote
and heartbeat, at start and after each block.

**The stall timeout was counted twice.** With 6 of 16 nodes killed and restarted 30 s later, the
first new block came 22 s after the restart: 15 s of stall timeout, then a view change. At 100 nodes
and 3,000 tx/s the backlog came on top, and a new transaction missed the 30 s limit. The wait exists
so that a node hears from peers that are ahead. Options:

| Option | Assessment |
| --- | --- |
| A shorter timeout for all | An isolated node with an old disk falls back sooner, for no gain. |
| Count from the newest block's timestamp | An old disk always has an old block, so it would fall back at once. |
| **The same, once most neighbours report this height** | An old disk is at a height that its neighbours have left. The wait is 2 s. |

## Time from a restart to voting

At 1,000 processes with the reference state the p99 was 16 to 18 s. In 18 restarts on three of those machines, sampled every 2 s, loading the state and replaying the block log took 4 to 10 s, catching up took up to 6 s, and the fence up to 6 s more.

The heartbeat used to wait for the current beacon, and so for the end of the catch-up. Its nonce is as fresh at the start, so it now leaves on the first status from a peer that is ahead. It goes to the producers of the newest terms in the stored state, which works after an outage shorter than a term. A simulator test shows the node voting when its catch-up ends; the gain has not been timed on real machines.

The first version had a defect that only the schedules with real keys found. The early heartbeat has an old height, so a new log was marked complete while it was below the votes that the state records, and the next start marked it incomplete again. The log now records the height of the fence's block.
