# Refused retries kept a node's admission limit forever

**Found by** a model reading the code. It was shown in the lanes' simulated network, and not on processes.

**Cause.** Each refused retry prolonged the limit by a period. A refusal precedes the check of the signature, so one large request in
each period kept the limit of an earlier overload at no cost. The node then refused others' bursts while the lanes were idle.

**Fix.** Retries prolong the limit only for 120 s after the node's last overload. By default, a send of that overload has ended after 60 s.

**Test.** `refused_retries_keep_the_limit_for_at_most_two_minutes_after_an_overload`.

**Cost.** Retries with a longer timeout can enter together after that time. If they fill the lanes, the limit starts again.
