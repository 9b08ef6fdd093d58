# Sharing the API between clients

The release of format version 1 counted requests, for the whole node. It did not count the bytes of responses or of
waiting requests, and one client could take every slot. Slow readers of one block aborted a node with 2 GiB, and 1,100
idle connections made a validator with 1,024 file descriptors exit at its next snapshot.

| Policy | Assessment |
| --- | --- |
| A fixed limit for each address | A proxy or a load generator is one address, and would get a fraction of the node. |
| An address may hold a multiple of what is still free | With a factor of 3, six addresses leave 0.02%. |
| **Any address may take all; a smaller holder evicts from the largest** | Chosen. It converges to equal shares for any number of addresses, and wastes nothing. |

Only the last was built. One table serves all ten resources, and eviction is always the same act: close a connection.
A response's charge is owned by its `Bytes`, so it ends exactly when hyper frees them.

- The first 8 KiB of a body or response are free, and so is a request's first receipt query. The connection limit
  bounds them. A purchase therefore passes even from the proxy address that an attacker shares.
- Block bodies have their own budget, so that they cannot displace receipts.
- A submission whose response does not fit has its connection closed. A 429 would claim that nothing was accepted.
- 2,040 long polls had taken 1.2 GB. Each kept its previous response alive across the wait, not only its queries.
- serde quotes an unexpected string with escapes, which made a 14 MB error of a 2 MB body. Messages are cut in the middle.

## On real processes

One run: 4 nodes of a debug build on one machine, 1 s rounds, 35 MB resident at the start. The load came from
127.0.0.1 and read nothing. A client at 127.0.0.2 then read an account. Every node kept voting.

| Load | Peak resident memory | The other client's read |
| --- | --- | --- |
| 1,100 idle connections, with 1,024 descriptors, a full stderr pipe and a snapshot every 4 s | 37 MB | 2 ms |
| 8,300 unfinished headers of 15 kB | 221 MB | 3 ms |
| 20 bodies of 2 MB of 0x7f | 109 MB | 96 ms |
| then 40 stalled uploads of 2 MB | 156 MB | 1 ms |
| then 2,040 long polls of 1,000 queries | 225 MB | 3 ms |

In a second run, 4,000 unread requests for a block of 1.1 MB raised a node from 115 to 256 MB, and the other client's
read took 50 ms. A refused block has already been read from the disk; two reads run
at once, and addresses take turns at them.
