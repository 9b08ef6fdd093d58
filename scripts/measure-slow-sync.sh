#!/usr/bin/env bash
# Syncs an observer over 8 Mbit/s, under load, while 3 of 10 validators flood, stall and lie.
# Usage: measure-slow-sync.sh EXECUTABLE_DIRECTORY NEW_DIRECTORY [TRANSACTIONS_PER_SECOND]
set -euo pipefail

# The namespaces isolate the addresses, and the kernel ends every process with this one.
if [[ $$ != 1 ]]; then
  exec unshare --map-root-user --net --pid --mount-proc --kill-child "$0" "$@"
fi
PATH=$(realpath "$1"):$PATH
mkdir "$2"
cd "$2"

unshare --net sleep infinity &
observer_namespace=$!
run_as_observer() { nsenter --net --target "$observer_namespace" "$@"; }
while [[ /proc/1/ns/net -ef /proc/$observer_namespace/ns/net ]]; do sleep 0.1; done
ip link add validators type veth peer name observer netns "$observer_namespace"
ip address add 10.9.0.1/24 dev validators
run_as_observer ip address add 10.9.0.2/24 dev observer
for device in lo validators; do ip link set "$device" up; done
for device in lo observer; do run_as_observer ip link set "$device" up; done
tc qdisc add dev validators root tbf rate 8mbit burst 16kb latency 100ms

dervanta testnet prepare --hosts 10.9.0.1 --nodes-per-host 10 --seed slow-sync --directory net \
  --accounts 2000000 --items 5000000 --round-interval 2s --network-delay 500ms --include-ledger
start_nodes() {
  dervanta testnet start --directory net --host-index 0 --state-directory state --threads 2 "$@" &
}
start_nodes --nodes 3-9 -- --snapshot-interval 36 --retained-blocks 36

wait_for_status() {
  until dervanta status --json --endpoint "$1" 2>/dev/null | grep -E "$2" >/dev/null; do sleep 1; done
}
pruning_node=http://10.9.0.1:7019
wait_for_status "$pruning_node" '"voting": *true'
dervanta bench --devnet net/devnet.json --rate "${3:-3000}" --duration 1h \
  --untrusted-nodes 0,1,2 >bench.log 2>&1 &
wait_for_status "$pruning_node" '"oldest_height": *[0-9]{2}'

# The faulty nodes replace the archives and start after the pruning, so a snapshot is required.
node_index=0
for fault in stall false-chunks false-snapshot; do
  start_nodes --nodes "$node_index-$node_index" \
    --node-executable "$(command -v dervanta-byzantine)" -- --sync-fault "$fault"
  node_index=$((node_index + 1))
done
sleep 5

dervanta init --key-directory keys >/dev/null
SECONDS=0
run_as_observer dervanta node --genesis net/genesis --key-directory keys --data-directory data \
  --api-listen 10.9.0.2:7001 --checkpoint-url "$pruning_node/v1/checkpoint" --threads 2 \
  2>observer.log &
wait_for_status http://10.9.0.2:7001 '"synced": *true'
grep -E 'snapshot (height|peer|error)|discarding|banning' observer.log
echo "The observer synced in $SECONDS s"
