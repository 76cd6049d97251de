"""The smaller promises: to scripts, to other users of etcd, and against strangers."""


def commands_exit_as_documented(history, oracle):
    for entry in history("command"):
        if hasattr(entry, "expected"):
            yield entry.exit_code == entry.expected, entry
    for entry in history("failed query"):
        yield entry.exit_code == 3, entry


def the_operators_etcd_keeps_its_history(history, oracle):
    for entry in history("another user"):
        yield "kvs" in entry.answer, entry


def strangers_get_nothing(history, oracle):
    for entry in history("intrusion"):
        if entry.offer == "no TLS":
            yield entry.status is None or entry.status >= 400, entry
        elif entry.status:
            yield entry.status == 401, entry
