"""The SQL page says what cuts, orders or outdates its result."""

import pytest
from playwright.sync_api import expect

from harness import Workbench


def test_paths_as_sql_warn_of_the_rows_that_the_limit_cuts(workbench: Workbench) -> None:
    workbench.open_query({"type": "paths", "anchor": {"event": "click"}, "limit": 2})
    workbench.find_button("Open as SQL").click()
    expect(workbench.page.locator("h1")).to_have_text("SQL")
    workbench.find_button("Run").click()
    expect(workbench.page.locator(".notice.warning")).to_contain_text("limit")
    assert [record["is_truncated"] for record in workbench.download_records()] == ["true", "true"]


def test_set_says_that_it_lasts_for_one_run(workbench: Workbench) -> None:
    statement = "SET timezone = 'Pacific/Honolulu'"
    workbench.run_sql(statement)
    expect(workbench.page.locator(".notice.warning")).to_contain_text("no effect on later runs")
    workbench.run_sql(f"{statement}; SELECT min(timestamp)::date FROM ads")
    workbench.expect_column(0, ["2025-05-31"])


@pytest.mark.parametrize(
    ("labels", "expected"),
    [
        (["DATE '2025-06-09'", "DATE '2025-06-16'", "DATE '2025-06-02'"], ["2025-06-02", "2025-06-09", "2025-06-16"]),
        (["'2025-03'", "'2024-12'", "'2025-01'"], ["2024-12", "2025-01", "2025-03"]),
        (["10", "9", "-1"], ["-1", "9", "10"]),
        (["'b'", "'c'", "'a'"], ["b", "c", "a"]),
    ],
)
def test_a_chart_orders_times_and_numbers(workbench: Workbench, labels: list[str], expected: list[str]) -> None:
    workbench.run_sql(f"SELECT * FROM (VALUES {', '.join(f'({label}, 1)' for label in labels)}) AS t (x, y)")
    expect(workbench.page.locator("svg text.tick[text-anchor=middle]")).to_have_text(expected)


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (f"SELECT event_type, {', '.join(f'count(*) + {n} AS c{n}' for n in range(10))} FROM ads GROUP BY 1", "c8, c9"),
        ("SELECT event_type, campaign, count(*) FROM ads GROUP BY 1, 2", "event_type, has a value twice"),
        ("SELECT x, x * 2 AS y FROM generate_series(1, 1001) AS t (x)", "no chart of over 1,000 rows"),
    ],
)
def test_a_note_names_what_is_not_drawn(workbench: Workbench, sql: str, expected: str) -> None:
    workbench.run_sql(sql)
    expect(workbench.page.locator(".note", has_text=expected)).to_be_visible()


def test_integers_sort_by_all_their_digits(workbench: Workbench) -> None:
    ids = [2**62 + 1, -(2**62) - 1, 2**62 + 2, -(2**62), 2**62]
    workbench.run_sql(f"SELECT * FROM (VALUES {', '.join(f'({number})' for number in ids)}) AS t (id)")
    workbench.find_button("id").click()
    workbench.expect_column(0, [str(number) for number in sorted(ids, reverse=True)])


def test_the_result_of_an_edited_statement_is_marked_and_not_downloaded(workbench: Workbench) -> None:
    workbench.run_sql("SELECT 1 AS x")
    workbench.expect_column(0, ["1"])
    editor = workbench.type_into_field("SQL", "SELECT 2 AS x")
    expect(workbench.page.locator(".notice.warning")).to_contain_text("Press Run")
    expect(workbench.find_button("CSV")).to_be_disabled()
    editor.press("Control+Enter")
    workbench.expect_column(0, ["2"])
    expect(workbench.page.locator(".notice.warning")).to_have_count(0)
    assert workbench.download_csv() == [["x"], ["2"]]
