#!/usr/bin/env bash
# Functions that install a tool if it is missing and put it on PATH. Source this file from the
# repository's root, with `set -e`.

NODE_RELEASE_LINE=v22.x
NODE_DIRECTORY=$PWD/target/tools/node

exit_with_error() {
  echo "dev: $1" >&2
  exit 1
}

has_command() {
  command -v "$1" >/dev/null
}

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif has_command sudo; then
    sudo "$@"
  else
    exit_with_error "sudo is missing; run as root: $*"
  fi
}

# Installs the packages for apt ($1), dnf ($2), pacman ($3) or apk ($4). Each is a list of words.
install_packages() {
  local packages
  if has_command apt-get; then
    read -ra packages <<<"$1"
    run_as_root apt-get update
    run_as_root env DEBIAN_FRONTEND=noninteractive \
      apt-get install --yes --no-install-recommends "${packages[@]}"
  elif has_command dnf; then
    read -ra packages <<<"$2"
    run_as_root dnf install --assumeyes "${packages[@]}"
  elif has_command pacman; then
    read -ra packages <<<"$3"
    run_as_root pacman --sync --needed --noconfirm "${packages[@]}"
  elif has_command apk; then
    read -ra packages <<<"$4"
    run_as_root apk add "${packages[@]}"
  else
    exit_with_error "no supported package manager; install the equivalent of: $1"
  fi
}

install_system_tools() {
  echo "dev: installing a C compiler and curl" >&2
  install_packages 'build-essential ca-certificates curl' 'gcc make /usr/bin/curl' \
    'base-devel curl' 'build-base curl'
}

# Succeeds if version $1 is at least version $2.
is_version_at_least() {
  printf '%s\n' "$2" "$1" | sort --version-sort --check=quiet
}

