# The TypeScript SDK accepted true proofs for other questions

Models testing the clients and the known limits showed the first three. The last came from then reading every verified call for its chain, height, record, kind and stage.

| Fault | Fix | Test |
| --- | --- | --- |
| After a corrected clock step, a replayed state passed as current for up to an hour, since a future timestamp had the age 0. | The confirmed time replaces an unconfirmed timestamp that is over 10 s ahead. | `chain-view` |
| After a relaunch, `waitForPlay` returned a stranger's play of the same height, and `waitForSampler` another beacon. Old plays had no proof. | Results carry `chainId`, and older ones are bound by their ID and body. `PreviousChain.getPlay` links a settled play to the final history root. | `relaunches`, `market` |
| After two relaunches, the wrong old chain proved the absence of an applied payment. | An absence then needs the body, which binds the ID to its chain. | `relaunches` |
| `verifyExpiry` proved on the new chain that an applied payment of the old one had expired. | It needs `signedChainId` after a relaunch. | `relaunches` |

A pending proof already could not answer a request for a settled play, which `market` now tests.

## Cost and limits

A client whose clock is over 10 s behind cannot read while the chain holds the jump of a pause, for up to an hour, unless it sets `allowStale`. A new client still accepts a replayed state of a clock step during the 35 s around that state's timestamp, when it looks exactly like one after a pause. `minHeight` and the explorer's stored height exclude it. A play that the old chain's last block settled has only its certificate as proof, which expires.
