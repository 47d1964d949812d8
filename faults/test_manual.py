"""Every relative link in the manual, the contributors' pages and the journal leads to a file, and to a heading of that file."""
import re
import tempfile
import unittest
from collections import Counter
from pathlib import Path
from urllib.parse import unquote

HOME = Path(__file__).resolve().parent.parent
FENCED_CODE = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"`[^`\n]*`")
LINK = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ (.*)", re.MULTILINE)
ABSOLUTE = re.compile(r"[a-z]+:")


def prose(page: Path) -> str:
    return FENCED_CODE.sub("", page.read_text(encoding="utf-8"))


def anchors(page: Path) -> set[str]:
    """As GitHub makes them: it drops punctuation, and numbers a heading that repeats."""
    titles = (LINK.sub("", title).strip().lower() for title in HEADING.findall(prose(page)))
    counts = Counter(re.sub(r"[^\w -]", "", title).replace(" ", "-") for title in titles)
    return {f"{name}-{repeat}" if repeat else name for name, count in counts.items() for repeat in range(count)}


def resolves(page: Path, link: str) -> bool:
    path, _, anchor = unquote(link).partition("#")
    target = page.parent / path if path else page
    return target.exists() and (not anchor or target.suffix != ".md" or anchor in anchors(target))


def broken_links(page: Path) -> list[str]:
    links = LINK.findall(INLINE_CODE.sub("", prose(page)))
    return [link for link in links if not ABSOLUTE.match(link) and not resolves(page, link)]


class ManualTest(unittest.TestCase):
    def test_every_link_resolves(self):
        pages = [*HOME.glob("*.md"), *HOME.glob("docs/**/*.md"), *HOME.glob("journal/**/*.md")]
        self.assertIn(HOME / "docs/guarantees.md", pages)
        broken = [f"{page.relative_to(HOME)}: {link}" for page in sorted(pages) for link in broken_links(page)]
        self.assertFalse(broken, "\n" + "\n".join(broken))

    def test_a_missing_file_or_heading_is_found(self):
        with tempfile.TemporaryDirectory() as folder:
            page = Path(folder, "page.md")
            page.write_text(
                "# A row's `key`\n## Twice\n## Twice\n```\n# code\n[a](in-code.md)\n```\n"
                "[a](#a-rows-key) [b](page.md#twice-1) [c](https://example.org) `[d](in-code.md)`\n"
                "[e](gone.md) [f](page.md#gone) [g](#code)\n"
            )
            self.assertEqual(broken_links(page), ["gone.md", "page.md#gone", "#code"])
