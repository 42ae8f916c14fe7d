#!/usr/bin/env python3
"""Writes a freight forwarder's consignments, in the format of README.md: wide rows, and one tenant with many shapes.

Scale 1 is 30 depots, 3,000 shippers, 2 million crates that are packed into one another, and 30,000 queries.
"""

from pathlib import Path

from workload import STORM_LANE, Row, Rows, Workload

VIEWS = {
    "held": "tenant crate outer booking goods seal port notice reason days",
    "late": "tenant booking party address crate goods seal port notice reason days",
    "claim": "tenant booking crates days",
    "seen": "tenant crate booking place",
}
# Each depot has these programs: their inputs, and their output.
PROGRAMS = {
    "routes": ("calls closed", "stopped"),
    "packing": ("stopped inside crate", "held"),
    "orders": ("held consignee", "late"),
    "claims": ("late", "claim"),
    "tracking": ("scan crate", "seen"),
}
PORTS, CLOSED_PORTS = 200, 110

Facts = list[tuple[str, Row]]


def columns(*names: str) -> str:
    return ", ".join(f"{it}: {'number' if it == 'days' else 'symbol'}" for it in names)


def atom(view: str, **terms: str) -> str:
    return f"{view}({', '.join(terms.get(it, '_') for it in VIEWS[view].split())})"


def by_relation(facts: Facts) -> Rows:
    return {name: [row for it, row in facts if it == name] for name in sorted({name for name, _ in facts})}


def add_network(workload: Workload, depots: list[str]) -> None:
    workload.source("ports", "ports")
    for depot in depots:
        workload.source(depot, "depot")
        made_by = {"closed": "ports"} | {output: f"{name}_{depot}" for name, (_, output) in PROGRAMS.items()}
        for name, (inputs, _) in PROGRAMS.items():
            workload.program(
                f"{name}_{depot}", name, " ".join(f"{made_by.get(it, depot)}.{it}" for it in inputs.split())
            )
    for name, (_, output) in PROGRAMS.items():
        if output in VIEWS:
            workload.view(output, f"{name}_*")


def book(workload: Workload, tenant: str, ports: list[str], goods: list[str]) -> tuple[str, list[str], Facts]:
    """A booking of one container, its crates, and their facts."""
    rng, name = workload.rng, workload.name
    booking, crates = name("booking:", 32), [name("urn:sscc:", 40) for _ in range(rng.randint(8, 42))]
    facts: Facts = [("consignee", (tenant, booking, name("party:", 24), name("https://places.example/", 40)))]
    facts.append(("calls", (tenant, crates[0], rng.choice(ports), name("imo:", 7))))
    for at, crate in enumerate(crates):
        facts.append(("crate", (tenant, crate, booking, rng.choice(goods), name("seal:", 40), rng.randrange(900))))
        facts += [("inside", (tenant, crate, crates[int(at * rng.random() ** 0.5)]))] * (at > 0)
    return booking, crates, facts


def add_queries(workload: Workload, bookings: dict[str, list[str]], weights: list[float]) -> None:
    """Three for every tenant, and others that each show some columns of one booking's rows."""
    rng, tenants = workload.rng, list(bookings)
    common = [
        ("where", ("crate", "place"), f"answer(c, p) :- {atom('seen', crate='c', place='p')}."),
        ("claims", ("booking",), f"answer(b) :- {atom('claim', booking='b', days='30')}."),
        ("canary", ("crate",), f"answer(c) :- {atom('late', crate='c')}, !{atom('held', crate='c')}."),
    ]
    for tenant in tenants:
        for name, names, rules in common:
            workload.query(tenant, name, columns(*names), rules)
    for number, tenant in enumerate(rng.choices(tenants, [it**0.6 for it in weights], k=workload.scaled(21000, 20))):
        view = rng.choice(("held", "late"))
        shown = [
            "crate",
            *rng.sample([it for it in VIEWS[view].split() if it not in ("tenant", "crate", "booking")], 3),
        ]
        booking = f'"{rng.choice(bookings[tenant])}"'
        body = f"{atom('claim', booking=booking)}, {atom(view, booking=booking, **{it: it for it in shown})}"
        workload.query(tenant, f"q{number}", columns(*shown), f"answer({', '.join(shown)}) :- {body}.")


def main() -> None:
    workload = Workload(__doc__)
    rng, name = workload.rng, workload.name
    depots = [f"d{it:02}" for it in range(max(4, round(30 * min(workload.args.scale, 1) ** 0.5)))]
    tenants = [name("shipper-", 20) for _ in range(workload.scaled(3000, 12))]
    depot_of = {tenant: depots[rank % len(depots)] for rank, tenant in enumerate(tenants)}
    ports = [name("port/", 12) for _ in range(PORTS)]
    goods = [name("tariff.example/chapter/", 16) for _ in range(5000)]
    add_network(workload, depots)

    weights = [(rank + 1) ** -1.15 for rank in range(len(tenants))]
    bookings: dict[str, list[str]] = {it: [] for it in tenants}
    scans: list[tuple[str, str, str]] = []
    rebooked: Facts = []
    for tenant in tenants + rng.choices(tenants, weights, k=workload.scaled(77000, 50)):
        booking, crates, facts = book(workload, tenant, ports, goods)
        workload.facts[depot_of[tenant]] += [*facts, ("scan", (tenant, crates[1], "yard"))]
        if tenant == tenants[0] and len(bookings[tenant]) % 12 == 5:
            rebooked += facts
        else:
            scans.append((tenant, crates[1], "yard"))
        bookings[tenant].append(booking)

    for at_ms in workload.arrivals(4000):
        old = scans[record := rng.randrange(len(scans))]
        scans[record] = (old[0], old[1], name("gate-", 6))
        workload.edit(at_ms, depot_of[old[0]], record, {"scan": [old]}, {"scan": [scans[record]]})
    notice = name("notice:", 12), name("https://harbours.example/strikes/", 40)
    workload.storm("ports", {}, {"closed": [(port, *notice, rng.randint(1, 30)) for port in ports[:CLOSED_PORTS]]})
    if workload.args.storm:
        containers = sum(relation == "calls" for relation, _ in rebooked)
        fresh = [fact for _ in range(containers) for fact in book(workload, tenants[0], ports, goods)[2]]
        when = {"at_ms": int(workload.args.seconds * 450), "lane": STORM_LANE, "mark": "rebook"}
        workload.run[depots[0]].append({**when, "delete": by_relation(rebooked), "insert": by_relation(fresh)})
    add_queries(workload, bookings, weights)
    workload.write(Path(__file__).with_name("freight_rules"))


if __name__ == "__main__":
    main()
