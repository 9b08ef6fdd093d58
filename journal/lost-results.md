# An applied payment exited 1

A model testing the clients ran `transfer` with stdout on a full disk. The payment was applied, and the command exited 1 without an ID, exactly like one that had reached no node.

The write error replaced the outcome. An applied transaction whose result cannot be printed now exits 12, and every outcome then has its result in the error on stderr.
Exit code 0 was considered, but a script would go on to parse a truncated result.

The first fix still failed for `> log 2>&1`, as reading the code showed: the macro that reports the error ignores only a closed pipe, and panics on a full disk. That write now ignores every error.

`reports_an_applied_payment_on_stderr_if_stdout_is_full` covers both, and fails with the previous release. The model's case no longer shows on real nodes.
