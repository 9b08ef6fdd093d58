#!/usr/bin/env bash
# Runs measure-clients.mjs for each interface in a loop, on an emulated network of 10 nodes with
# 500 ms rounds, and prints the percentiles of the time to the verified receipt.
# Usage: measure-purchases.sh EXECUTABLE_DIRECTORY NEW_DIRECTORY SECONDS [KILLED_FRACTION]
set -euo pipefail

# The kernel ends every process in the PID namespace with this one.
if [[ $$ != 1 ]]; then
  exec unshare --map-root-user --pid --mount-proc --kill-child "$0" "$@"
fi
# PID 1 ignores a signal that has no handler.
trap 'exit 1' INT TERM
repository=$(realpath "$(dirname "$0")/..")
executable_directory=$(realpath "$1")
duration_seconds=$3
PATH=$executable_directory:$PATH
mkdir "$2"
cd "$2"

cat >plan.toml <<PLAN
version = 1
rate = 50
phases = [
    { name = "warmup", duration = "2s" },
    { name = "purchases", duration = "1h"${4:+, action.kill.fraction = $4} },
]
PLAN
dervanta testnet emulate --plan plan.toml --output-directory run --nodes 10 --round-interval 500ms \
  --silent-crashes --load-count 1 --threads 2 >emulate.log 2>&1 &
emulator_pid=$!
# A progress line at +5s or later is in the second phase.
until grep -Eq '^ *\+([5-9]|[0-9]{2,})s ' emulate.log; do
  kill -0 "$emulator_pid" || { cat emulate.log >&2 && exit 1; }
  sleep 1
done

load_pid=$(pgrep --full 'dervanta testnet load')
run_as_player() { nsenter --net --target "$load_pid" "$@"; }
manifest=run/net/devnet.json
# The load generator uses only the accounts below 10000.
dervanta wallet new --devnet "$manifest" --devnet-account 10000 >/dev/null
draw=$(XDG_STATE_HOME=$PWD run_as_player dervanta draw create Benchmark --devnet "$manifest" --json \
  --ticket-price 1 --ticket-cap 100000 --duration 1h --prize coins:1 |
  grep -Po '"draw": *\K[0-9]+' | tail -1)

sample_interface() {
  while ((SECONDS < duration_seconds)); do
    # The random delay spreads the purchases over the round. No sample has a stored checkpoint.
    sleep "$(printf '0.%03d' $((RANDOM % 500)))"
    XDG_STATE_HOME=$(mktemp --directory --tmpdir="$PWD") run_as_player node \
      "$repository/scripts/measure-clients.mjs" "$1" "$manifest" wallet.json "$draw" \
      "$executable_directory" "$repository/web"
  done >"$1.jsonl"
}

print_percentiles() {
  local totals
  mapfile -t totals < <(grep -Po '"total":\K[0-9]+' "$1.jsonl" | sort --numeric-sort)
  local count=${#totals[@]}
  echo "$1: median ${totals[count / 2]} ms, p90 ${totals[count * 9 / 10]} ms," \
    "maximum ${totals[-1]} ms, $count samples"
}

SECONDS=0
sampler_pids=()
for interface in cli rust node explorer; do
  {
    sample_interface "$interface"
    print_percentiles "$interface"
  } &
  sampler_pids+=($!)
done
exit_code=0
for pid in "${sampler_pids[@]}"; do wait "$pid" || exit_code=1; done
exit "$exit_code"
