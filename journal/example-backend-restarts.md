# The example backend was stuck after a kill

A model that tested the clients killed it between storing and sending a draw's creation, and restarted it 20 s later. Every run then failed with `close_time_passed`. After a kill during the giveaway and an hour's wait, every run failed at the first ticket.

The outbox kept a failed transaction, and replayed its receipt for ever. Only the lottery tolerated the end of its sales.

The outbox now discards every transaction that is proven to have had no effect, and signs a new draw after `close_time_passed`. It settles all jobs of a batch before it reports a failure. Both draws tolerate the end of their sales and no other error, including the case without any ticket. A restart continues from the stored height, so that a lagging node hides nothing.

Nodes' refusals no longer end a send, so a hopeless job would expire and be signed again for ever. The first attempt checked every new transaction with `predictFailure`. On a busy machine that took the giveaway from 2.2 s to between 16 and 19 s. The cause was first taken to be signature checks in JavaScript, but native ones did not help. Now only a replacement is checked.

A model that tested this fix killed it a second time, after the season had recovered a player's account. Each start signed that player's failed purchase again with the replaced key, and stopped at `invalid_signature`.
The backend now stores that a draw's sales have ended. Storing every failure was rejected, because a job that lacked coins must run again.

On a busy machine, two reruns of that case timed out in the onboarding instead: each of its 1,000 groups read the state at once, for its signing height. Those reads now share the precheck's limit of 128.

`finishes a season whose draws closed while the game was down` in `web/sdk/test/package.test.ts` fails on the released example. Both original kills were run again on real processes, and the first restart finished the season.
