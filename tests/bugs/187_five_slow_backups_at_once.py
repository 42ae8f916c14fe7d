"""Five backups at once, each longer than the retention, must all be saved while no leader changes. CONTROL=1 takes four."""
import threading
from concurrent.futures import ThreadPoolExecutor

from kit import *

FILES = {"s.dl": ".decl item(text: symbol)\n", "network.toml": "".join(f'[sources.{name}]\nschema = "s.dl"\n' for name in "ab")}


def load():
    while True:
        c.once("source:b", "POST", "/v1/sources/b/transactions", {"insert": {"item": [["x"]]}}, url=url)
        time.sleep(0.01)


def slow_backup(number):
    time.sleep(0.3 * number)
    try:
        response = c.open("operator", "GET", "/v1/backup", url=url)
        assert response.status == 200
        for _ in range(10):
            response.read(1 << 20), time.sleep(1)
        return len(response.read()) > 0
    except (OSError, http.client.HTTPException):
        return False


with Cluster(FILES, "--retention", "2s", "--round-trip", "250ms") as c, ThreadPoolExecutor(5) as pool:
    url = c.urls()[0]
    for _ in range(20):
        c.write("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})
    threading.Thread(target=load, daemon=True).start()
    for _ in range(5):
        elections = c.log().count("is elected leader")
        saved = list(pool.map(slow_backup, range(4 if os.environ.get("CONTROL") else 5)))
        if all(saved):
            holds("all backups were saved")
        if c.log().count("is elected leader") == elections:
            broken(f"{saved.count(False)} of {len(saved)} backups were broken off, though no leader changed")
    unclear("leaders changed in every run")
