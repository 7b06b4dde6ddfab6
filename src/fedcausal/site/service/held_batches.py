"""The batches that a site has accepted and not yet answered, within a bound on their memory."""

import threading

from fedcausal.api.site_messages import MAX_BATCH_BYTES, MAX_HELD_BATCH_COUNT, WorkBatch, encode_message

_MAX_HELD_BYTES = 2 * MAX_BATCH_BYTES


class HeldBatches:
    """Thread-safe."""

    def __init__(self) -> None:
        # By batch id, with the encoded size.
        self._batches: dict[str, tuple[WorkBatch, int]] = {}
        # Those that `take_batch` has not returned yet, oldest first.
        self._waiting_batches: dict[str, WorkBatch] = {}
        self._byte_count = 0
        self._is_closed = False
        self._condition = threading.Condition()

    def close(self) -> None:
        with self._condition:
            self._is_closed = True
            self._condition.notify_all()

    def list_ids(self) -> tuple[str, ...]:
        with self._condition:
            return tuple(self._batches)

    def contains_batch(self, batch: WorkBatch) -> bool:
        with self._condition:
            return batch.batch_id in self._batches and self._batches[batch.batch_id][0] is batch

    def add_batch(self, batch: WorkBatch) -> bool:
        """Return False if the batch does not fit. The coordinator then issues it again."""
        size = len(encode_message(batch))
        with self._condition:
            if batch.batch_id not in self._batches:
                if len(self._batches) >= MAX_HELD_BATCH_COUNT or self._byte_count + size > _MAX_HELD_BYTES:
                    return False
                self._batches[batch.batch_id] = batch, size
                self._waiting_batches[batch.batch_id] = batch
                self._byte_count += size
                self._condition.notify_all()
            return True

    def drop_batch(self, batch_id: str) -> None:
        with self._condition:
            if batch_id in self._batches:
                self._byte_count -= self._batches.pop(batch_id)[1]
                self._waiting_batches.pop(batch_id, None)

    def take_batch(self, timeout: float) -> WorkBatch | None:
        """Return the next batch to compute, which stays held. Return None once closed or at `timeout`."""
        with self._condition:
            self._condition.wait_for(lambda: self._is_closed or self._waiting_batches, timeout)
            if self._is_closed or not self._waiting_batches:
                return None
            return self._waiting_batches.pop(next(iter(self._waiting_batches)))
