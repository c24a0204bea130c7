"""Checks that relative Markdown links, their anchors and the pages named in source files exist."""

import re
from collections import Counter
from functools import cache
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt
from markdown_it.token import Token

ROOT_DIRECTORY = Path(__file__).parent.parent
MARKDOWN_PATTERNS = ["*.md", "docs/**/*.md", "journal/*.md"]
SOURCE_PATTERNS = [
    "benchmarks/*.py",
    "crates/**/*.rs",
    "packaging/**/*",
    "scenarios/**/*.toml",
    "scripts/*",
    "tests/**/*.py",
]
PAGE_PATH = re.compile(r"\b(?:docs|journal)/[\w/-]+\.md")


def list_files(patterns: list[str]) -> list[Path]:
    paths = (path for pattern in patterns for path in ROOT_DIRECTORY.glob(pattern))
    return sorted(path for path in paths if path.is_file())


@cache
def parse_page(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text(encoding="utf-8"))


def list_anchors(page: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    counts: Counter[str] = Counter()
    for token, inline in pairwise(parse_page(page)):
        if token.type == "heading_open":
            title = "".join(child.content for child in inline.children or [])
            counts[re.sub(r"[^\w\- ]", "", title.lower()).replace(" ", "-")] += 1
    repeats = {f"{anchor}-{index}" for anchor, count in counts.items() for index in range(1, count)}
    return set(counts) | repeats


def is_link_valid(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return True
    target = page.parent / unquote(url.path) if url.path else page
    return target.exists() and (not url.fragment or unquote(url.fragment) in list_anchors(target))


def find_broken_links(page: Path) -> list[str]:
    children = (child for token in parse_page(page) for child in token.children or [])
    links = (child.attrGet("href") or child.attrGet("src") for child in children)
    return [link for link in links if isinstance(link, str) and not is_link_valid(page, link)]


def test_relative_links_resolve() -> None:
    pages = list_files(MARKDOWN_PATTERNS)
    assert ROOT_DIRECTORY / "README.md" in pages
    assert [(page, link) for page in pages for link in find_broken_links(page)] == []


def test_pages_named_in_source_files_exist() -> None:
    references = [
        (path, name)
        for path in list_files(SOURCE_PATTERNS)
        for name in PAGE_PATH.findall(path.read_text(encoding="utf-8"))
    ]
    assert references
    assert [(path, name) for path, name in references if not (ROOT_DIRECTORY / name).exists()] == []


def test_missing_files_and_anchors_are_reported(tmp_path: Path) -> None:
    page = tmp_path / "page.md"
    page.write_text(
        "# A shop's `key`\n## Limits\n## Limits\n```\n# comment\n[a](code.md)\n```\n"
        "[a](#a-shops-key) [b](page.md#limits-1) [c](https://example.com/absent.md)\n"
        "[d](#comment) [e](absent.md) ![f](absent.png)\n"
    )
    assert find_broken_links(page) == ["#comment", "absent.md", "absent.png"]
