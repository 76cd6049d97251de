"""Commands with tickets, and a run's settings."""

import io


def cbor(source):
    first = source.read(1)[0]
    major, size = first >> 5, first & 31
    if major == 7:
        source.read({25: 2, 26: 4, 27: 8}.get(size, 0))
        return {20: False, 21: True, 31: ...}.get(size)
    size = None if size == 31 else int.from_bytes(source.read(1 << size - 24), "big") if size >= 24 else size
    items = lambda count: list(iter(lambda: cbor(source), ...)) if size is None else [cbor(source) for _ in range(count * size)]
    if major == 5:
        flat = items(2)
        return {str(key): value for key, value in zip(flat[::2], flat[1::2])}
    return [lambda: size, lambda: -1 - size, lambda: source.read(size), lambda: source.read(size).decode(), lambda: items(1), None, lambda: cbor(source)][major]()


def manifest_in(body):
    """Decodes an answer to GET /runs/RUN/manifest."""
    manifest = cbor(io.BytesIO(body.split(b"\n", 1)[1]))
    return {**manifest, "settings": cbor(io.BytesIO(manifest["settings"]))}


def settings_of(site, run):
    return manifest_in(site.order(f"/runs/{run}/manifest", "GET")[1])["settings"]


def command(site, run, verb, body):
    """One try. Gives its status and its text."""
    ticket = site.order(f"/runs/{run}/cancels", "GET")[1].decode()
    status, text, _ = site.ask(f"/runs/{run}/{verb}?after={ticket}", "POST", body, timeout=60)
    return status, text.decode()
