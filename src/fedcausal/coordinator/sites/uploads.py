"""Request bodies that sites send in chunks. They live in the leader's memory. No I/O."""

from dataclasses import dataclass, field

from fedcausal.api.site_messages import UploadChunk
from fedcausal.protocol.encoding import compute_digest
from fedcausal.protocol.errors import InputError

# Seconds without a chunk, after which an upload is discarded.
UPLOAD_IDLE_TIMEOUT = 600.0
# A complete body is kept this long, so that a lost response does not cost the whole transfer again.
COMPLETE_UPLOAD_TIMEOUT = 60.0


@dataclass
class Upload:
    digest: str
    size: int
    used_at: float
    content: bytearray = field(default_factory=bytearray)

    @property
    def is_complete(self) -> bool:
        return len(self.content) == self.size

    def write_bytes(self, offset: int, data: bytes, now: float) -> bool:
        """Return whether any byte was new. An abandoned request and its retry may overlap."""
        if offset + len(data) > self.size:
            raise InputError(f"the chunk ends at byte {offset + len(data)}, past the size of {self.size}")
        self.used_at = now
        if not offset <= len(self.content) < offset + len(data):
            return False
        self.content += memoryview(data)[len(self.content) - offset :]
        return True

    def read_body(self) -> bytes:
        body = bytes(self.content)
        if compute_digest(body) != self.digest:
            self.content.clear()
            raise InputError(f"the uploaded body does not have the digest {self.digest}")
        return body


class Uploads:
    """Holds one upload for each site and path. `now` is a monotonic time in seconds."""

    def __init__(self) -> None:
        self._uploads: dict[tuple[str, str], Upload] = {}

    def open_upload(self, site: str, path: str, chunk: UploadChunk, now: float) -> Upload:
        upload = self._uploads.get((site, path))
        if upload is None or (upload.digest, upload.size) != (chunk.digest, chunk.size):
            upload = self._uploads[site, path] = Upload(chunk.digest, chunk.size, now)
        return upload

    def discard_idle_uploads(self, now: float) -> None:
        for key, upload in list(self._uploads.items()):
            if now - upload.used_at > (
                COMPLETE_UPLOAD_TIMEOUT if upload.is_complete else UPLOAD_IDLE_TIMEOUT
            ):
                del self._uploads[key]
