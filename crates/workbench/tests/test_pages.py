"""Links, saved queries, errors, cancellation, timelines, the cluster page and signing in."""

import contextlib
import json
from pathlib import Path

from playwright.sync_api import Page, Route, expect

from events import BOT_EVENT_COUNT, MARKUP, START, create_event
from harness import READS_REQUEST_BODIES, Workbench, run_command, spawn_node, start_node, wait_until

FUNNEL = {"type": "funnel", "steps": [{"event": "impression"}, {"event": "click"}]}


def test_a_copied_link_and_a_saved_query_reopen_the_result(workbench: Workbench) -> None:
    page = workbench.page
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    workbench.open_query(FUNNEL)
    workbench.find_button("Add property").click()
    workbench.pick_choice("campaign")
    workbench.find_button("Save").click()
    page.get_by_label("Name").fill(MARKUP)
    page.keyboard.press("Enter")
    expect(page.get_by_text("Query saved")).to_be_visible()
    workbench.find_button("Copy link").click()
    expect(page.get_by_text("Link copied")).to_be_visible()
    link = page.evaluate("navigator.clipboard.readText()")

    page.goto("about:blank")
    page.goto(link)
    workbench.expect_column(0, ["spring", "summer"])
    workbench.open_page("saved")
    page.get_by_role("link", name=MARKUP).click()
    workbench.expect_column(0, ["spring", "summer"])
    expect(page.locator("h1")).to_have_text(MARKUP)

    page.get_by_role("link", name="Saved").click()
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button(f"Delete {MARKUP}").click()
    expect(page.get_by_role("link", name=MARKUP)).to_have_count(0)


