from playwright.sync_api import expect

from fedcausal.api.study_endpoints import ADD_STUDY_MEMBER, CREATE_STUDY
from fedcausal.client import Client
from fedcausal.transport.connection import open_connection
from tests.coordinator.test_studies import RENAL_DICTIONARY
from tests.support.app_session import start_app


def test_address_selects_the_study_of_the_tab(tmp_path):
    with start_app(tmp_path, replica_count=1) as session:
        admin, credential = (
            open_connection(session.cluster.get_credential_path("admin")),
            session.cluster.read_credential(),
        )
        CREATE_STUDY.call(admin, RENAL_DICTIONARY, name="renal")
        ADD_STUDY_MEMBER.call(admin, name="renal", member=credential.name)
        Client(credential, study="renal").submit_search(search_id="renal-search")
        session.client.submit_search(search_id="default-search")
        session.page.goto(f"{credential.urls[0]}/?study=renal")
        session.sign_in()
        session.open_tab("Searches")
        expect(session.find_search_row("renal-search")).to_be_visible()
        expect(session.find_search_row("default-search")).to_have_count(0)
