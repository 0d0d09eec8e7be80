"""Creating something never replaces something else, and a refused upload changes nothing."""

import json
import os
from pathlib import Path
from typing import Any

from playwright.sync_api import Page, expect

from events import START, create_event
from harness import Workbench, run_command, start_node

CLICKS = {"type": "count", "events": {"event": "click"}}


def list_items(workbench: Workbench, dataset: str, collection: str, field: str) -> list[Any]:
    items = workbench.page.request.get(f"{workbench.url}/v1/datasets/{dataset}/{collection}").json()[collection]
    return [item[field] for item in items]


def expect_refusal(workbench: Workbench) -> None:
    expect(workbench.page.get_by_role("alert")).to_contain_text("already exists")
    expect(workbench.find_button("Replace")).to_be_enabled()


def choose_file(workbench: Workbench, path: Path, text: str) -> None:
    path.write_text(text)
    workbench.page.get_by_label("File").set_input_files(path)


def test_save_does_not_replace_a_newer_report(workbench: Workbench, dataset: str) -> None:
    workbench.open_query(CLICKS, dataset)
    workbench.find_button("Save").click()
    expect(workbench.page.get_by_label("Name")).to_be_visible()
    workbench.put_item(f"{dataset}/reports/weekly", {"query": {"type": "users"}})
    workbench.save_as("weekly")
    expect_refusal(workbench)
    assert list_items(workbench, dataset, "reports", "query") == [{"type": "users"}]
    workbench.find_button("Replace").click()
    expect(workbench.page.get_by_text("Query saved")).to_be_visible()
    assert list_items(workbench, dataset, "reports", "query") == [CLICKS]


def test_save_does_not_replace_a_newer_table(workbench: Workbench, dataset: str, tmp_path: Path) -> None:
    workbench.open_page("tables", dataset)
    expect(workbench.page.get_by_text("No tables")).to_be_visible()
    workbench.find_button("Upload").click()
    workbench.put_item(f"{dataset}/tables/plans?key=user_id", "user_id,plan\na,free\nb,paid\n")
    choose_file(workbench, tmp_path / "plans.csv", "user_id,plan\nc,free\n")
    workbench.save_as("plans")
    expect_refusal(workbench)
    assert list_items(workbench, dataset, "tables", "row_count") == [2]
    workbench.find_button("Replace").click()
    workbench.expect_column(4, ["1"])


def test_save_does_not_replace_a_newer_audience(workbench: Workbench, dataset: str) -> None:
    workbench.open_query(CLICKS, dataset)
    workbench.put_item(f"{dataset}/audiences/vip", {"type": "users", "events": {"event": "purchase"}})
    workbench.find_button("12").first.click()
    workbench.find_button("Save as audience").click()
    workbench.save_as("vip")
    expect_refusal(workbench)
    assert list_items(workbench, dataset, "tables", "row_count") == [4]
    workbench.find_button("Replace").click()
    expect(workbench.page.get_by_text("Saved 12 users")).to_be_visible()


def test_a_new_link_asks_before_it_revokes_a_newer_one(workbench: Workbench, dataset: str) -> None:
    page = workbench.page
    workbench.put_item(f"{dataset}/reports/weekly", {"query": CLICKS})
    workbench.open_page("saved", dataset)
    workbench.expect_column(0, ["weekly"])
    path = page.request.post(f"{workbench.url}/v1/datasets/{dataset}/reports/weekly/link").json()["path"]
    page.once("dialog", lambda dialog: dialog.dismiss())
    workbench.find_button("Create a secret CSV link to weekly").click()
    expect(workbench.find_button("Revoke the CSV link of weekly")).to_be_visible()
    assert page.request.get(workbench.url + path).text().startswith("events,users,snapshot\n12,12,")


