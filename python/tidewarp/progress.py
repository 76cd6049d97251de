"""Where the program's progress is shown: in one place in a notebook, and line by line anywhere else."""

import html
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager

Progress = bool | Callable[[str], object]
"""Whether to show progress, or a function that is given each line."""

SHARE_DONE = re.compile(r"\S+(?: [a-z]+)* +(\d+)%")


@contextmanager
def showing(progress: Progress) -> Iterator[Callable[[str], object]]:
    if callable(progress):
        yield progress
    elif not progress:
        yield lambda line: None
    elif in_notebook():
        with notebook_bar() as show:
            yield show
    else:
        yield lambda line: print(line, file=sys.stderr)


def in_notebook() -> bool:
    ipython = sys.modules.get("IPython")
    return ipython is not None and hasattr(ipython.get_ipython(), "kernel")


@contextmanager
def notebook_bar() -> Iterator[Callable[[str], object]]:
    notebook = sys.modules["IPython.display"]
    place = notebook.display(notebook.HTML("<progress></progress>"), display_id=True)

    def show(line: str) -> None:
        share = SHARE_DONE.match(line)
        value = f' max="100" value="{share[1]}"' if share else ""
        place.update(notebook.HTML(f"<progress{value}></progress> <code>{html.escape(line)}</code>"))

    try:
        yield show
    finally:
        place.update(notebook.HTML(""))
