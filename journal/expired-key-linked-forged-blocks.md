# An expired key linked forged blocks after a pause

A model testing archives retired both genesis groups, paused the chain, and then gave a new archive 30 blocks that those groups had forged. After its snapshot, the archive served them, although their key was 236 s old and the evidence period 150 s.

**Cause.** The [link by a state signature](late-upgrade-of-the-only-archive.md) measured a key's age in heights, which a pause does not advance. Clients measure it in time.

**Fix.** It compares the node's clock with the verified timestamp of the retirement. If that height is in the gap or withheld, it takes the least timestamp that the genesis allows, since a withheld block could state any.

**Cost.** That bound is too early by all of the chain's pauses, so such an archive can withhold blocks whose key is still valid, until they are pinned.

**Test.** `group_certifies_only_its_term_and_only_until_its_key_expires` has the rule, and the finder's script the whole case.
