#!/usr/bin/env bash
# Packs an executable and a built explorer with deploy/ and the manual, writes the archive and its
# checksum to OUTPUT_DIRECTORY, and prints the archive's path.
set -euo pipefail

if (($# != 3)); then
  echo "Usage: $0 EXECUTABLE EXPLORER_DIRECTORY OUTPUT_DIRECTORY" >&2
  exit 2
fi
executable=$(realpath "$1") explorer_directory=$(realpath "$2") output_directory=$(realpath "$3")
cd "$(dirname "${BASH_SOURCE[0]}")/.."

version=$("$executable" --version)
name=dervanta-${version##* }-$(rustc --print host-tuple)
staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT

mkdir "$staging_directory/$name"
cp -R README.md CHANGELOG.md CONTRIBUTING.md deploy docs journal "$staging_directory/$name"
cp "$executable" "$staging_directory/$name/dervanta"
# The devnet looks for this name beside its executable.
cp -R "$explorer_directory" "$staging_directory/$name/explorer"

# The builder's user name and umask must not reach the machines that unpack the archive.
tar --directory "$staging_directory" --sort name --owner 0 --group 0 --numeric-owner \
  --mode u=rwX,go=rX --create --gzip --file "$output_directory/$name.tar.gz" "$name"
cd "$output_directory"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$output_directory/$name.tar.gz"
