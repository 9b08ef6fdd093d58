# Outcomes and output of the command line

The comparisons are reasoning, written after the commands were built. Nothing was measured.

## A send whose outcome is unknown

After a timeout or Ctrl-C the transaction may still execute. A repeated command signs a second transaction, and both can execute.

| Option | Result |
| --- | --- |
| Report an error | A script retries, and pays twice. |
| Wait for the receipt or the expiry without a timeout | Expiry is measured in heights, so the command never ends during a pause. |
| Record open transactions beside the wallet | The record needs locking, and does not follow a copied wallet. |
| Print the signed bytes, exit with a code of its own, and offer `resend` | Chosen |

## Text from other people

Item names, draw names and a node's error messages can hold terminal commands. Refusing such names in the ledger would not cover the messages, and would make the Unicode tables part of consensus. The output module instead escapes unprintable characters, in JSON too: its serializer escapes only C0 controls, and passes C1 controls and bidirectional overrides.
