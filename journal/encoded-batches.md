# Encoded batches

## Problem

Batches were held as decoded entries. A draw with many prizes takes 8 times its encoding, and a faulty term can make a node hold 12.5 MiB, so three such terms could take 300 MiB. IDs were hashed at verification and again at execution. Each relay, hash and write encoded the entries again.

## Decision

A batch keeps its bytes, the offset of each entry, and its IDs once they are first used. That is below 1.6 times the encoding for any content. A second list of offsets names the few entries that concern membership, since four passes over a block look only for those.

| Question | Choice |
| --- | --- |
| Keep the old encoding, with no length before the entries | No. Serde then cannot hand over the bytes, so decoding would encode every entry again. The length costs up to 3 bytes for each batch. Blocks of version 1 are converted when read. |
| Check the entries on first use | No. They are checked on arrival, so that iteration cannot fail. An entry is thus decoded four times: on arrival, for its ID, for its signature and for execution. |
| Require a canonical encoding | No. The hash covers the bytes as received, and an ID still covers the re-encoded body. |

The gain in CPU was not measured by itself.

## Bodies are still written twice

The safety log holds a block before the prepare vote, and the block log holds it once it is final. In profiles of 16 nodes at 3,000 tx/s, the safety log's thread took 0.5 to 0.7% of a node's CPU.

| Option | Why it was not built |
| --- | --- |
| The safety log names a body in the data directory | The safety log lives with the keys, so that a validator whose data is lost or restored from a backup still holds what it prepared. A reference would end that. |
| The block log names a body in the safety log | The safety log is rewritten every few blocks, and may be on another file system. |
| Both name batches in a third store, which is written as they arrive | This is the best design: it also takes the body's fsync off the path to the prepare vote. It needs its own pruning, scrubbing and repair, and an answer to the first row. |

The cost that remains is twice the disk bandwidth, and one fsync of the body before each prepare vote.