def test_an_empty_or_changed_file_replaces_no_table(workbench: Workbench, dataset: str, tmp_path: Path) -> None:
    page, path = workbench.page, tmp_path / "plans.csv"
    workbench.put_item(f"{dataset}/tables/plans?key=user_id", "user_id,plan\na,free\nb,paid\n")
    workbench.open_page("tables", dataset)
    workbench.expect_column(4, ["2"])
    workbench.find_button("Upload").click()
    choose_file(workbench, path, "")
    workbench.save_as("plans")
    expect(page.get_by_role("alert")).to_contain_text("is empty")
    assert list_items(workbench, dataset, "tables", "row_count") == [2]

    choose_file(workbench, path := tmp_path / "other.csv", "id,plan\nc,free\n")
    workbench.find_button("Replace").click()
    expect(page.get_by_role("alert")).to_contain_text("no column user_id")
    path.write_text("user_id,plan\nc,free\n")
    os.utime(path, (0, START.timestamp()))
    workbench.find_button("Replace").click()
    expect(page.get_by_role("alert")).to_contain_text("Choose the file again")
    page.get_by_label("File").set_input_files(path)
    workbench.find_button("Replace").click()
    workbench.expect_column(4, ["1"])
    assert workbench.download_records("Download plans") == [{"user_id": "c", "plan": "free"}]


def test_an_upload_that_is_too_large_gets_advice_about_files(workbench: Workbench, tmp_path: Path) -> None:
    error = {"error": {"code": "too_large", "message": "the body exceeds its limit"}}
    workbench.page.route("**/tables/plans?*", lambda route: route.fulfill(status=413, json=error))
    workbench.open_page("tables")
    workbench.find_button("Upload").click()
    choose_file(workbench, tmp_path / "plans.csv", "user_id\na\n")
    workbench.save_as("plans")
    expect(workbench.page.get_by_role("alert")).to_contain_text("userseq table put")


def test_a_secured_cluster_shows_no_revoked_link_and_says_whose_queries_it_lists(page: Page, tmp_path: Path) -> None:
    secret_file, events_file = tmp_path / "secret", tmp_path / "events.ndjson"
    run_command("secret", "create", secret_file)
    admin_token, creator_token, reader_token = (
        run_command("token", "create", "--secret-file", secret_file, "--name", name, "--role", role)
        for name, role in [("admin", "admin"), ("creator", "read"), ("reader", "read")]
    )
    events_file.write_text(json.dumps(create_event("a", "click", START)))
    with start_node(tmp_path, "--secret-file", secret_file, token=admin_token) as address:
        run_command("load", "ads", events_file, "--url", address, USERSEQ_TOKEN=admin_token)
        for arguments in [("save", "ads", "weekly", json.dumps(CLICKS)), ("link", "ads", "weekly")]:
            run_command("report", *arguments, "--url", address, USERSEQ_TOKEN=creator_token)
        workbench = Workbench(page, f"https://{address}")
        workbench.open_page("saved")
        page.get_by_label("Token").fill(reader_token)
        workbench.find_button("Sign in").click()
        expect(workbench.find_button("Revoke the CSV link of weekly")).to_be_visible()
        run_command("token", "revoke", "creator", "--url", address, USERSEQ_TOKEN=admin_token)
        page.reload()
        workbench.expect_column(0, ["weekly"])
        expect(workbench.find_button("Revoke the CSV link of weekly")).to_have_count(0)
        page.get_by_role("link", name="Cluster").click()
        expect(page.get_by_text("None that your token may see")).to_be_visible()


def test_a_held_enter_key_does_not_replace_a_newer_report(workbench: Workbench, dataset: str) -> None:
    page, url = workbench.page, f"{workbench.url}/v1/datasets/{dataset}/reports"
    workbench.open_query({"type": "count", "events": {"event": "click"}}, dataset)
    workbench.find_button("Save").click()
    page.get_by_label("Name").fill("weekly")
    assert page.request.put(f"{url}/weekly", data={"query": {"type": "users"}}).ok
    page.keyboard.down("Enter")
    expect(workbench.find_button("Replace")).to_be_enabled()
    # Without `up`, this is an auto-repeat of the key.
    page.keyboard.down("Enter")
    page.keyboard.up("Enter")
    page.keyboard.press("Enter")
    # A submission disables the button at once, and then closes the dialog.
    expect(workbench.find_button("Replace")).to_be_enabled()
    assert [report["query"] for report in page.request.get(url).json()["reports"]] == [{"type": "users"}]
    workbench.find_button("Replace").press("Enter")
    expect(page.get_by_text("Query saved")).to_be_visible()
