"""The console, in a real browser: the `chromium` on the PATH, or the one that CHROMIUM names."""

import itertools
import json
import os
import re
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor

import harness
import pytest
from cluster import ROOT, Cluster
from harness.archives import Archive
from harness.operated import Operated
from harness.proxy import nginx
from harness.steps import FAILING
from playwright.sync_api import expect, sync_playwright

expect.set_options(timeout=60_000)
ROUTE = {"route": [("acme", "edge", "vault")]}


@pytest.fixture(scope="module")
def browser():
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert path, "install Chromium, or set CHROMIUM to its path"
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=path) as browser:
        yield browser


@pytest.fixture
def page(browser, demo):
    """No script may fail, and nothing may be fetched from anywhere but the gateway."""
    with browser.new_context(viewport={"width": 1440, "height": 900}) as context:
        page, failures, fetched = context.new_page(), [], []
        page.on("pageerror", lambda error: failures.append(error))
        page.on("request", lambda request: fetched.append(request.url))
        yield page
    assert not failures
    assert all(url.startswith(f"{demo.gateways[0]}/") for url in fetched)


def sign_in(page, token):
    page.locator("#token").fill(token)
    page.get_by_role("button", name="Sign in").click()


def expect_states(page, **states):
    for name, state in states.items():
        expect(page.locator(f'.box[data-name="{name}"]')).to_have_attribute("data-state", state)


def test_nothing_is_shown_without_a_good_token(page, demo):
    page.goto(demo.gateways[0])
    refused = {
        "nonsense": "not a token",
        demo.token("operator", "0s"): "expired",
        demo.token("operator") + "é": "not a token",
        demo.token("tenant:acme")[:-4]: "does not accept that token",
        demo.token("source:infra"): "a source's token",
    }
    for token, reason in refused.items():
        sign_in(page, token)
        expect(page.locator("#sign-in-problem")).to_contain_text(reason)
    sign_in(page, demo.token("tenant:globex"))
    expect(page.locator("#answer tbody tr")).to_have_count(2)
    expect(page.get_by_role("link", name="Network")).to_be_hidden()
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#token")).to_be_visible()


def test_a_monitor_sees_the_network_and_no_queries(page, demo):
    page.goto(demo.gateways[0])
    sign_in(page, demo.token("monitor"))
    expect(page.locator("#summary")).to_contain_text("nodes keep up")
    expect(page.get_by_role("link", name="Queries")).to_be_hidden()
    expect(page.locator("#problems")).to_have_text("The loss of the host 127.0.0.1 would take down everything")
    expect(page.locator("#host-list li")).to_contain_text("single point of failure")


def test_the_lag_of_a_subscription_is_shown_to_its_tenant_and_to_the_operator(page, demo):
    demo.client("tenant:acme").set_subscription("quarantine", "alarms")
    for subject in "operator", "tenant:acme":
        page.goto(demo.gateways[0])
        sign_in(page, demo.token(subject))
        expect(page.locator(".subscriptions li")).to_have_text(re.compile(r"quarantine[\d.]+ snever acknowledgedacme"))
        page.get_by_role("button", name="Sign out").click()
        expect(page.locator("#token")).to_be_visible()


def test_a_held_back_diamond_is_plain_to_see(page, demo):
    page.goto(demo.console)
    expect(page.locator("#summary")).to_have_text("All 16 nodes keep up")
    assert "token" not in page.url

    demo.signal(signal.SIGSTOP, "firewall-0")
    expect_states(page, firewall="degraded", exposure="healthy")
    demo.signal(signal.SIGSTOP, "firewall-1")
    expect_states(page, firewall="stalled", exposure="waiting", exposed="waiting", routing="healthy", waived="healthy")
    expect(page.locator("#summary")).to_have_text("The view exposed is held back by firewall-0, firewall-1")
    page.locator('.box[data-name="exposure"]').click()
    expect(page.locator("#nodes li")).to_contain_text(["waits for firewall"] * 2)

    demo.signal(signal.SIGCONT, "firewall-0", "firewall-1")
    expect(page.locator("#summary")).to_have_text("All 16 nodes keep up")
    demo.process.terminate()
    expect(page.locator("#summary")).to_contain_text("No news from the cluster")


