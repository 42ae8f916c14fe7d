"""The facts of the workload `estate`: projects, departments and advisories, which can be drawn and edited."""

from collections import defaultdict
from random import Random
from typing import Any, ClassVar, Literal

Fact = tuple[Any, ...]
Drawn = list[Fact | Literal[False]]
Rows = dict[str, list[Fact]]

MACHINE_SHARE = 0.6  # of a project's edits; the others go to any resource
REPLACED_SHARE = 0.1  # of edits; the others revise one fact
EPOCH, AGE = 1_700_000_000, 90_000_000  # machines were launched within so many seconds from then
STAGES = ["production-main", "production-spare", "staging-shared", "development-lab"]
WEAKNESSES = ["cwe-787/out-of-bounds-write", "cwe-416/use-after-free", "cwe-22/path-traversal", "cwe-20/bad-input"]
SERVICES = ["compute.machines", "compute.images", "storage.volumes", "network.firewalls", "billing.accounts"]
PURPOSES = ["archive", "codec", "database", "font", "http", "locale", "parser", "runtime"]
FAMILIES = [f"{kind}/{purpose}" for kind in ("deb", "pypi", "npm", "maven") for purpose in PURPOSES]
PACKAGES_IN_USE, PACKAGES_KNOWN = 1000, 24_000  # of each family, so most advisories are about versions that nobody runs
TLS_LIBRARIES, TLS_BUILDS, TLS_BUILDS_FLAWED = ["deb/libtls-core", "deb/libtls-crypto"], 200, 130


def new_name(rng: Random, prefix: str, digits: int) -> str:
    return prefix + hex(rng.getrandbits(4 * digits) | 1 << 4 * digits)[3:]


def package(family: str, number: int) -> str:
    return f"{family}-{number % 40}:2.{number // 40}.1"


class Holding:
    """Resources of one source that refer only to one another, so that they can be made, edited and forgotten together.

    Each kind of resource has a method that draws its facts: always as many, each (relation, *row), or False if absent.
    """

    KINDS: ClassVar[
        dict[str, tuple[str, int]]
    ] = {}  # kind -> the prefix of its names, and how many hexadecimal digits follow

    def __init__(self, rng: Random) -> None:
        self.rng, self.random = rng, rng.random
        self.names: dict[str, list[str]] = {kind: [] for kind in self.KINDS}
        self.facts: dict[str, Drawn] = {}
        self.tenant = ""  # of what all tenants share
        self.projects: list[str] = []

    def below(self, limit: float) -> int:
        return int(self.random() * limit)

    def pick(self, kind: str) -> str:
        names = self.names[kind]
        return names[int(self.random() * len(names))]

    def create(self, kind: str, *details: str) -> str:
        name = new_name(self.rng, *self.KINDS[kind])
        self.names[kind].append(name)
        self.facts[name] = getattr(self, kind)(name, *details)
        return name

    def populate(self, **counts: int) -> None:
        for kind, count in counts.items():
            for _ in range(count):
                self.create(kind)

    def present(self) -> list[Fact]:
        return [fact for drawn in self.facts.values() for fact in drawn if fact]

    def revise(self, kind: str, name: str) -> None:
        i = self.below(len(self.facts[name]))
        self.facts[name][i] = getattr(self, kind)(name)[i]

    def replace(self, kind: str, name: str) -> None:
        """The resource goes for good, and whatever referred to it refers to a new one."""
        self.names[kind].remove(name)
        del self.facts[name]
        heir = self.create(kind)
        for facts in self.facts.values():
            for i, fact in enumerate(facts):
                if fact and name in fact:
                    facts[i] = tuple(heir if value == name else value for value in fact)

    def edit(self) -> dict[str, Rows]:
        """Returns a transaction, perhaps an empty one. It replaces any resource, or revises any fact."""
        kinds = ["machine"] if "machine" in self.KINDS and self.random() < MACHINE_SHARE else self.names
        before, resources = set(self.present()), [(kind, name) for kind in kinds for name in self.names[kind]]
        if self.random() < REPLACED_SHARE:
            self.replace(*self.rng.choice([resource for resource in resources if resource[0] in self.KINDS]))
        else:
            self.revise(*self.rng.choices(resources, [len(self.facts[name]) for _, name in resources])[0])
        after = set(self.present())
        changes = {"delete": before - after, "insert": after - before}
        return {op: by_relation(sorted(facts)) for op, facts in changes.items() if facts}