def test_an_error_names_and_marks_its_field(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query(FUNNEL)
    workbench.fill_field("Window", "1.5")
    expect(page.get_by_role("alert")).to_contain_text("Window:")
    expect(page.locator(".invalid")).to_contain_text("Window")
    expect(workbench.find_button("CSV")).to_be_disabled()
    workbench.fill_field("Window", "2")
    workbench.expect_column(1, ["20", "12"])
    expect(page.locator(".invalid")).to_have_count(0)


def test_invalid_links_and_json_are_explained(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_page("funnel", query='{"type": "fun')
    expect(page.get_by_role("alert")).to_contain_text("This link is incomplete or invalid")
    workbench.open_page("funnel", "absent")
    expect(page.get_by_text("No dataset named “absent”")).to_be_visible()

    workbench.open_page("funnel", query='{"type": "funnel"}')
    expect(page.locator(".results")).to_contain_text("steps: this field is required")
    page.get_by_label("Query JSON").fill(json.dumps({"type": "count", "events": {"event": "never_seen"}}))
    workbench.find_button("Apply").click()
    expect(page.locator("h1")).to_have_text("Trends")
    expect(page.locator(".notice.warning")).to_contain_text("never_seen")


def test_cancel_stops_the_query_on_the_node(workbench: Workbench) -> None:
    def count_running_queries() -> int:
        return len(workbench.page.request.get(f"{workbench.url}/v1/queries").json()["queries"])

    workbench.open_page("funnel", query=json.dumps({**FUNNEL, "min_snapshot": 10**9, "timeout": "1h"}))
    wait_until(lambda: count_running_queries() == 1)
    workbench.find_button("Cancel").click()
    expect(workbench.page.get_by_text("Query cancelled")).to_be_visible()
    wait_until(lambda: count_running_queries() == 0)


@READS_REQUEST_BODIES
def test_a_sample_reads_the_snapshot_of_its_result_until_that_expires(workbench: Workbench) -> None:
    workbench.commit_events("growing", {}, [create_event("first", "visit", START)])
    workbench.open_query({"type": "count"}, "growing")
    workbench.commit_events("growing", {}, [create_event("second", "visit", START)])
    assert workbench.list_sample(workbench.find_button("1").first) == {"first"}

    def expire_snapshots(route: Route) -> None:
        if "snapshot" in route.request.post_data_json:
            route.fulfill(status=410, json={"error": {"code": "snapshot_expired", "message": "expired"}})
        else:
            route.continue_()

    workbench.page.route("**/query", expire_snapshots)
    workbench.find_button("1").first.click()
    expect(workbench.page.locator(".drawer .warning")).to_contain_text("has expired")
    expect(workbench.page.locator(".user-list > div span")).to_have_count(2)


def test_the_cluster_page_leads_to_the_paged_timeline_of_a_bot(workbench: Workbench) -> None:
    page = workbench.page
    assert page.request.post(f"{workbench.url}/v1/datasets/ads/loads").ok
    workbench.open_page("cluster")
    expect(page.locator(".tile strong")).to_contain_text(["1 of 1", "Healthy"])
    expect(page.locator(".state")).to_have_text(["up", "open"])
    page.locator(".card", has_text="Heaviest users").get_by_role("link").first.click()
    expect(page.locator(".pager span")).to_have_text(f"1–100 of {BOT_EVENT_COUNT} events")  # noqa: RUF001
    workbench.find_button("Later").click()
    expect(page.locator("time").first).to_have_text("09:01:40")
    workbench.find_button("Last").click()
    expect(page.locator("time")).to_have_count(BOT_EVENT_COUNT % 100)
    expect(workbench.find_button("Later")).to_be_disabled()

    page.get_by_label("User id").fill("u0")
    page.keyboard.press("Enter")
    expect(page.locator(".events strong")).to_have_text(["impression", "click", "purchase"])
    workbench.find_button("Any event").click()
    workbench.pick_choice("purchase")
    expect(page.locator(".properties")).to_have_text(["revenue10.25"])


def test_a_secured_cluster_asks_for_a_token_only_over_tls(page: Page, tmp_path: Path) -> None:
    secret_file, events_file = tmp_path / "secret", tmp_path / "events.ndjson"
    run_command("secret", "create", secret_file)
    token_command = ["token", "create", "--secret-file", secret_file, "--name", "test", "--role"]
    admin_token, read_token = run_command(*token_command, "admin"), run_command(*token_command, "read", "--dataset=ads")
    events_file.write_text(json.dumps(create_event("u0", "click", START)))
    with start_node(tmp_path, "--secret-file", secret_file, token=admin_token) as address:
        run_command("load", "ads", events_file, "--url", address, USERSEQ_TOKEN=admin_token)
        workbench = Workbench(page, f"http://{address}")
        workbench.open_page("count", query=json.dumps({"type": "count", "min_snapshot": 1}))
        expect(page.get_by_text("This cluster requires TLS")).to_be_visible()
        expect(page.get_by_label("Token")).to_have_count(0)
        page.get_by_role("link").click()

        page.get_by_label("Token").fill("not-a-token")
        workbench.find_button("Sign in").click()
        expect(page.get_by_role("alert")).to_be_visible()
        page.get_by_label("Token").fill(read_token)
        workbench.find_button("Sign in").click()
        expect(page.locator(".tile strong")).to_have_text(["1", "1"])

        page.get_by_role("link", name="Cluster").click()
        expect(page.get_by_text("covers only some datasets cannot see them")).to_be_visible()
        expect(page.get_by_role("link", name="u0")).to_be_visible()
        workbench.find_button("Sign out").click()
        expect(page.get_by_label("Token")).to_be_visible()


def test_the_cluster_page_shows_failures_and_keeps_its_order(workbench: Workbench) -> None:
    page = workbench.page
    status = page.request.get(f"{workbench.url}/v1/cluster").json()
    status["nodes"] += [{**status["nodes"][0], "url": url, "state": "down", "event_count": 0} for url in "yz"]
    status["losses"] = [{"dataset": "ads", "sequence": 1, "range": "0-1", "user_share": 0.25}]
    page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
    workbench.open_page("cluster")
    expect(page.locator(".tile strong")).to_contain_text(["1 of 3", "No quorum"])
    expect(page.locator(".notice.warning")).to_contain_text("up to 25.0% of its users")
    workbench.find_button("Node").dblclick()
    status["nodes"][2]["zone"] = "moved"
    expect(page.locator("tbody tr").first.locator("td")).to_contain_text(["z", "down", "moved", "\N{EN DASH}"])
    expect(workbench.find_button("Node")).to_be_focused()

    page.route("**/v1/cluster", lambda _: None)
    expect(page.get_by_role("alert")).to_contain_text("did not answer within 10 s")
    expect(page.locator(".tile")).to_have_count(0)


def test_a_failed_page_can_be_retried_and_an_empty_dataset_says_how_to_load(
    workbench: Workbench, tmp_path: Path
) -> None:
    page = workbench.page
    assert page.request.put(f"{workbench.url}/v1/datasets/empty", data={}).ok
    page.route("**/v1/datasets", lambda route: route.abort(), times=1)
    workbench.open_page("funnel", "empty")
    workbench.find_button("Retry").click()
    expect(page.get_by_text("The dataset has no events")).to_be_visible()
    events_file = tmp_path / "events.ndjson"
    events_file.write_text(json.dumps(create_event("u0", "click", START, campaign="spring")))
    _, *arguments = page.locator(".empty code").inner_text().replace("FILE...", str(events_file)).split()
    assert json.loads(run_command(*arguments, USERSEQ_URL=workbench.url))["event_count"] == 1


def test_a_secured_cluster_without_a_quorum_shows_its_nodes(page: Page, tmp_path: Path) -> None:
    secret_file = tmp_path / "secret"
    run_command("secret", "create", secret_file)
    token = run_command("token", "create", "--secret-file", secret_file, "--name", "test", "--role", "admin")
    with (
        contextlib.ExitStack() as other_nodes,
        start_node(tmp_path / "0", "--secret-file", secret_file, token=token) as address,
    ):
        for name in "12":
            other_nodes.enter_context(spawn_node(tmp_path / name, "--secret-file", secret_file, "--join", address))

        def count_voters() -> int:
            status = run_command("status", "--format=json", "--url", address, USERSEQ_TOKEN=token)
            return sum(node["voter"] for node in json.loads(status)["nodes"])

        wait_until(lambda: count_voters() == 3)
        other_nodes.close()
        headers = {"Authorization": f"Bearer {token}"}
        wait_until(lambda: page.request.get(f"https://{address}/v1/datasets", headers=headers).status == 503)
        workbench = Workbench(page, f"https://{address}")
        workbench.open_page("cluster")
        page.get_by_label("Token").fill(token)
        workbench.find_button("Sign in").click()
        expect(page.locator(".tile strong")).to_contain_text(["1 of 3", "No quorum"])
        expect(page.locator(".state", has_text="down")).to_have_count(2)


def test_a_forbidden_action_names_its_remedy(secured_cluster, tmp_path: Path) -> None:
    workbench, tokens = secured_cluster
    arguments = ["ads", "total", '{"type": "count"}', "--url", workbench.url]
    run_command("report", "save", *arguments, USERSEQ_TOKEN=tokens["admin"])
    workbench.open_page("saved")
    workbench.sign_in(run_command("token", "create", "--secret-file", tmp_path / "secret", "--name", "reader"))
    workbench.page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Delete total").click()
    expect(workbench.page.get_by_role("alert")).to_contain_text("Ask for a token")