def test_a_failed_program_is_named_with_its_cut_and_its_largest_relation(browser, tmp_path, port):
    network = ROOT / "crates/cli/tests/cluster/runaway/network.toml"
    with Cluster.up(tmp_path, port, network=network) as cluster, browser.new_page() as page:
        page.goto(f"{cluster.gateways[0]}/console/#token={cluster.token('monitor')}")
        cluster.run("write", "cloud", "-i", "edge(root, a)", "-i", "edge(a, root)", check=True)
        expect(page.locator("#summary")).to_contain_text(re.compile(r"The program depth .* cut \d+.* hops"))


def test_a_query_is_written_corrected_and_watched_through_a_restart(page, demo):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.get_by_label("Name", exact=True)).to_have_value("alarms")
    rules = ".decl db(vm: symbol, n: number)\n.output db\ndb(vm, 9007199254740993) :- /* é */ exposed(_, vm, 5432)."
    page.get_by_label("Rules").fill(rules.replace("exposed", "exposd"))
    page.get_by_role("button", name="Watch").click()
    expect(page.locator("#painted > div:nth-child(3) mark")).to_have_text("exposd")
    expect(page.locator("#query-problem")).to_contain_text("Line 3, column 37")

    page.get_by_label("Rules").fill(rules)
    page.keyboard.press("Control+Enter")
    page.get_by_role("button", name="Replace alarms").click()
    expect(page.locator("#answer th")).to_have_text(["vm", "n"])
    expect(page.locator("#answer-note")).to_have_text("0 rows")

    infra = demo.infra()
    infra.write(insert=ROUTE)
    expect(page.locator("#answer td")).to_have_text(["db-1", "9007199254740993"])
    demo.restart("gateway-0")
    infra.write(delete=ROUTE)
    expect(page.locator("#changes li")).to_contain_text(['infra:3, policy:1− "db-1"', "infra:2, policy:1+", "snapshot"])
    expect(page.locator("#answer td")).to_have_count(0)

    page.get_by_role("button", name="Delete").click()
    page.get_by_role("button", name="Delete alarms").click()
    expect(page.locator("#query-list")).to_have_text("None yet")


@pytest.mark.bug(558)
def test_a_query_is_replaced_by_one_request_and_stays_in_its_subscription(page, demo):
    acme, changes = demo.client("tenant:acme"), []
    acme.set_subscription("pager", "alarms")
    page.on("request", lambda request: request.method != "GET" and changes.append(request.method))
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.get_by_label("Name", exact=True)).to_have_value("alarms")
    page.get_by_label("Rules").fill('.decl q(vm: symbol) .output q q("first").')
    page.get_by_role("button", name="Watch").click()
    replace = page.get_by_role("button", name="Replace alarms")
    expect(replace).to_be_visible()
    page.get_by_label("Rules").fill('.decl q(vm: symbol) .output q q("second").')
    replace.click()
    expect(page.locator("#answer td")).to_have_text(["second"])
    assert changes == ["PUT", "PUT"]
    assert demo.request("GET", "/v1/subscriptions/pager", demo.token("tenant:acme")).json()["queries"] == ["alarms"]


@pytest.mark.bug(558)
@pytest.mark.parametrize("stopped", ["firewall", "query"])
def test_an_answer_that_is_held_back_says_since_when(page, demo, stopped):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.locator("#answer tbody tr")).to_have_count(2)
    nodes = [node["name"] for node in demo.nodes() if node["name"].startswith(stopped)]
    demo.signal(signal.SIGSTOP, *nodes)
    demo.infra().write(insert=ROUTE)
    expect(page.locator("#answer-held")).to_contain_text(re.compile(r"held back since cut \d+, at [-\d]+ [:\d]+ UTC"))
    demo.signal(signal.SIGCONT, *nodes)
    expect(page.locator("#answer tbody tr")).to_have_count(3)
    expect(page.locator("#answer-held")).to_be_hidden()


def test_an_answer_names_the_failed_program_and_the_silent_source_that_it_depends_on(browser):
    network = """sources.s = { schema = "s.dl", expect_every = "1s" }
        programs.p = { rules = "p.dl", inputs.e = ["s.e"], memory = "64MiB" }
        views.o = { from = "p.o", public = true }"""
    files = {"network.toml": network, "s.dl": ".decl e(x: number)", "p.dl": FAILING % -1}
    with harness.Cluster(files) as cluster, browser.new_page() as page:
        cluster.register("t", "q", ".decl q(x: number) .output q q(x) :- o(x).")
        page.goto(f"{cluster.urls()[0]}/console/#token={cluster.token('tenant:t')}")
        expect(page.locator("#answer-held")).to_contain_text("nothing new has come from s")
        cluster.write("s", insert={"e": [[-1]]})
        expect(page.locator("#answer-held")).to_contain_text(re.compile(r"held back since cut \d+.*program"))
        page.reload()
        expect(page.locator("#answer-held")).to_contain_text(re.compile(r"held back.*program"))
        cluster.write("s", delete={"e": [[-1]]}, insert={"e": [[7]]})
        expect(page.locator("#answer td")).to_have_text(["7"])
        expect(page.locator("#answer-held")).not_to_contain_text("held back")


