# Web tests that failed on a busy machine

CI refused a submission in its web job without naming the test. A model that reran the suites on an overloaded machine saw ten web tests fail, and suspected four more places. Which of them CI met remains unknown.

| Test | Cause | Change |
| --- | --- | --- |
| `false-answers`, a false expiry | The false proof had to arrive within 3 s. | The test waits for its rejection, and then checks both the abort and the timeout. |
| `package` | `npm install` had no lock file, and waited for a registry. | It unpacks the archive, and links the workspace's copies of the declared dependencies only. Its hook may take 10 minutes. |
| Six SDK tests and two browser tests with a short draw | The draw closed before its set-up had ended. | `setUpBefore` repeats only the set-up, with twice the duration, and only if the close time had passed. |
| `close-times`, `rotation`, `events` | The chain paused, so a grace period began, the keys expired, or a correct node timed out. | `repeatAfterPause` repeats the step only if the blocks' timestamps show such a gap. |
| `draws`, a balance | `expect.poll` had its default of 1 s. | It has the timeout of every other wait. |
| `draws`, changed proofs | The handlers threw at a node's 503. | They pass an error on unchanged. |
| `storage` | A listed Chromium process could exit before its signal. | `ESRCH` is ignored. |
| Every browser test | A lagging node's 404 counted as a console error. | It passes only if the same URL answers 200 after the test. |

No assertion was removed or loosened. Both helpers make at most three attempts, and print each repetition.

## What was not done

Longer fixed durations would make every run wait for them, and would only move the limit. A general retry of failed tests would hide real faults.

The failures were not reproduced here, so each cause is from reading and from the recorded messages. A pause of all nodes for over 15 s still fails any test that reads current state during it.
