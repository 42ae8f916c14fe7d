"""A run's cost and wait in one line."""

from typing import Any


def brief(report: dict[str, Any]) -> str:
    """Diffs are those outside storms and faults. If the clients' own stalls are long, they have added to the wait."""

    def spread(values: dict[str, float]) -> str:
        return "/".join(f"{values.get(key, 0):g}" for key in ("p50", "p99", "max"))

    used, driver, verdict = report["resources"], report["driver"], "ok" if report["ok"] else "BROKEN"
    roles = " ".join(f"{role[0]}{use['cores']:.1f}" for role, use in used.items() if role != "all" and use["cores"])
    return (
        f"{used['all']['cores']:.2f} cores ({roles}); diffs {spread(report['latency_ms']['calm'])} ms; "
        f"acks {spread(report['ack_ms']['all'])}; {report['rates']['cuts']:.0f} cuts/s; "
        f"clients {driver['cores']:.1f} cores, stalls {spread(driver['stall_ms'])}; {verdict}"
    )
