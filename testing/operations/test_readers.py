"""Those with the token that only reads, beside an operator."""

import http.client
from contextlib import ExitStack, closing


def test_a_crowd_of_readers_does_not_cut_an_operators_stream(site):
    cluster = site.cluster([0, 1, 2], "--memory", "32MiB").start()
    site.run("credentials", "readers", "--read-only-from", "keys")
    ahead = cluster.begun(1, end=10**12, runs_at_once=1)
    queued = cluster.submit(2, runs_at_once=1)

    def stream(links, token):
        link = http.client.HTTPSConnection(site.address(0), timeout=120, context=site.tls)
        links.enter_context(closing(link))
        link.request("GET", f"/runs/{queued}/tables/events", headers={"Authorization": f"Bearer {token}"})
        answer = links.enter_context(link.getresponse())
        assert answer.status == 200
        return answer

    with ExitStack() as own:
        operators = stream(own, site.token)
        with ExitStack() as crowd:
            for _ in range(300):
                stream(crowd, (site.folder / "readers/token").read_text().strip())
        assert cluster.order(f"/runs/{ahead}/cancel", "POST", {"reason": "lunch"}) == 204
        assert operators.read().endswith(b"\xff\xff\xff\xff\0\0\0\0")
