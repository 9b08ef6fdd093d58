# A stream that began in a pause replayed old blocks

A model that tested the clients' fixes created a TypeScript stream without a position, 28 s into a pause of 75 s. The chain was at height 45, and the stream began at height 1. After an hour's pause, a new client would have got the hour of events before it.

The [new start of a stream](typescript-stream-start.md) subtracts one block for each round that the first read takes. A pause makes that read long, and its rounds have no blocks.

If the read has taken over 60 network delays, the client now bisects the verified headers for the last block whose timestamp precedes the call by that margin. It takes the time of the call from the local clock or from the chain, whichever is earlier. If a header is unavailable, it keeps the lower height, so it still loses no event.

`web/sdk/test/stream-start.test.ts` shows it. The search costs about ten header reads after an hour, and nothing otherwise. A stream can still begin with the blocks of the 30 s before its call.
