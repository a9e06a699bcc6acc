"""Every relative link in the Markdown files, and every page that the code names, must exist."""
import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MANUAL_PAGES = sorted((ROOT / "docs").glob("*.md"))
JOURNAL_PAGES = sorted((ROOT / "journal").glob("*.md"))
SOURCE_DIRECTORIES = ["benchmarks", "cmake", "examples", "packaging", "python", "scripts", "spec", "src",
                      "tests", "web/src"]
SOURCE_SUFFIXES = {".cmake", ".conf", ".cpp", ".h", ".pml", ".py", ".service", ".sh", ".st", ".toml", ".ts",
                   ".txt", ".yml"}
PAGE_PATTERN = re.compile(r"\b(?:docs|journal)/[\w-]+\.md")


def read_prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def list_anchors(page: Path) -> list[str]:
    """Returns the anchors that GitHub derives from the headings of `page`."""
    headings = re.findall(r"^#+ (.*)", read_prose(page), flags=re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def list_links(page: Path) -> list[tuple[Path, str]]:
    """Returns the target and the anchor, which may be empty, of each relative link."""
    text = re.sub(r"`[^`\n]*`", "", read_prose(page))
    return [((page.parent / path).resolve() if path else page, anchor)
            for path, anchor in re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", text)]


def test_each_link_has_a_target() -> None:
    broken_links = [f"{page.relative_to(ROOT)}: {target.name}#{anchor}"
                    for page in [*ROOT.glob("*.md"), *MANUAL_PAGES, *JOURNAL_PAGES]
                    for target, anchor in list_links(page)
                    if not target.exists() or (anchor and anchor not in list_anchors(target))]
    assert not broken_links, "\n".join(broken_links)


def test_each_page_that_the_code_names_exists() -> None:
    missing_pages = [f"{path.relative_to(ROOT)}: {name}"
                     for directory in SOURCE_DIRECTORIES for path in (ROOT / directory).rglob("*")
                     if path.suffix in SOURCE_SUFFIXES and path.is_file()
                     for name in PAGE_PATTERN.findall(path.read_text(errors="replace"))
                     if not (ROOT / name).exists()]
    assert not missing_pages, "\n".join(missing_pages)


def test_the_readme_links_to_each_page() -> None:
    targets = {target for target, _ in list_links(ROOT / "README.md")}
    assert [page.name for page in MANUAL_PAGES if page not in targets] == []
