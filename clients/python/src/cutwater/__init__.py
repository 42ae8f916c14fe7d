"""A client of Cutwater, which does what is easy to get wrong: retrying safely, failing over and resuming."""

from .client import ACKED, Client, Producer
from .documents import Answer, Change, Event, Positions, Row
from .errors import Error, Refused, Unavailable

__all__ = [
    "ACKED",
    "Answer",
    "Change",
    "Client",
    "Error",
    "Event",
    "Positions",
    "Producer",
    "Refused",
    "Row",
    "Unavailable",
]
