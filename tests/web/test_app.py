import re
from typing import get_args

from playwright.sync_api import expect

from fedcausal.client import Client
from fedcausal.graph.formats.export import export_graph
from fedcausal.graph.formats.names import ExportFormat
from tests.client.commands import start_small_cluster
from tests.web.browser import count_drawn, open_page, pick_variables

# A first search may compile its kernels.
expect.set_options(timeout=300_000)


def sign_in(page, cluster):
    page.get_by_label("Or its token").fill("not a token")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("alert")).to_be_visible()
    page.get_by_label("Credential file").set_input_files(cluster.get_credential_path())


def delay_first_search(route):
    """Report that the search that was submitted first ended last, in the year 2100."""
    searches = route.fetch().json()
    searches[-1]["finished_at"] = 4_110_000_000
    route.fulfill(json=searches)


def test_from_sign_in_to_a_lost_quorum(browser, tmp_path):
    with (
        start_small_cluster(tmp_path, replica_count=3) as cluster,
        Client(cluster.read_credential()) as client,
    ):
        for site in cluster.sites.values():
            site.pause()
        client.submit_search(search_id="first", knowledge={"tiers": [["sex"], ["age"]]})
        follower = next(node for node in cluster.replicas.values() if node is not cluster.find_leader())
        url = cluster.read_credential().urls[list(cluster.replicas).index(follower.name)]
        with open_page(browser, url) as page:
            sign_in(page, cluster)
            expect(page.locator(".banner")).to_contain_text("It has no graph yet")
            expect(page.locator("main")).to_contain_text("No published graph")

            for site in cluster.sites.values():
                site.resume()
            label = page.locator("header .badge")
            expect(label).to_have_text("published")
            edges = client.get_graph().document.edges
            assert count_drawn(page, "edge") == len(edges)
            pick_variables(page, edges[0].source, edges[0].target)
            expect(page.locator(".forest-plot").first).to_be_visible()
            with page.expect_download() as download:
                page.get_by_role("button", name="Evidence").click()
            assert download.value.path().read_bytes().startswith(b"PK")
            for export_format in get_args(ExportFormat):
                with page.expect_download() as download:
                    page.get_by_label("Export").select_option(export_format)
                expected, _ = export_graph(client.get_graph().document, export_format)
                assert download.value.path().read_bytes() == expected.encode()

            page.get_by_role("link", name="sites").click()
            expect(page.locator("main")).to_contain_text("2 of 2 are online")

            page.get_by_role("link", name="searches").click()
            page.get_by_label("Kind").select_option("official")
            page.get_by_label("Minimum effect").fill("0.2")
            page.get_by_role("button", name="Submit search").click()
            expect(label).to_have_text("superseded")
            page.get_by_role("button", name="Show it").click()
            expect(label).to_have_text("published")
            page.route(re.compile(r"/v1/searches\??$"), delay_first_search)
            expect(page.get_by_label("Published graph")).to_contain_text("first · 2100")
            assert label.text_content() == "published"
            page.unroute_all(behavior="wait")
            page.get_by_role("link", name="changes").click()
            expect(page.locator("main")).to_contain_text("The setting min_effect changed")
            assert client.get_graph().document.settings.knowledge.tiers == (("sex",), ("age",))

            for replica in cluster.replicas.values():
                if replica is not follower:
                    replica.kill()
            expect(label).to_have_text("possibly not the latest")
            page.reload()
            page.get_by_role("link", name="graph").click()
            expect(page.locator(".statistics")).to_be_visible()
            expect(label).to_have_text("possibly not the latest")
