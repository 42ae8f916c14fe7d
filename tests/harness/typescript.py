"""Scripts that use the TypeScript client."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from .cluster import ROOT
from .waiting import HarnessError

CLIENT = ROOT / "clients/typescript"


def node(script: str, *arguments: object, timeout: float = 120) -> Any:
    """Runs a module in Node, in which `cutwater` is the client. Gives the JSON that it prints last."""
    built = CLIENT / "dist/index.js"
    if not built.exists() or any(file.stat().st_mtime > built.stat().st_mtime for file in CLIENT.glob("src/*")):
        raise HarnessError("build the TypeScript client first: npm --prefix clients/typescript ci")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "script.mjs").write_text(f"import * as cutwater from {json.dumps(built.as_uri())};\n{script}")
        command = ["node", "script.mjs", *map(str, arguments)]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=timeout)
    if done.returncode != 0:
        raise HarnessError("the script failed: " + done.stderr[-800:])
    return json.loads(done.stdout.splitlines()[-1])
