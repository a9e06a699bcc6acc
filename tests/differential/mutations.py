"""Seeded typing errors and harmless variations in a valid model."""
import random
from collections.abc import Callable


def misspell_field(field: str, generator: random.Random) -> str:
    index = generator.randrange(len(field))
    return field[:index] + generator.choice(["", "X", field[index] * 2]) + field[index + 1:]


FIELD_MUTATIONS: dict[str, Callable[[str, random.Random], str]] = {
    "misspell": misspell_field,
    "suffix": lambda field, _: field + "S",
    "lower_case": lambda field, _: field.lower(),
    "delete_field": lambda field, _: "",
    "extra_field": lambda field, _: field + " 1",
    "comment_out": lambda field, _: ";" + field,
    "line_break": lambda field, _: "\n" + field,
    "asterisk": lambda field, _: "*",
    "zero": lambda field, _: "0",
    "negate": lambda field, _: "-" + field,
    "decimal_comma": lambda field, _: field + ",5",
}
LINE_MUTATIONS: dict[str, Callable[[str], str]] = {
    "delete_line": lambda line: "",
    "repeat_line": lambda line: line * 2,
    "join_lines": lambda line: line.rstrip() + " ",
}


def is_mutable(line: str) -> bool:
    """A changed date could make a run of centuries."""
    return line.split(";")[0].strip() != "" and not line.startswith(("START_DATE", "END_DATE"))


def mutate_model(model: str, seed: int) -> tuple[str, str, str]:
    """Returns the mutated model, and the line before and after."""
    generator = random.Random(seed)
    lines = (model + "\n").splitlines(keepends=True)
    index = generator.choice([index for index, line in enumerate(lines) if is_mutable(line)])
    old_line = lines[index]
    kind = generator.choice([*FIELD_MUTATIONS, *LINE_MUTATIONS])
    if kind == "join_lines" and not is_mutable(lines[min(index + 1, len(lines) - 1)]):
        kind = "delete_line"
    if kind in LINE_MUTATIONS:
        lines[index] = LINE_MUTATIONS[kind](old_line)
    else:
        fields = old_line.split()
        field_index = generator.randrange(len(fields))
        fields[field_index] = FIELD_MUTATIONS[kind](fields[field_index], generator)
        lines[index] = " ".join(fields) + "\n"
    return "".join(lines), old_line, lines[index]
