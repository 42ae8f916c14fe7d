"""A real Postgres, which a test can break, and a cluster whose source `db` it can feed."""

import os
import shutil
import signal
import subprocess
import tempfile
from contextlib import contextmanager, suppress
from pathlib import Path

from cluster import BINARY, wait_for

PASSWORD = "s3cret"
OWNER = "nobody" if os.getuid() == 0 else None
"""Postgres refuses to run as root."""
TRANSFER = r"""
\set from random(1, 100000 * :scale - 1)
\set to random(:from + 1, 100000 * :scale)
\set amount random(-5000, 5000)
BEGIN;
UPDATE pgbench_accounts SET abalance = abalance - :amount WHERE aid = :from;
UPDATE pgbench_accounts SET abalance = abalance + :amount WHERE aid = :to;
END;
"""
"""A script for `pgbench` that keeps the sum of all balances at 0."""


def tool(name):
    """Debian keeps the server's programs off the PATH."""
    found = max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"), default=None) or shutil.which(name)
    assert found, "these tests need Postgres 15 or later"
    return found


class Postgres:
    """It takes only TLS and passwords."""

    def __init__(self, folder, port):
        self.folder, self.port, self.data = folder, port, folder / "data"
        (folder / "password").write_text(PASSWORD)
        self.as_owner(tool("initdb"), "-N", "-EUTF8", "-Upostgres", "-Ascram-sha-256", "--pwfile=password", "data")
        self.certify("localhost")
        (self.data / "pg_hba.conf").write_text("hostssl all all all scram-sha-256\n")
        self.url = (
            f"postgres://postgres@localhost:{port}/postgres?sslmode=verify-full&sslrootcert={self.data}/server.crt"
        )
        self.environment = os.environ | {"PGPASSWORD": PASSWORD}

    @classmethod
    @contextmanager
    def running(cls, port):
        with tempfile.TemporaryDirectory() as folder:
            if OWNER:
                shutil.chown(folder, OWNER)
            server = cls(Path(folder), port)
            server.start()
            try:
                yield server
            finally:
                server.stop(signal.SIGQUIT)

    def as_owner(self, *command):
        subprocess.run(command, cwd=self.folder, user=OWNER, check=True, capture_output=True)

    def certify(self, name):
        """Makes it a certificate, which is its own authority."""
        names = f"-subj /CN={name} -addext subjectAltName=DNS:{name} -addext basicConstraints=CA:FALSE"
        files = "-keyout data/server.key -out data/server.crt"
        self.as_owner(*f"openssl req -x509 -nodes -newkey rsa:2048 {names} {files}".split())

    def is_known_as(self, name):
        """Whether it presents a certificate for this name."""
        command = ["openssl", "s_client", "-starttls", "postgres", "-connect", f"localhost:{self.port}"]
        return name in subprocess.run(command, input="", capture_output=True, text=True).stdout

    def start(self):
        settings = ["wal_level=logical", "ssl=on", "unix_socket_directories=", "log_min_messages=panic"]
        command = [tool("postgres"), "-D", self.data, "-p", str(self.port), *(f"--{each}" for each in settings)]
        self.process = subprocess.Popen(command, cwd=self.folder, user=OWNER)

        def is_ready():
            # It does not start while a process of its last life is left.
            if self.process.poll() is not None:
                self.process = subprocess.Popen(command, cwd=self.folder, user=OWNER)
            return subprocess.call([tool("pg_isready"), "-q", "-d", self.url]) == 0

        wait_for(is_ready)

    def stop(self, number):
        self.process.send_signal(number)
        self.process.wait()

    def crash(self):
        """Kills all its processes, and starts it again."""
        pid = self.process.pid
        children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True).stdout.split()
        self.stop(signal.SIGKILL)
        for child in children:
            with suppress(ProcessLookupError):
                os.kill(int(child), signal.SIGKILL)
        self.start()

    def copy(self, source, target):
        """Stops it at once, and copies its folder `data` or puts a copy back."""
        self.stop(signal.SIGQUIT)
        shutil.rmtree(self.folder / target, ignore_errors=True)
        self.as_owner("cp", "-a", source, target)
        self.start()

    def sql(self, statements):
        """Runs them as one transaction, and gives the rows as tuples of strings."""
        command = [tool("psql"), "-XqAt", "-F", "\t", "-c", statements, self.url]
        printed = subprocess.check_output(command, env=self.environment, text=True)
        return [tuple(line.split("\t")) for line in printed.splitlines()]

    @contextmanager
    def transaction(self, statement):
        """One that stays open after this statement, and is rolled back in the end."""
        command, pipe = [tool("psql"), "-XqAt", self.url], subprocess.PIPE
        with subprocess.Popen(command, env=self.environment, stdin=pipe, stdout=pipe, text=True) as psql:
            print(f"BEGIN; {statement}; SELECT 1;", file=psql.stdin, flush=True)
            assert psql.stdout.readline()
            yield

    @contextmanager
    def reading(self, slot):
        """Another consumer of logical replication, whose name is the slot's, and which confirms all within a second."""
        command = [tool("pg_recvlogical"), "-d", self.url, "-S", slot, "--start", "-F1", "-s1", "-f", os.devnull]
        options = ["-o", "proto_version=1", "-o", "publication_names=cutwater_db"]
        with subprocess.Popen(command + options, env=self.environment | {"PGAPPNAME": slot}) as reader:
            try:
                wait_for(lambda: self.sql(f"SELECT 1 FROM pg_replication_slots WHERE slot_name = '{slot}' AND active"))
                yield
            finally:
                reader.kill()

    def pgbench(self, *arguments, **options):
        return subprocess.Popen([tool("pgbench"), *map(str, arguments), self.url], env=self.environment, **options)


class Feed:
    """`cutwater feed postgres db`. At the end of a `with` block it is killed."""

    def __init__(self, cluster, postgres, *flags):
        self.command = [BINARY, "feed", "postgres", "db", "--data", cluster.data, "--database", postgres.url, *flags]
        self.environment = postgres.environment
        self.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()

    def start(self):
        descriptor, name = tempfile.mkstemp()
        self.log = Path(name)
        self.process = subprocess.Popen(self.command, env=self.environment, stderr=descriptor)
        os.close(descriptor)

    def kill(self):
        self.process.kill()
        self.process.wait()
        print(self.log.read_text())
        self.log.unlink()

    def restart(self):
        assert self.process.poll() is None, "the feed has ended by itself"
        self.kill()
        self.start()

    def await_log(self, text):
        wait_for(lambda: self.process.poll() is not None or text in self.log.read_text())
        assert text in self.log.read_text()

    def error(self):
        """Waits until it stops, and gives the reason."""
        assert self.process.wait() == 1
        return self.log.read_text().partition("error: ")[2]