def test_any_of_very_many_queries_can_be_opened_and_they_are_fetched_once(page, demo):
    def serve(route):
        listings.append(route.request.url)
        route.fulfill(json=[{"name": f"a{n}", "text": ""} for n in range(50_000)] + route.fetch().json())

    listings = []
    page.route("**/v1/queries", serve)
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:globex')}")
    expect(page.locator("#query-list")).to_contain_text("and 49801 more")
    page.get_by_label("Find a query").fill("larm")
    page.get_by_role("button", name="alarms").click()
    expect(page.locator("#answer tbody tr")).to_have_count(2)

    page.get_by_label("Name", exact=True).fill("alarms_again")
    page.get_by_role("button", name="Watch").click()
    expect(page.locator("#query-list li")).to_have_text(["alarms_again", "alarms"])
    assert len(listings) == 1


def test_a_query_is_asked_once_and_not_registered(page, demo):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.get_by_label("Name", exact=True)).to_have_value("alarms")
    before = demo.client("tenant:acme").queries()
    page.get_by_label("Rules").fill('.decl q(text: symbol) .output q q("<b>x</b>").')
    page.get_by_role("button", name="Ask once").click()
    expect(page.locator("#answer td")).to_have_text(["<b>x</b>"])
    assert demo.client("tenant:acme").queries() == before


def test_a_query_with_parameters_is_read_in_pages(page, demo):
    rules = ".param who: symbol, most: number .decl q(s: symbol, n: number) .output q q(who, n) :- n = range(0, most)."
    demo.client("tenant:reader").add_query("numbers", rules)
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:reader')}")
    page.get_by_label("who", exact=True).fill("007")
    page.get_by_label("most", exact=True).fill("201")
    page.get_by_role("button", name="Read", exact=True).click()
    page.get_by_role("button", name="Next page").click()
    expect(page.locator("#answer td")).to_have_text(["007", "200"])
    expect(page.get_by_role("button", name="Next page")).to_be_disabled()
    page.get_by_role("button", name="Previous page").click()
    expect(page.locator("#answer-note")).to_have_text("rows 1–200")
    for _ in "ascending", "descending":
        page.get_by_role("button", name="n", exact=True).click()
    expect(page.locator("#answer tbody tr").first.locator("td")).to_have_text(["007", "200"])


@pytest.mark.bug(1038)
def test_no_rows_are_shown_under_other_arguments_than_their_own(page, demo):
    rules = ".param who: symbol, most: number .decl q(s: symbol, n: number) .output q q(who, n) :- n = range(0, most)."
    demo.client("tenant:reader").add_query("numbers", rules)
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:reader')}")
    who, most = (page.get_by_label(name, exact=True) for name in ("who", "most"))
    read, rows = page.get_by_role("button", name="Read", exact=True), page.locator("#answer tbody tr")
    who.fill("ann")
    most.fill("201")
    read.click()
    expect(rows).to_have_count(200)

    who.fill("bob")
    assert rows.count() == 0 and page.get_by_role("button", name="Next page").is_hidden()
    held = []
    page.route("**/read", lambda route: held.append(route))
    with page.expect_request("**/read"):
        read.click()
    expect(page.locator("#answer-note")).to_have_text("Waiting for the answer…")
    who.fill("eve")
    with page.expect_response("**/read"):
        held.pop().continue_()
    page.unroute("**/read")
    expect(page.locator("#answer-note")).to_contain_text("press Read")
    assert rows.count() == 0, "the reply for bob has come under eve"

    read.click()
    expect(rows.first.locator("td")).to_have_text(["eve", "0"])
    most.fill("")
    page.get_by_role("button", name="n", exact=True).click()
    assert rows.count() == 0


