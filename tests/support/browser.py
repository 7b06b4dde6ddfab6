"""Headless Chromium, for tests of the web app and the report."""

import os
import shutil
import subprocess
from contextlib import contextmanager

import pytest
from playwright.sync_api import expect, sync_playwright

# A first search may compile its kernels.
expect.set_options(timeout=300_000)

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


def find_program(*names):
    return next(filter(None, map(shutil.which, names)), None) or pytest.skip(f"no {names[0]} on PATH")


@contextmanager
def launch_browser(home_directory):
    executable = find_program("chromium", "chromium-browser")
    environment = os.environ | {"HOME": str(home_directory)}
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable, args=_FLAGS, env=environment)
        yield browser
        browser.close()


def trust_authority(home_directory, authority_pem):
    """Import the certificate into the store that Chromium reads, as an analyst does."""
    database = home_directory / ".pki" / "nssdb"
    database.mkdir(parents=True)
    command = [find_program("certutil"), "-d", f"sql:{database}"]
    subprocess.run([*command, "-N", "--empty-password"], check=True)
    options = ["-A", "-a", "-n", "fedcausal", "-t", "C,,"]
    subprocess.run([*command, *options], input=authority_pem, text=True, check=True)


@contextmanager
def open_page(browser, url, other_urls=(), runs_scripts=True):
    """Fail on a script error, a violation of the content security policy or a request to another origin."""
    context = browser.new_context(viewport={"width": 1500, "height": 900}, java_script_enabled=runs_scripts)
    context.set_default_timeout(300_000)
    page, problems = context.new_page(), []
    allowed_prefixes = (url.split("#")[0], *other_urls, "data:", "blob:")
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
    for index, name in enumerate([*names, "", ""][:2]):
        inputs.nth(index).fill(name)
    inputs.first.press("Enter")


def get_printed_text(page):
    """Return the words of the printed PDF, separated by single spaces."""
    command = [find_program("pdftotext"), "-layout", "-", "-"]
    output = subprocess.run(command, input=page.pdf(), capture_output=True, check=True).stdout
    return " ".join(output.decode().split())


def download_file(page, locator):
    with page.expect_download() as download:
        locator.click()
    return download.value.path()
