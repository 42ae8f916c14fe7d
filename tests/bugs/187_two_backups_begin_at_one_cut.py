"""A backup that begins while another at the same cut is being read keeps its pins, and so may take longer than the retention.
CONTROL=1 leaves the other out."""
from concurrent.futures import ThreadPoolExecutor

from kit import *

FILES = {"s.dl": ".decl item(text: symbol)\n", "network.toml": '[sources.a]\nschema = "s.dl"\n'}


def begin():
    response = c.open("operator", "GET", "/v1/backup", url=c.urls()[0])
    response.read(1 << 18)
    return response


def finish(response):
    try:
        return bool(response.read())
    except (OSError, http.client.HTTPException):
        return False


with Cluster(FILES, "--retention", "3s", "--round-trip", "250ms") as c, ThreadPoolExecutor() as pool:
    for _ in range(20):
        c.write("a", insert={"item": [[os.urandom(500).hex()] for _ in range(2000)]})
    time.sleep(6)
    elections, slow = c.log().count("is elected leader"), []
    for n in range(12):
        position = c.write("a", insert={"item": [[str(n)]]})
        time.sleep(0.1)
        other = None if os.environ.get("CONTROL") else pool.submit(finish, begin())
        slow.append(begin())
        assert not other or other.result()
    for n in range(10):
        c.write("a", insert={"item": [[str(-n)]]})
        time.sleep(1)
    failed = sum(not finish(response) for response in slow)
    if failed and c.log().count("is elected leader") > elections:
        holds("a leader has changed, which may end a backup")
    (broken if failed else holds)(f"{failed} of {len(slow)} backups that stalled for some seconds were broken off")