def test_a_number_stays_on_one_line_beside_a_long_symbol(page, demo):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.get_by_label("Name", exact=True)).to_have_value("alarms")
    page.get_by_label("Rules").fill(f'.decl q(text: symbol, n: number) .output q q("{"x" * 900}", 1234567).')
    page.get_by_role("button", name="Ask once").click()
    lines = "it => { const text = new Range(); text.selectNodeContents(it); return text.getClientRects().length }"
    assert page.locator("#answer td", has_text="1234567").evaluate(lines) == 1


def test_a_watch_that_resumes_waits_out_a_quota(page, demo):
    def serve(route):
        """One whole event, then a 429, and then the gateway's own streams."""
        if not (served := next(count)):
            route.fulfill(
                content_type="text/event-stream", body=f"event: progress\nid: {answer.cursor}\ndata: {data}\n\n"
            )
        elif served == 1:
            route.fulfill(status=429, json={"status": 429, "code": "too_many_streams", "detail": "too many"})
        else:
            route.continue_()

    count, answer = itertools.count(), demo.client("tenant:acme").answer("alarms")
    data = json.dumps(
        {"cut": answer.cut, "revision": 1, "time": answer.time.isoformat(), "positions": {}, "changes": {}}
    )
    page.route("**/v1/watch?*", serve)
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    demo.infra().write(insert=ROUTE)
    expect(page.locator("#changes li")).to_contain_text(["infra:2, policy:1+"])


def steps(page, kind):
    return page.locator(f'#why .step[data-kind="{kind}"]')


def test_a_click_on_a_row_draws_its_derivation(page, demo):
    page.goto(demo.console)
    page.get_by_role("link", name="Queries").click()
    expect(page.locator("#answer-note")).to_have_text("2 rows")
    infra = demo.infra()
    infra.write(insert=ROUTE)
    page.locator("#answer tr", has_text="db-1").click()
    expect(steps(page, "rule").first).to_contain_text('alarm("db-1", 5432)')
    expect(steps(page, "absent")).to_contain_text('no waived("acme", 5432)')
    route = steps(page, "fact").filter(has_text='route("acme", "edge", "vault")')
    expect(route).to_contain_text("written at infra:2")
    expect(page.locator("#why")).to_contain_text("routing · routing.dl:9")
    page.keyboard.press("Escape")

    infra.write(delete=ROUTE)
    page.locator("#changes .delete").click()
    expect(page.locator("#why-title")).to_contain_text("before it was deleted")
    expect(route).to_have_count(1)


def test_a_tenant_filters_a_long_answer_and_its_derivations_end_at_views(page, demo):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.get_by_label("Name", exact=True)).to_have_value("alarms")
    rules = """.decl count_up(n: number) .output count_up
        count_up(0) :- exposed(_, "web-1", 22).
        count_up(n + 1) :- count_up(n), n < 320."""
    page.get_by_label("Rules").fill(rules)
    page.get_by_label("Name", exact=True).fill("long")
    page.get_by_role("button", name="Watch").click()
    expect(page.locator("#answer-note")).to_have_text("1–200 of 321 rows")
    page.get_by_label("Filter").fill("320")
    expect(page.locator("#answer-note")).to_have_text("1 of 321 rows")

    page.locator("#answer tbody tr").press("Enter")
    expect(steps(page, "rule").first).to_contain_text("count_up(320)")
    # Branches open a dozen steps at a time, and the explanation is cut off at 300.
    while not steps(page, "view").count():
        drawn = page.locator("#why .step").count()
        page.locator("#why details:not([open]) > summary, #why-tree button").dispatch_event("click")
        expect(page.locator("#why .step")).not_to_have_count(drawn)
    expect(steps(page, "rule")).to_have_count(321)
    expect(steps(page, "view")).to_contain_text('exposed("acme", "web-1", 22)')
    expect(steps(page, "view")).to_contain_text("only the operator may see")
    expect(steps(page, "fact")).to_have_count(0)


def test_a_programs_panel_has_its_rules_its_sizes_and_its_profile(page, demo):
    page.goto(demo.console)
    page.locator('.box[data-name="routing"]').click()
    recursion = page.locator('[data-place="routing.dl:9"]')
    expect(recursion).to_contain_text("public(t, next) :- public(t, subnet), route(t, subnet, next).")
    expect(recursion.locator(".cost")).to_contain_text("s")
    expect(page.locator("#relations tr", has_text="public").locator("td").nth(1)).to_have_text("4")
    demo.infra().write(insert=ROUTE)
    expect(page.locator("#relations tr", has_text="public").locator("td").nth(1)).to_have_text("5")
    page.get_by_role("button", name="Show all").click()
    expect(page.locator("#program")).to_be_hidden()


