"""The second part of 166_source_server_with_an_undone_catalog_refuses_its_gateway.py, in a cluster that is held to format 8. No peer tells the returning server of the sources."""
import runpy

from kit import *

sys.argv[3:] = ["returned"]
os.environ["MAX_FORMAT"] = "8"
runpy.run_path(str(Path(__file__).parent.parent / "166_source_server_with_an_undone_catalog_refuses_its_gateway.py"))
