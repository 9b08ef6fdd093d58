#!/usr/bin/env bash
# Source this file, with `set -eo pipefail`.

MIN_CONCURRENT_CORE_COUNT=16
# The lines with which nextest, Cargo, Vitest, unittest, the linters and the audit name a failure.
FAILURE_PATTERN='^ *(FAIL|TIMEOUT|SIG[A-Z]+|ABORT)[ :]|^test .* FAILED$|Unhandled|^error[:[]|^Diff in '
FAILURE_PATTERN+='|: error[: ]|^check-installation:|SAFETY_VIOLATION|LIVENESS_TIMEOUT|INCOMPLETE'

can_run_concurrently() {
  [[ ${is_sequential:-false} == false ]] &&
    (($(nproc 2>/dev/null || echo 1) >= MIN_CONCURRENT_CORE_COUNT))
}

# Runs the function $1 in a subshell, which names the command that fails.
run_job() (
  # Bash starts a background job with SIGINT ignored, which would leave it running after Ctrl-C.
  trap - INT
  set -eE
  trap 'echo "failed command: $BASH_COMMAND" >&2' ERR
  "$1"
)

# Prints at most 5 lines of the log $1 that name what failed.
summarize_failures() {
  local text
  text=$(sed $'s/\x1b\\[[0-9;]*m//g' "$1")
  {
    grep -aE "$FAILURE_PATTERN" <<<"$text" | awk '!seen[$0]++' | tail -n 4
    grep -a -m 1 '^failed command: ' <<<"$text"
  } | cut -c 1-240 || true
}

# Runs each of the named functions, and fails if one does. With enough cores they run concurrently,
# unless is_sequential is true, and the output of each follows that of the previous one. The last
# lines name the failed tests.
run_jobs() {
  local job index log_directory pids=() failed_jobs=()
  log_directory=$(mktemp -d)
  if can_run_concurrently; then
    (run_job "$1" 2>&1 | tee "$log_directory/$1") &
    pids+=($!)
    for job in "${@:2}"; do
      run_job "$job" >"$log_directory/$job" 2>&1 &
      pids+=($!)
    done
    for index in "${!pids[@]}"; do
      job=${*:index+1:1}
      wait "${pids[index]}" || failed_jobs+=("$job")
      ((index == 0)) || cat "$log_directory/$job"
    done
  else
    for job; do
      # A job in the condition of `||` would ignore `set -e`.
      (run_job "$job" 2>&1 | tee "$log_directory/$job") &
      wait $! || failed_jobs+=("$job")
    done
  fi
  for job in ${failed_jobs[@]+"${failed_jobs[@]}"}; do
    summarize_failures "$log_directory/$job" >&2
  done
  rm -r "$log_directory"
  ((${#failed_jobs[@]} == 0)) && return
  echo "failed: ${failed_jobs[*]}" >&2
  return 1
}
