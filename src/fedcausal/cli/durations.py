"""Durations and times in the operator's options and tables."""

import re
import time

from fedcausal.protocol.errors import InputError

_UNIT_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def parse_duration(text: str, option_name: str) -> float:
    """Return seconds."""
    match = re.fullmatch(r"([1-9][0-9]{0,4})([smhd])", text)
    if not match:
        raise InputError(
            f"{option_name} {text!r} must be a number from 1 to 99999 followed by s, m, h or d, such as 90d"
        )
    return float(int(match[1]) * _UNIT_SECONDS[match[2]])


def parse_lifetime(text: str) -> float:
    """Return the seconds of an --expires option, or 0 for never."""
    return 0.0 if text == "never" else parse_duration(text, "--expires")


def format_utc_time(unix_time: float) -> str:
    return time.strftime("%Y-%m-%d %H:%M:%S", time.gmtime(unix_time))
