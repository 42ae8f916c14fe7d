#!/usr/bin/env python3
"""Writes a cloud's metering and budgets, in the format of README.md: numbers, through aggregates and negation.

Scale 1 is 17 sources, 49 programs, 3,000 tenants, 60,000 projects, a million resources and 5,000 readings a second. The
storm raises every price. So every charge, sum and maximum is replaced, and many projects are suspended.
"""

from pathlib import Path

from workload import Row, Workload

PRODUCTS = 300
QUERIES = {
    "total": ("cents: number", "answer(c) :- invoice(_, c)."),
    "overspent": ("project: symbol, by: number", "answer(p, c - b) :- bill(_, p, b, c, _, _), c > b."),
    "stopped": ("project: symbol", "answer(p) :- bill(_, p, _, _, _, _), !allowed(_, p, _)."),
    "running": ("resources: number", "answer(n) :- n = count : { allowed(_, _, _) }."),
    "dearest": ("cents: number", "answer(most) :- most = max c : { bill(_, _, _, _, c, _) }."),
    "canary": ("cents: number", "answer(c) :- invoice(_, c), s = sum x : { bill(_, _, _, x, _, _) }, s != c."),
}


def main() -> None:
    workload = Workload(__doc__)
    rng, regions = workload.rng, [f"region{n}" for n in range(min(16, workload.scaled(32, 2)))]
    workload.source("tariff", "tariff")
    for at in regions:
        workload.source(at, "region")
        workload.program(f"rating_{at}", "rating", f"{at}.usage tariff.price")
        workload.program(f"billing_{at}", "billing", f"{at}.project rating_{at}.charge")
        workload.program(f"enforcement_{at}", "enforcement", f"billing_{at}.bill {at}.exempt {at}.project {at}.usage")
    workload.program("invoicing", "invoicing", "billing_*.bill")
    for view, producers in [("bill", "billing_*"), ("allowed", "enforcement_*"), ("invoice", "invoicing")]:
        workload.view(view, producers)

    prices = {f"product-{n:03}": rng.randint(2, 60) for n in range(PRODUCTS)}
    tariff: list[Row] = list(prices.items())
    workload.facts["tariff"] = [("price", row) for row in tariff]
    tenants = [f"tenant-{rank:05}" for rank in range(workload.scaled(3000, 4))]
    meters: list[tuple[str, Row]] = []
    for tenant in workload.skewed(tenants, workload.scaled(60_000, 30)):
        project, region, cents = workload.name("project-", 12), rng.choice(regions), 0
        for product in workload.skewed(list(prices), min(int(6.3 * rng.paretovariate(1.5)), 2000)):
            units = rng.randint(1, 200)
            meters.append((region, (workload.name("res-", 12), project, product, units)))
            cents += units * prices[product]
        workload.facts[region].append(("project", (project, tenant, round(cents * rng.uniform(0.95, 1.8)))))
        if rng.random() < 0.1:
            workload.facts[region].append(("exempt", (project,)))
    rng.shuffle(meters)
    for region, row in meters:
        workload.facts[region].append(("usage", row))
    for tenant in tenants:
        for name, (columns, rules) in QUERIES.items():
            workload.query(tenant, name, columns, rules)

    for at_ms in workload.arrivals(5000):
        region, old = meters[record := rng.randrange(len(meters))]
        meters[record] = region, (*old[:3], rng.randint(1, 200))
        workload.edit(at_ms, region, record, {"usage": [old]}, {"usage": [meters[record][1]]})
    raised: list[Row] = [(product, 1 + round(cents * rng.uniform(1.1, 1.5))) for product, cents in prices.items()]
    workload.storm("tariff", {"price": tariff}, {"price": raised})
    workload.write(Path(__file__).with_name("metering_rules"))


if __name__ == "__main__":
    main()
