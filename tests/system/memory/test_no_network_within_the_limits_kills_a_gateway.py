"""A network that fits a request is staged or refused, and does not kill the gateway that checks it.

Every process may take 2 GiB. The operator posts a network that is dear to parse, to compile or to wire. The gateway
says what is wrong with it, and takes the large ones that are sound.
"""

import pytest
from harness import Cluster
from harness.faults import limit

NETWORK = 'sources.s.schema = "s.dl"\nprograms.p = { rules = "p.dl", inputs = "s.*" }\n'
SCHEMA = ".decl e(n: number)"
RULES = ".decl e, o(n: number) .input e .output o o(x) :- e(x).\n"
TERMS = "more than 8000000 literals and terms"


def alternatives(count, rest=""):
    groups = (",".join(f"(x>{i + j};x<{-j})" for j in range(14)) for i in range(count))
    return "".join(f"o(x):-e(x),{group}{rest}." for group in groups)


def numbered(pattern, count):
    return "".join(pattern.format(n) for n in range(count))


def body(network="", schema="", rules=""):
    return {"network": NETWORK + network, "files": {"s.dl": SCHEMA + schema, "p.dl": RULES + rules}}


def programs():
    entry = 'programs.q{0} = {{ rules = ["p.dl", "{0}.dl"], inputs = "s.*" }}\n'
    text = body(numbered(entry, 100), rules=alternatives(4))
    text["files"] |= {f"{n}.dl": "" for n in range(100)}
    return text


def wide():
    return body(schema=f" .decl {numbered('r{},', 10_000)}r({numbered('c{}:number,', 1000)}c:number)")


REFUSED = {
    "alternatives": (lambda: body(rules=alternatives(50)), TERMS),
    "a long symbol in each": (lambda: body(rules=alternatives(1, f',to_string(x)="{"a" * 10**6}"')), TERMS),
    "columns": (wide, TERMS),
    "programs": (programs, "compiles to more than 512 MiB"),
    "errors": (lambda: body(rules="o(y):-u(x).\n" * 790_000), "there is no relation `u`"),
    "tokens": (lambda: body(rules="o(y):-u(x).\n" * 1_000_000), "more than 8000000 names"),
    "array": (lambda: body("x=[" + "0," * 7_500_000 + "]"), "more than 2000000 keys"),
    "wildcards": (
        lambda: body(numbered('views.v{}.from="s.*"\n', 20_000), numbered(" .decl r{}(n: number)", 10_000)),
        "more than 4000000 relations",
    ),
}


def post(text):
    files = {"s.dl": SCHEMA, "p.dl": RULES, "network.toml": NETWORK}
    with limit(Cluster(files), "-d", 2 << 20) as cluster:
        return cluster.once("operator", "POST", "/v1/revisions", text, timeout=150)


@pytest.mark.timeout(300)
@pytest.mark.bug(1336)
@pytest.mark.parametrize("case", REFUSED)
def test_a_network_beyond_a_gateways_memory_is_refused(case):
    text, reason = REFUSED[case]
    status, answer = post(text())
    assert status == 400 and reason in answer["detail"], answer


@pytest.mark.slow
@pytest.mark.timeout(300)
@pytest.mark.bug(1336)
def test_a_program_of_a_million_facts_is_taken():
    status, answer = post(body(rules=numbered("o({}).", 1_000_000)))
    assert status == 200, answer
