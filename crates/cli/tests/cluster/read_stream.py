"""Prints what pyarrow makes of a table's stream. Arguments: the stream's URL, and the credentials folder."""

import json
import pathlib
import ssl
import sys
import urllib.request

import pyarrow.ipc

url, credentials = sys.argv[1], pathlib.Path(sys.argv[2])
token = (credentials / "token").read_text().strip()
tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=credentials / "ca.crt"))
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), tls)
request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
reader = pyarrow.ipc.open_stream(opener.open(request))

seen = {"words": [], "stopped": None}
try:
    while True:
        batch, metadata = reader.read_next_batch_with_custom_metadata()
        seen["words"] += [word for row in zip(*batch.to_pydict().values()) for word in row]
        if metadata and b"stopped" in metadata:
            seen["stopped"] = metadata[b"stopped"].decode()
            seen["missing_rows"] = int(metadata[b"missing_rows"])
except StopIteration:
    seen["end"] = "clean"
except Exception:
    seen["end"] = "cut"
json.dump(seen, sys.stdout)
