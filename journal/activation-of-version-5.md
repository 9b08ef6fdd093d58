# Activating protocol version 5

Version 5 holds only fixes, and keeps the peer messages of version 4. It is the first that a running chain of a release activates by signal beside that release's nodes.

## Decisions

**The lowest proposed version depends on the parent.** A constant of 5 would have made new nodes propose blocks that nodes of version 4 refuse. A constant of 4 would have sent chains of version 3 through a version with known faults. So a parent of version 4 keeps its version until the signal, and any earlier one is followed by 5. A step from those to 4 stays valid, since the previous release took it, but gets no fresh vote.

**The activation does not move `version_height`.** Lanes read that height as the first whose terms must state weights. Moving it would have disabled that check and the backlog flags for every open term. It also stops sampling in one block, which matters only if the choice between two versions can follow the beacon. A signal leaves no such choice. This was found by reading, before any run.

**A second fixture.** The stored devnet of version 4 has a notice period of 259,200 heights, so no test can activate a version on it. `signal-devnet.tar.xz` has 16, and also covers the previous release's step from 3 to 4.

## Runs on real processes

The release `ff5317c1` wrote each chain, with rounds of 700 ms on a busy machine. Nodes were replaced in turns under load, with kills, partitions and lost disks before and after the activation. One validator was killed two heights before it and returned with an empty disk, two more nodes were killed at it, and one validator kept the old release until it exited.

| Rules of version 5 | Nodes | Checker | Result |
| --- | --- | --- | --- |
| None yet | 7 validators, 2 observers | A tester's, over 17,313 requests | Its model reproduced every root. It flagged only known issues, the old node's exit, old nodes' refusals of new cursors, and two intended changes of lists. |
| The market's | 10 validators | The audit, over 68,887 requests and 85 restarts | Five lists held expired grants. Each came from a node that still ran the old release, which has that fault. |
| The market's, membership's and time's | 10 validators | The audit, over 73,545 requests and 108 restarts | Two lists of grants and one of tickets differed from its model, again only at nodes of the old release. |

845 tests of the released TypeScript SDK passed against devnets of version 5, as did a dozen commands of the released command line. Its `history verify` stopped at the activation height, with a message that names the version.

A last run paused the chain for 38 s three heights before the activation, and again after it, with only new nodes. The audit passed. Attestations reduced the held time to 1.4 s in the second block of version 5.

Four validators of version 3 were also split between the two releases, in all three ratios. Old nodes banned a new one for its proposal. Three nodes of one release continued with its version, and two of each paused. Once all had the new release, each chain ran with all four voting.

## A test that read the wrong draw

With the new state roots, the simulator's `nodes_that_are_cut_off_from_a_quorum_refuse_purchases` found 0 tickets instead of 5. The first guess was a late delivery, but a trace showed all five in the next block. The random transaction that ends the scenario had created another draw, and the test read the newest one. Its helper now selects the draw that the test created. The seed, the timing and the assertions are unchanged.
