"""As much of S3 as the agents use, in memory and on loopback. Its speeds are in bytes a second.

Each upload comes in at `rate`. The downloads of one agent share `download_rate`.
"""

import collections
import hashlib
import itertools
import re
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit


class Store(ThreadingHTTPServer):
    daemon_threads, request_queue_size = True, 256

    def __init__(self, port):
        super().__init__(("127.0.0.1", port), Handler)
        self.objects, self.uploads, self.numbers, self.rate = {}, {}, itertools.count(), None
        self.download_rate, self.lines = None, collections.defaultdict(threading.Lock)
        self.options = ["--store", "s3://bucket/saved"]
        self.env = {"AWS_ENDPOINT": f"http://127.0.0.1:{port}", "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1",
                    "AWS_ACCESS_KEY_ID": "none", "AWS_SECRET_ACCESS_KEY": "none", "NO_PROXY": "*", "no_proxy": "*"}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass


class Handler(BaseHTTPRequestHandler):
    protocol_version, wbufsize, disable_nagle_algorithm = "HTTP/1.1", -1, True

    def log_message(self, *_):
        pass

    def answer(self, status, body=b"", **headers):
        self.send_response(status)
        usual = {"Content_Length": len(body), "ETag": '"0"', "Last_Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
        for name, value in {**usual, **headers}.items():
            self.send_header(name.replace("_", "-"), str(value))
        self.end_headers()
        self.wfile.write(body)

    def target(self):
        url = urlsplit(self.path)
        query = {name: values[0] for name, values in parse_qs(url.query, keep_blank_values=True).items()}
        return unquote(url.path).removeprefix("/bucket").lstrip("/"), query

    def body(self):
        left, chunks = int(self.headers.get("Content-Length", 0)), []
        while left:
            chunks.append(self.rfile.read(min(left, 65536)))
            if not chunks[-1]:
                raise ConnectionError("the upload was cut short")
            left -= len(chunks[-1])
            time.sleep(len(chunks[-1]) / self.server.rate if self.server.rate else 0)
        return b"".join(chunks)

    def keep(self, key, value):
        self.server.objects[key] = (value, f'"{hashlib.md5(value).hexdigest()}"')
        return self.server.objects[key][1]

    def do_PUT(self):
        (key, query), body = self.target(), self.body()
        if "uploadId" in query:
            self.server.uploads[query["uploadId"]][int(query["partNumber"])] = body
            return self.answer(200)
        self.answer(200, ETag=self.keep(key, body))

    def do_DELETE(self):
        key, query = self.target()
        self.server.uploads.pop(query["uploadId"], None) if "uploadId" in query else self.server.objects.pop(key, None)
        self.answer(204)

    def do_POST(self):
        (key, query), body = self.target(), self.body()
        if "uploads" in query:
            number = str(next(self.server.numbers))
            self.server.uploads[number] = {}
            text = f"<InitiateMultipartUploadResult><UploadId>{number}</UploadId></InitiateMultipartUploadResult>"
        elif "uploadId" in query:
            tag = self.keep(key, b"".join(part for _, part in sorted(self.server.uploads.pop(query["uploadId"]).items())))
            text = f"<CompleteMultipartUploadResult><ETag>{tag}</ETag></CompleteMultipartUploadResult>"
        else:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            for key in keys:
                self.server.objects.pop(key, None)
            text = f"<DeleteResult>{''.join(f'<Deleted><Key>{key}</Key></Deleted>' for key in keys)}</DeleteResult>"
        self.answer(200, text.encode())

    def do_GET(self):
        key, query = self.target()
        if not key:
            prefix, items = query.get("prefix", ""), {}
            for name, (value, tag) in sorted(self.server.objects.copy().items()):
                folder, slash, _ = name.removeprefix(prefix).partition("/")
                if name.startswith(prefix) and slash:
                    items[folder] = f"<CommonPrefixes><Prefix>{prefix}{folder}/</Prefix></CommonPrefixes>"
                elif name.startswith(prefix):
                    items[name] = (f"<Contents><Key>{name}</Key><Size>{len(value)}</Size><ETag>{tag}</ETag>"
                                   "<LastModified>2024-01-01T00:00:00Z</LastModified></Contents>")
            return self.answer(200, f"<ListBucketResult>{''.join(items.values())}</ListBucketResult>".encode())
        value, tag = self.server.objects.get(key, (None, None))
        if value is None:
            return self.answer(404)
        if wanted := re.match(r"bytes=(\d+)-(\d*)", self.headers.get("Range", "")):
            first = int(wanted[1])
            part = value[first : int(wanted[2] or len(value)) + 1]
            if not part:
                return self.answer(416)
            return self.answer(206, part, ETag=tag, Content_Range=f"bytes {first}-{first + len(part) - 1}/{len(value)}")
        self.answer(200, ETag=tag, Content_Length=len(value))
        for start in range(0, len(value), 8192):
            chunk = value[start : start + 8192]
            if self.server.download_rate:
                with self.server.lines[key.rpartition("/")[0]]:
                    time.sleep(len(chunk) / self.server.download_rate)
            self.wfile.write(chunk)
            self.wfile.flush()
