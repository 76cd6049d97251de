"""Users' text in the CSV files that the program writes."""

from collections.abc import Callable, Iterable


def as_given(columns: Iterable[str], blank: str | None = "") -> dict[str, Callable[[str], str | None]]:
    """Converters for pandas, which take off the apostrophe that keeps a spreadsheet from running text as a formula."""
    return dict.fromkeys(columns, lambda cell: cell.removeprefix("'") or blank)
