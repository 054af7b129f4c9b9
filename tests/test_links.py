import re
from pathlib import Path

ROOT = Path(__file__).parents[1]
DIRECTORIES = ("benchmarks", "deploy", "docs", "journal", "src", "tests")
CODE_PATTERN = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)


def list_files(pattern):
    return [*ROOT.glob(pattern), *(path for name in DIRECTORIES for path in (ROOT / name).rglob(pattern))]


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_markdown_links_resolve():
    broken_links = []
    for path in list_files("*.md"):
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", CODE_PATTERN.sub("", path.read_text())):
            name, _, anchor = link.partition("#")
            target = path.parent / name if name else path
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in list_anchors(target)):
                broken_links.append(f"{path.relative_to(ROOT)}: {link}")
    assert not broken_links, "\n".join(broken_links)


def test_named_journal_entries_exist():
    missing_entries = [
        f"{path.relative_to(ROOT)}: {name}"
        for path in list_files("*.py") + list_files("*.md")
        for name in re.findall(r"\bjournal/[\w./-]+\.md", path.read_text())
        if not (ROOT / name).exists()
    ]
    assert not missing_entries, "\n".join(missing_entries)


def test_journal_index_lists_every_decision():
    journal = ROOT / "journal"
    listed_names = set(re.findall(r"\]\((decisions/[^)]+)\)", (journal / "README.md").read_text()))
    assert listed_names == {str(path.relative_to(journal)) for path in (journal / "decisions").rglob("*.md")}
    assert [path.name for path in journal.glob("*.md")] == ["README.md"]
