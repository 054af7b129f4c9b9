"""Pages in a real Chromium."""

import contextlib
import shutil

import pytest
from playwright.sync_api import expect, sync_playwright

_CHROMIUM = shutil.which("chromium")
requires_chromium = pytest.mark.skipif(_CHROMIUM is None, reason="chromium is not on PATH")


@contextlib.contextmanager
def open_page(url):
    """Yield the page. Fail on a script error, or on a request outside `url`."""
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=_CHROMIUM, args=["--disable-background-networking"])
        page = browser.new_page(ignore_https_errors=True)
        errors = []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("request", lambda request: request.url.startswith(url) or errors.append(request.url))
        expect.set_options(timeout=60_000)
        page.goto(url)
        yield page
        assert not errors
