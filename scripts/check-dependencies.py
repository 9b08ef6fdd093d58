#!/usr/bin/env python3
"""Fails if a dependency is unused, a protocol crate can do I/O, or test code would be shipped."""

import re
import subprocess
import sys
import tomllib
from collections.abc import Iterator
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
SHIPPED_PACKAGE = "dervanta"
# Tokio does I/O through mio. The Ed25519 batch library links it without that, for its macros.
IO_PACKAGES = {"axum", "hyper", "mio", "nix", "reqwest", "rustix", "socket2"}
IO_MODULE = re.compile(
    r"\bstd::(?:\{[^}]*\b)?(?:fs|process)\b|Tcp(?:Listener|Stream)|UdpSocket|tokio::"
)


def list_linked_packages(package: str) -> set[str]:
    """Returns the transitive dependencies of `package`, without those of tests and macros."""
    command = ["cargo", "tree", "--locked", "--edges=normal,no-proc-macro", "--prefix=none"]
    output = subprocess.check_output([*command, "-p", package], cwd=ROOT_DIRECTORY, text=True)
    return {line.split()[0] for line in output.splitlines()}


def read_code(directory: Path) -> str:
    """Returns all Rust code under `directory`, without comments."""
    return re.sub(r"(?m)^\s*//.*", "", "".join(map(Path.read_text, directory.rglob("*.rs"))))


def iter_unused_dependencies(directory: Path) -> Iterator[str]:
    """Yields each dependency of the crate in `directory` that its code does not name."""
    manifest = tomllib.loads((directory / "Cargo.toml").read_text())
    for section, code_directory in [("dependencies", "src"), ("dev-dependencies", ".")]:
        code = read_code(directory / code_directory)
        for table in [manifest, *manifest.get("target", {}).values()]:
            for name in table.get(section, {}):
                crate = name.replace("-", "_")
                if not re.search(
                    rf'\b{crate}::|(use|extern crate) {crate}\b|with = "{crate}"', code
                ):
                    yield f"{name} in [{section}]"


def iter_violations() -> Iterator[str]:
    """Checks every crate of the workspace."""
    paths = sorted(ROOT_DIRECTORY.glob("crates/*/*/Cargo.toml"))
    crates = {tomllib.loads(path.read_text())["package"]["name"]: path.parent for path in paths}
    layers = {name: directory.parent.name for name, directory in crates.items()}
    for name, directory in crates.items():
        yield from (f"{name} does not use {text}" for text in iter_unused_dependencies(directory))
        if layers[name] != "protocol":
            continue
        for package in sorted(list_linked_packages(name)):
            if package in IO_PACKAGES or layers.get(package, "protocol") != "protocol":
                yield f"the protocol crate {name} depends on {package}"
        if match := IO_MODULE.search(read_code(directory / "src")):
            yield f"the protocol crate {name} uses {match[0]}"
    for package in sorted(list_linked_packages(SHIPPED_PACKAGE)):
        if layers.get(package) == "testing":
            yield f"{SHIPPED_PACKAGE} depends on the testing crate {package}"


if __name__ == "__main__":
    sys.exit("\n".join(iter_violations()) or None)
