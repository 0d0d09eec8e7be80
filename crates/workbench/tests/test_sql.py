"""The SQL page."""

from playwright.sync_api import expect

from events import LARGE_INTEGER, MARKUP
from harness import Workbench


def test_a_statement_is_completed_run_drawn_and_downloaded(workbench: Workbench) -> None:
    workbench.open_page("sql")
    expect(workbench.page.locator(".sql-schema details[open]").get_by_text("campaign")).to_be_visible()
    editor = workbench.page.get_by_label("SQL", exact=True)
    editor.fill("SELECT campa")
    editor.press("Tab")
    workbench.page.keyboard.type(
        ", max(account) AS account FROM ads WHERE campaign < 't' AND campaign <> '' GROUP BY 1 ORDER BY 1"
    )
    editor.press("Control+Enter")
    expect(workbench.page.locator("tbody td").first).to_have_text(MARKUP)
    expect(workbench.page.get_by_role("heading", name="By campaign")).to_be_visible()
    assert workbench.download_csv()[-2:] == [["spring", str(LARGE_INTEGER)], ["summer", str(LARGE_INTEGER - 1)]]

    editor.fill("SELECT absent FROM ads")
    workbench.find_button("Run").click()
    expect(workbench.page.get_by_role("alert")).to_contain_text("absent")


def test_an_analysis_opens_as_sql_and_is_saved_as_a_view(workbench: Workbench) -> None:
    workbench.open_query({"type": "count", "events": {"event": "click"}, "breakdown": ["campaign"]})
    workbench.find_button("Open as SQL").click()
    workbench.find_button("Save as view").click()
    workbench.save_as("clicks")
    expect(workbench.page.locator(".sql-schema summary").get_by_text("clicks", exact=True)).to_be_visible()
    workbench.page.get_by_label("SQL", exact=True).fill("SELECT campaign, events FROM clicks ORDER BY 1")
    workbench.find_button("Run").click()
    workbench.expect_column(1, ["6", "6"])
