# Unknown fields of a group were dropped

A model testing the clients wrote a group file with the TypeScript SDK's field names. A purchase with `"total": "10"` paid 2,000,000 coins,
and `recoveryKey` instead of `recovery_key` signed the removal of the recovery key. A step refused unknown fields, but its operation did not.

`deny_unknown_fields` on the protocol's types was the obvious fix, and was not used. Clients read the same types from nodes' answers, every nested
type would need it, and it leaves `{"set_recovery_key": {}}` a removal, since serde reads an omitted `Option` as `None`.

The command line instead encodes the parsed value again, and requires the same fields at every depth. That covers groups, bond requests and
evidence, and any later operation. A removal now needs an explicit `null`. A transaction file may still have further fields, because
only its bytes are signed and shown.

`signs_no_group_with_an_unknown_or_omitted_field` fails with the previous release. On real nodes, the model's cases no longer show.
