# HTTPS in the Rust SDK

Public nodes stand behind TLS proxies, and the SDK must still build with only a C compiler.

One release build of an empty program with reqwest 0.13, with no CMake and with `CXX=/bin/false`, on a shared
32-core guest with a load average of about 50:

| TLS | Crates | CPU time | Wall time with 4 jobs |
|---|---|---|---|
| None | 67 | 69 s | 22 s |
| rustls with ring | 85 | 123 s | 35 s |
| **rustls with aws-lc-rs** | 88 | 200 s | 66 s |

The ring version was built first, and passed the test. It was replaced for two reasons. rustls has deprecated that
provider. It also needs reqwest's feature `rustls-no-provider`, which Cargo would enable for an application's own
reqwest too, where a client without an installed provider then cannot be built.

reqwest loads the system's certificates whenever it builds a client, and fails if there are none. The SDK loads
them at the first handshake, so plain HTTP works without them. Bundled roots were not tried: they age with the
binary, and exclude an operator's private authority.
