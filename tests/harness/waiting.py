"""Waiting for conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")


class HarnessError(Exception):
    """A step on the way to a test's check has failed, so the test says nothing about its promise."""


def wait_for(condition: Callable[[], T], seconds: float = 60, pause: float = 0.1) -> T | None:
    """The first true value of `condition()`, or None after so long. Use it in an `assert`."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(pause)
    return value


def eventually(condition: Callable[[], T | None], seconds: float = 60, pause: float = 0.1) -> T:
    """The first true value of `condition()`. It is an error if there is none after so long."""
    if (value := wait_for(condition, seconds, pause)) is None:
        raise HarnessError(f"the condition did not hold within {seconds} s")
    return value
