# Streams and turn times

Lanes replaced this design; see [lane-proposals.md](lane-proposals.md).

## Problem

In threshold relay (Hanke, Movahedi and Williams, arXiv 1805.04548), proposers broadcast whole blocks, and members wait a fixed time before they sign the best. At 3,000 transactions a second, a 5 s block is about 1 MB. Sent after the round ends, it would put transfer and signature checks at every node on the path to finality, while the links were idle during the round. Competing proposers multiply the traffic.

The figures here are computed from the default parameters, and the comparison is reasoning.

## Options

| Option | Result |
| --- | --- |
| Whole blocks and a fixed wait | The wait must cover the slowest transfer of a full block, in every round |
| Whole blocks and a delay for each rank, as in Internet Computer Consensus | One block in the normal case. A crashed proposer is noticed only after the round's end, and each rank delay must cover a full transfer. |
| Gossip transactions to all, and propose their IDs | A 32-byte ID for each transaction of about 76 bytes adds 42%, and every node needs a bounded pool that all others can fill |
| The proposer publishes batches during the round | Chosen |

With an update every 400 ms, about 8% of a block is outstanding at the seal time. The stream also shows who is alive, so entry nodes know where to send transactions.

## Turn times

The stream must hold back worse ranks, or they would all stream too. Each way to hold them back needs a bound:

| Behaviour of a better rank | Bound |
| --- | --- |
| It never starts | One rank delay, 0.5 s |
| It stops | The silence timeout, 1.5 s |
| It streams forever, or proposes a block without a body | The hold deadline, 1.5 s after the seal time, for all ranks together |
| It equivocates | Its stream stops counting at once |

With 30% crashed, the expected number of dead ranks before the first live one is 0.3 / 0.7 = 0.43. They are passed during the round, and delay the seal only if they outlast it. Six in a row take 3 s, and have probability 7.3e-4.

A worse rank gains nothing by proposing early: its proposal is not eligible before its turn time, and it does not displace a better live stream.

## What remains

A faulty rank 0 can stream an empty block on time. Transactions then wait for the next height.
