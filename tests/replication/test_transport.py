"""Replicas refuse wrong credentials and malformed frames, and keep serving."""

import asyncio
import contextlib
import random
import ssl
from dataclasses import replace

import msgspec
import pytest

from fedcausal.protocol.errors import UnavailableError
from fedcausal.replication import frames
from fedcausal.replication.frames import FrameError, Hello, HelloReply, encode_frame, read_frame
from fedcausal.replication.records import Accept, Entry, Membership, Prepare, Promise, Snapshot, Standing
from fedcausal.replication.transport import parse_address
from fedcausal.transport import credentials
from testbed.replication.cluster import run_async, run_cluster, wait_until

PREPARE = Prepare(5, True, 1, (2, 3), frozenset("c"))
SNAPSHOT = Snapshot(1, 0, Membership({"a": "localhost:1"}), "a" * 64, ("b" * 64,))
MESSAGES = (
    PREPARE,
    Promise(PREPARE, True, Standing(1, True, False), 5, (2, 3)),
    Accept(5, 1, (2, 3), (Entry(5, b"payload", ("c" * 64,)),), SNAPSHOT, SNAPSHOT.get_id(), 3, (1, 4)),
    Hello(1, "cluster", "", "control", "localhost:1"),
    frames.FetchRequest(1, "d" * 64),
    frames.SegmentChunk(1, 7, b"content"),
)


async def decode_frame(content):
    reader = asyncio.StreamReader()
    reader.feed_data(content)
    reader.feed_eof()
    return await read_frame(reader)


@run_async
async def test_mutated_frames_decode_to_a_valid_message_or_are_refused():
    rng, refusal_count = random.Random(1), 0
    for message in MESSAGES:
        assert await decode_frame(encode_frame(message)) == message
    for _ in range(30_000):
        body = bytearray(encode_frame(rng.choice(MESSAGES))[4:])
        for _ in range(rng.randint(1, 3)):
            offset = rng.randrange(len(body) + 1)
            body[offset : offset + rng.randrange(3)] = rng.randbytes(rng.randrange(3))
        try:
            message = await decode_frame(len(body).to_bytes(4, "big") + body)
        except FrameError:
            refusal_count += 1
        else:
            assert await decode_frame(encode_frame(message)) == message
    assert 15_000 < refusal_count < 30_000


@pytest.mark.parametrize(
    "body",
    [
        b"\x91" * 100_000,
        b"\x94\xa8Presence\xc3\x00" + b"\x91" * 100_000,
        b"\x93\xadRepairRequest\x01\xdd\xff\xff\xff\xff",
        encode_frame(frames.FetchRequest(1, "../log.sqlite3"))[4:],
        encode_frame(frames.FetchRequest(-1, "d" * 64))[4:],
    ],
    ids=["nested", "nested_extra_field", "huge_array", "path_as_digest", "negative_id"],
)
@run_async
async def test_malformed_frame_is_refused(body):
    with pytest.raises(FrameError):
        await decode_frame(len(body).to_bytes(4, "big") + body)


@run_async
async def test_oversized_frame_is_refused_before_its_body_arrives():
    with pytest.raises(FrameError, match="exceeds the limit"):
        await decode_frame((frames.MAX_FRAME_BYTES + 1).to_bytes(4, "big"))


async def send_until_closed(cluster, config, content):
    """Send `content` to replica "a" with the certificate of `config`, and return all that it answers."""
    context = ssl.create_default_context(cadata=cluster.authority.certificate_pem)
    if config is not None:
        context.load_cert_chain(config.certificate_path, config.key_path)
    address = parse_address(cluster.get_address("a"))
    reader, writer = await asyncio.open_connection(
        *address, ssl=context, server_hostname=credentials.REPLICA_DNS_NAME
    )
    writer.write(content)
    received = b""
    with contextlib.suppress(OSError):
        async with asyncio.timeout(60):
            received = await reader.read()
    assert reader.at_eof() or reader.exception() is not None
    writer.transport.abort()
    return received


@run_async
async def test_replica_closes_bad_connections_and_keeps_serving(tmp_path, monkeypatch):
    async with run_cluster(tmp_path) as cluster:
        hello = encode_frame(
            Hello(frames.PROTOCOL_VERSION, cluster.cluster_id, "", "control", cluster.get_address("x"))
        )
        foreign_key_pair = credentials.issue_replica_certificate(credentials.create_authority("other"), "x")
        with monkeypatch.context() as patch:
            patch.setattr(credentials, "REPLICA_DNS_NAME", "site.example")
            site_key_pair = credentials.issue_replica_certificate(cluster.authority, "x")
        assert await send_until_closed(cluster, None, hello) == b""
        for key_pair in (foreign_key_pair, site_key_pair):
            assert await send_until_closed(cluster, cluster.create_config("x", key_pair), hello) == b""
        config = cluster.create_config("x")
        for content in (encode_frame(PREPARE), b"\xff" * 4):
            assert await send_until_closed(cluster, config, content) == b""
        for content in (hello, b"\xff" * 4, b"\x00\x00\x00\x01\xc1"):
            assert await send_until_closed(cluster, config, hello + content) in (
                b"",
                encode_frame(HelloReply(None, receipts=())),
            )
        assert await cluster.append(b"next") == 1


@pytest.mark.parametrize("fault", ["other_cluster_id", "certificate_of_another_replica"])
@run_async
async def test_misconfigured_replica_receives_nothing(tmp_path, fault):
    async with run_cluster(tmp_path) as cluster:
        leader_id, follower_id, _ = await cluster.wait_until_healthy()
        await cluster.stop_replicas([follower_id])
        cluster.replace_disk(follower_id)
        await cluster.append(b"first")
        if fault == "other_cluster_id":
            config = replace(cluster.create_config(follower_id), cluster_id="other")
        else:
            config = cluster.create_config(
                follower_id, credentials.issue_replica_certificate(cluster.authority, "x")
            )
        replica = await cluster.start_replica(follower_id, config)
        with pytest.raises(UnavailableError):
            await replica.read_barrier(timeout=1)
        assert cluster.state_machines[follower_id].payloads == []
        await wait_until(
            lambda: cluster.replicas[leader_id].get_status().unreachable_members == (follower_id,)
        )


@run_async
async def test_presence_is_compatible_with_releases_that_know_fewer_fields():
    class FirstPresence(msgspec.Struct, tag="Presence", array_like=True):
        is_voter: bool
        missing_segment_count: int

    assert await decode_frame(encode_frame(FirstPresence(True, 3))) == frames.Presence(True, 3)
    current = frames.Presence(True, 3, 2.0, (frames.SlowLink("a", "1 kB/s", True),), 1.0, 1.0)
    assert msgspec.msgpack.decode(encode_frame(current)[4:], type=FirstPresence) == FirstPresence(True, 3)
