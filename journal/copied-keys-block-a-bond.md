# Another account can register a node's keys first

A model that reviewed the accepted limits showed this on processes. It is open.

## How it shows

An account bonded its own node with the network key of another, and requested the exit at once. The other operator's `dervanta validator bond` then failed with `key_already_registered`, and paid its fee. Without the copied key it applied. The first account can withdraw its whole bond after the evidence period, so each blocked node costs it three fees and seven days of a locked bond.

The manual lets a node follow the chain before it bonds, and every validator that it dials learns its network key. New keys that bond before the node's first start are exposed only while the request is pending. Four copies that correct nodes got 1.5 s after the request all lost in block order. A faulty entry node or producer can put its copy first, which was not run.

## Cause

All four keys of a validator must be unique, and only the identity key signs the request. The network key and the encryption key have no proof of possession. That of the vote key covers only the key itself, so it can be copied too.

## Options

None was built.

| Option | Assessment |
| --- | --- |
| Bind the vote key's proof to the identity key | It fits the request, but the other two keys stay exposed. |
| Allow duplicate keys | A handshake proves only the network key, which must therefore name one validator. Preferring the first or the last registration lets the copy take the node's connections. An identity in the handshake changes the wire version. |
| Release the keys of a validator that exits before it joins | The copier then does not exit. |
| Derive the network key from the identity key | Every node's key and every published seed would change. |
| A request with three proofs of possession, each bound to the identity key | The fix. It is a new operation, and the present one must fail from then on. Released clients could then neither bond nor list a block that holds a bond, and a request that `dervanta init` writes offline would depend on the chain's version. |

## Test

`known_issue_copied_network_key_blocks_a_bond`.
