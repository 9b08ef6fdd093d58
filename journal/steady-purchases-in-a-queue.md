# A bound on concurrent calls made steady purchases miss their draw

**Found by** a model testing the fix of [bursts of calls](bursts-of-calls.md), before its release.

**Symptom.** A TypeScript client bought 100 tickets a second for 90 s, with the default rounds of 5 s. Its calls took up to 29 s,
and 610 of 9,000 missed the draw. The previous release applied all within 6.1 s each.

**Cause.** A call held one of 384 permits until its receipt, which limited a client to 77 calls a second.

**Fix.** 128 calls build and submit at once, and a node's admission ends that stage. 768 may be unfinished. The same load then
applied all purchases within 6.1 s each. A burst of 10,000 with 1,024 descriptors applied all too, with rounds of 2.5 and 5 s.

**Failed attempts.** Larger bounds left calls of that burst `unknown`: 493 with 384 and 2,048 permits, 852 with 128 and 2,048, and
10 and 18 with 128 and 1,024. Each figure is one run on a busy machine, so the margin of 768 is unknown.

**Tests.** `web/sdk/test/load.test.ts` checks both bounds, and that an admission lets another call start.

**Cost.** A client executed at most 768 single calls a round, or 153 a second by default, until [calls shared their
requests](bursts-of-calls.md#shared-requests).
