# Sign-up refused some working passkeys

A model reading browser bug reports emulated a provider that returns neither `enabled` nor a result at creation. `createPasskeyWallet` requested an assertion only after `enabled: true`. It also reported every `DOMException` as `passkey_unsupported`, after which the explorer hid its passkey buttons.

It now requests an assertion unless `enabled` is false, and a transient error is `passkey_failed`. A browser without the extension costs one more prompt before the refusal. `a sign-up survives a transient error` shows both with a virtual authenticator. No physical one was tried.
