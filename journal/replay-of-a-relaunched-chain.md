# `bench` reported false violations on a relaunched chain

A model testing relaunches edited a `devnet.json` to name a relaunched chain. `bench` then reported violations of a correct chain, 663 with `d33159a`.

**Cause.** The checker's model starts with accounts and items only. A relaunch's genesis can also have draws, collections and burned items.

**Fix.** The checker refuses such a genesis, as it refuses one of version 1. No command creates a devnet with one, so the model was not extended.

**Test.** `new_chain_pays_the_winners_that_the_previous_chain_served` checks the refusal of a genesis with a draw.