AUDIT = """
[programs.audit]
rules = "audit.dl"
inputs.route = ["infra.route"]
"""


def test_a_revision_is_shown_as_it_is_built_and_then_drawn(page, demo):
    page.goto(demo.console)
    expect(page.locator("#latest-cut")).to_contain_text("revision 1")
    network = shutil.copytree(ROOT / "examples/cloud", demo.folder / "cloud")
    (network / "audit.dl").write_text(".decl route(t: symbol, a: symbol, b: symbol)\n.input route\n.output route")
    for name, text in [("network.toml", AUDIT), ("routing.dl", '\npublic("acme", "lobby").')]:
        (network / name).write_text((network / name).read_text() + text)

    # A revision waits for each shard, and so for as long as the test likes.
    demo.signal(signal.SIGSTOP, "query-0-0", "query-0-1")
    with ThreadPoolExecutor() as pool:
        applied = pool.submit(demo.run, "apply", network / "network.toml", check=True)
        try:
            expect(page.locator("#build")).to_contain_text("Revision 2 is being built: 3 of 3 programs caught up")
            expect(page.locator(".box.rebuilt .name")).to_have_text(["routing", "exposure"])
        finally:
            demo.signal(signal.SIGCONT, "query-0-0", "query-0-1")
        applied.result()
    expect(page.locator("#latest-cut")).to_contain_text("revision 2")
    expect(page.locator("#build")).to_be_hidden()
    page.locator('.box[data-name="audit"]').click()
    expect(page.locator("#selection")).to_have_text("Reads infra.")

    demo.run("rollback", check=True)
    expect(page.locator('.box[data-name="audit"]')).to_have_count(0)
    expect(page.locator("#nodes-title")).to_have_text("Nodes")


def repeat_network(route):
    """Answers with the demo's status as if there were a hundred such networks: 700 parts, of which one is stalled."""
    status = route.fetch().json()
    names = ["name", "nodes", "input_sources", "input_programs"]

    def renamed(value, n):
        return [renamed(name, n) for name in value] if isinstance(value, list) else f"{value}_r{n}"

    for kind in ["nodes", "sources", "programs", "views"]:
        parts = itertools.product(status[kind], range(100))
        status[kind] = [part | {key: renamed(part[key], n) for key in names if key in part} for part, n in parts]
    for program in status["programs"]:
        program["held_back_by"] = program["nodes"] if program["name"] == "firewall_r57" else []
    route.fulfill(json=status)


def test_a_large_network_is_drawn_by_families(page, demo):
    page.route("**/v1/status", repeat_network)
    page.goto(demo.console)
    expect(page.locator(".box")).to_have_count(7)
    expect_states(page, **{"firewall_*": "stalled"})
    page.locator('rect.mark[data-state="stalled"]', has_text="firewall_r57").click()
    expect(page.locator("#selection")).to_contain_text("Reads infra_r57, policy_r57.")
    page.unroute_all(behavior="ignoreErrors")


def open_as(page, demo, subject):
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token(subject)}")
    expect(page.locator("#answer tbody tr")).to_have_count(2)


def ask(page, rules):
    page.get_by_label("Rules").fill(rules)
    page.get_by_role("button", name="Ask once").click()


@pytest.mark.bug(940)
def test_a_held_source_and_stopped_evaluators_are_shown_as_status_prints_them(page, demo):
    def expect_summary(text):
        expect(page.locator("#summary")).to_contain_text(text)
        assert harness.wait_for(lambda: text in demo.run("status").stdout)

    def write(seq, **more):
        body, token = {"producer": "<i>p", "seq": seq, **more}, demo.token("source:policy")
        harness.eventually(lambda: demo.request("POST", "/v1/sources/policy/transactions", token, json=body).is_success)

    page.goto(demo.console)
    write(1, continued=True)
    expect_summary('source policy is held by a continued write of "<i>p"')
    expect_states(page, policy="stalled", firewall="waiting", exposed="waiting", infra="healthy", routing="healthy")
    page.get_by_role("link", name="Queries").click()
    expect(page.locator("#cluster-problem")).to_contain_text("policy is held")
    write(2)
    expect(page.locator("#cluster-problem")).to_be_hidden()

    page.get_by_role("link", name="Network").click()
    demo.signal(signal.SIGSTOP, "query-0-0", "query-0-1")
    expect_summary("queries of the tenants in shard 0 are held back by query-0-0 (silent), query-0-1 (silent)")
    expect_states(page, exposed="waiting", waived="waiting", exposure="healthy")
    demo.signal(signal.SIGCONT, "query-0-0", "query-0-1")
    expect(page.locator("#summary")).to_have_text("All 16 nodes keep up")


