"""A client of Cutwater, which does what is easy to get wrong: retrying safely, failing over and resuming."""

from .client import ACKED, Client
from .documents import Answer, Change, Event, Explanation, LatestWrite, Positions, Row, Step
from .errors import Aborted, Error, Refused, Unavailable
from .producer import Producer, Receipt

__all__ = [
    "ACKED",
    "Aborted",
    "Answer",
    "Change",
    "Client",
    "Error",
    "Event",
    "Explanation",
    "LatestWrite",
    "Positions",
    "Producer",
    "Receipt",
    "Refused",
    "Row",
    "Step",
    "Unavailable",
]
