# The devnet's site, and how it is installed

The devnet serves the explorer and a faucet, and `cargo install` must work without Node.js. The choices below
come from reasoning; none was measured.

## Where the explorer's files come from

| Option | Problem |
| --- | --- |
| A build script runs npm, and the executable embeds the result | `cargo install` needs Node.js. |
| Commit the built bundle | Generated and third-party code enters the repository, and can differ from its source. |
| A directory beside the executable, or a flag (chosen) | An executable from `cargo install` has no explorer. It says so in one line, and still has its faucet. |

## The port

The default is the port below `--base-port`, so the usual devnet has a fixed URL. Programs that start devnets
concurrently know only the nodes' ports, so a taken default falls back to any free port, which `devnet.json`
names. The reverse collision remains: a site can take the last port of a devnet that starts later and directly
below it. `find_free_base_port` therefore reserves the site's port too.

## The faucet's account

`bench` and the demo spend from the first `--accounts` accounts, and the bench predicts their balances. A further
genesis account would shift the index of every owner and created account. The faucet uses the owner account of
validator 0, which exists on every devnet and which neither of them touches.

It connects for each request, with a checkpoint from the devnet's own nodes. One long-lived client would fail
after an idle evidence period, and on a devnet that is resumed after one.
