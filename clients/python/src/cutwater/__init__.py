"""A client of Cutwater, which does what is easy to get wrong: retrying safely, failing over and resuming."""

from .client import Client
from .documents import (
    Answer,
    Behind,
    Cause,
    Change,
    Event,
    Explanation,
    Head,
    LatestWrite,
    Page,
    Part,
    Position,
    Positions,
    Row,
    SourceRows,
    Step,
    Subscription,
    Supposed,
    Waiting,
)
from .errors import Aborted, Error, InDoubt, Interrupted, Refused, Unavailable, Unresolved
from .events import ACKED, Events
from .producer import Producer, Receipt

__all__ = [
    "ACKED",
    "Aborted",
    "Answer",
    "Behind",
    "Cause",
    "Change",
    "Client",
    "Error",
    "Event",
    "Events",
    "Explanation",
    "Head",
    "InDoubt",
    "Interrupted",
    "LatestWrite",
    "Page",
    "Part",
    "Position",
    "Positions",
    "Producer",
    "Receipt",
    "Refused",
    "Row",
    "SourceRows",
    "Step",
    "Supposed",
    "Subscription",
    "Unavailable",
    "Unresolved",
    "Waiting",
]
