"""Tables, audiences, computed properties, alternatives, rolling ranges and shared reports."""

import json
from pathlib import Path

from playwright.sync_api import expect

from harness import Workbench

CLICKS = {"type": "count", "events": {"event": "click"}}


def test_an_uploaded_table_gives_properties(workbench: Workbench, dataset: str, tmp_path: Path) -> None:
    page, path = workbench.page, tmp_path / "campaigns.csv"
    path.write_text("campaign,advertiser\nspring,acme\nsummer,zenith\n")
    workbench.open_page("tables", dataset)
    workbench.find_button("Upload").click()
    page.get_by_label("Name").fill("campaigns")
    page.get_by_label("File").set_input_files(path)
    workbench.find_button("Save").click()
    expect(page.get_by_role("alert")).to_contain_text("user_id")
    workbench.select_option("Key", "Key: campaign")
    workbench.find_button("Save").click()
    workbench.expect_column(4, ["2"])
    export_path = workbench.download_file(workbench.find_button("Download campaigns").click)
    expected_lines = ['campaign,"advertiser"', 'spring,"acme"', 'summer,"zenith"']
    assert sorted(export_path.read_text().split()) == expected_lines

    workbench.open_query(CLICKS, dataset)
    workbench.find_button("Add property").click()
    workbench.pick_choice("campaigns.advertiser")
    workbench.expect_column(0, ["acme", "zenith"])

    workbench.open_page("tables", dataset)
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Drop campaigns").click()
    expect(page.get_by_text("No tables")).to_be_visible()


def test_a_number_becomes_an_audience_that_filters(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    workbench.open_query({"type": "funnel", "steps": [{"event": "click"}, {"event": "purchase"}]}, dataset)
    page.locator("tbody").get_by_role("button", name="4", exact=True).first.press("Enter")
    workbench.find_button("Save as audience").click()
    page.get_by_label("Name").fill("buyers")
    page.keyboard.press("Enter")
    expect(page.get_by_text("Saved 4 users")).to_be_visible()

    workbench.open_query(CLICKS, dataset)
    workbench.find_button("Add user filter").click()
    for option, expected in [("In buyers", "4"), ("Not in buyers", "8"), ("Everybody", "12")]:
        workbench.select_option("Audience", option)
        workbench.expect_first_tile(expected)
    workbench.fill_field("Since", "2025-06-02")
    workbench.expect_first_tile("4")
    assert workbench.read_query()["user_filters"] == [{"from": "2025-06-02"}]


def test_the_builder_edits_alternatives_and_computed_properties(workbench: Workbench) -> None:
    page = workbench.page
    workbench.open_query({"type": "count"})
    workbench.find_button("Add alternative").click()
    for index, event_type in [(1, "click"), (2, "purchase")]:
        page.locator(".picker-button.event").nth(index).click()
        workbench.pick_choice(event_type)
    workbench.expect_first_tile("16")

    page.get_by_text("Computed properties").click()
    for name in ["campaign", "revenue"]:
        workbench.find_button("Add computed property").click()
        workbench.pick_choice(name)
    workbench.fill_field("Regex", "^s(.)")
    workbench.fill_field("Bounds", "5, 20")
    for name in ["campaign_part", "revenue_range"]:
        workbench.find_button("Add property").click()
        workbench.pick_choice(name)
    workbench.expect_column(0, ["p", "u", "(not set)"])
    workbench.expect_column(1, ["(not set)", "(not set)", "[5, 20)"])
    workbench.find_button("Add condition").first.click()
    workbench.pick_choice("campaign_part")
    workbench.pick_choice("u")
    workbench.expect_column(0, ["u"])
    assert len(workbench.list_sample(page.locator("tbody").get_by_role("button").first)) == 6


def test_a_range_moves_with_today(workbench: Workbench) -> None:
    query = {**CLICKS, "from": "2025-06-01", "to": "2025-06-02"}
    workbench.open_query(query)
    workbench.page.get_by_label("Move with today").click()
    assert workbench.read_query()["from"].startswith("today-")
    workbench.wait_for_result()
    workbench.expect_first_tile("12")
    workbench.page.get_by_label("Move with today").click()
    assert workbench.read_query() == query


def test_a_local_query_moves_to_the_cluster_and_gets_a_link(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    assert page.request.put(
        f"{workbench.url}/v1/datasets/{dataset}/reports/a%2Fb", data={"query": {"type": "users"}}
    ).ok
    workbench.open_page("saved", dataset)
    entry = {"page": "count", "dataset": dataset, "name": "a/b", "query": json.dumps(CLICKS), "savedAt": 0}
    page.evaluate("entry => localStorage.setItem('userseq.saved.v1.key', JSON.stringify(entry))", entry)
    page.reload()
    workbench.find_button("Move to the cluster").click()
    workbench.expect_column(0, ["a/b", "a/b (2)"])

    workbench.find_button("Create a secret CSV link to a/b (2)").click()
    expect(page.get_by_text("Link copied")).to_be_visible()
    link = page.evaluate("navigator.clipboard.readText()")
    assert page.request.get(link).text().startswith("events,users,snapshot\n12,12,")
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Revoke the CSV link of a/b (2)").click()
    expect(workbench.find_button("Revoke the CSV link of a/b (2)")).to_have_count(0)
    assert page.request.get(link).status == 401


def test_trends_have_hours_statistics_and_first_times(workbench: Workbench) -> None:
    page = workbench.page
    events = {"event": ["click", "purchase"]}
    workbench.open_query({"type": "count", "events": events, "timezone": "Asia/Kolkata"})
    workbench.select_option("Over time", "Hour")
    page.locator("[data-field=measures] button").click()
    workbench.pick_choice("revenue")
    expect(page.get_by_text("User variance of revenue").first).to_be_visible()
    header, *rows = workbench.download_csv()
    assert header[:6] == ["period", "events", "users", "count_of_revenue", "sum_of_revenue", "mean_of_revenue"]
    assert len(rows) == 25
    assert rows[1][:6] == ["2025-06-01T15:00:00+05:30", "0", "0", "0", "0", ""]
    assert rows[-1][:8] == ["2025-06-02T14:00:00+05:30", "4", "4", "4", "41", "10.25", "10.25", "0"]
    assert len(workbench.list_sample(page.locator("tbody").get_by_role("button", name="4", exact=True).first)) == 4
    page.get_by_label("First time ever").check()
    workbench.expect_column(1, ["12"])


def test_an_empty_utf16_file_replaces_no_table(workbench: Workbench, dataset: str) -> None:
    request, url = workbench.page.request, f"{workbench.url}/v1/datasets/{dataset}/tables"
    assert request.put(f"{url}/plans?key=user_id", data="user_id,plan\na,free\nb,paid\n").ok
    request.put(f"{url}/plans?key=user_id", data="\r\n".encode("utf-16"))
    assert [table["row_count"] for table in request.get(url).json()["tables"]] == [2]


def test_a_schedule_is_listed_and_deleted(workbench: Workbench, dataset: str) -> None:
    page, audience = workbench.page, {"name": "all", "query": {"type": "users"}}
    definition = {"every": "1d", "start": "2100-01-01", "audience": audience}
    assert page.request.put(f"{workbench.url}/v1/datasets/{dataset}/schedules/daily", data=definition).ok
    workbench.open_page("schedules", dataset)
    workbench.expect_column(4, ["2100-01-01 00:00:00 UTC"])
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Delete daily").click()
    expect(page.get_by_text("No schedules")).to_be_visible()