def test_the_operator_follows_a_tenants_row_down_to_the_facts(page, demo):
    rules = ".decl db(vm: symbol) .output db db(vm) :- exposed(t, vm, 5432), !waived(t, 5432)."
    demo.client("tenant:globex").add_query("databases", rules)
    page.goto(demo.console)
    page.get_by_role("link", name="Queries").click()
    page.get_by_role("combobox", name="Tenant").select_option("globex")
    page.get_by_role("button", name="databases").click()
    page.reload()
    expect(page.locator("#answer-note")).to_have_text("0 rows")
    demo.infra().write(insert={"route": [(tenant, "edge", "vault") for tenant in ("acme", "globex")]})
    page.locator("#answer tr", has_text="db-1").click()
    expect(steps(page, "fact").filter(has_text='route("globex", "edge", "vault")')).to_contain_text("infra:2")
    page.keyboard.press("Escape")

    for button in "Watch", "Delete":
        expect(page.get_by_role("button", name=button)).to_be_hidden()
    ask(page, ".decl q(t: symbol) .output q q(t) :- exposed(t, _, _).")
    expect(page.locator("#answer td")).to_have_text(["globex"])


def test_the_page_outlasts_a_gateway_that_is_down_and_follows_what_others_change(page, demo):
    page.route("**/v1/**", lambda route: route.abort())
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    expect(page.locator("#list-problem")).to_contain_text("does not answer")
    page.unroute("**/v1/**")
    expect(page.locator("#answer th")).to_have_text(["vm", "port"])
    expect(page.locator("#list-problem")).to_be_hidden()

    rules, acme = '.decl q(word: symbol) .output q q("new").', demo.client("tenant:acme")
    demo.run("query", "add", "alarms", "--replace", "--tenant", "acme", "--rules", rules, check=True)
    expect(page.locator("#answer table")).to_have_text("wordnew")
    expect(page.get_by_label("Rules")).to_have_value(rules)
    acme.add_query("other", rules)
    acme.remove_query("alarms")
    expect(page.locator("#query-list li")).to_have_text(["other"])
    expect(page.locator("#answer-problem")).to_contain_text("There is no query `alarms`")
    expect(page.locator("#answer td")).to_have_count(0)


