# Configuration, logs and the service

## Problem

A node had only flags. A service needs a file, in which every option exists, flags still win, and a mistake is reported with its file, line and key. Two lists of options would drift apart.

## Options

The comparison is reasoning; only the last option was built.

| Option | Result |
| --- | --- |
| A second struct with `Deserialize`, merged field by field | Each option appears three times |
| One struct that derives both, with every field optional | Defaults and required options move out of `--help` into code |
| A layered configuration library | A flag's default looks like a flag that was given, and overrides the file |
| Translate each key to its flag, and let clap parse it | Chosen |

The TOML parser keeps byte ranges, so each value is parsed alone and its error gets its line. The expected TOML type comes from the type of the flag's parser. A test fails if `deploy/node.toml` lacks an option, or shows a default that is not the real one.

A plain switch cannot undo `archive = true`, so switches also accept `=false`. A path that starts with `~` is refused: it would silently become a directory of that name.

## Files as people save them

Of 23 generated variants of the example, 17 gave the same result. One lacked an optional key, which took its default. Five were refused with the cause: bare CR line ends, a Markdown fence, a no-break space, an empty address and an empty file. None was misread.

## Logs

Heights and IDs were logged through `Display`, which makes them strings in JSON. They are now numbers. Two sources of floods were closed: a line for each block of a long catch-up, and warnings that a peer or client can cause at will.

## A key directory on a second chain

Starting an observer with the key directory of an earlier devnet ended in the panic `height 14 has two commit certificates`. The safety log held the other chain's certificate, and a replica does not verify its own log again. A validator that kept its keys from a test network would have trusted foreign certificates in the same way. The log is created before a genesis exists, so it cannot name its chain from the start. The first start now writes `chain.json` beside it, and a start with another genesis is refused.

## SIGTERM

There is no handler. Every store is crash-safe, and a shutdown procedure would be a second path that the fault tests do not run. Four stops took 5 to 7 ms. The cost is that the node cannot be PID 1 of a container.

## The unit

`systemd-analyze verify` of systemd 252 accepts it, and `systemd-analyze security` rates its exposure 1.6 of 10. It was not run under systemd, which the test machine does not boot. Instead a node ran as the unit's user with no capabilities, a umask of 077, and a read-only root file system except `/var/lib/dervanta`. It synced, bonded, took part in a key setup, was restored from its key, and exited.

`@resources` stays allowed, because the node calls `setpriority`. `DynamicUser` was not used: `init` and `recover` must write the key directory as the service's user while the service is stopped.
