# Slow readers got submissions refused on an idle uplink

A model testing the API found it. 200 slow downloads used 3% of the uplink, and another address's transfers got 429.

**Cause.** The pacer counted a whole body as backlog until its reader had taken the last part.

**Fix.** Only a part that waits for the uplink counts.

**Test.** `bytes_that_a_slow_reader_has_not_requested_are_no_backlog`. The fix has no known cost, and was the first attempt.
