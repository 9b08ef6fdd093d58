# `node --check` passed a malformed history URL

A model testing the operator's tools passed `--history-url history.example/`. `--check` exited with 0, and the start then exited with 1.

Only the thread that reads the stores parsed their URLs. `--check` and the start now call one function, which uses the reader's parser, and the start does so before it opens any file. The test of the supplied service covers three malformed URLs and two valid ones.
