"""Prints the transaction that replaces an account's pages. Usage: reload.py TENANT ACCOUNT FILE…"""

import json
import sys
from pathlib import Path

tenant, account, *files = sys.argv[1:]
if not files:
    sys.exit("give the files of all the account's pages")
clear = [{"relation": "response", "where": {"tenant": tenant, "account": account}}]
rows = [[tenant, account, json.loads(Path(file).read_text())] for file in files]
print(json.dumps({"clear": clear, "insert": {"response": rows}}))
