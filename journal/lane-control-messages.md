# Late pushes multiplied the lanes' control messages

## Problem

A model that analysed [a stall at 10,000 validators](stall-under-chosen-victims-at-10000.md) found it. On hosts that were limited in packets, a node's statuses, requests and subscriptions rose from 14 to 89 a second, and kept the congestion up.

A status overtakes a late push, so its recipient pulls. Each pull caused four statuses, two pulls replaced the parent, and each push that was still on its way from the old parent caused a further subscription. Every step made the next more likely.

## Fix

The [specification](../docs/spec/lanes.md#trees) has the rules.

- Token buckets limit the statuses after pulls and the replacements of parents, more strictly in a pause.
- If the parents of most lanes push batches that the node has already pulled, it sends no status after a pull, delays its pulls and keeps its parents. One trial pull for each lane and `8 D` detects the end of that state, and replaces faulty parents.
- A push that a recent subscription excludes causes no further one.

## Results

These are simulated with 128 nodes and one seed. The tests are in `tests/data_path/repair_traffic.rs` of the lanes.

| Control messages of all nodes | Usual | Before | After |
| --- | --- | --- | --- |
| In the first 10 s with pushes 300 ms late | 9,124 | 48,641 | 15,891 |
| In 5 s of a pause, on links that stall for up to 2 s | 4,422 | 44,754 | 7,597 |

With those links and 500 ms rounds, the old code sent 97 statuses, 24 requests and 11 subscriptions for each node and second, which resembles the real run.

## What failed

- **Small buckets alone** (2 statuses and 1 replacement a second). The late case still had 26,070 messages, and a faulty producer's burst spread in 2.4 s instead of 1.4 s. The pull delay also adapted more slowly, because it counts distinct late neighbours, which only replacements supplied.
- **Fewer periodic statuses in every pause.** A batch then spread in 1.9 s among 30% silent nodes. They now back off only under congestion.
- **A pull delay of `2 D` under congestion.** With pushes 500 ms late, 9% of the nodes lacked a batch when it became final.

## Cost

While the trees are congested, a batch whose push is lost arrives up to `D` later, and up to `4 D` later in a pause. Faulty parents of five lanes can cause that at one node until its trial pulls have replaced them. The slowest repair in the tests takes 1.49 s instead of 1.44 s, against a bound of 1.5 s. A batch that no push delivers still costs one request, so requests are bounded only by the number of batches and by their timeouts.

## Standby terms under congestion

In a run of 960 validators with a limited packet rate, the first fix cut a node's statuses after an attack from 138 to 7 a second. Standby tickets still went on for 25 s after the producers were released. My explanation, which that run does not confirm: late batches make final blocks omit lanes, and that evidence needed no probe. A node whose trees are congested now sends the probe in that case too.

`standby_terms_end_with_the_pause_of_the_producers_on_congested_links` counts the terms that open 5 to 20 s after a release. With the seeds 3, 0 and 4 they fell from 10, 9 and 9 to 0, 4 and 5, so seed 4 misses its bound of 4. The cost: while the producers are really paused and most mesh peers need over `D` to answer, a congested node opens no standby term.

## Open

In that run, 70% of the bytes were pulled under the attack, each node received 1.5 to 1.8 times the blocks' bytes, and blocks held 1.7 times the usual bytes for each receipt. A likely cause of the pulls is that a standby producer is not yet connected to the roots, so its batches enter the trees elsewhere. The lanes' test network dials at once, and does not show that.

`known_issue_congested_links_multiply_the_entries_in_blocks` reproduces the duplicates: links stall for up to 1 s, and pushes are a further 500 ms late. I tried these rules for a node whose trees are congested, with one run each.

| Rule | Copies; p99 to the seal | The same with paused producers |
| --- | --- | --- |
| None | 203%; 4.2 s | 254%; 5.2 s |
| Ignore avoided, unstable and regional lanes | 194%; 4.5 s | 245%; 5.2 s |
| Twice the silence timeout | 193%; 4.5 s | 246%; 5.0 s |
| The first, with retries on one path after at least `6 D` | 148%; 4.8 s | 221%; 5.6 s |
| All three | 152%; 4.5 s | 201%; 6.6 s |

I kept none. The two that help turn off defences against censors in a state that faulty parents can cause, and slow the case with victims, where most duplicates remain. There, the entry nodes of one transaction probably choose different standby terms.
