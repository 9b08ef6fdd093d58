#!/usr/bin/env bash
# Source this file, with `set -eo pipefail`.

# The lines with which nextest, Cargo, Vitest, unittest, the linters and the audit name a failure.
FAILURE_PATTERN='^ *(FAIL|TIMEOUT|SIG[A-Z]+|ABORT)[ :]|^test .* FAILED$|Unhandled|^error[:[]|^Diff in '
FAILURE_PATTERN+='|: error[: ]|^check-installation:|SAFETY_VIOLATION|LIVENESS_TIMEOUT|INCOMPLETE'

has_core_count() {
  (($(nproc 2>/dev/null || echo 1) >= $1))
}

# Runs the function $1 in a subshell, which names the command that fails. If DERVANTA_STAGE_LOG is
# set, it appends the function's name, start time, exit status and end time to that file.
run_job() (
  job_name=$1 job_start_time=$(date +%s)
  # Bash starts a background job with SIGINT ignored, which would leave it running after Ctrl-C.
  trap - INT
  set -eE
  trap 'echo "failed command: $BASH_COMMAND" >&2' ERR
  trap 'echo "$job_name $job_start_time $? $(date +%s)" >>"${DERVANTA_STAGE_LOG:-/dev/null}"' EXIT
  "$1"
)

# Prints the jobs of DERVANTA_STAGE_LOG as a table, with times relative to the Unix time $1.
print_stage_durations() {
  sort -k 2,2n -k 4,4nr "$DERVANTA_STAGE_LOG" | awk -v origin="$1" -v now="$(date +%s)" '
    function format_time(seconds) { return sprintf("%d:%02d", seconds / 60, seconds % 60) }
    function print_row(name, start, duration, note) {
      printf "%-24s %6s %9s%s\n", name, start, duration, note
    }
    BEGIN { print_row("Stage", "Start", "Duration") }
    { print_row($1, format_time($2 - origin), format_time($4 - $2), $3 ? "  failed" : "") }
    END { print_row("Total", "", format_time(now - origin)) }'
}

# Prints at most 5 lines of the log $1 that name what failed.
summarize_failures() {
  local text
  text=$(sed $'s/\x1b\\[[0-9;]*m//g' "$1")
  {
    grep -aE "$FAILURE_PATTERN" <<<"$text" | awk '!seen[$0]++' | tail -n 4
    grep -a -m 1 '^failed command: ' <<<"$text"
  } | cut -c 1-240 || true
}

# Usage: run_jobs [--concurrent-from CORE_COUNT] FUNCTION...
# Runs each function, and fails if one does. They run in turn, or concurrently with at least
# CORE_COUNT cores. The output of each follows that of the previous one, and the last lines, on
# stderr, name the failed tests.
run_jobs() {
  local job index log_directory is_concurrent=false pids=() failed_jobs=()
  if [[ $1 == --concurrent-from ]]; then
    has_core_count "$2" && is_concurrent=true
    shift 2
  fi
  log_directory=$(mktemp -d)
  if [[ $is_concurrent == true ]]; then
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
