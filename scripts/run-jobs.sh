#!/usr/bin/env bash
# Source this file, with `set -e`.

MIN_CONCURRENT_CORE_COUNT=16

can_run_concurrently() {
  (($(nproc 2>/dev/null || echo 1) >= MIN_CONCURRENT_CORE_COUNT))
}

# Runs each of the named functions, and fails if one does. With enough cores they run concurrently,
# and the output of each follows that of the previous one.
run_jobs() {
  local job index log_directory pids=() failed_jobs=()
  if ! can_run_concurrently; then
    for job; do "$job"; done
    return
  fi
  log_directory=$(mktemp -d)
  # Bash starts a background job with SIGINT ignored, which would leave it running after Ctrl-C.
  (trap - INT && "$1") &
  pids+=($!)
  for job in "${@:2}"; do
    (trap - INT && "$job") >"$log_directory/$job" 2>&1 &
    pids+=($!)
  done
  for index in "${!pids[@]}"; do
    job=${*:index+1:1}
    wait "${pids[index]}" || failed_jobs+=("$job")
    ((index == 0)) || cat "$log_directory/$job"
  done
  rm -r "$log_directory"
  ((${#failed_jobs[@]} == 0)) && return
  echo "failed: ${failed_jobs[*]}" >&2
  return 1
}
