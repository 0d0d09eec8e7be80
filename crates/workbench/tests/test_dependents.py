"""An action that breaks or repoints a link, a schedule, a dashboard or a view names them first."""

import re
from pathlib import Path

import pytest
from playwright.sync_api import expect

from harness import Workbench, run_command, wait_until


def create_items(workbench: Workbench, dataset: str) -> None:
    """The items named `other` use neither the audience `vip` nor the report `weekly`."""
    query = {"type": "users", "user_filters": [{"audience": "vip"}]}
    workbench.put_item(f"{dataset}/audiences/vip", {"type": "users"})
    url, request = f"{workbench.url}/v1/datasets/{dataset}", workbench.page.request
    wait_until(lambda: request.post(f"{url}/query", data=query).ok)
    for name, report_query in [("weekly", query), ("other", {"type": "count"})]:
        workbench.put_item(f"{dataset}/reports/{name}", {"query": report_query})
        workbench.put_item(f"{dataset}/dashboards/{name}_board", {"reports": [name]})
    schedule = {"every": "1d", "start": "2100-01-01", "audience": {"name": "copy", "query": query}}
    workbench.put_item(f"{dataset}/schedules/nightly", schedule)
    assert request.post(f"{url}/reports/weekly/link").ok
    views = {
        "of_report": f"report('{dataset}', 'weekly')",
        "of_table": f"{dataset}.vip",
        "of_view": f"{dataset}_of_table",
        "other": dataset,
    }
    for name, relation in views.items():
        run_command("sql", f"CREATE VIEW {dataset}_{name} AS SELECT * FROM {relation}", "--url", workbench.url)


def list_names(message: str) -> set[str]:
    return set(re.findall("the [a-z ]+ “(.*?)”", message))


def test_removing_a_report_names_its_dependents(workbench: Workbench, dataset: str) -> None:
    page, expected = workbench.page, {"weekly_board", f"{dataset}_of_report"}
    create_items(workbench, dataset)
    workbench.open_page("saved", dataset)
    message = workbench.read_confirmation("Delete weekly")
    assert list_names(message) == expected
    assert "link is revoked" in message
    workbench.find_button("Rename weekly").click()
    assert list_names(page.locator("dialog").inner_text()) == expected
    workbench.find_button("Cancel").click()
    workbench.find_button("Rename other").click()
    workbench.save_as("weekly")
    assert list_names(workbench.read_confirmation("Replace")) == expected


def test_dropping_a_table_names_its_dependents(workbench: Workbench, dataset: str) -> None:
    page, views = workbench.page, [f"{dataset}_of_{name}" for name in ["report", "table", "view"]]
    create_items(workbench, dataset)
    workbench.open_page("tables", dataset)
    assert list_names(workbench.read_confirmation("Drop vip")) == {"weekly", "weekly_board", "nightly", *views}
    page.once("dialog", lambda dialog: dialog.accept())
    workbench.find_button("Drop vip").click()
    expect(page.get_by_text("No tables")).to_be_visible()
    workbench.open_page("sql", dataset)
    expect(page.locator(".sql-schema summary", has_text=f"{dataset}_of_")).to_have_text(
        [f"{name} fails" for name in views]
    )


def test_an_interrupted_rename_says_what_remains(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    workbench.put_item(f"{dataset}/reports/old", {"query": {"type": "count"}})
    workbench.open_page("saved", dataset)
    for name in ["old", "new"]:
        page.route(f"**/reports/{name}", lambda route: route.abort(), times=1)
    workbench.find_button("Rename old").click()
    workbench.save_as("new")
    expect(page.get_by_role("alert")).to_contain_text("Save it again to finish")
    workbench.find_button("Save").click()
    expect(page.get_by_role("alert")).to_contain_text("Delete “old” to finish")
    workbench.expect_column(0, ["new", "old"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename is two requests")
def test_an_interrupted_rename_leaves_one_report(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    workbench.put_item(f"{dataset}/reports/old", {"query": {"type": "count"}})
    workbench.open_page("saved", dataset)
    page.route("**/reports/old", lambda route: route.abort())
    workbench.find_button("Rename old").click()
    workbench.save_as("new")
    page.locator("[role=alert], .toast").wait_for()
    assert len(page.request.get(f"{workbench.url}/v1/datasets/{dataset}/reports").json()["reports"]) == 1


def test_the_error_of_an_action_in_a_long_list_is_on_screen(workbench: Workbench, dataset: str) -> None:
    for index in range(25):
        workbench.put_item(
            f"{dataset}/reports/r{index:02}", {"query": {"type": "count", "sum": "absent"}, "is_unchecked": True}
        )
    workbench.page.set_viewport_size({"width": 1440, "height": 500})
    workbench.open_page("saved", dataset)
    workbench.find_button("Download r24").click()
    expect(workbench.page.get_by_role("alert")).to_be_in_viewport(ratio=0.9)


def test_a_view_is_named_however_it_spells_its_source(workbench: Workbench, dataset: str) -> None:
    create_items(workbench, dataset)
    query = '{"type": "count", "user_filters": [{"audience": "vip"}]}'
    relations = {
        "line_comment": f"-- the buyers' ids\n{dataset}.vip",
        "block_comment": f"/* buyers */ {dataset}.vip",
        "catalog": f"userseq.{dataset}.vip",
        "dollar_quotes": f"analysis($${dataset}$$, $${query}$$)",
        "argument_comment": f"report('{dataset}', -- for finance\n'weekly')",
        "cast": f"report('{dataset}'::text, 'weekly')",
    }
    for name, relation in relations.items():
        run_command("sql", f"CREATE VIEW spelled_{name} AS SELECT * FROM {relation}", "--url", workbench.url)
    workbench.open_page("tables", dataset)
    assert list_names(workbench.read_confirmation("Drop vip")) >= {f"spelled_{name}" for name in relations}


def test_replacing_a_table_names_its_dependents(workbench: Workbench, dataset: str, tmp_path: Path) -> None:
    page, path, messages = workbench.page, tmp_path / "plans.csv", []
    query = {"type": "count", "breakdown": ["plans.plan"]}
    workbench.put_item(f"{dataset}/tables/plans?key=user_id", "user_id,plan\nu0,free\n")
    workbench.put_item(f"{dataset}/reports/by_plan", {"query": query, "is_unchecked": True})
    path.write_text("user_id,tier\nu0,gold\n")
    workbench.open_page("tables", dataset)
    workbench.find_button("Drop plans").wait_for()
    workbench.find_button("Upload").click()
    page.get_by_label("File").set_input_files(path)
    page.get_by_label("Name", exact=True).fill("plans")
    page.on("dialog", lambda dialog: (messages.append(dialog.message), dialog.accept()))
    messages.append(page.locator("dialog").inner_text())
    workbench.find_button("Replace").click()
    page.locator("dialog").wait_for(state="detached")
    assert "by_plan" in " ".join(messages)
