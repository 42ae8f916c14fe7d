"""The ways in which a call fails."""

from collections.abc import Mapping
from typing import Any


class Error(Exception):
    """A call has failed."""


class Refused(Error):
    """The cluster said no, and nothing changed; or it has ended a watch for good."""

    def __init__(self, problem: Mapping[str, Any]) -> None:
        excerpts = [error["rendered"] for error in problem.get("errors", [])]
        super().__init__("\n\n".join(excerpts) or problem["detail"])
        self.code: str = problem["code"]
        """Stable, such as `bad_query` or `cursor_gone`."""


class Unavailable(Error):
    """No gateway gave an answer in time. The call may have taken effect all the same, and can be repeated."""
