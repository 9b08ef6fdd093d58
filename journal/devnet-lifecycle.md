# Devnet lifecycle

## Problem

A devnet is interrupted at any moment, restarted on the same directory, and has its nodes killed and paused from outside. It must not lose a chain, delete foreign files or signal a foreign process. The options below were reasoned, not measured.

## Interrupted creation

| Option | Result |
| --- | --- |
| Build in a temporary directory and rename it | Fails if the target is a mount point or already holds a file, such as the caller's log. |
| Delete the content of any incomplete directory | Deletes a user's `wallets/` after a mistyped `--directory`. |
| Write `config.json.pending` first and `config.json` last | Chosen. Only a directory with the first and without the second is cleared. No node has started by then, so its keys have signed nothing. |

The ceremony runs on a plain thread, because a Tokio runtime waits for its blocking tasks at shutdown and Ctrl-C would wait for the whole ceremony. SIGTERM just after the ceremonies of 600 and 1,000 validators ended the command with status 0, and the next run reused the directory.

## Child processes

| Option | Result |
| --- | --- |
| Signal a process group | Needs a separate group, which a caller that kills the devnet's group would miss. |
| Reap in a background task and signal stored IDs | An ID can be reused between the reap and the signal. |
| One owner both reaps and signals | Chosen. An unreaped child keeps its ID. The command reaps on SIGCHLD. |

`PR_SET_PDEATHSIG` would end the nodes after a SIGKILL of the devnet. It needs `unsafe`, exists only on Linux, and fires when the spawning thread exits, so it is not used.
