"""An upload has the warnings of the command line, and remedies that its dialog allows."""

from pathlib import Path

import pytest
from playwright.sync_api import expect

from harness import Workbench


def upload_table(workbench: Workbench, dataset: str, path: Path, text: str) -> None:
    path.write_text(text)
    workbench.open_page("tables", dataset)
    workbench.find_button("Upload").click()
    workbench.select_option("Key", "No key: for SQL")
    workbench.page.get_by_label("File").set_input_files(path)
    workbench.save_as(path.stem)


@pytest.mark.parametrize(("name", "value"), [("amount", "$1,200.50"), ("word", "tbd")])
def test_numbers_that_become_text_are_reported(
    workbench: Workbench, dataset: str, tmp_path: Path, name: str, value: str
) -> None:
    upload_table(workbench, dataset, tmp_path / f"{name}.csv", f'campaign,spend\na,12\nb,"{value}"\n')
    expect(workbench.page.locator(".notice.warning")).to_contain_text(f'"{value}" in row 3 of {name}.csv')


def test_the_decimal_point_of_the_dataset_is_reported_and_can_be_overridden(
    workbench: Workbench, tmp_path: Path
) -> None:
    page, path = workbench.page, tmp_path / "spend.csv"
    workbench.put_item("point", {"parsing": {"decimal_separator": "point"}})
    upload_table(workbench, "point", path, "campaign;spend\na;1.200\n")
    expect(page.locator(".notice.warning")).to_contain_text("1.200 is 1.2")
    expect(page.locator(".notice.warning")).to_contain_text("under “Numbers”")
    workbench.expect_column(0, ["spend"])
    workbench.find_button("Upload").click()
    workbench.select_option("Key", "No key: for SQL")
    workbench.select_option("Numbers", "Numbers: 1.200,50")
    page.get_by_label("File").set_input_files(path)
    workbench.save_as("spend")
    expect(page.locator("dialog, .notice")).to_have_count(0)
    assert workbench.download_records("Download spend") == [{"_row_number": "1", "campaign": "a", "spend": "1200"}]


def test_ambiguous_dates_are_decided_in_the_dialog_and_no_marker_is_shown(
    workbench: Workbench, dataset: str, tmp_path: Path
) -> None:
    page = workbench.page
    upload_table(workbench, dataset, tmp_path / "spend.csv", "day,spend\n10/01/2025,7\n")
    expect(page.get_by_role("alert")).to_contain_text("ambiguous; choose their format under “Dates”")
    workbench.select_option("Dates", "Dates: day first")
    workbench.find_button("Save").click()
    workbench.expect_column(3, ["day, spend"])
    workbench.expect_column(2, ["\N{EN DASH}"])
    expected = {"_row_number": "1", "day": "2025-01-10", "spend": "7", "_is_date:day": ""}
    assert workbench.download_records("Download spend") == [expected]


@pytest.mark.parametrize("row", ['{"a": null, "b": null}', '{"a": 3, "b": null}'])
def test_a_download_uploads_with_all_its_rows(workbench: Workbench, dataset: str, tmp_path: Path, row: str) -> None:
    upload_table(workbench, dataset, tmp_path / "original.ndjson", f'{{"a": 1, "b": 2}}\n{row}\n')
    path = workbench.download_file(workbench.find_button("Download original").click)
    url = f"{workbench.url}/v1/datasets/{dataset}/tables/copy?key="
    assert workbench.page.request.put(url, data=path.read_bytes()).json()["row_count"] == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an export has the order of the partitions")
def test_a_download_has_the_order_of_the_file(workbench: Workbench, dataset: str, tmp_path: Path) -> None:
    rows = [[f"line {index}", str(index)] for index in range(12)]
    upload_table(workbench, dataset, tmp_path / "plan.csv", "\n".join(map(",".join, [["item", "cost"], *rows])))
    assert [row[1:] for row in workbench.download_csv("Download plan")[1:]] == rows


def test_a_repeated_upload_has_the_warning_of_the_first(workbench: Workbench, dataset: str) -> None:
    """The dialog repeats a request with its key after a lost reply."""
    url, text = f"{workbench.url}/v1/datasets/{dataset}/tables/spend?key=", "campaign,spend\na,12\nb,tbd\n"
    commits = [workbench.page.request.put(url, data=text, headers={"Idempotency-Key": "1"}).json() for _ in range(2)]
    assert commits[1].get("warning") == commits[0]["warning"]
