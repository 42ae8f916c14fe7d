"""113_folder_of_an_undone_history_is_refilled_with_a_later_relation.py, in a cluster that is held to format 8. The server cannot ask its mates what they have recorded."""
import runpy

from kit import *

os.environ["MAX_FORMAT"] = "8"
runpy.run_path(str(Path(__file__).parent.parent / "113_folder_of_an_undone_history_is_refilled_with_a_later_relation.py"))
