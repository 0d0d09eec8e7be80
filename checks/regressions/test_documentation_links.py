"""Every relative link of the documentation, and every page that the code names, leads to a file and a heading."""

import re
from pathlib import Path

from support.harness import REPOSITORY_DIRECTORY

CODE_BLOCK = re.compile(r"^```.*?^```", re.DOTALL | re.MULTILINE)
PAGE_PATTERNS = [
    "*.md",
    "docs/*.md",
    "checks/README.md",
    "checks/*/README.md",
    "crates/*/README.md",
    "python/README.md",
    "journal/README.md",
]
SOURCE_PATTERNS = [
    "crates/**/*.rs",
    "crates/**/*.js",
    "checks/**/*.rs",
    "checks/**/*.py",
    "benchmarks/*.py",
    "packaging/*",
]


def list_files(patterns: list[str]) -> list[Path]:
    paths = [path for pattern in patterns for path in REPOSITORY_DIRECTORY.glob(pattern)]
    assert len(paths) > len(patterns)
    return paths


def read_prose(page: Path) -> str:
    return CODE_BLOCK.sub("", page.read_text(encoding="utf-8"))


def is_valid_link(directory: Path, link: str) -> bool:
    name, _, anchor = link.partition("#")
    target = directory / name
    if not target.exists() or not anchor:
        return target.exists()
    headings = re.findall(r"^#+ (.*)", read_prose(target), re.MULTILINE)
    return anchor in {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_of_pages_are_valid() -> None:
    broken_links = [
        f"{page.relative_to(REPOSITORY_DIRECTORY)}: {link}"
        for page in list_files(PAGE_PATTERNS)
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", read_prose(page))
        if not is_valid_link(page.parent, page.name + link if link.startswith("#") else link)
    ]
    assert broken_links == []


def test_pages_that_the_code_names_exist() -> None:
    broken_links = [
        f"{path.relative_to(REPOSITORY_DIRECTORY)}: {link}"
        for path in list_files(SOURCE_PATTERNS)
        for link in re.findall(r"\bdocs/[\w-]+\.md(?:#[\w-]+)?", path.read_text(encoding="utf-8"))
        if not is_valid_link(REPOSITORY_DIRECTORY, link)
    ]
    assert broken_links == []
