# A slow clock stopped a client after every pause

A model that tested the clients' fixes paused a devnet for 75 s. Afterwards the command line and the TypeScript SDK refused every state if their clock was 15 s or 40 s slow, and said that it might be ahead. The previous release worked. With default parameters this lasts an hour, also after an upgrade.

The [refusal of replayed states](replayed-state-of-a-clock-step.md) judges a timestamp that is over 10 s in the future by its confirmed time, which lags by the pause.

A client now remembers the last timestamp without a held jump, with its monotonic time of arrival. That is a lower bound on the true time, and replaces a slower clock in the test for a future timestamp. A program that runs across the pause thus keeps working. The error names a slow clock. The tests are `state_from_before_a_pause_corrects_a_slow_clock_after_it` and its counterpart in `web/sdk/test/chain-view.test.ts`. It costs nothing.

## What remains

A process that starts during the hold, such as any command, still fails until its clock is set. It gets the same answer from a correct node as a client with a right clock gets from a node that replays a step, so no rule can tell them apart. A larger allowance would admit the replay of every smaller step, and a wrong answer is worse than this error. `known_issue_new_client_with_a_slow_clock_fails_after_a_pause` shows it.
