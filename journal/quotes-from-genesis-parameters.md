# Quotes use the genesis parameters

A model reviewing the code noted that a client's quote takes its parameters from genesis for ever, although a protocol version may change them.

I found no wrong answer. Prices come from the certified state. From the parameters, the Rust quote derives only the validity limits, the free validity and the close tolerance, which depend on `round_interval_ms` and `network_delay_ms`. No version of the `dervanta` executable changes a parameter, and CONTRIBUTING.md already requires that a version keeps these two, or makes clients read them from the state. No state proves a parameter, so reading them from a node would replace a verified value by a claim. The code is unchanged.
