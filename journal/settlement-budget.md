# Settlement budget

A block settled every draw that its parent had closed. An account could accumulate draws of 256 prizes over many
blocks and close them all in one: 45,000 of them gave 69 MB of results, which no node could
[store](draw-proofs.md#the-size-of-a-blocks-results). A larger record limit only raised the price.

## Options

These were compared by reasoning, and only the last was built.

| Option | Problem |
| --- | --- |
| Bound the prizes of all unsettled draws | Draws that never close block every creation. |
| Reserve a budget for each close time at creation | An attacker reserves the popular times. It bounds neither sell-outs, nor purchases, nor the many close times that one block reaches after a pause. |
| A fee or deposit for each prize | It is a price and not a bound, and it changes the cost of every draw. |
| Close at once, and spread the settlement over later blocks | The state must keep old randomness, which changes its encoding. Winners are known but unpaid, and closing itself rewrites unboundedly many records. |
| Budget the closing, with a new status `Waiting` | Marking is again unbounded work, and every client must decode the status. |
| Budget the closing, cheapest draw first | Small draws are expensive to delay, but large ones can starve, and sorting the due draws by cost is unbounded work. |
| One budget for sell-outs and close times | The record does not hold the time of a sell-out, so one kind needs priority and can starve the other. |
| **Two closing budgets; a waiting draw stays `Open`** | `Open` no longer implies that tickets are on sale, and the bound doubles. |

With the last option a closed draw still settles in the next block, by the next beacon. Proofs, events, the index
and both SDKs rely on only that, so no encoding changes. Whether a draw is past its close time follows from the
parent's timestamp, and both queues follow from the records, so snapshots need nothing new.

Other accounts now influence a draw's closing height, and so which beacon decides it. They gain nothing: the choice
is final with block H, and no share of `beacon[H+1]` exists before that.

## Details

- The last draw may exceed the budget. If each draw had to fit, one that costs more than the budget would block its
  queue, and a single cheap sell-out in each block could starve a large one.
- A waiting draw cannot be cancelled, so that a transaction's outcome does not depend on the backlog.
- A draw could hold 2^32 - 1 purchases, and its list is one entry of the results. It is now sold out at 10,000,000,
  which is 56 minutes of all transactions at 3,000 tx/s. Splitting a list over several blocks would remove that
  limit, but would change the stored results and every reader of them.
- The weight of 16 for a prize was a guess. In the measurement below a prize took 600 ns and a purchase 11 ns, so a
  budget of prizes is the slower one.

## Measurements

`measure -- limits`, one release run on a shared 32-core AMD EPYC guest at a load average of 38:

| Block | Time | Results |
| --- | --- | --- |
| Both budgets: 1,922 draws with 256 winners each among 2 million accounts | 296 ms | 4.2 MB |
| One draw of 10,000,000 purchases | 110 ms | 38 MB |
| 61 blocks of 60,000 IDs retire at one height | 1.77 s | 119 MB |
| The block before it, which merges and hashes that bucket | 418 ms | 2.0 MB |
| 60,000 cancellations of 256 prizes each | 1.03 s | 4.2 MB |

Retired IDs alone thus exceed the original limit of 64 MiB, with no draw at all. They are bounded by 61 blocks and
take less than a round, so they have no rule of their own: a cap for each expiry would let an attacker make other
accounts' transactions no-ops. Cancellations are bounded by the block size.

The sum of all maxima is 517 MB at blocks of 7 MiB, so the record limit is 512 MiB (537 MB). The sum is not tight:
it counts 10 bytes for each purchase, where the run above needed 3.8.

On a devnet of 4 nodes with 500 ms rounds (dev profile, load average near 50), 12,000 draws of 256 prizes shared one
close time, and a small draw with the same close time came last. A purchase 1.5 s after the close time failed with
`DrawNotOpen`. The small draw settled 6.4 s after it, and its exported proof verified with the unchanged client. In an
earlier run, the event stream showed 1,021 closings in each of 11 blocks and the rest in a twelfth.

## What remains

Draws of 256 prizes delay the other draws of their budget by one block for about 1,020 fees, or twice as many for
sell-outs. The 45,000 draws above take 45 blocks. A fee that grows with a transaction's size would raise that price,
and the price of state growth too.
