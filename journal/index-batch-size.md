# Large settlements made the index take 500 MiB

A model testing the API settled 44 draws of 12,000 winners in each of 8 blocks. An indexed validator peaked at 603 MiB, and one without an index at 104.

A block was one batch of 1.6 million entries, which the writer, the batch and a memtable each held. fjall queues four more memtables before it stalls a writer.

A batch now ends at 131,072 entries or 8 MiB of values, and the writer waits while two memtables await their flush. The block's own key comes last, and readers ignore heights without it. The earlier batches are flushed before that key, because a truncated journal could otherwise lose one of them and keep the key.

With the same load, the indexed validator peaked at 246 MiB and the others at 75 (one run, four nodes, a debug build on a shared machine). I did not break the remainder down; the index still holds one block's whole trace. Only blocks of more than one batch pay for the flush. The test is `writes_a_large_settlement_in_bounded_batches`.
