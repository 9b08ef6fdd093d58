# A devnet did not resume

A model testing the operator's tools found two bugs.

**After an exit or an ejection** the command waited ten minutes for every genesis node to vote, and then failed, at each start. It now also accepts a synced node whose diagnosis says `observer`. Tests that wait for a restarted validator still require its vote.

**A failed start deleted `devnet.json`,** the only record of the process IDs of nodes that still ran. It removed the file before it checked the ports, and now does so afterwards.

Neither fix has a cost. The tests are `resumes_a_copy_of_its_directory_after_a_validator_has_left` and `keeps_the_manifest_if_nodes_of_the_previous_run_hold_the_ports`. Neither original case shows any more; the ejection variant was not run.
