"""The ways in which a call fails."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .producer import Receipt


class Error(Exception):
    """A call has failed."""


class Refused(Error):
    """The cluster said no, and nothing changed; or it has ended a watch for good."""

    def __init__(self, problem: Mapping[str, Any]) -> None:
        excerpts = [error["rendered"] for error in problem.get("errors", [])]
        super().__init__("\n\n".join(excerpts) or problem["detail"])
        self.code: str = problem["code"]
        """Stable, such as `bad_query` or `cursor_gone`."""
        self.status: int | None = problem.get("status")
        """That of the response; none at the end of a watch."""
        self.limit: str | None = problem.get("limit")
        """The quota or other limit that was reached, if that is the reason."""
        self.temporary: bool = problem.get("temporary", False)
        """Whether a query has failed only until it fits again. A watch can then go on after its last cursor."""


class Aborted(Error):
    """A transaction was not written, as its producer has stopped at an earlier one."""

    def __init__(self, cause: Error) -> None:
        super().__init__(f"its producer has stopped: {cause}")
        self.__cause__ = cause


class Unavailable(Error):
    """No gateway gave an answer in time. The call may have taken effect all the same, or may yet."""

    receipt: "Receipt | None" = None
    """From a `write`: its transaction is still being tried, and this says what becomes of it."""


class Interrupted(Error):
    """An event in parts was cut off, and so never happened. The watch goes on from the event before it."""

    def __init__(self) -> None:
        super().__init__("the event was cut off; undo what you have taken of it, and ask for the next")


class InDoubt(Error):
    """A transaction may be in the log, and its producer can no longer tell. The text says how to find out."""


class Unresolved(Error):
    """An earlier `write` has ended without its outcome, and nobody has asked for that since. Nothing was queued."""

    def __init__(self, receipt: "Receipt") -> None:
        super().__init__(
            "an earlier write has ended without its outcome, and is still tried, so do not write it again; "
            "first wait for it, by `receipt.result()` or `flush()`"
        )
        self.receipt = receipt
        """That of the earlier write."""
