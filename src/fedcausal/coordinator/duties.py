"""Background work that must outlast its errors."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager

from fedcausal.protocol.errors import FedcausalError, UnavailableError

logger = logging.getLogger(__name__)

DUTY_INTERVAL = 1.0


@contextmanager
def log_failure(duty_name: str, **fields: str) -> Iterator[None]:
    """An error about one search, site or schedule ends neither the replica nor the work on the others."""
    try:
        yield
    except UnavailableError:
        pass  # The cluster status reports the cause.
    except FedcausalError as error:
        logger.warning("duty was refused", extra={"duty": duty_name, "error": str(error), **fields})
    except Exception:
        logger.exception("duty failed", extra={"duty": duty_name, **fields})


async def repeat_duty(duty: Callable[..., Awaitable[None]], *arguments: object) -> None:
    while True:
        with log_failure(duty.__name__):
            await duty(*arguments)
        await asyncio.sleep(DUTY_INTERVAL)
