#!/usr/bin/env python3
"""Writes an inventory of TLS certificates, in the format of README.md: rows of a dozen long, mostly unique symbols.

Scale 1 is 13 sources, 25 programs, 2,000 tenants, 400,000 certificates of 560 bytes and 2,000 renewals a second. The
storm distrusts one root, below which are a third of the certificates, scattered over all tenants and all of each table.
"""

import re
from pathlib import Path

from workload import Row, Workload

ROOTS, ISSUERS_PER_ROOT = 3, 40
ALGORITHMS = ["ecdsa-secp256r1-with-sha256", "rsassa-pss-3072-with-sha384", "ed25519"]
RULES = Path(__file__).with_name("certificates_rules")
NAMES = re.findall(r"(\w+): symbol", (RULES / "site.dl").read_text())


def certificate(workload: Workload, tenant: str, issuers: list[str]) -> Row:
    name, rng = workload.name, workload.rng
    return (
        tenant,
        name("", 40),
        rng.choice(issuers),
        f"{name('svc-', 12)}.{tenant}.internal.example",
        name("sha256:", 64),
        name("", 40),
        name(f"vault:kv/data/{tenant}/tls/", 32),
        name(f"urn:balancer:{tenant}:listener/", 24),
        f"directory:people/{name('', 16)}/on-call",
        name("transparency:shard-2027/entry/", 48),
        name("acme:order/", 32),
        rng.choice(ALGORITHMS),
    )


def atom(view: str, *wanted: str) -> str:
    return f"{view}({', '.join(column if column in wanted else '_' for column in NAMES)})"


def add_queries(workload: Workload, tenant: str) -> None:
    for query, view, wanted in [
        ("to_replace", "untrusted", NAMES[1:]),
        ("pins", "trusted", ["subject", "fingerprint", "key_id", "endpoint"]),
    ]:
        columns = ", ".join(f"{column}: symbol" for column in wanted)
        workload.query(tenant, query, columns, f"answer({', '.join(wanted)}) :- {atom(view, *wanted)}.")
    both = f"answer(serial) :- {atom('trusted', 'serial')}, {atom('untrusted', 'serial')}."
    workload.query(tenant, "canary", "serial: symbol", both)


def main() -> None:
    workload = Workload(__doc__)
    rng, sites = workload.rng, [f"site{n}" for n in range(min(12, workload.scaled(24, 2)))]
    workload.source("authorities", "authorities")
    workload.program("chains", "chains", "authorities.anchor authorities.signed")
    for site in sites:
        workload.source(site, "site")
        workload.program(f"validation_{site}", "validation", f"{site}.certificate chains.chained")
        workload.program(f"renewal_{site}", "renewal", f"{site}.certificate validation_{site}.trusted")
    workload.view("trusted", "validation_*")
    workload.view("untrusted", "renewal_*")

    roots, issuers = [workload.name("authority:root/", 32) for _ in range(ROOTS)], []
    for root in roots:
        tree = [root]
        workload.facts["authorities"].append(("anchor", (root,)))
        for issuer in (workload.name("authority:issuing/", 32) for _ in range(ISSUERS_PER_ROOT)):
            workload.facts["authorities"].append(("signed", (rng.choice(tree), issuer)))
            tree.append(issuer)
        issuers += tree[1:]

    tenants = [f"tenant-{rank:05}" for rank in range(workload.scaled(2000, 4))]
    owners = workload.skewed(tenants, workload.scaled(400_000, 200))
    held = [certificate(workload, tenant, issuers) for tenant in owners]
    places = workload.skewed(sites, len(held))
    for site, row in zip(places, held, strict=True):
        workload.facts[site].append(("certificate", row))
    for tenant in tenants:
        add_queries(workload, tenant)

    for at_ms in workload.arrivals(2000):
        record = rng.randrange(len(held))
        old, held[record] = held[record], certificate(workload, owners[record], issuers)
        workload.edit(at_ms, places[record], record, {"certificate": [old]}, {"certificate": [held[record]]})
    workload.storm("authorities", {"anchor": [(roots[0],)]}, {})
    workload.write(RULES)


if __name__ == "__main__":
    main()
