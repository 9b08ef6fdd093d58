# One address starved the API with record reads

A model testing the API found it. One address requested a draw with 12,000 winners on 400 pipelined connections, and the status
requests and submissions of another timed out.

**Cause.** A record is read and serialized on the async runtime, which serves ready connections in order. An address got as many
turns as it had connections.

**Fix.** A short read first takes one of its address's two turns, and yields to the runtime. The other connections of that address
wait outside the run queue.

**Test.** `pipelined_record_reads_delay_no_other_address`.

**Cost.** One yield for each record read, which was not measured.

**Rejected, without a trial.** A turn around every poll of a handler would make a handler wait while it holds a shared thread. A
turn at the start of every request would move the queue of submissions to a point where load shedding does not measure it.
Requests for the status therefore still take no turn.
