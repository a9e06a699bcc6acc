"""Counts the outcomes of the checks, by rule."""

from collections import Counter, defaultdict

EXAMPLE_COUNT = 3


class Findings:
    def __init__(self) -> None:
        self.checked_counts: Counter[str] = Counter()
        self.violation_counts: Counter[str] = Counter()
        self.examples: dict[str, list[str]] = defaultdict(list)
        self.notes: Counter[str] = Counter()

    def check(self, rule: str, is_satisfied: bool, *evidence: object) -> None:
        """Counts one check of `rule`; `evidence` is printed for the first violations."""
        self.checked_counts[rule] += 1
        if not is_satisfied:
            self.violation_counts[rule] += 1
            if len(self.examples[rule]) < EXAMPLE_COUNT:
                self.examples[rule].append(" ".join(map(str, evidence)))

    def add_note(self, text: str, count: int = 1) -> None:
        """Counts cases that a documented limit or tolerance exempts, so that none passes silently."""
        self.notes[text] += count

    def format_report(self) -> str:
        lines = []
        for rule, checked_count in sorted(self.checked_counts.items()):
            lines.append(f"{rule:<28}{checked_count:>10} checked{self.violation_counts[rule]:>8} violations")
            lines += [f"    {example}" for example in self.examples[rule]]
        lines += [f"note: {count} {text}" for text, count in sorted(self.notes.items()) if count]
        return "\n".join(lines)
