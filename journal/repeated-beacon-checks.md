# TypeScript streams each verified every beacon

A model acting as a game studio found it. Of 196 streams in one process, the median one delivered 4 of 45 heights.

**Cause.** Each stream computed the pairing for the same beacon.

**Fix.** `isSignatureValid` remembers its last 1,024 valid checks, by key, message and signature.

**Test.** "checks a valid signature once" in `web/sdk/test/load.test.ts`. The cache takes about 400 kB.
