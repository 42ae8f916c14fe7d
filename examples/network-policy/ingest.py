"""Prints the transaction that makes the source `k8s` equal to some manifests: one file for each tenant, named after it.

    python3 ingest.py manifests/*.yaml | cutwater write k8s

It prints nothing unless all are read. Only the net change flows on, so run it again whenever a file has changed.
"""

import json
import sys
from collections import defaultdict
from collections.abc import Iterator
from ipaddress import ip_network
from pathlib import Path
from typing import Any

import yaml

Manifest = dict[str, Any]
Facts = Iterator[tuple[Any, ...]]
"""Each is the name of a relation, and a row without its tenant."""

RELATIONS = """workload container_port label requirement listed_value policy rule any_peer pod_peer public_peer
    ports named_port""".split()  # noqa: SIM905
WORKLOADS = {"Pod", "Deployment", "ReplicaSet", "ReplicationController", "StatefulSet", "DaemonSet", "Job", "CronJob"}
NAME_LABEL = "kubernetes.io/metadata.name"
PRIVATE = ["10.0.0.0/8", "100.64.0.0/10", "172.16.0.0/12", "192.168.0.0/16", "fc00::/7"]


def facts(manifest: Manifest) -> Facts:
    kind, metadata = manifest["kind"], manifest.get("metadata") or {}
    namespace = metadata.get("namespace") or "default"
    if kind.endswith("List"):
        for item in manifest["items"]:
            yield from facts({"kind": kind.removesuffix("List")} | item)
    elif kind == "Namespace":
        yield from labels(metadata["name"], metadata)
    elif kind in WORKLOADS:
        owner = manifest["spec"]["jobTemplate"] if kind == "CronJob" else manifest
        pod = manifest if kind == "Pod" else owner["spec"]["template"]
        yield from workload(f"{namespace}/{kind.lower()}/{metadata['name']}", namespace, pod)
    elif kind == "NetworkPolicy":
        yield from policy(f"{namespace}/{metadata['name']}", namespace, manifest["spec"])


def labels(name: str, metadata: Manifest) -> Facts:
    return (("label", name, key, str(value)) for key, value in (metadata.get("labels") or {}).items())


def workload(name: str, namespace: str, pod: Manifest) -> Facts:
    yield "workload", name, namespace
    yield "label", namespace, NAME_LABEL, namespace
    yield from labels(name, pod.get("metadata") or {})
    for container in pod["spec"]["containers"]:
        for port in container.get("ports") or []:
            yield "container_port", name, port.get("name", ""), port.get("protocol", "TCP"), port["containerPort"]


def selector(name: str, given: Manifest | None) -> Facts:
    equal = ((given or {}).get("matchLabels") or {}).items()
    requirements = [{"key": key, "operator": "In", "values": [value]} for key, value in equal]
    for number, each in enumerate(requirements + ((given or {}).get("matchExpressions") or [])):
        if each["operator"] not in ("In", "NotIn", "Exists", "DoesNotExist"):
            raise ValueError(f"{name} has the unknown operator {each['operator']}")
        yield "requirement", name, f"{name}#{number}", each["key"], each["operator"]
        yield from (("listed_value", f"{name}#{number}", str(value)) for value in each.get("values") or [])


def policy(name: str, namespace: str, spec: Manifest) -> Facts:
    yield from selector(name, spec.get("podSelector"))
    for direction in spec.get("policyTypes") or ["Ingress", *["Egress"] * bool(spec.get("egress"))]:
        yield "policy", name, direction, namespace
        for number, given in enumerate(spec.get(direction.lower()) or []):
            rule = f"{name}/{direction.lower()}/{number}"
            yield "rule", name, direction, rule
            yield from peers(rule, namespace, given.get("from" if direction == "Ingress" else "to") or [])
            yield from ports(rule, given.get("ports") or [{"protocol": each} for each in ("TCP", "UDP", "SCTP")])


def peers(rule: str, namespace: str, given: list[Manifest]) -> Facts:
    if not given:
        yield "any_peer", rule
    for number, peer in enumerate(given):
        if block := peer.get("ipBlock"):
            if is_public(block["cidr"], block.get("except") or []):
                yield "public_peer", rule
            continue
        namespaces, pods = f"{rule}/{number}/namespaces", f"{rule}/{number}/pods"
        chosen = peer.get("namespaceSelector")
        yield "pod_peer", rule, namespaces, pods
        yield from selector(namespaces, {"matchLabels": {NAME_LABEL: namespace}} if chosen is None else chosen)
        yield from selector(pods, peer.get("podSelector"))


def is_public(cidr: str, excepted: list[str]) -> bool:
    """Whether a block has an address that is neither excepted nor private."""
    block, others = ip_network(cidr, strict=False), [ip_network(each, strict=False) for each in excepted + PRIVATE]
    uncovered = int(block[0])
    for first, last in sorted((int(each[0]), int(each[-1])) for each in others if each.version == block.version):
        if first <= uncovered:
            uncovered = max(uncovered, last + 1)
    return uncovered <= int(block[-1])


def ports(rule: str, given: list[Manifest]) -> Facts:
    for each in given:
        protocol, port = each.get("protocol", "TCP"), each.get("port")
        if isinstance(port, str):
            yield "named_port", rule, protocol, port
        else:
            yield "ports", rule, protocol, port or 1, each.get("endPort") or port or 65535


def main(paths: list[Path]) -> None:
    rows: dict[str, list[list[Any]]] = defaultdict(list)
    for path in paths:
        try:
            manifests = [each for each in yaml.safe_load_all(path.read_bytes()) if each]
            if not manifests:
                raise ValueError("it is empty, as after a failed export")
            for relation, *row in (fact for manifest in manifests for fact in facts(manifest)):
                rows[relation].append([path.stem, *row])
        except KeyError as error:
            sys.exit(f"{path}: a manifest has no {error}")
        except (OSError, ValueError, TypeError, AttributeError, yaml.YAMLError) as error:
            sys.exit(f"{path}: {error}")
    print(json.dumps({"clear": RELATIONS, "insert": rows}))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main([Path(argument) for argument in sys.argv[1:]])
