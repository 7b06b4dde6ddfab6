"""Headless Chromium, for tests of the web app and the report."""

import shutil
from contextlib import contextmanager

import pytest
from playwright.sync_api import sync_playwright

_FLAGS = [
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
]

# Cytoscape keeps its instance on the container.
_FIND_CYTOSCAPE = "document.querySelector('.canvas')._cyreg.cy"


@contextmanager
def launch_browser():
    executable = shutil.which("chromium") or shutil.which("chromium-browser")
    if executable is None:
        pytest.skip("no chromium on PATH")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=_FLAGS)
        yield browser
        browser.close()


@contextmanager
def open_page(browser, url):
    """Fail on a script error, a violation of the content security policy or a request to another origin."""
    context = browser.new_context(viewport={"width": 1500, "height": 900}, ignore_https_errors=True)
    page, problems = context.new_page(), []
    allowed_prefixes = (url.split("#")[0], "data:", "blob:")
    page.on("pageerror", lambda error: problems.append(str(error)))
    page.on("console", lambda message: "Content Security" in message.text and problems.append(message.text))
    page.on(
        "request", lambda request: request.url.startswith(allowed_prefixes) or problems.append(request.url)
    )
    try:
        page.goto(url)
        yield page
    finally:
        context.close()
        assert problems == []


def count_drawn(page, selector):
    page.locator(".canvas canvas").first.wait_for(state="attached")
    return page.evaluate(f"selector => {_FIND_CYTOSCAPE}.elements(selector).not('.hidden').length", selector)


def click_edge(page, x, y):
    point = page.evaluate(
        f"names => {_FIND_CYTOSCAPE}.edges()"
        ".filter(edge => edge.connectedNodes().every(node => names.includes(node.data('name'))))"
        ".renderedMidpoint()",
        [x, y],
    )
    page.locator(".canvas").click(position=point)


def pick_variables(page, *names):
    inputs = page.locator(".toolbar input[type=search]")
    for index, name in enumerate([*names, ""][:2]):
        inputs.nth(index).fill(name)
    inputs.first.press("Enter")
