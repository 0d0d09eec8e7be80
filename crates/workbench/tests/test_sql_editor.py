"""The SQL editor loses no text, and completes names to valid ones."""

import pytest
from playwright.sync_api import Locator, expect

from events import START, create_event
from harness import Workbench


def open_editor(workbench: Workbench, sql: str, start: int, end: int) -> Locator:
    """Selects the text from `start` to `end`."""
    properties = dict.fromkeys(["Ad Group", "order", "campaign", "campus"], "string")
    workbench.commit_events("odd_names", properties, [create_event("a", "click", START)])
    workbench.open_page("sql", "odd_names", sql=sql)
    expect(workbench.page.locator(".sql-schema details[open]")).to_be_visible()
    editor = workbench.page.get_by_label("SQL", exact=True)
    editor.focus()
    editor.evaluate("(editor, range) => editor.setSelectionRange(...range)", [start, end])
    return editor


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("ad_g|", "ad_g"),
        ("orde|", '"order"'),
        ('"orde|"', '"order"'),
        ("campu|s", "campus"),
        ("cam|pu", "campus"),
        ("CAMPU|", "campus"),
        ("cam|", "camp"),
    ],
)
def test_tab_completes_the_whole_word_to_a_valid_name(workbench: Workbench, text: str, expected: str) -> None:
    sql = f"SELECT {text} FROM odd_names"
    editor = open_editor(workbench, sql.replace("|", ""), sql.index("|"), sql.index("|"))
    editor.press("Tab")
    expect(editor).to_have_value(f"SELECT {expected} FROM odd_names")


def test_tab_keeps_selected_text_and_an_inserted_name_can_be_undone(workbench: Workbench) -> None:
    sql = "SELECT count(*) FROM odd_names"
    editor = open_editor(workbench, sql, 7, 15)
    editor.press("Tab")
    expect(editor).to_have_value(sql)
    workbench.find_button('"Ad Group"').click()
    expect(editor).to_have_value('SELECT "Ad Group" FROM odd_names')
    editor.press("Control+z")
    expect(editor).to_have_value(sql)


def test_back_returns_to_the_previous_statement(workbench: Workbench) -> None:
    workbench.run_sql("SELECT 1")
    editor = workbench.type_into_field("SQL", "SELECT 2")
    workbench.find_button("Run").click()
    workbench.expect_column(0, ["2"])
    workbench.page.evaluate("history.back()")
    expect(editor).to_have_value("SELECT 1")


def test_the_text_outlasts_the_page(workbench: Workbench) -> None:
    workbench.open_page("sql")
    editor = workbench.type_into_field("SQL", "SELECT 'unfinished")
    workbench.page.get_by_role("link", name="Saved").click()
    expect(workbench.page.locator("h1")).to_have_text("Saved queries")
    workbench.page.get_by_role("link", name="SQL").click()
    expect(editor).to_have_value("SELECT 'unfinished")


def test_an_inserted_name_that_is_a_keyword_can_be_selected(workbench: Workbench) -> None:
    names = ["exists", "interval", "top", "trim"]
    event = create_event("a", "click", START, **{name: name for name in names})
    workbench.commit_events("keywords", dict.fromkeys(names, "string"), [event])
    workbench.open_page("sql", "keywords")
    for name in names:
        editor = workbench.type_into_field("SQL", "SELECT ")
        workbench.page.locator(".sql-schema details[open] button", has_text=name).click()
        editor.press_sequentially(", 1 FROM keywords")
        editor.press("Control+Enter")
        workbench.expect_column(0, [name])
