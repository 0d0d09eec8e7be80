"""Labels, columns and messages stay readable with long names and on small screens."""

import itertools
from datetime import timedelta

from playwright.sync_api import Locator, expect

from events import START, create_event
from harness import Workbench

CLICK, PURCHASE = {"event": "click"}, {"event": "purchase"}
FUNNEL = {"type": "funnel", "steps": [CLICK, PURCHASE]}
MODELS = ["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"]
LAPTOP_SIZE, PHONE_SIZE = (1280, 800), (390, 844)


def set_window_size(workbench: Workbench, size: tuple[int, int]) -> None:
    workbench.page.set_viewport_size({"width": size[0], "height": size[1]})


def get_hidden_width(element: Locator) -> int:
    return element.evaluate("element => element.scrollWidth - element.clientWidth")


def assert_no_overlap(labels: Locator) -> None:
    boxes = labels.evaluate_all("labels => labels.map(label => label.getBoundingClientRect().toJSON())")
    assert len(boxes) > 1
    assert all(left["right"] < right["left"] for left, right in itertools.pairwise(boxes))


def test_attribution_shows_every_model_its_total_and_long_names(workbench: Workbench) -> None:
    page, events = workbench.page, []
    parts = itertools.product(["us", "de"], ["search", "social"], "ab")
    names = [
        f"2025_brand_awareness_{country}_retargeting_{channel}_broad_match_{arm}" for country, channel, arm in parts
    ]
    for name in names:
        events.append(create_event(name, "click", START, campaign=name))
        events.append(create_event(name, "purchase", START + timedelta(hours=1), revenue=1000.5))
    workbench.commit_events("long_names", {"campaign": "string", "revenue": "decimal"}, events)
    query = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "value": "revenue"}
    set_window_size(workbench, LAPTOP_SIZE)
    workbench.open_query({**query, "breakdown": ["campaign"], "models": MODELS}, "long_names")
    expect(page.locator("tfoot td")).to_have_text(["Total", *["8,004.00"] * len(MODELS)])
    assert get_hidden_width(page.locator(".scroller")) == 0
    labels = page.locator(".chart .category")
    expect(labels).to_have_count(len(names))
    shown_names = labels.evaluate_all(
        "labels => labels.map(label => [...label.children].map(line => line.firstChild.data))"
    )
    assert len(set(map(tuple, shown_names))) == len(names)
    assert_no_overlap(labels)

    workbench.open_query({**query, "breakdown": ["campaign"], "limit": 2}, "long_names")
    expect(page.locator("tfoot td")).to_have_text(["Total of these groups", "2,001.00"])


def test_backward_paths_show_their_anchor(workbench: Workbench) -> None:
    events = [create_event("a", f"step{index}", START + timedelta(minutes=index)) for index in range(6)]
    workbench.commit_events("deep", {}, events)
    set_window_size(workbench, LAPTOP_SIZE)
    workbench.open_query({"type": "paths", "anchor": {"event": "step5"}, "direction": "backward", "depth": 5}, "deep")
    expect(workbench.page.locator(".node[data-column='0'] rect")).to_be_in_viewport()
    assert get_hidden_width(workbench.page.locator(".chart")) > 0
    expect(workbench.page.locator(".note").first).to_contain_text("their first anchor event")


def test_the_buckets_of_the_time_to_convert_have_whole_separate_labels(workbench: Workbench) -> None:
    events = [create_event("a", "click", START), create_event("a", "purchase", START + timedelta(days=20))]
    workbench.commit_events("slow_buyer", {}, events)
    set_window_size(workbench, LAPTOP_SIZE)
    workbench.open_query({**FUNNEL, "time_to_convert": True}, "slow_buyer")
    labels = workbench.page.locator("svg[aria-label='Time to convert'] .category")
    expect(labels.nth(1)).to_have_text("1 min to 10 min")
    assert_no_overlap(labels)


def test_a_slow_query_fits_its_card(workbench: Workbench) -> None:
    query = {"id": "1", "dataset": "ads", "caller": "analyst", "elapsed_seconds": 12.5, "query": '{"a":"b"},' * 60}
    workbench.page.route("**/v1/queries", lambda route: route.fulfill(json={"queries": [query]}))
    set_window_size(workbench, LAPTOP_SIZE)
    workbench.open_page("cluster")
    assert get_hidden_width(workbench.page.locator(".card", has_text="Slow queries").locator(".scroller")) == 0


def test_a_timeline_is_readable_on_a_phone(workbench: Workbench) -> None:
    page = workbench.page
    set_window_size(workbench, PHONE_SIZE)
    workbench.open_query(FUNNEL)
    page.locator(".tile button").last.click()
    expect(page.locator(".events [aria-current], .events li").first).to_be_in_viewport(ratio=1)
    for selector in [".timeline h2", ".properties span", ".pager", ".events"]:
        assert page.locator(selector).first.evaluate("element => element.clientWidth") > 40, selector
        assert get_hidden_width(page.locator(selector).first) == 0, selector


def test_a_saved_audience_is_confirmed_by_a_small_message(workbench: Workbench, dataset: str) -> None:
    workbench.open_query(FUNNEL, dataset)
    workbench.page.locator(".tile button").last.click()
    workbench.find_button("Save as audience").click()
    workbench.save_as("buyers")
    toast = workbench.page.get_by_text("Saved 4 users")
    assert toast.evaluate("toast => toast.offsetHeight") < 60
    expect(toast).to_be_in_viewport(ratio=1)
