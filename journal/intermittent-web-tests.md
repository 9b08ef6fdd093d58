# Web tests that failed on a busy machine

CI refused a submission in its web job without naming the test. A model that reran the suites on an overloaded machine saw ten web tests fail, and suspected four more places. Which of them CI met remains unknown.

| Test | Cause | Change |
| --- | --- | --- |
| `false-answers`, a false expiry | The false proof had to arrive within 3 s. | The test waits for its rejection, and then checks both the abort and the timeout. |
| `package` | `npm install` had no lock file, and waited for a registry. | It unpacks the archive, and links the workspace's copies of the declared dependencies only. Its hook may take 10 minutes. |
| Six SDK tests and two browser tests with a short draw | The draw closed before its set-up had ended. | The set-up has as long as any other step: 30 s in the SDK, and 45 s in a browser. |
| `close-times` | Each of several pauses started a grace period. | The expiry must lie within three blocks of what two verified headers give. It must follow the close, unless the headers show a second grace period. |
| `rotation` | A pause let keys of 15 s expire. | They last 30 s. |
| `events` | A correct node stalled for the request timeout of 5 s. | That timeout is 15 s, and the slow node's delay has the same ratio to it. |
| `draws`, a balance | `expect.poll` had its default of 1 s. | It has the timeout of every other wait. |
| `draws`, changed proofs | The handlers threw at a node's 503. | They pass an error on unchanged. |
| `storage` | A listed Chromium process could exit before its signal. | `ESRCH` is ignored. |
| Every browser test | A lagging node's 404 counted as a console error. | It passes only if the same URL answers 200 after the test. |

The longer durations add about four minutes of waiting, spread over the workers.

## A request that passed its route

`a cancellation after a reload revokes a listing that arrives after it` failed once on a busy machine: both transactions had applied. The ledger refuses that listing after the cancellation, so it must have reached a node earlier, although the test aborts every submission. I first suspected `?retry=true`, which the route's pattern lacks, but only a 429 causes that. Playwright continues a request that has no network ID without consulting any route, and the page repeats its submissions while the test reloads it. That cause is from reading. The two tests that reload during a blocked submission now replace `fetch` in the page, with the same assertions.

## A failed attempt

Two test functions first repeated a step up to twice, if it had failed after its close time or beside a gap in the blocks' timestamps. A second model that read the change removed them. They accepted any error, and every failure that ends in a timeout comes after the close time, so they could hide an intermittent fault. A gap could itself be such a fault.

## What was not done

The failures were not reproduced here, so each cause is from reading and from the recorded messages. A pause of all nodes for over 15 s still fails any test that reads current state during it.
