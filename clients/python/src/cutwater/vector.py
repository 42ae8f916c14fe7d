"""Makes whole the events that name only the positions that have moved."""

from dataclasses import replace

from .documents import Head


class Vector:
    """As of a stream's last event."""

    def __init__(self) -> None:
        self._positions: dict[str, int] = {}
        self._history = ""
        self._claims: dict[str, str] = {}
        """The items of that history by their sources, once an event has lacked some."""

    def complete(self, event: Head, is_moved: bool) -> Head:
        """Takes the next event, and gives it all positions and their history."""
        if not is_moved:
            self._positions, self._history, self._claims = dict(event.positions), event.history, {}
            return event
        epoch, *claims = event.history.split(",")
        earlier = [] if self._claims else self._history.split(",")[1:]
        self._claims |= {claim.partition(":")[0]: claim for claim in earlier + claims}
        self._positions |= event.positions
        return replace(event, positions=dict(self._positions), history=",".join([epoch, *self._claims.values()]))
