#!/usr/bin/env bash
# Tries a release archive or an installed executable as a new user would. In an empty directory and
# with no other program on its PATH, it runs a devnet, a whole draw and the draw's offline proof.
# An archive must also match its checksum and serve the explorer.
set -euo pipefail

WAIT_TIMEOUT_SECONDS=120

if (($# < 1 || $# > 2)); then
  echo "Usage: $0 ARCHIVE.tar.gz|EXECUTABLE [BASE_PORT]" >&2
  exit 2
fi
input_path=$(realpath "$1") base_ports=("${@:2}")
((${#base_ports[@]} > 0)) || base_ports=({7690..7990..20})
work_directory=$(mktemp -d) devnet_pid=''
cd "$work_directory"

exit_with_error() {
  echo "check-installation: $1" >&2
  exit 1
}

stop_devnet() {
  if [[ -n $devnet_pid ]] && kill "$devnet_pid" 2>/dev/null; then
    wait "$devnet_pid"
  fi
  devnet_pid=''
}
trap 'stop_devnet; rm -rf "$work_directory"' EXIT

# Prints the value of the field $1 in the text result on stdin, and fails if there is none.
extract_field() {
  awk -v name="$1" '$1 == name { print $2; is_found = 1 } END { exit !is_found }'
}

fetch_url() {
  curl --silent --show-error --fail --noproxy '*' "$@"
}

# Links bin/dervanta to the executable, as a user would put it on the PATH.
install_executable() {
  mkdir bin
  if [[ $input_path == *.tar.gz ]]; then
    (cd "${input_path%/*}" && sha256sum -c "$input_path.sha256")
    tar -xzf "$input_path"
    ln -s "$PWD"/dervanta-*/dervanta bin/dervanta
  else
    ln -s "$input_path" bin/dervanta
  fi
}

# Repeats the command in the arguments until it succeeds, while the devnet runs.
wait_until() {
  local deadline=$((SECONDS + WAIT_TIMEOUT_SECONDS))
  until "$@"; do
    if ((SECONDS > deadline)) || ! kill -0 "$devnet_pid" 2>/dev/null; then
      "$@" && return
      exit_with_error "the wait for \`$*\` failed; the devnet printed: $(<devnet.log)"
    fi
    sleep 0.2
  done
}

# Starts a devnet on the first of base_ports whose ports are free.
start_devnet() {
  local base_port
  for base_port in "${base_ports[@]}"; do
    rm -rf devnet devnet.log
    "${dervanta[@]}" devnet --base-port "$base_port" --round-interval 500ms >devnet.log 2>&1 &
    devnet_pid=$!
    wait_until grep -Eqs '^  Explorer|cannot listen on' devnet.log
    grep -q 'cannot listen on' devnet.log || return 0
    wait "$devnet_pid" || devnet_pid=''
  done
  exit_with_error "no base port is free; the devnet printed: $(<devnet.log)"
}

is_draw_settled() {
  [[ $("${client[@]}" draw show "$1") == *status.settled* ]]
}

# Fetches a page of the explorer, and the script that it loads.
check_explorer() {
  local site_url script_path
  site_url=$(extract_field Explorer <devnet.log)
  [[ $site_url == http://* ]] || exit_with_error "the devnet found no explorer in the archive"
  script_path=$(fetch_url "$site_url/draw/0" | sed -n 's/.*<script[^>]* src="\([^"]*\)".*/\1/p')
  [[ $script_path == /*.js ]] || exit_with_error "the explorer's page loads no script"
  fetch_url --output /dev/null "$site_url$script_path"
  [[ $(fetch_url "$site_url/config.json") == *"$chain_id"* ]] ||
    exit_with_error "/config.json does not name chain $chain_id"
}

# Gets an account from the faucet, sells a draw out, and writes proof.json.
play_draw() {
  local public_key draw
  public_key=$("${client[@]}" wallet new --no-password | extract_field public_key)
  fetch_url --output /dev/null --data "{\"public_key\": \"$public_key\"}" \
    "$(extract_field Faucet <devnet.log)"
  draw=$("${client[@]}" draw create Raffle --ticket-price 2 --ticket-cap 3 --duration 10m \
    --prize coins:50 | extract_field draw)
  "${client[@]}" draw buy "$draw" --tickets 3
  wait_until is_draw_settled "$draw"
  "${client[@]}" draw export "$draw" --output proof.json
}

dervanta=(env -i "PATH=$work_directory/bin" dervanta)
client=("${dervanta[@]}" --devnet devnet/devnet.json)
install_executable
start_devnet
chain_id=$("${client[@]}" status | extract_field chain_id)
if [[ $input_path == *.tar.gz ]]; then
  check_explorer
fi
play_draw
stop_devnet
"${dervanta[@]}" draw verify --file proof.json --chain-id "$chain_id"
echo "check-installation: $input_path works"
