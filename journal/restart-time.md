# Where a restart's time goes

## Problem

When 3,024 of 10,080 validators restarted together (`cd89f561`, 5 s rounds), 99% voted after 54 s. The target is 30 s.

| Stage, from the start of the process | p50 (s) | p99 (s) |
| --- | --- | --- |
| The API responds | 10.1 | 23.5 |
| Synced | 18.1 | 52.5 |
| Voting | 20.1 | 54.5 |

## Profile

One of four loopback nodes was killed after 150 s at 3,000 tx/s, with 2 million accounts, 5 million items and 500 ms rounds (`c6037f75`, release build without LTO, real-time priority on a shared machine). In two restarts, recovery took 4.4 and 4.5 s, almost all of it CPU time on one thread. In the first, the node voted 0.4 s later.

The first guess was the restart fence, and it was wrong: the fence costs 2 s of the 54. The second was that hashing dominates the replay, so that Merkle roots could be computed only at its end. SHA-256 has 11% of the samples, and no other function has over 6%. Decoding items, interning their names and allocating take most of the identified rest.

## Conclusion

Nothing was changed. Thirteen nodes restarted on each busy host of 8 cores, which explains the first row. A snapshot that stores packed rows would remove the decoding, and the state of 200 million items needs that format anyway. The 29 s between the first two p99s are block downloads, which four loopback nodes cannot reproduce; their cause is open.
