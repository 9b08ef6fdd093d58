# The proxies failed in a pause if their first node was down

A model testing the operator's tools put two nodes behind each proxy, and paused the chain with the first one down. HAProxy answered everything with its own 503. nginx replaced half of the second node's 503s with its own 502.

HAProxy had one unchecked backup server, the first node. It now has a second backend, with every node and a check of `/health`, for when none is ready. nginx passed a 503 on to the next node, and reported the last failure, which was the dead node's. It now repeats such a `GET` once more, and accepts a 503 then.

A read that ends at a dead node costs nginx one more request. Each node is listed twice in HAProxy's file.

`check_stopped_first_node` runs both proxies on the shipped files. The original case with HAProxy no longer shows.

A model testing this fix found an older bug beside it. With one lagging node of two behind nginx, 14 of 14 sends timed out. A client alternates between a submission and a poll, so round robin sent every poll to the lagging node, which answers it with 200. nginx now chooses at random, so about half of the polls are still wasted: with a timeout of 15 s, 1 of 5 sends still ended as `unknown`. nginx has no active health check, and HAProxy's avoids this. `check_failover` sends a transfer in that state.
