"""What a result shows is right: rates, ranks and flows at scale, and marks on what is not final."""

import random
from collections import Counter
from datetime import timedelta

from playwright.sync_api import expect

from events import START, create_event
from harness import Workbench

IMPRESSION, CLICK, PURCHASE = ({"event": name} for name in ["impression", "click", "purchase"])


def test_a_funnel_marks_the_days_whose_window_is_open(workbench: Workbench) -> None:
    events = [create_event(f"{day}-{user}", "click", START + timedelta(day)) for day in range(6) for user in "ab"]
    events += [create_event(f"{day}-a", "purchase", START + timedelta(day + 2)) for day in range(4)]
    workbench.commit_events("buyers", {}, events)
    query = {"type": "funnel", "steps": [CLICK, PURCHASE], "window": "2d", "interval": "day"}
    workbench.open_query({**query, "from": "2025-06-01T08:00:00Z"}, "buyers")
    workbench.expect_column(0, ["2025-06-01~", "2025-06-02", "2025-06-03", "2025-06-04*", "2025-06-05*", "2025-06-06*"])
    expect(workbench.page.locator(".point.incomplete")).to_have_count(4)
    header, *rows = workbench.download_csv()
    assert header[-3:] == ["conversion_rate", "is_complete", "is_partial"]
    assert [rows[0][-3:], rows[-1][-3:]] == [["0.5", "true", "true"], ["0", "false", "false"]]
    for to, expected_rate in [("2025-06-04", "50.0%"), ("2025-06-05", "50.0%*")]:
        workbench.open_query({**query, "interval": None, "to": to}, "buyers")
        expect(workbench.page.locator(".tile strong").first).to_have_text(expected_rate)


def test_a_constant_chance_of_converting_is_a_flat_rate(workbench: Workbench) -> None:
    """A tenth of those who have not converted do so after each of up to four impressions."""
    events = []
    for user in range(10_000):
        digits = f"{user:04}"
        count = digits.find("0") + 1 or 4
        events += [create_event(digits, "impression", START + timedelta(hours=hour)) for hour in range(count)]
        events += [create_event(digits, "purchase", START + timedelta(1))] * ("0" in digits)
    workbench.commit_events("exposed", {}, events)
    query = {"type": "frequency", "events": IMPRESSION, "conversion": PURCHASE, "max_frequency": 3}
    workbench.open_query(query, "exposed")
    workbench.expect_column(4, ["10.0%"] * 3)
    assert [(row[0], row[-2]) for row in workbench.download_csv()] == [("reach", "conversion_rate")] + [
        ("10000", "0.1")
    ] * 3


def test_sankey_nodes_count_every_path(workbench: Workbench) -> None:
    generator, events, counts = random.Random(1), [], Counter[tuple[int, str]]()
    for user in range(12_000):
        events.append(create_event(str(user), "purchase", START))
        for step in (1, 2, 3):
            page = f"https://shop.example/catalog/products/{int(300 * generator.random() ** 2)}"
            events.append(create_event(str(user), "page_view", START - timedelta(minutes=step), page=page))
            counts[step, page] += 1
    workbench.commit_events("pages", {"page": "string"}, events)
    query = {"type": "paths", "anchor": PURCHASE, "direction": "backward", "label": "page", "depth": 3}
    workbench.open_query({**query, "collapse_repeats": False}, "pages")
    workbench.find_button("Top 10").click()
    for step in (1, 2, 3):
        nodes = workbench.page.locator(f".node[data-column='{step}']")
        expect(nodes).to_have_count(11)
        top_counts = sorted((count for key, count in counts.items() if key[0] == step), reverse=True)[:10]
        shown_counts = nodes.evaluate_all("nodes => nodes.map(node => Number(node.dataset.users))")
        assert shown_counts == [*top_counts, 12_000 - sum(top_counts)]
        labels = nodes.locator(".category").evaluate_all("labels => labels.map(label => label.firstChild.data)")
        assert len(set(labels)) == 11


