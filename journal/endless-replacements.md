# The released `payOnce` never returned

A model testing compatibility ran the previous manual's `payOnce` for a payer without coins. A refusal no longer ends a send, so it got `expired`, and signed again for ever.

The first idea was a check in every `signOperation`. That adds a read to each signature, and refuses programs that sign before the account is funded. Instead the client remembers each sender whose transaction
expired after a refusal. Its next `signOperation` checks verified records for what nodes would refuse, and throws a `RefusalError`. That is sound, since nothing has been signed, and the node's refusal only triggers the check.

The old loop therefore ends with an exception after one validity, where it returned `refused` at once. It still continues for a refusal that no precheck predicts, such as invalid evidence, and with an explicit `salt`.

The first version broke the example backend, which expected `predictFailure` to report a closed draw after the signature. Its test failed, so the error now has the refusal's code, and the example handles it.

`no replacement is signed while nodes would refuse it too` shows it. The reproduction ends with that exception.
