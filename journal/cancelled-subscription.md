# A cancelled `receive_event` never delivered, and hid expired trust

A model acting as a game studio found both. In a `select!` with a timer of 50 ms, the Rust subscription delivered none of 20
events. After a suspension beyond the evidence period, it reconnected forever.

**Cause.** The call owned the connection, so each cancellation dropped it. The check of an event's height discarded the error of
its read.

**Fix.** A task of the subscription reads the next message, and the next call continues to wait for it. Expired trust and a slow
clock end the call with their error.

**Tests.** `delivers_each_event_once_although_every_waiting_call_is_cancelled` and `fails_once_the_root_of_trust_has_expired`.

**Cost.** One task for each message.

**Rejected, without a trial.** A stored future needs no task, but would be suspended while it holds the lock of the region probe,
and block the client's other calls.