class Project(Holding):
    """Some of one tenant's resources in one region. It is never replaced itself, since a directory names it too."""

    KINDS = {
        "network": ("vpc-", 17),
        "subnet": ("subnet-", 17),
        "secgroup": ("sg-", 17),
        "image": ("image/sha1:", 39),
        "machine": ("vm-", 24),
        "interface": ("nic-", 24),
        "disk": ("vol-", 24),
        "waiver": ("waiver-", 16),
    }

    def __init__(self, rng: Random, tenant: str, name: str) -> None:
        super().__init__(rng)
        self.tenant, self.name, self.projects = tenant, name, [name]
        n = self.size = 2 + min(int(rng.lognormvariate(2.275, 1)), 400)
        self.names["project"], self.facts[name] = [name], self.project(name)
        self.populate(network=2 + n // 10, subnet=2 + n // 6, secgroup=3 + n // 6, image=2 + n // 20)
        for _ in range(n):
            vm = self.create("machine")
            for kind in ["interface"] * (1 + self.below(1.3)) + ["disk"] * (1 + self.below(2.2)):
                self.create(kind, vm)
        self.populate(waiver=(n + 4) // 8)

    def project(self, name: str) -> Drawn:
        return [("project", name, self.tenant, self.size + self.below(50))]

    def network(self, name: str) -> Drawn:
        peer = self.pick("network")
        return [
            ("network", name, self.name),
            self.random() < 0.5 and ("gateway", name),
            peer != name and ("peering", name, peer),
        ]

    def subnet(self, name: str) -> Drawn:
        return [("subnet", name, self.pick("network"))]

    def secgroup(self, name: str) -> Drawn:
        return [
            ("secgroup", name, self.pick("network")),
            ("allow", name, f"172.16.{self.below(256)}.0/24", 1024 + self.below(4000)),
            self.random() < 0.15 and ("allow", name, "0.0.0.0/0", self.rng.choice([22, 443, 443])),
            *((peer := self.pick("secgroup")) != name and ("allow", name, peer, port) for port in (5432, 8080)),
        ]

    def image(self, name: str) -> Drawn:
        build = self.below(TLS_BUILDS)
        return [
            *(("installed", name, f"{library}:3.0.{build}") for library in TLS_LIBRARIES),
            *(("installed", name, package(family, self.below(PACKAGES_IN_USE))) for family in FAMILIES),
        ]

    def machine(self, name: str) -> Drawn:
        return [
            ("machine", name, self.name, EPOCH + self.below(AGE)),
            ("boots", name, self.pick("image")),
            ("placed", name, f"hall-{self.below(8)}/rack-{self.below(400)}"),
            ("label", name, "deployment/stage", STAGES[self.below(len(STAGES))]),
            ("label", name, "billing/cost-centre", f"cost-centre-{self.below(1000)}"),
            ("label", name, "network/host-name", new_name(self.rng, "node-", 16)),
        ]

    def interface(self, name: str, vm: str | None = None) -> Drawn:
        first, second = self.pick("secgroup"), self.pick("secgroup")
        return [
            ("interface", name, self.pick("subnet"), f"10.{self.below(256)}.{self.below(256)}.{self.below(256)}"),
            ("attached", name, vm or self.pick("machine")),
            ("guarded", name, first),
            self.random() < 0.5 and second != first and ("guarded", name, second),
        ]

    def disk(self, name: str, vm: str | None = None) -> Drawn:
        return [
            ("disk", name, self.name, min(int(20 * self.rng.paretovariate(1.5)), 10**6)),
            ("mounted", name, vm or self.pick("machine")),
            self.random() < 0.8 and ("encrypted", name, new_name(self.rng, "kms/key/", 32)),
        ]

    def waiver(self, name: str) -> Drawn:
        return [("waiver", name, self.pick(self.rng.choice(["machine", "image"])), self.rng.choice(WEAKNESSES))]


class Department(Holding):
    """The people who look after a few of a tenant's projects. Their teams start as a forest, and edits make cycles."""

    KINDS = {"role": ("role/", 20), "team": ("team/", 24), "user": ("user/", 32)}

    def __init__(self, rng: Random, tenant: str, projects: list[str]) -> None:
        super().__init__(rng)
        self.tenant, self.projects = tenant, projects
        self.populate(role=1 + len(projects) // 2, team=3 * len(projects), user=5 * len(projects))

    def role(self, name: str) -> Drawn:
        return [("permits", name, f"{service}.{self.rng.choice(['list', 'login'])}") for service in SERVICES]

    def team(self, name: str) -> Drawn:
        parent = self.pick("team")
        return [
            ("team", name, self.tenant),
            parent != name and ("nested", name, parent),
            self.random() < 0.7 and ("grant", name, self.pick("role"), self.rng.choice(self.projects)),
        ]

    def user(self, name: str) -> Drawn:
        first, second = self.pick("team"), self.pick("team")
        return [
            ("user", name, self.tenant),
            self.random() < 0.05 and ("suspended", name),
            ("member", name, first),
            second != first and ("member", name, second),
        ]


class Catalog(Holding):
    """The same size at every scale. A few edits concern a package in use, and so one machine in a thousand."""

    KINDS = {"advisory": ("TSA-", 12)}

    def __init__(self, rng: Random) -> None:
        super().__init__(rng)
        self.populate(advisory=4000)

    def advisory(self, name: str) -> Drawn:
        flawed = [(family, self.below(PACKAGES_KNOWN)) for family in self.rng.sample(FAMILIES, 4)]
        return [
            ("advisory", name, self.rng.choice(WEAKNESSES), 1 + self.below(100)),
            self.random() < 0.05 and ("disputed", name),
            *(("affects", name, package(family, n), package(family, n + 40)) for family, n in flawed),
        ]


def by_relation(facts: list[Fact]) -> Rows:
    rows: Rows = defaultdict(list)
    for fact in facts:
        rows[fact[0]].append(fact[1:])
    return rows
