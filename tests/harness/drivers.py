"""A program that uses one of the four clients, and does what a test tells it to. See tests/clients/README.md."""

import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from queue import SimpleQueue
from typing import Any

from .cluster import BINARY
from .waiting import HarnessError

LANGUAGES = "go", "python", "rust", "typescript"
FOLDER = Path(os.environ.get("CUTWATER_DRIVERS", Path(BINARY).parents[1] / "drivers"))
"""Where `scripts/install-drivers` has put them."""
PATIENCE = 90


class Failed(Exception):
    """The client has given an error: the code of a refusal, or a kind such as `Unavailable`."""

    def __init__(self, error: str, text: str) -> None:
        super().__init__(f"{error}: {text}")


class Driver:
    """It runs until the test ends. A `token` that is a path is read for each request."""

    def __init__(self, language: str, urls: Sequence[str], token: str | Path, timeout: float = 60) -> None:
        commands: dict[str, list[Any]] = {
            "go": [FOLDER / "go-driver"],
            "python": [sys.executable, FOLDER / "python/driver.py"],
            "rust": [FOLDER / "rust-driver"],
            "typescript": ["node", FOLDER / "typescript/driver.mjs"],
        }
        if not (words := commands[language])[-1].exists():
            raise HarnessError(f"there is no {words[-1]}; run `scripts/test install-drivers`")
        command = [*words, ",".join(urls), token, str(timeout)]
        self.language = language
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.notes: dict[str, list[Any]] = {"waiting": [], "part": [], "expired": []}
        self.replies: SimpleQueue[Any] = SimpleQueue()
        self._is_asked = False
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        for line in map(json.loads, self.process.stdout or ()):
            if (kind := next(iter(line))) in self.notes:
                self.notes[kind].append(line[kind])
            else:
                self.replies.put(line)
        self.replies.put({"error": "Ended", "text": "the driver has ended"})

    def tell(self, do: str, **members: object) -> None:
        assert self.process.stdin
        self.process.stdin.write(json.dumps({"do": do, **members}).encode() + b"\n")
        self.process.stdin.flush()

    def reply(self) -> Any:
        reply = self.replies.get(timeout=PATIENCE)
        if "error" in reply:
            raise Failed(**reply)
        return reply["ok"]

    def do(self, do: str, **members: object) -> Any:
        self.tell(do, **members)
        return self.reply()

    def close(self) -> None:
        """Has it close its client, and end."""
        assert self.process.stdin
        self.process.stdin.close()
        assert self.process.wait(PATIENCE) == 0

    def write(self, **transaction: object) -> Any:
        return self.do("write", transactions=[transaction])

    def read(self, name: str, **read: object) -> Any:
        return self.do("read", name=name, read={"limit": 1000} | read)

    def watch(self, *queries: str, after: str | None = None, way: str = "whole") -> "Driver":
        self.do("watch", queries=queries, after=after, way=way)
        return self

    def subscribe(self, after: str | None = "acked", lease: int | None = None, **more: object) -> "Driver":
        """Reads the subscription `s`."""
        members = {"lease_ms": lease and 1000 * lease, "only_looks": False, "way": "whole"} | more
        self.do("subscribe", name="s", after=after, **members)
        return self

    def ask_for_next(self) -> None:
        """Has it wait for the next event, which `next` then gives."""
        if not self._is_asked:
            self.notes["part"].clear()
            self.tell("next")
        self._is_asked = True

    def next(self) -> Any:
        """The next event, of any kind. Its `changes` have sorted rows, and no empty list."""
        self.ask_for_next()
        self._is_asked = False
        event, changes = self.reply(), dict[str, dict[str, list[Any]]]()
        whole = [change | {"query": query} for query, change in event.get("changes", {}).items()]
        for part in whole + self.notes["part"]:
            for sign in filter(part.get, ("insert", "delete")):
                changes.setdefault(part["query"], {}).setdefault(sign, []).extend(part[sign])
        for change in changes.values():
            for rows in change.values():
                rows.sort()
        return event | {"changes": changes}

    def next_change(self) -> Any:
        """The next event that is no progress."""
        while (event := self.next())["event"] == "progress":
            pass
        return event

    def idle_until(self, condition: Callable[[], object]) -> None:
        """Goes on asking for events, which must all be progress, until the condition holds."""
        for _ in range(PATIENCE * 20):
            self.ask_for_next()
            if condition():
                return
            if not self.replies.empty():
                assert (event := self.next())["event"] == "progress", event
            time.sleep(0.05)
        raise AssertionError(f"the condition did not hold within {PATIENCE} s")
