"""The functors of real values give what Postgres's functions do, on generated input."""

import ipaddress
import json
import random
import subprocess
from datetime import datetime, timedelta

from harness import BINARY, Postgres

COUNT = 400
TEXTS = ["", "a", "A b", "é", "Ünï", "a/b", "~", '"', "\\", "0", "a,b,,c", "  a  ", "🌊", "\n"]
NUMBERS = ["0", "-0", "22", "2.50", "1e3", "-1.5E-2", "9223372036854775807", "9223372036854775808", "0.1e1", "1e30"]


def document(rng, depth=3):
    """Its text, with spaces, repeated keys and numbers in several spellings."""
    members = range(rng.randrange(4))
    match rng.randrange(7 if depth else 3):
        case 0:
            return rng.choice(NUMBERS)
        case 1:
            return json.dumps(rng.choice(TEXTS), ensure_ascii=rng.random() < 0.5)
        case 2:
            return rng.choice(["true", "false", "null"])
        case 3 | 4:
            return "[" + " , ".join(document(rng, depth - 1) for _ in members) + "]"
    return "{" + ",".join(f"{json.dumps(rng.choice(TEXTS[:8]))}: {document(rng, depth - 1)}" for _ in members) + "}"


def documents(rng):
    """A document, and a path that mostly leads into it: as a pointer, and as an array."""
    text, path = document(rng), []
    value = json.loads(text)
    while rng.random() < 0.6:
        steps = list(value) if isinstance(value, dict) else range(len(value)) if isinstance(value, list) else []
        path.append(str(step := rng.choice(steps)) if steps else "a")
        value = value[step] if steps else None
    return text, "".join("/" + step.replace("~", "~0").replace("/", "~1") for step in path), json.dumps(path)


def times(rng):
    time = datetime(1, 1, 2) + timedelta(seconds=rng.randrange(315_000_000_000))
    zone = rng.choice(["Z", "+00", "-08", "+05:30", "-00:19:32"])
    return time.isoformat(rng.choice("T ")) + rng.choice(["", ".5", ".999999"]) + zone, "", "[]"


def decimals(rng):
    text = f"{rng.choice(['', '-', '+'])}{rng.randrange(10 ** rng.randrange(1, 20))}"
    return text + rng.choice(["", ".", ".5", ".250", ".001", "e2", "e-1"]), str(rng.randrange(4)), "[]"


def blocks(rng):
    address = rng.choice([ipaddress.IPv4Address(rng.getrandbits(31)), ipaddress.IPv6Address(rng.getrandbits(127))])
    return f"{address}/{rng.randrange(1, address.max_prefixlen + 1)}", "", "[]"


def texts(rng):
    return "".join(rng.choices(TEXTS[:-1], k=3)) + "x", rng.choice([",", "a", "é", "a,"]), "[]"


AT = "(a::jsonb #> ARRAY(SELECT jsonb_array_elements_text(path)))"
WHOLE = "n % 1 = 0 AND n BETWEEN -9223372036854775808 AND 9223372036854775807"
CASES = [
    (documents, "json_value(a, b)", f"{AT}::text", True),
    (
        documents,
        "json_each(a, b)",
        f"jsonb_array_elements(j)::text FROM (SELECT {AT} j) s WHERE jsonb_typeof(j) = 'array'",
        True,
    ),
    (
        documents,
        "json_keys(a, b)",
        f"jsonb_object_keys(j) FROM (SELECT {AT} j) s WHERE jsonb_typeof(j) = 'object'",
        False,
    ),
    (documents, "json_text(a, b)", f"{AT} #>> '{{}}' WHERE jsonb_typeof({AT}) IN ('string', 'boolean')", False),
    (
        documents,
        "to_string(json_number(a, b))",
        f"n::bigint::text FROM (SELECT CASE jsonb_typeof({AT}) WHEN 'number' THEN {AT}::numeric END n) s WHERE {WHOLE}",
        False,
    ),
    (times, "to_string(to_time(a))", "floor(extract(epoch FROM a::timestamptz))::text", False),
    (
        times,
        "from_time(to_time(a))",
        """to_char(a::timestamptz AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS"Z"')""",
        False,
    ),
    (
        decimals,
        "to_string(to_decimal(a, to_number(b)))",
        f"n::bigint::text FROM (SELECT a::numeric * 10::numeric ^ b::int n) s WHERE {WHOLE}",
        False,
    ),
    (blocks, "to_string(cidr_length(a) * 10 + ip_family(a))", "(masklen(a::inet) * 10 + family(a::inet))::text", False),
    (blocks, "ip_text(ip_first(a))", "host(network(a::inet))", False),
    (blocks, "ip_text(ip_last(a))", "host(broadcast(a::inet))", False),
    (blocks, "ip_text(ip_next(ip_last(a)))", "host(broadcast(a::inet) + 1)", False),
    (
        texts,
        "cat(lower(a), upper(a), trim(a))",
        'lower(a COLLATE "und-x-icu") || upper(a COLLATE "und-x-icu") || trim(a)',
        False,
    ),
    (texts, "split(a, b)", "string_to_table(a, b)", False),
]


def literal(text):
    return "'" + text.replace("'", "''") + "'"


def evaluate(folder, rows, expression):
    """Each row's number, with each value of the expression."""
    facts = "".join(
        f"given({n}, {json.dumps(a, ensure_ascii=False)}, {json.dumps(b, ensure_ascii=False)}).\n"
        for n, (a, b, _) in rows
    )
    rules = f".decl given(n: number, a: symbol, b: symbol) .decl got(n: number, x: symbol) .output got\n{facts}"
    (folder / "rules.dl").write_text(rules + f'got(n, cat({expression}, "<end>")) :- given(n, a, b).')
    subprocess.run([BINARY, "eval", "rules.dl"], cwd=folder, check=True, capture_output=True)
    return [line.split("\t", 1) for line in (folder / "got.csv").read_text().split("<end>\n")[:-1]]


def test_functors_equal_postgres(tmp_path):
    with Postgres() as postgres:
        for generate, expression, query, is_json in CASES:
            rng = random.Random(expression)
            rows = [(n, generate(rng)) for n in range(COUNT)]
            given = ",".join(f"({n}, {literal(a)}, {literal(b)}, {literal(path)}::jsonb)" for n, (a, b, path) in rows)
            got = evaluate(tmp_path, rows, expression)
            kind = "jsonb" if is_json else "text"
            [(expected, wrong)] = postgres.sql(
                f"""WITH given (id, a, b, path) AS (VALUES {given}),
                    theirs AS (SELECT DISTINCT id, x::{kind} FROM given, LATERAL (SELECT {query}) v (x)
                               WHERE x IS NOT NULL),
                    ours (id, x) AS (VALUES {",".join(f"({n}, {literal(x)}::{kind})" for n, x in got)}),
                    wrong AS ((TABLE ours EXCEPT ALL TABLE theirs) UNION ALL (TABLE theirs EXCEPT ALL TABLE ours))
                    SELECT (SELECT count(*) FROM theirs), coalesce(jsonb_agg(g), '[]')
                    FROM (SELECT * FROM wrong JOIN given USING (id) LIMIT 3) g"""
            )
            assert expected >= 10 and wrong == "[]", expression
