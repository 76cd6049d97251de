import shutil
from urllib.parse import urlsplit

import pytest
from playwright.sync_api import expect, sync_playwright
from rig import BRIDGE, HANG_MS, ROOT, run_town

expect.set_options(timeout=HANG_MS)


@pytest.fixture(scope="session")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def page(browser, request):
    """A test fails if its page throws, opens a dialog, or tries to load anything from elsewhere."""
    page, faults = browser.new_page(viewport={"width": 1400, "height": 900}), []
    page.set_default_timeout(HANG_MS)
    page.on("pageerror", faults.append)
    page.on("dialog", lambda dialog: (faults.append(dialog.message), dialog.dismiss()))
    page.on(
        "request", lambda sent: urlsplit(sent.url).hostname in (None, "127.0.0.1") or faults.append(sent.url)
    )
    page.on(
        "console", lambda message: "Content Security Policy" in message.text and faults.append(message.text)
    )
    yield page
    page.screenshot(path=ROOT / "target/screenshots" / f"{request.node.name}.png", full_page=True)
    page.close()
    assert faults == []


@pytest.fixture(scope="session")
def one_bridge(tmp_path_factory):
    return run_town(tmp_path_factory.mktemp("one"), {7: BRIDGE})


@pytest.fixture(scope="session")
def two_bridges(tmp_path_factory):
    return run_town(tmp_path_factory.mktemp("two"), {2: "new bridge", 7: BRIDGE})
