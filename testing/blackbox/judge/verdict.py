"""Holds histories against every promise, and counts the evidence."""

from collections import Counter
from functools import cache

from .knowledge import answers
from .promises import PROMISES


def landed(history):
    """The faults after whose start an agent said that the run had not yet finished, or a study or a queue was at work."""
    unfinished = [entry.began for entry in answers(history) if entry.answer["state"] != "finished"]
    unfinished += [entry.began for entry in history("at work")]
    return [fault for fault in history("fault") if fault.ended < max(unfinished, default=0)]


class Verdict:
    def __init__(self):
        self.checked, self.broken, self.faults, self.totals = Counter(), Counter(), Counter(), Counter()
        self.evidence = []

    def add(self, record, oracle):
        history = cache(record.read)
        for check in PROMISES:
            name = check.__name__.replace("_", " ")
            outcomes = list(check(history, oracle))
            breaches = [evidence for held, evidence in outcomes if not held]
            self.checked[name] += len(outcomes)
            self.broken[name] += len(breaches)
            self.evidence += [f"BROKEN: {name}: {record.path}: {str(evidence)[:1500]}" for evidence in breaches[:2]]
        self.faults.update(fault.name for fault in landed(history))
        self.totals["runs"] += 1
        self.totals["rows compared"] += sum(entry.rows for entry in history("rows", "part"))
        self.totals["streams opened"] += len(history("stream"))
        self.totals["answers of 503"] += sum(entry.status == 503 for entry in history("status", "parts"))
        self.totals["faults landed"] = self.faults.total()

    @property
    def kept(self):
        return not self.evidence

    def __str__(self):
        lines = [f"{'checked':>9} {'broken':>6}  promise"]
        lines += [f"{count:9,} {self.broken[name]:6,}  {name}" for name, count in self.checked.items()]
        lines += ["", "Faults that landed before their run ended:"]
        lines += [f"{count:9,}  {name}" for name, count in sorted(self.faults.items())]
        lines += ["", ", ".join(f"{count:,} {name}" for name, count in self.totals.items())]
        return "\n".join(lines + (self.evidence or ["Every promise was kept."]))
