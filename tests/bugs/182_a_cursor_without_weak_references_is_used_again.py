"""A regression of db74e36e. The Python client's README: a cursor or other iterable that is used again and has no rows is refused only after a failure.
Here no call fails: a `csv.reader` follows a growing file, and a cursor that takes no weak reference, as one written in C may not, is executed anew.
With CONTROL=1 the rows are given as lists. Run it in the repository's root."""
import csv

from feedkit import *


class Cursor:
    __slots__ = ("rows",)
    __iter__ = lambda self: self
    __next__ = lambda self: next(self.rows)

    def execute(self, rows):
        self.rows = iter(rows)
        return self


cutwater, given, refused = python_client(), list if os.environ.get("CONTROL") else lambda rows: rows, []
with Cluster(network("allow(vm: symbol)", "seen(vm: symbol)")) as cluster:
    producer = cutwater.Client(cluster.urls(), cluster.token("source:db")).producer("db")
    cursor, file = Cursor(), (cluster.folder / "seen.csv").open("w")
    reader = csv.reader((cluster.folder / "seen.csv").open())
    for table in [["a"]], [], []:
        try:
            producer.write(clear=["allow"], insert={"allow": given(cursor.execute(table))})
        except TypeError:
            refused.append("cursor")
    for text in "a\n", "", "b\n":
        print(text, end="", file=file, flush=True)
        try:
            producer.write(insert={"seen": given(reader)})
        except TypeError:
            refused.append("csv.reader")
    (broken if refused else holds)(f"refused: {refused}; the table is empty, and `allow` is {settled(cluster, 'allow')}")
