"""A site's real uploader against a real leader, over a connection that fails on command."""

import random

import pytest

from fedcausal.api import site_messages as messages
from fedcausal.coordinator.sites import uploads
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError, UnavailableError
from fedcausal.site.service.uploader import Uploader


class FlakyConnection:
    """Every second request delivers half of its chunk and then fails."""

    def __init__(self, connection):
        self.connection, self.request_count, self.sent_byte_count = connection, 0, 0

    def send_request(self, method, path, content, **options):
        self.request_count += 1
        should_fail = self.request_count % 2 == 0
        content = content[: len(content) // 2] if should_fail else content
        self.sent_byte_count += len(content)
        response = self.connection.send_request(method, path, content=content, **options)
        if should_fail:
            raise UnavailableError("the connection broke")
        return response


def build_body():
    refusals = [messages.Refusal(f"batch-{index}", "site_error", "x" * 1000) for index in range(1000)]
    return messages.encode_message(messages.Submission(refusals=tuple(refusals)))


def get_site_service(cluster):
    return cluster.nodes["replica-1"].get_leader().site_service


def send_chunk(site, content, **parameters):
    return site.connection.send_request("POST", messages.ANSWERS_PATH, content=content, params=parameters)


def test_broken_upload_resumes(create_site):
    body, connection = build_body(), FlakyConnection(create_site().connection)
    assert (
        Uploader("POST", messages.ANSWERS_PATH).send_body(connection, body, lambda: None).status_code == 204
    )
    assert connection.request_count > 4
    assert connection.sent_byte_count < 1.3 * len(body)


def test_new_uploader_continues_where_the_leader_has_the_body(cluster, create_site):
    site, body = create_site(), build_body()
    started_at = get_site_service(cluster).clock.get_time()
    response = send_chunk(site, body[:-10], digest=compute_digest(body), size=len(body), offset=0)
    assert response.status_code == 202
    assert get_site_service(cluster).queues[site.name].last_progress_at > started_at
    chunk_checks = []
    uploader = Uploader("POST", messages.ANSWERS_PATH)
    assert uploader.send_body(site.connection, body, lambda: chunk_checks.append(1)).status_code == 204
    assert len(chunk_checks) == 2


def test_upload_starts_again_at_a_leader_that_lacks_it(cluster, create_site):
    site, body, chunk_checks = create_site(), build_body(), []

    def forget_upload_once():
        chunk_checks.append(1)
        if len(chunk_checks) == 2:
            get_site_service(cluster).uploads.discard_idle_uploads(float("inf"))

    uploader = Uploader("POST", messages.ANSWERS_PATH)
    assert uploader.send_body(site.connection, body, forget_upload_once).status_code == 204


@pytest.mark.parametrize(
    ("parameters", "message"),
    [
        ({"size": 4, "offset": 0}, "does not have the digest"),
        ({"size": 3, "offset": 0}, "past the size"),
        ({"size": messages.MAX_SUBMISSION_BYTES + 1, "offset": 0}, "exceeds the limit"),
        ({"size": 4, "offset": -1}, "malformed UploadChunk"),
    ],
)
def test_invalid_chunk_is_refused(create_site, parameters, message):
    with pytest.raises(InputError, match=message):
        send_chunk(create_site(), b"body", digest="0" * 64, **parameters)


def test_chunks_may_overlap_repeat_and_skip_ahead():
    generator = random.Random(0)
    body = generator.randbytes(1000)
    upload = uploads.Upload(compute_digest(body), len(body), 0.0)
    while not upload.is_complete:
        offset, previous_length = generator.randrange(len(body)), len(upload.content)
        is_progress = upload.write_bytes(offset, body[offset : offset + generator.randrange(200)], 0.0)
        assert is_progress == (len(upload.content) > previous_length)
    assert upload.read_body() == body
