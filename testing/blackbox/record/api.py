"""The cluster as a client knows it: some URLs, an authority's certificate and a token."""

import http.client
import json
import ssl
from contextlib import closing, contextmanager
from pathlib import Path
from urllib.parse import urlsplit

BROKEN = (OSError, http.client.HTTPException)


class Api:
    def __init__(self, agents, credentials):
        self.agents = agents
        self.credentials = Path(credentials)
        self.token = (self.credentials / "token").read_text().strip()
        self.tls = ssl.create_default_context(cafile=self.credentials / "ca.crt")

    @contextmanager
    def open(self, url, method="GET", headers=None, body=None, timeout_s=4):
        address = urlsplit(url)
        if address.scheme == "https":
            connection = http.client.HTTPSConnection(address.netloc, timeout=timeout_s, context=self.tls)
        else:
            connection = http.client.HTTPConnection(address.netloc, timeout=timeout_s)
        if headers is None:
            headers = {"Authorization": f"Bearer {self.token}"}
        if body:
            headers = {**headers, "Content-Type": "application/json"}
        with closing(connection):
            connection.request(method, f"{address.path}?{address.query}".rstrip("?"), body, headers)
            yield connection.getresponse()

    def fetch(self, url, **options):
        """Returns the status and the body. The status is None if no whole answer came."""
        try:
            with self.open(url, **options) as response:
                return response.status, response.read()
        except BROKEN as error:
            return None, repr(error).encode()

    def ask(self, url, **options):
        """Returns the status, and the decoded answer or the text of the failure."""
        status, body = self.fetch(url, **options)
        return status, json.loads(body) if status == 200 else body.decode(errors="replace")
