# A new TypeScript stream skipped its first events

A model testing the clients paused an archive for 8 s while a stream started, and lost the first three deposits without an error. The start was the height of the first indexed node that answered, and was read only at the first iteration.

`streamEvents` now starts a hedged read from any node at once. It subtracts one block for each round that the read has taken, down to the height that the client knew at the call. A stream can therefore begin with a block from just before the call. Starting at the known height alone would replay every block since an idle client's last read.

`a new stream has a payment that is final before its first request is answered` shows both the slow node and the late iteration.
