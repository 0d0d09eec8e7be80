"""Text from events stays text, and numbers keep their digits."""

import pytest
from playwright.sync_api import Error, Page, expect

from events import FORMULA, LARGE_INTEGER, MARKUP, MARKUP_PROPERTY
from harness import Workbench

MATCHER = {"event": MARKUP, "where": [{"property": MARKUP_PROPERTY, "op": "eq", "value": MARKUP}]}
BREAKDOWN = {"breakdown": [MARKUP_PROPERTY, "event_type"]}


def expect_no_injection(page: Page) -> None:
    expect(page.locator("img[src=x]")).to_have_count(0)
    expect(page.locator("b", has_text="note")).to_have_count(0)
    assert page.title() != "injected"


@pytest.mark.parametrize(
    "query",
    [
        {"type": "count", "events": MATCHER, "interval": "day", **BREAKDOWN},
        {"type": "funnel", "steps": [MATCHER, MATCHER], **BREAKDOWN},
        {"type": "retention", "start": MATCHER, "return": MATCHER, **BREAKDOWN},
        {"type": "paths", "anchor": MATCHER, "label": "campaign"},
        {"type": "attribution", "conversion": MATCHER, "touches": [MATCHER], **BREAKDOWN},
        {"type": "frequency", "events": MATCHER, **BREAKDOWN},
    ],
    ids=lambda query: query["type"],
)
def test_markup_is_shown_as_text(workbench: Workbench, query: dict[str, object]) -> None:
    page = workbench.page
    workbench.open_query(query)
    page.locator(".pointer-layer, .column, .node rect").first.hover()
    expect(page.get_by_role("tooltip")).to_be_visible()
    expect(page.locator("body > .tooltip, .results").filter(has_text=MARKUP).first).to_be_visible()
    page.locator(".event").first.click()
    expect(page.locator(".picker").get_by_text(MARKUP, exact=True)).to_be_visible()
    expect_no_injection(page)
    page.keyboard.press("Escape")

    page.locator("td .number-link").first.click()
    expect(page.locator(".user-list > div span")).to_have_text([MARKUP])
    expect(page.locator(".events strong")).to_have_text([MARKUP, MARKUP])
    expect(page.locator(".properties").first).to_contain_text(MARKUP_PROPERTY + MARKUP)
    expect_no_injection(page)


def test_the_security_policy_refuses_markup_assignments(workbench: Workbench) -> None:
    with workbench.page.context.new_page() as page:
        page.goto(workbench.url)
        with pytest.raises(Error, match=r"TrustedHTML|Sink type mismatch"):
            page.evaluate("document.body.innerHTML = '<p>text</p>'")


def test_a_csv_has_no_formula(workbench: Workbench) -> None:
    workbench.open_query({"type": "count", "events": {"event": MARKUP}, "breakdown": ["campaign"]})
    assert workbench.download_csv() == [
        ["campaign", "events", "users", "is_complete"],
        [MARKUP, "1", "1", "false"],
        [f"'{FORMULA}", "1", "1", "false"],
    ]


def test_integers_beyond_a_double_keep_their_digits(workbench: Workbench) -> None:
    condition = {"property": "account", "op": "ge", "value": 0}
    query = {"type": "count", "events": {"where": [condition]}, "breakdown": ["account"], "sum": "account"}
    workbench.open_query(query)
    workbench.expect_column(0, [str(LARGE_INTEGER - 1), str(LARGE_INTEGER)])
    workbench.fill_field("Value", str(LARGE_INTEGER))
    workbench.expect_column(3, [f"{10 * LARGE_INTEGER:,}"])
    assert workbench.read_query()["events"]["where"][0]["value"] == LARGE_INTEGER
    assert workbench.download_csv()[1] == [str(LARGE_INTEGER), "10", "10", str(10 * LARGE_INTEGER), "false"]
    assert workbench.list_sample(workbench.find_button("10").first) == {f"u{index}" for index in range(0, 20, 2)}
