# Proposals on lanes

## Problem

One proposer collected, verified and streamed each block ([streams-and-turn-times.md](streams-and-turn-times.md)). Every height sent a burst over idle connections, and a faulty rank 0 could leave out whatever it liked. With [lanes](../docs/spec/lanes.md) the batches are everywhere before the round ends. The replica then has to decide which batches a block names, who proposes when, and how a group chooses between proposals that its members judge differently.

## Decisions

**Shares belong to terms, not lanes.** A lane has two terms while the old one drains. With one share for both, a faulty old producer could use up its successor's. The count of batches is shared like the bytes: filling by size alone lets a lane of 3,000 tiny batches take all 2,048 slots first.

**Ranks 1 to 4 propose 200 ms after rank 0, and share one turn at 500 ms.** A stream used to reveal a dead rank during the round, at no cost. Now nothing does, so a dead rank 0 costs about 0.4 s, but four cost no more.

**A member waits one delay before it signs a better proposal.** The old rule signed it at once. That is reasoning, not a measurement: with turns only 500 ms apart, a slightly late rank 0 would give two notarizations and a view change. With the wait, either rank 1's notarization arrives first, or the split costs 500 ms.

**Unfenced nodes seal late.** With short rounds a view seals on its beacon. After a mass restart no lane has a producer, so the fences need the proposer's own batch, and would never arrive in time. A rule based on the state's silent lanes was rejected, because faulty producers could keep their lanes live.

**No new share after the view timer.** Ordering backdated proposals last is not enough in a view that began before a pause: there the correct proposals are old too, and a faulty rank 0 could add a new one with an old timestamp.

**The safety log has its own thread.** A block can have 20 MiB. It is still written twice, to the safety log and to the block log, because the two are in different directories on purpose.

## A wrong guess

The first version waived completeness in every fourth view, and I took that to be enough for progress. Seed 4489 stalled for 140 s at `3902ecf`. After a lossy period, a defect in the data path's choice of holders kept three correct nodes from getting each other's batches. Each proposal named its proposer's own lanes, so each member could sign only its own. The data path was fixed, and in those views the worse ranks now name no lanes. `heights_become_final_while_no_lane_message_arrives` drops every lane message.

## Results

Simulated at `3902ecf`: 100 validators, eight regions, 5 s rounds, 1 MB for each round, 20 heights, one seed. Clients use correct entry nodes, and there is no CPU time or TCP. Times are mean / p99 in ms.

| 30% do | Submission to state certificate | Round's end to commit |
| --- | --- | --- |
| Nothing wrong | 3,530 / 5,998 | 589 / 909 |
| Crash | 3,995 / 6,527 | 998 / 1,361 |
| `censor` | 3,991 / 7,181 | 609 / 956 |
| `censor,withhold,drop-relay` | 4,475 / 7,652 | 1,057 / 2,221 |
| `empty-proposal,drop-transactions` | 3,790 / 6,812 | 647 / 1,020 |
| `unfinished-proposal` | 3,721 / 7,069 | 796 / 2,020 |
| `late-proposal` | 3,574 / 6,123 | 648 / 1,021 |
| `borderline-proposal,withhold` | 4,140 / 7,473 | 925 / 1,292 |
| `batches-to-proposer,withhold` | 4,174 / 6,697 | 1,173 / 1,390 |
| `batches-to-group,withhold` | 4,059 / 7,010 | 924 / 1,286 |
| `equivocate-batches` | 3,568 / 6,062 | 606 / 946 |
| `delay-batches,subscribe-all` | 3,570 / 6,056 | 619 / 973 |
| `split-view` | 3,969 / 10,671 | 1,112 / 6,349 |

[short-round-consensus.md](short-round-consensus.md) repairs the last row. Under `censor`, duplicates made blocks 10% larger. A study that included `pad-batches` with 20 MiB blocks did not finish within five minutes; the random schedules cover it with small blocks.

After a partition of 35 s at 30 validators, new transactions first had a p99 of 6.9 to 7.1 s, and I loosened the test's bound of 7 s. That was wrong: the skip votes waited up to 1.5 s for their retry after the heal. A validator now sends them as soon as an aggregator reconnects. Six seeds give 5.7 to 6.2 s, and the backlog drains in 2.9 to 6.5 s, against over 10 s on the old path.

On 200 processes under a flood, blocks came with two or three fetched proposers' batches, and the median notarization took 0.75 to 0.93 s instead of 0.2 s. Entry nodes had fallen back on the proposers. A proposer with four or more segments now leaves account transactions out of its batch. That run has not been repeated since.

## One adversary

The simulator and the faulty node each had their own behaviours, and only the simulator's ran on many schedules. Both now use `crates/adversary`, which filters the inputs and actions of unmodified state machines. Padding and invalid entries are injected at the data path's input. Rewriting them into its output would make the node see its own equivocation.

The data path's status messages make idle virtual time expensive: the pause of 5,000 views now takes minutes.
