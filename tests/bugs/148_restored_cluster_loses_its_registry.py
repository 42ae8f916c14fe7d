"""The other script of this bug, for a cluster that began with a backup."""

import os
import runpy
from pathlib import Path

os.environ["RESTORED"] = "1"
runpy.run_path(str(next(Path(__file__).parent.glob("148_registry_*.py"))))
