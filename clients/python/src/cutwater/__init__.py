"""A client of Cutwater, which does what is easy to get wrong: retrying safely, failing over and resuming."""

from .client import ACKED, Client
from .documents import (
    Answer,
    Behind,
    Cause,
    Change,
    Event,
    Explanation,
    LatestWrite,
    Page,
    Position,
    Positions,
    Row,
    SourceRows,
    Step,
    Subscription,
    Supposed,
    Waiting,
)
from .errors import Aborted, Error, InDoubt, Refused, Unavailable, Unresolved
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
    "Explanation",
    "InDoubt",
    "LatestWrite",
    "Page",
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
