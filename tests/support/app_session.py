"""A cluster of real processes, and a signed-in browser that trusts its certificate authority."""

from contextlib import contextmanager
from typing import NamedTuple

from playwright.sync_api import Page, expect

from fedcausal.client import Client
from fedcausal.simulation.local_cluster import LocalCluster
from testbed.coordinator_cluster import wait_until
from tests.support.browser import launch_browser, open_page, trust_authority
from tests.support.commands import start_small_cluster


class AppSession(NamedTuple):
    cluster: LocalCluster
    client: Client
    page: Page

    def sign_in(self):
        self.page.get_by_label("Credential file").set_input_files(self.cluster.get_credential_path())
        expect(self.page.get_by_role("navigation")).to_be_visible()

    def open_tab(self, name):
        self.page.get_by_role("navigation").get_by_role("link", name=name).click()

    def find_search_row(self, label):
        return self.page.get_by_role("row").filter(has=self.page.get_by_text(label, exact=True))


@contextmanager
def start_app(directory, replica_count):
    """The page comes from the first replica, and shows the sign-in form."""
    with start_small_cluster(directory, replica_count) as cluster:
        credential = cluster.read_credential()
        trust_authority(directory / "home", credential.authority_pem)
        with Client(credential) as client, launch_browser(directory / "home") as browser:
            wait_until(lambda: sum(h.has_quorum for h in cluster.get_health(5).values()) == replica_count)
            with open_page(browser, credential.urls[0], credential.urls) as page:
                yield AppSession(cluster, client, page)
