"""The top-level modules of each crate import each other without a cycle.

A module and its submodules are one node of the graph, because submodules often extend their
parent's type. An import through a re-export of the crate root counts for the defining module.
Unit tests may import any module.
"""

import re
from collections.abc import Iterator
from graphlib import CycleError, TopologicalSorter
from pathlib import Path

import pytest

CRATES_DIRECTORY = Path(__file__).parent.parent / "crates"
COMMENT = re.compile(r"^\s*//.*", re.MULTILINE)
TEST_MODULE = re.compile(r"^mod tests \{$.*?^\}$", re.MULTILINE | re.DOTALL)
PUBLIC_ITEM = re.compile(r"^pub\S* (?:(?:const|enum|fn|static|struct|trait|type) )+(\w+)", re.M)
IMPORT = re.compile(r"^(pub\S* )?use (?:self::|crate::)?(\w+)::([^;]+);", re.MULTILINE)


def iter_imported_names(source: str, prefix: str) -> Iterator[str]:
    """Yields the first segment of each path after `prefix`, also inside `{}`."""
    for match in re.finditer(rf"(?<![\w:]){prefix}(\w+|\*|\{{[^;]+;)", source):
        paths = match[1].removeprefix("{")
        while "{" in paths:
            paths = re.sub(r"\{[^{}]*\}", "", paths)
        yield from re.findall(r"(?:^|,)\s*(\w+|\*)", paths)


def map_root_names(root_file: Path) -> dict[str, str]:
    """Maps each name in the crate root to the top-level module that defines it."""
    source = root_file.read_text()
    modules = re.findall(r"^(?:pub\S* )?mod (\w+);", source, re.MULTILINE)
    owners = {module: module for module in modules}
    for _, module, paths in IMPORT.findall(source):
        if module not in modules:
            continue
        if paths == "*":
            exporter = root_file.with_name(f"{module}.rs").read_text()
            exports = [paths for is_public, _, paths in IMPORT.findall(exporter) if is_public]
            paths = ",".join(PUBLIC_ITEM.findall(exporter) + exports)
        owners |= dict.fromkeys(re.findall(r"(\w+)\s*(?:[,}]|$)", paths), module)
    return owners


def build_import_graph(root_file: Path) -> dict[str, set[str]]:
    owners = map_root_names(root_file)
    graph: dict[str, set[str]] = {module: set() for module in owners.values()}
    for path in root_file.parent.rglob("*.rs"):
        segments = path.relative_to(root_file.parent).with_suffix("").parts
        if segments[0] not in graph or "tests" in segments:
            continue
        source = TEST_MODULE.sub("", COMMENT.sub("", path.read_text()))
        names = {
            *iter_imported_names(source, "crate::"),
            *iter_imported_names(source, "super::" * len(segments)),
        }
        imported = {module for name, module in owners.items() if names & {name, "*"}}
        graph[segments[0]] |= imported - {segments[0]}
    return graph


def find_cycle(graph: dict[str, set[str]]) -> list[str]:
    try:
        TopologicalSorter(graph).prepare()
    except CycleError as error:
        return list(reversed(error.args[1]))
    return []


@pytest.mark.parametrize("crate", sorted(path.name for path in CRATES_DIRECTORY.iterdir()))
def test_crate_has_no_import_cycle(crate: str) -> None:
    if crate == "policy":
        pytest.skip("each module defines a section of the document, and its methods of `Policy`")
    root_files = (CRATES_DIRECTORY / crate / "src" / name for name in ("lib.rs", "main.rs"))
    graph = build_import_graph(next(filter(Path.exists, root_files)))
    assert any(graph.values()), "no import was found"
    assert not (cycle := find_cycle(graph)), " imports ".join(cycle)


@pytest.mark.parametrize(
    ("source", "has_cycle"),
    [
        ("use crate::first::Item;", True),
        ("use crate::{third::{A, B},\n    Item};", True),
        ("fn run(_: crate::Item) {}", True),
        ("use super::first;", True),
        ("use crate::*;", True),
        ("use crate::third::{first, Item};", False),
        ("/// See [`crate::Item`].", False),
        ("mod tests {\n    use super::*;\n}", False),
    ],
)
def test_cycle_is_detected(tmp_path: Path, source: str, has_cycle: bool) -> None:
    (tmp_path / "lib.rs").write_text("mod first;\nmod second;\nmod third;\npub use first::*;")
    (tmp_path / "first.rs").write_text("use crate::second;\npub struct Item;")
    (tmp_path / "second.rs").write_text(source)
    assert bool(find_cycle(build_import_graph(tmp_path / "lib.rs"))) == has_cycle