def test_attribution_ranks_by_the_measure_shown(workbench: Workbench) -> None:
    """Each user clicks on a campaign, then on `brand`."""
    sales = [("large", 5_000_000)] * 2 + [(f"small{index}", 5) for index in range(9) for _ in range(20)]
    events = []
    for user, (campaign, revenue) in enumerate(sales):
        events.append(create_event(str(user), "click", START, campaign=campaign))
        last_campaign = "large" if user == 2 else campaign if user == 0 else "brand"
        events.append(create_event(str(user), "click", START + timedelta(hours=1), campaign=last_campaign))
        events.append(create_event(str(user), "purchase", START + timedelta(hours=2), revenue=revenue))
    workbench.commit_events("sales", {"campaign": "string", "revenue": "decimal"}, events)
    query = {"type": "attribution", "conversion": PURCHASE, "touches": [CLICK], "value": "revenue", "limit": 2}
    workbench.open_query({**query, "models": ["first_touch", "last_touch"], "breakdown": ["campaign"]}, "sales")
    cells = workbench.page.locator("tbody td")
    expect(cells).to_have_text(["large", "10,000,000.00", "5,000,005.00", "brand", "0.00", "5,000,895.00"])
    workbench.find_button("Conversions").click()
    expect(cells).to_have_text(["brand", "0", "180", "small0", "20", "0"])


def test_a_trend_has_totals_empty_days_and_small_sums(workbench: Workbench) -> None:
    events = [create_event("a", "view", START + timedelta(day), cost=0.0000064) for day in (0, 2)]
    workbench.commit_events("costs", {"cost": "decimal"}, events)
    query = {"type": "count", "interval": "day", "sum": "cost", "from": "2025-05-31", "to": "2025-07-01"}
    workbench.open_query(query, "costs")
    workbench.expect_column(0, ["2025-05-31", "2025-06-01", "2025-06-02", "2025-06-03*"])
    workbench.expect_column(1, ["0", "1", "0", "1"])
    expect(workbench.page.locator(".tile strong")).to_have_text(["2", "1", "0.0000128"])


def test_a_sample_opens_each_timeline_at_its_event_and_keeps_the_time_zone(workbench: Workbench) -> None:
    events = [create_event("a", "view", START + timedelta(minutes=minute)) for minute in range(400)]
    workbench.commit_events("long", {}, [*events, create_event("a", "click", START + timedelta(minutes=250))])
    workbench.open_query({"type": "count", "events": CLICK, "timezone": "Asia/Tokyo"}, "long")
    workbench.find_button("1").first.click()
    highlighted_event = workbench.page.locator(".events [aria-current]")
    expect(highlighted_event).to_contain_text("22:10:00click")
    expect(highlighted_event).to_be_in_viewport()

    workbench.commit_events("long", {}, [create_event("a", "late", START)])
    workbench.find_button("Later").click()
    expect(workbench.page.locator(".pager span")).to_contain_text("of 401 events")
    expect(workbench.page.locator(".pager span")).to_contain_text("331")
    workbench.page.locator(".timeline h2 a").click()
    expect(workbench.page.locator("main .events h3").first).to_contain_text("Asia/Tokyo")


def test_ranges_sort_by_their_numbers(workbench: Workbench) -> None:
    events = [create_event("a", "click", START, event_id=str(bid), bid=bid) for bid in [-30, -7, 0, 10, 200, None]]
    workbench.commit_events("bids", {"bid": "integer"}, events)
    computed = [{"name": "range", "property": "bid", "buckets": [-20, -5, 9, 100]}]
    workbench.open_query({"type": "count", "computed": computed, "breakdown": ["range"]}, "bids")
    workbench.page.locator("th").get_by_role("button", name="range").click()
    workbench.expect_column(0, ["(not set)", "< -20", "[-20, -5)", "[-5, 9)", "[9, 100)", ">= 100"])


def test_the_csv_of_a_funnel_has_drop_offs_and_step_rates(workbench: Workbench) -> None:
    workbench.open_query({"type": "funnel", "steps": [{"event": "impression"}, CLICK, {"event": "absent"}, PURCHASE]})
    [record] = workbench.download_records()
    assert [
        (record[f"Dropped off before {step}"], record[f"{step} rate"])
        for step in ["2. click", "3. absent", "4. purchase"]
    ] == [
        ("8", "0.6"),
        ("12", "0"),
        ("0", ""),
    ]
