# A short pause postponed the link of withheld blocks by an hour

A model testing archives paused the chain for 30 s while an archive tried to [link its old blocks by a signature](late-upgrade-of-the-only-archive.md). That needs a current tip, and the next attempt came with the hourly warning.

An attempt without a current tip is now repeated every second. `signature_verifies_no_other_block_and_none_at_an_old_tip` checks that it is reported; only the finder's script covers the repetition.
