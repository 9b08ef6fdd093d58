# The replay never fetched a block that took over 10 s

A model testing overload limited every node's upload to 2 Mbit/s, so that a block of 3 MB took 14 s. `bench` then checked nothing. I had counted this as fixed with the replay's other gaps, and only the last run of its script showed that it was not.

**Cause.** The downloader put a timeout of 10 s around requests that already had their own, 5 s for a poll and 35 s for a body.

**Fix.** That timeout is gone. A slow node still delays nothing, since another is asked after 3 s. The test is `completes_a_download_of_over_ten_seconds`.

**Limit.** A block must still arrive from one node within 35 s.