# Succeeds if rustc is at least version $1, given as MAJOR.MINOR.
has_rust_version() {
  local version
  has_command cargo && version=$(rustc --version 2>/dev/null) || return 1
  version=${version#rustc }
  is_version_at_least "${version%% *}" "$1"
}

install_rust() {
  local rust_version cargo_bin_directory="${CARGO_HOME:-$HOME/.cargo}/bin"
  rust_version=$(sed -n 's/^rust-version = "\(.*\)"$/\1/p' Cargo.toml)
  has_command cc || install_system_tools
  has_rust_version "$rust_version" && return

  export PATH="$cargo_bin_directory:$PATH"
  has_rust_version "$rust_version" && return

  # The user's default toolchain and shell profile stay as they are.
  if ! has_command rustup; then
    has_command curl || install_system_tools
    echo "dev: installing rustup in $cargo_bin_directory" >&2
    curl --proto '=https' --tlsv1.2 --silent --show-error --fail https://sh.rustup.rs |
      sh -s -- -y --no-modify-path --default-toolchain none
  fi
  RUSTUP_TOOLCHAIN=$(sed -n 's/^channel = "\(.*\)"$/\1/p' rust-toolchain.toml)
  # The pinned release may already be installed as `stable`.
  if [[ $(rustc +stable --version 2>/dev/null) == "rustc $RUSTUP_TOOLCHAIN "* ]]; then
    RUSTUP_TOOLCHAIN=stable
  fi
  export RUSTUP_TOOLCHAIN
  has_rust_version "$rust_version" || rustup toolchain install --profile minimal "$RUSTUP_TOOLCHAIN"
}

# Succeeds if npm exists and Node.js is at least the version in web/package.json.
has_node_version() {
  local version
  has_command npm && version=$(node --version 2>/dev/null) || return 1
  is_version_at_least "${version#v}" "$(sed -n 's/^ *"node": ">=\(.*\)"$/\1/p' web/package.json)"
}

# Unpacks the newest official build of NODE_RELEASE_LINE into NODE_DIRECTORY.
download_node() {
  local architecture checksums checksum_line archive_name download_directory=$NODE_DIRECTORY.download
  local base_url=${NODEJS_ORG_MIRROR:-https://nodejs.org/dist}/latest-$NODE_RELEASE_LINE
  local platform_name
  platform_name=$(uname -s | tr '[:upper:]' '[:lower:]')
  architecture=$(uname -m | sed 's/x86_64/x64/; s/aarch64/arm64/')
  has_command curl || install_system_tools
  echo "dev: installing Node.js $NODE_RELEASE_LINE in $NODE_DIRECTORY" >&2
  checksums=$(curl --silent --show-error --fail --location "$base_url/SHASUMS256.txt") ||
    exit_with_error "cannot download $base_url; install Node.js, or set NODEJS_ORG_MIRROR"
  checksum_line=$(grep -- "-$platform_name-$architecture.tar.gz$" <<<"$checksums") ||
    exit_with_error "$base_url has no build for $platform_name-$architecture; install Node.js"
  archive_name=${checksum_line##* }
  rm -rf "$download_directory" "$NODE_DIRECTORY"
  mkdir -p "$download_directory"
  (
    cd "$download_directory" || exit
    curl --silent --show-error --fail --location --remote-name "$base_url/$archive_name"
    sha256sum -c <<<"$checksum_line" >&2
    tar --no-same-owner -xzf "$archive_name"
  )
  mv "$download_directory/${archive_name%.tar.gz}" "$NODE_DIRECTORY"
  rm -r "$download_directory"
}

install_node() {
  has_node_version && return
  export PATH="$NODE_DIRECTORY/bin:$PATH"
  has_node_version && return
  # The official builds need glibc, which Alpine lacks.
  if has_command apk; then
    run_as_root apk add nodejs npm
  else
    download_node
  fi
  hash -r
  has_node_version || exit_with_error "the installed Node.js does not run, or is too old"
}

# Runs `npm ci` unless it has succeeded for the current lock file.
install_web_packages() {
  local installed_lock_path=web/node_modules/.installed-package-lock.json
  install_node
  [[ -e $installed_lock_path && $(<web/package-lock.json) == "$(<"$installed_lock_path")" ]] && return
  npm --prefix web ci --no-audit --no-fund
  cp web/package-lock.json "$installed_lock_path"
}

install_chromium() {
  has_command chromium || has_command chromium-browser || has_command google-chrome ||
    [[ -n ${DERVANTA_CHROMIUM:-} ]] || {
    echo "dev: installing Chromium" >&2
    install_packages chromium chromium chromium chromium
  }
}

# Installs the package $2 unless the command $1 exists. Debian would start its service on all
# interfaces and enable it at boot, but the tests run their own instances.
install_server_package() (
  local policy_path=/usr/sbin/policy-rc.d
  PATH=$PATH:/usr/sbin
  has_command "$1" && return
  echo "dev: installing $2" >&2
  if has_command apt-get && [[ ! -e $policy_path ]]; then
    trap 'run_as_root rm -f "$policy_path"' EXIT
    printf '#!/bin/sh\nexit 101\n' | run_as_root tee "$policy_path" >/dev/null
    run_as_root chmod 755 "$policy_path"
  fi
  install_packages "$2" "$2" "$2" "$2"
  if has_command apt-get && [[ -e /etc/init.d/$2 ]]; then
    run_as_root update-rc.d "$2" disable
  elif [[ -d /run/systemd/system ]]; then
    run_as_root systemctl disable "$2"
  fi
)

# Installs the programs against which clock steps, the files in deploy/ and the metrics are tested.
install_deployment_tools() {
  has_command curl || install_system_tools
  has_command faketime || install_packages faketime libfaketime libfaketime libfaketime
  install_server_package nginx nginx
  install_server_package haproxy haproxy
  has_command promtool && return
  if has_command apt-cache && apt-cache show promtool 2>/dev/null | grep '^Package:' >/dev/null; then
    install_packages promtool promtool promtool promtool
  else
    install_server_package promtool prometheus
  fi
}
