# The command line forgot its height

A client never accepts a state below one that it has verified, but each command was a new client. Models testing the ledger and the explorer noted that a lagging node could then show
a state from before the previous command's receipt, for up to 25 s.

The stored checkpoint has a height, and was the first candidate. It is renewed only about every 10 minutes, and is not stored with `--devnet`, because a test chain that starts anew
keeps its chain ID.

A separate file now holds the highest height and its timestamp, and a command uses it as `min_height` only while that timestamp is within `max_state_age`. Later, the age limit excludes every lower
state anyway. So the file needs no `fsync`, can be used with `--devnet`, and affects a restarted test chain for at most 25 s. Processes update it under a lock. `--allow-stale` ignores it.

The cost is one small write for each new height. A command whose only node lags now fails instead of answering. If the directory is not writable, commands behave as before.

`accepts_no_lower_height_than_an_earlier_command` fails with the previous release. It uses mock nodes; no run on real nodes isolated this change.
