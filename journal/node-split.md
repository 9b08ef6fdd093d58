# Splitting the node

The `node` crate called itself wiring, but had 15,000 lines with its tests: the durable chain, snapshot sync, the diagnosis and the
key-setup driver. The simulator could run none of them, because each reached the disk or the network through a sibling.

| Crate | How its I/O was removed |
| --- | --- |
| `chain` | It keeps its I/O, and takes the genesis and the clock with it. |
| `diagnosis` | The host passes a status in, and gets a diagnosis and a query back. |
| `key-setup` | The driver returns lane requests and dealing requests. |
| `context` | It had none, except the read of a genesis polynomial, which is now a callback. |
| `sync` | It reads the chain through a trait. The host pushes downloaded and confirmed checkpoints in. |

The first version of that push had a gap: between its construction and the first poll, a restarted trust root did not know that a
download was pending, and trusted a forged tip. An existing test caught it. The constructor now sets the flag.

The node used the SDK to download checkpoints. A second copy of the TLS settings was the alternative to the small `http-client` crate.

## Cycles

`scripts/check-imports.py` resolves `use` paths and re-exports with regular expressions, and attributes each import to the two
sibling modules that contain its ends. It does not see a method call without an import. It found cycles in 15 crates. Most had one
of three causes: a constant in the wrong file, an `impl` of the owner in the file of a part, or a type alias in a router. In the
transport, the table of links starts the link tasks that use it, so it now takes that function as an argument.

## Checkpoint warnings

A testnet's genesis has a fixed, old timestamp, so every node asked its checkpoint URLs and warned until the first block. Asking
only once a peer claims to be ahead was rejected: a checkpoint that arrives early stops a forged block before its execution. The
requests therefore stay, and failures count only from the first sign that the chain has advanced.
