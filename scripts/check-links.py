#!/usr/bin/env python3
"""Fails if a Markdown link or a comment names a missing page or heading, or an index omits a page.

Links with a URL scheme are not checked, so the script makes no network request.
"""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT_DIRECTORY = Path(__file__).resolve().parent.parent
INDEXED_DIRECTORIES = ["docs", "journal"]
PAGE_REFERENCE = re.compile(rb"\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?")

Link = tuple[Path, str]


def list_files() -> list[Path]:
    """Returns the files of the working tree that Git does not ignore."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True).split("\0")
    return [path for name in names if (path := ROOT_DIRECTORY / name).is_file()]


@cache
def parse_page(page: Path) -> list[Token]:
    """Returns the block tokens of `page`."""
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


@cache
def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    counts: Counter[str] = Counter()
    for opening, content in pairwise(parse_page(page)):
        if opening.type == "heading_open":
            title = "".join(child.content for child in content.children or [])
            counts[re.sub(r"[^\w -]", "", title.lower()).replace(" ", "-")] += 1
    return {
        f"{anchor}-{index}" if index else anchor
        for anchor, count in counts.items()
        for index in range(count)
    }


def iter_links(path: Path) -> Iterator[Link]:
    """Yields the target and the anchor of each local reference in the file at `path`."""
    for target, anchor in PAGE_REFERENCE.findall(path.read_bytes()):
        yield ROOT_DIRECTORY / target.decode(), anchor.decode()
    if path.suffix != ".md":
        return
    for block in parse_page(path):
        for token in block.children or []:
            destination = token.attrGet("href") or token.attrGet("src")
            if destination and not (url := urlsplit(str(destination))).scheme:
                target = path.parent / unquote(url.path) if url.path else path
                yield target.resolve(), unquote(url.fragment)


def check_links(path: Path) -> Iterator[str]:
    """Yields an error for each reference in `path` whose target or anchor does not exist."""
    for target, anchor in iter_links(path):
        if not target.exists():
            yield f"{path}: link target {target} does not exist"
        elif anchor and target.suffix == ".md" and anchor not in list_anchors(target):
            yield f"{path}: link target {target} has no heading #{anchor}"


def check_index(directory: Path) -> Iterator[str]:
    """Yields an error for each page under `directory` to which its README.md has no link."""
    index = directory / "README.md"
    listed_pages = {index, *(target for target, _ in iter_links(index))}
    for page in sorted(set(directory.rglob("*.md")) - listed_pages):
        yield f"{index}: no link to {page}"


def main() -> int:
    """Prints every error, and returns the exit code."""
    errors = [error for path in list_files() for error in check_links(path)]
    for name in INDEXED_DIRECTORIES:
        errors.extend(check_index(ROOT_DIRECTORY / name))
    for error in errors:
        print(error.replace(f"{ROOT_DIRECTORY}/", ""), file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