def test_a_large_answer_is_in_sorted_pages_and_is_one_stop_for_tab(page, demo):
    rules = """.decl q(n: number, subnet: symbol) .output q
        q(n * 7919 % 40000, "") :- n = range(0, 40000).
        q(-1, vm) :- exposed(_, vm, 5432).
        q(n, vm) :- exposed(_, vm, 7), n = range(39800, 40000)."""
    demo.client("tenant:acme").add_query("a", rules)
    page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme')}")
    numbers, rows = page.locator("#answer td.number"), page.locator("#answer tbody tr")
    expect(numbers).to_have_text([str(n) for n in range(200)])
    page.get_by_role("button", name="Next page").click()
    demo.infra().write(insert=ROUTE)
    expect(page.locator("#answer-note")).to_have_text("201–400 of 40,001 rows")
    expect(numbers).to_have_text([str(n) for n in range(199, 399)])

    page.get_by_role("button", name="n", exact=True).press("Enter")
    expect(numbers.first).to_have_text("39999")
    port = {"listens": [("acme", "web-1", 7)]}
    demo.client("source:policy").producer("policy").write(insert={"allow": [("acme", "edge", 7)]})
    demo.infra().write(insert=port)
    expect(numbers).to_have_text([str(39999 - n // 2) for n in range(200)])
    demo.infra().write(delete=port)
    expect(numbers).to_have_text([str(39999 - n) for n in range(200)])

    for key in "Tab", "Tab", "ArrowDown":
        page.keyboard.press(key)
    expect(rows.nth(1)).to_be_focused()
    page.keyboard.press("Tab")
    expect(page.locator("#answer tbody:focus-within")).to_have_count(0)


@pytest.mark.parametrize("width", [390, 1280])
def test_odd_values_errors_and_buttons_can_be_seen(page, demo, width):
    page.set_viewport_size({"width": width, "height": 700})
    values = {"": '""', " a": '" a"', "<b>": "<b>", "a": "a", "a\xa0": r'"a\u00a0"', "a\u202eb": r'"a\u202eb"'}
    values |= {"x" * 1000: "x" * 1000}
    open_as(page, demo, "tenant:acme")
    expect(page.get_by_role("button", name="Sign out")).to_be_in_viewport(ratio=1)
    ask(page, ".decl q(s: symbol, t: symbol) .output q" + "".join(f' q("{it}", "some words").' for it in values))
    expect(page.locator("#answer td:first-child")).to_have_text([*values.values()])
    assert len({round(row.bounding_box()["height"]) for row in page.locator("#answer tbody tr").all()}) == 1
    assert page.evaluate("document.documentElement.scrollWidth") == width
    page.locator("#answer tbody tr").last.press("Enter")
    expect(page.locator("#why")).to_contain_text("x" * 1000)
    page.keyboard.press("Escape")

    ask(page, ".decl q(n: number) .output q\n" + "q(1).\n" * 60 + "q(n) :- nothing(n).\n" + "q(1).\n" * 60)
    for part in "#query-problem p", "#painted mark":
        expect(page.locator(part)).to_be_in_viewport(ratio=0.9)


def test_a_draft_outlasts_a_click_a_reload_and_its_token_and_is_its_subjects_alone(page, demo):
    open_as(page, demo, "tenant:acme")
    rules, draft = page.get_by_label("Rules"), page.locator("#drafts").get_by_role("button", name="alarms")
    rules.fill("// unfinished")
    page.get_by_role("button", name="waived").click()
    expect(rules).not_to_have_value("// unfinished")
    draft.click()
    page.reload()
    expect(rules).to_have_value("// unfinished")

    for subject, drafts in ("tenant:globex", 0), ("tenant:acme", 1):
        page.goto(f"{demo.gateways[0]}/console/#token={demo.token('tenant:acme', '0s')}")
        sign_in(page, demo.token(subject))
        expect(page.locator("#query-list")).to_have_text("alarms")
        expect(draft).to_have_count(drafts)
    expect(rules).to_have_value("// unfinished")
    page.on("dialog", lambda dialog: dialog.accept())
    page.get_by_role("button", name="Sign out").click()
    expect(page.locator("#token")).to_be_visible()
    assert page.evaluate("localStorage.length") == 0


def test_a_lost_host_its_moves_and_the_archive_are_seen_through_nginx(browser):
    cluster = Operated("--move-after", "2s", "--shards", 1, "--gateways", 3)
    with cluster, nginx(cluster, "/cutwater/") as url, browser.new_page() as page:
        Archive(cluster).start()
        page.goto(f"{url}/cutwater/#token={cluster.token('operator')}")
        hosts = page.locator("#host-list li")
        expect(page.locator("#host-count")).to_have_text("3 hosts in 3 zones")
        expect(hosts.first).to_contain_text(re.compile("127.0.0.1healthy.*zone a"))
        expect(page.locator("#archives li")).to_contain_text(re.compile(r"/archivelags by .*following"))

        copies = [node["host"] for node in cluster.ok("monitor", "GET", "/v1/status")["nodes"] if "program" in node]
        lost, tile = max(copies), hosts.filter(has_text=max(copies))
        cluster.crash(int(lost[-1]))
        expect(page.locator("#summary")).to_contain_text(f"The host {lost} is silent")
        expect(tile).to_have_attribute("data-state", "stalled")
        expect(page.locator("#moves")).to_contain_text(f"moved from {lost} to")
        tile.press("Enter")
        expect(page.locator("#nodes li", has_text="log-")).to_contain_text("silent")

        page.get_by_role("link", name="Queries").click()
        page.get_by_role("combobox", name="Tenant").select_option("t")
        expect(page.locator("#answer-note")).to_have_text("0 rows")
        cluster.write("s", insert={"item": [[1]]})
        expect(page.locator("#answer td")).to_have_text(["2"])
        cluster.crash(1)
        for notice in "#answer-problem", "#cluster-problem":
            expect(page.locator(notice)).to_contain_text("502 Bad Gateway")


def test_a_list_that_is_read_just_as_the_tenant_changes_is_not_shown(page, demo):
    page.add_init_script("""const { text } = Response.prototype;
        Response.prototype.text = async function () {
          const body = await text.call(this);
          if (this.url.endsWith("/v1/queries")) await new Promise((resolve) => (window.release = resolve));
          return body;
        };""")
    page.goto(demo.console)
    page.get_by_role("link", name="Queries").click()
    page.wait_for_function("() => 'release' in window")
    page.route("**/v1/views?tenant=acme", lambda route: (page.evaluate("release()"), route.continue_()), times=1)
    demo.client("tenant:acme").add_query("a", ".decl q(n: number) .output q q(1).")
    page.get_by_role("combobox", name="Tenant").select_option("acme")
    expect(page.locator("#answer td")).to_have_text(["1"])


def test_the_console_asks_why_a_row_is_not_there(page, demo):
    def why_not(vm):
        page.get_by_label("Missing vm").fill(vm)
        page.keyboard.press("Enter")

    page.goto(demo.console)
    page.get_by_role("link", name="Queries").click()
    page.get_by_role("combobox", name="Tenant").select_option("acme")
    infra = demo.infra()
    infra.write(insert=ROUTE)
    expect(page.locator("#answer tbody tr")).to_have_count(3)
    why_not("db-1")
    expect(page.locator("#why-problem")).to_contain_text("has such a row")
    page.keyboard.press("Escape")

    infra.write(delete=ROUTE)
    expect(page.locator("#answer tbody tr")).to_have_count(2)
    why_not("db-1")
    expect(page.locator("#why-causes")).to_contain_text('no route("acme", "edge", "vault")deleted at infra:3')
    expect(steps(page, "absent").first).to_contain_text('no alarm("db-1", _)')
    page.keyboard.press("Escape")

    page.route("**/why", lambda route: route.continue_(post_data=route.request.post_data_json | {"limit": 2}), times=1)
    why_not("db-1")
    page.get_by_role("button", name="Go on from here").first.click()
    expect(page.locator("#why-tree")).to_contain_text("deleted at infra:3")


@pytest.mark.bug(1090)
def test_a_snapshot_that_is_held_back_says_so(page, demo):
    open_as(page, demo, "tenant:acme")
    demo.signal(signal.SIGSTOP, *(node["name"] for node in demo.nodes() if node["name"].startswith("query")))
    page.reload()
    expect(page.locator("#answer-held")).to_contain_text("This answer is held back")
    assert page.locator("#answer tbody tr").count() == 0


@pytest.mark.bug(1090)
def test_a_revoked_token_is_not_called_another_clusters(page, demo):
    open_as(page, demo, "tenant:acme")
    refuse = "async () => { const api = await import('./api.js'); ['revoked', 'other'].forEach(api.signOut) }"
    page.evaluate(refuse)
    expect(page.locator("#sign-in-problem")).to_have_text("revoked")


@pytest.mark.bug(1090)
def test_fields_mean_what_they_show(page, demo):
    demo.client("tenant:acme").add_query("low", '.decl q(s: symbol, n: number) .output q q("_", 1). q("a", 2).')
    open_as(page, demo, "tenant:acme")
    page.get_by_role("button", name="alarms", exact=True).click()
    page.get_by_label("Filter").fill("nothing has this")
    page.get_by_role("button", name="low", exact=True).click()
    expect(page.locator("#answer td")).to_have_text(['"_"', "1", "a", "2"])

    page.get_by_label("Missing s").fill("_")
    page.get_by_label("Missing n").fill("2")
    page.keyboard.press("Enter")
    expect(page.locator("#why-problem")).to_contain_text("has such a row")
    page.keyboard.press("Escape")

    name = page.get_by_label("Name", exact=True)
    for text, is_valid in (".", False), ("..", False), (".a", True):
        name.fill(text)
        assert name.evaluate("it => it.checkValidity()") == is_valid


@pytest.mark.bug(1090)
@pytest.mark.parametrize("width", [920, 1280])
def test_a_small_window_has_room_for_rows_and_columns(page, demo, width):
    page.set_viewport_size({"width": width, "height": 650})
    open_as(page, demo, "tenant:acme")
    ask(page, f'.decl q(s: symbol, n: number) .output q q("{"x" * 900}", n) :- n = range(0, 9).')
    expect(page.locator("#answer tbody tr")).to_have_count(9)
    rows, cell = (page.locator(it).bounding_box() for it in ("#rows", "#answer tbody tr:nth-child(3) td.number"))
    assert cell["x"] + cell["width"] <= rows["x"] + rows["width"] + 1
    assert cell["y"] + cell["height"] <= rows["y"] + rows["height"] + 1
