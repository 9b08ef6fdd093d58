#!/usr/bin/env python3
"""Fails if a crate depends on a higher layer, or if sibling modules import each other in a cycle.

A module's imports include those of its submodules. A parent and its children may import each other.
In the TypeScript SDK, each file and each directory is a module, and an import of types counts too.
"""

import re
import sys
import tomllib
from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
CRATES_DIRECTORY = ROOT_DIRECTORY / "crates"
SDK_DIRECTORY = ROOT_DIRECTORY / "web/sdk/src"
LAYERS = ["protocol", "runtime", "tools", "testing"]
IGNORED_TEXT = re.compile(
    r"//[^\n]*|^#\[cfg\((?:all\()?test[^\n]*\nmod \w+ \{.*?^\}", re.MULTILINE | re.DOTALL
)
DEFINITION = re.compile(
    r"^(?:pub\S* )?(?:const |async )?(?:struct|enum|trait|type|fn|const|static) (\w+)", re.MULTILINE
)
UNQUALIFIED_NAME = re.compile(r"(?<!::)\b\w+")
TYPESCRIPT_IMPORT = re.compile(r"\b(?:from |import[ (])'(\.[^']*)\.js'")

ModulePath = tuple[str, ...]
# The importing module, the imported module, and the name of what is imported.
Import = tuple[ModulePath, ModulePath, str]


def read_modules(source_directory: Path) -> dict[ModulePath, str]:
    """Returns the code of each module, without comments and tests."""
    modules: dict[ModulePath, str] = {}
    for path in source_directory.rglob("*.rs"):
        parts = path.relative_to(source_directory).with_suffix("").parts
        if "tests" not in parts and "bin" not in parts:
            module = parts[:-1] if parts[-1] in ("lib", "main", "mod") else parts
            modules[module] = modules.get(module, "") + IGNORED_TEXT.sub("", path.read_text())
    return modules


def iter_paths(code: str) -> Iterator[list[str]]:
    """Yields the segments of each path in `code`, with the braces of `use` expanded."""
    for tree in re.findall(r"\buse ([\w:]*\{[\w:{},*\s]*);", code):
        prefixes = [""]
        for token in re.findall(r"[\w:*]+\{?|\}", tree):
            if token == "}":
                prefixes.pop()
            elif token.endswith("{"):
                prefixes.append(prefixes[-1] + token[:-1])
            else:
                yield (prefixes[-1] + token).split("::")
    for path in re.findall(r"\w+(?:::[\w*]++)++(?!::\{)", code):
        yield path.split("::")


@cache
def list_definitions(code: str) -> frozenset[str]:
    """Returns the names of the top-level items in `code`."""
    return frozenset(DEFINITION.findall(code))


def iter_definitions(
    module: ModulePath, names: set[str], modules: dict[ModulePath, str]
) -> Iterator[tuple[ModulePath, str]]:
    """Yields each of `names` that `module` defines or re-exports, with its defining module."""
    code = modules[module]
    yield from ((module, name) for name in names & list_definitions(code))
    for child, items in re.findall(r"\buse (?:self::)?(\w+)::([^;]*);", code):
        if (*module, child) in modules:
            exported_names = names if "*" in items else names & set(re.findall(r"\w+", items))
            yield from iter_definitions((*module, child), exported_names, modules)


def iter_imports(
    module: ModulePath, modules: dict[ModulePath, str]
) -> Iterator[tuple[ModulePath, str]]:
    """Yields each item of the crate that `module` names, with the module that defines it."""
    code = modules[module]
    for segments in iter_paths(code):
        target = module
        for index, segment in enumerate(segments):
            if segment in ("crate", "self", "super"):
                target = {"crate": (), "self": target, "super": target[:-1]}[segment]
            elif (*target, segment) in modules:
                target = (*target, segment)
                if index == len(segments) - 1:
                    yield target, segment
            elif segment in list_definitions(modules[target]):
                yield target, segment
                break
            else:
                names = set(UNQUALIFIED_NAME.findall(code)) if segment == "*" else {segment}
                names -= list_definitions(code)
                # A glob, or a re-export of a submodule's item.
                if index > 0:
                    yield from iter_definitions(target, names, modules)
                break


def iter_crate_imports(source_directory: Path) -> Iterator[Import]:
    """Yields the imports between the modules of a crate."""
    modules = read_modules(source_directory)
    for module in modules:
        yield from ((module, target, name) for target, name in iter_imports(module, modules))


def iter_typescript_imports(source_directory: Path) -> Iterator[Import]:
    """Yields the relative imports of each file in `source_directory`."""
    for path in source_directory.rglob("*.ts"):
        for specifier in TYPESCRIPT_IMPORT.findall(path.read_text()):
            target = (path.parent / f"{specifier}.ts").resolve().relative_to(source_directory)
            yield path.relative_to(source_directory).parts, target.parts, f"{target} in {path.name}"


def iter_cyclic_imports(all_imports: Iterable[Import]) -> Iterator[str]:
    """Describes each import that is part of a cycle."""
    graph: dict[ModulePath, dict[ModulePath, set[str]]] = {}
    for module, target, name in all_imports:
        pairs = enumerate(zip(module, target, strict=False), 1)
        if depth := next((depth for depth, (left, right) in pairs if left != right), 0):
            graph.setdefault(module[:depth], {}).setdefault(target[:depth], set()).add(name)
    for source, imports in sorted(graph.items()):
        for target, names in sorted(imports.items()):
            reached, frontier = set[ModulePath](), {target}
            while frontier:
                reached |= frontier
                frontier = {other for path in frontier for other in graph.get(path, {})} - reached
            if source in reached:
                yield f"{'::'.join(source)} uses {target[-1]}: {', '.join(sorted(names))}"


def iter_violations() -> Iterator[str]:
    """Checks every crate outside the testing layer, and the TypeScript SDK."""
    paths = sorted(CRATES_DIRECTORY.glob("*/*/Cargo.toml"))
    manifests = {path.parent: tomllib.loads(path.read_text()) for path in paths}
    layers = {value["package"]["name"]: path.parent.name for path, value in manifests.items()}
    for directory, manifest in manifests.items():
        layer = directory.parent.name
        if layer == "testing":
            continue
        for name in manifest.get("dependencies", {}):
            if LAYERS.index(layers.get(name, layer)) > LAYERS.index(layer):
                yield f"{layer}/{directory.name} depends on {name} of the layer {layers[name]}"
        for description in iter_cyclic_imports(iter_crate_imports(directory / "src")):
            yield f"{layer}/{directory.name} has a cycle in which {description}"
    for description in iter_cyclic_imports(iter_typescript_imports(SDK_DIRECTORY)):
        yield f"the TypeScript SDK has a cycle in which {description}"


if __name__ == "__main__":
    sys.exit("\n".join(iter_violations()) or None)
