# The grid overlay

## Problem

Two votes of 10,000 validators must become certificates at each height, and about ten artifacts must reach every node, while 30% of the relays may be faulty. The figures here are computed and the comparison is reasoning. No alternative was built.

## Options

| Option | Connections of a node | Cost |
| --- | --- | --- |
| Full mesh | 9,999 | One hop, but a collector takes 10,000 votes, and one invalid vote costs it up to 8.3 s of single checks at 0.83 ms each |
| Random gossip with a fanout of 8 | About 16 | At least 5 hops, and 8 copies of each artifact at every node. Sums of votes overlap, and overlapping sums cannot be added under a bitmap. |
| A tree | 3 to about 20 | One faulty inner node cuts off its subtree |
| A grid of rows and columns (chosen) | 198 | Two hops to collect and two to broadcast |

Rows are disjoint, so their sums add up to a certificate, and an invalid vote costs an aggregator at most 100 single checks. A faulty node in the sender's row cuts off its column, so each artifact starts in several rows: a column misses all 8 collectors' broadcasts with probability 0.51^8 = 0.5%, since the collector and its row peer must both be correct. Status messages repair the rest.

## What remains

The number of rows is `floor(sqrt(N))`. When the set crosses a square, such as 10,000, nearly every node gets new neighbours. A node therefore connects to the next epoch's neighbours one epoch early, and holds up to 396 connections during it.
