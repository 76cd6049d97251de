"""The program's exit codes, as exceptions."""


class TidewarpError(Exception):
    """A command failed. The message is the program's own."""


class BadInput(TidewarpError, ValueError):
    """The input was refused, and nothing was started."""


class Stopped(TidewarpError):
    """The work stopped and said why. What was saved stays, and `resume` carries on."""


class Different(TidewarpError):
    """`verify` found that the results are not those of the sequential engine."""


class Unsettled(TidewarpError):
    """`require_settled` was given, and the answer has not settled. `open` gives what there is."""


class Interrupted(KeyboardInterrupt):
    """Ctrl-C stopped the work in good order. It ends a script as any Ctrl-C does."""


class ResultWarning(UserWarning):
    """The work finished, but there is a reason not to take its figures at face value."""
