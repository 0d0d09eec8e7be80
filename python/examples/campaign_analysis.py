"""Which campaigns turn impressions into revenue? Usage: campaign_analysis.py DATASET, with USERSEQ_URL set.

The dataset needs the columns that `userseq generate` writes.
"""

import sys

import pandas as pd

from userseq import Attribution, Client, Event, Funnel, HoldConstant, Paths, Property, Retention, Touch, UserFilter

CAMPAIGN_COUNT = 10
WITHOUT_BOTS = [UserFilter(max_count=20_000)]


def analyze_campaigns(client: Client, dataset: str) -> None:
    credit = client.query(
        dataset,
        Attribution(
            Event("purchase"),
            [Touch(Event("click"), lookback="30d"), Touch(Event("impression"), lookback="1d")],
            value="revenue",
            models=["first_touch", "last_touch", "time_decay"],
            breakdown=["campaign"],
            rank_by="value",
            limit=CAMPAIGN_COUNT,
            user_filters=WITHOUT_BOTS,
        ),
    )
    revenue = credit.to_pandas().pivot(index="campaign", columns="model", values="value")
    revenue = revenue.fillna(0).sort_values("time_decay", ascending=False)

    # Reading the first answer's snapshot keeps the numbers consistent while live events arrive.
    funnel = Funnel(
        [Event("impression", [Property("campaign").is_in(revenue.index)]), Event("click"), Event("purchase")],
        window="7d",
        hold_constant=HoldConstant("campaign", steps=[1, 2]),
        breakdown=["campaign"],
        user_filters=WITHOUT_BOTS,
        snapshot=credit.snapshot,
    )
    users = client.query(dataset, funnel).to_pandas().pivot(index="campaign", columns="step", values="users")
    users.columns = pd.Index(["reached", "clicked", "purchased"])
    print(f"Top campaigns at snapshot {credit.snapshot}:\n{revenue.round().join(users)}")

    best_click = Event("click", [Property("campaign").eq(revenue.index[0])])
    retention = Retention(
        best_click, Event("page_view"), interval="week", periods=3, user_filters=WITHOUT_BOTS, snapshot=credit.snapshot
    )
    shares = (
        client.query(dataset, retention)
        .to_pandas()
        .query("is_complete")
        .pivot(index="cohort", columns="period", values="share")
    )
    print(f"\nWeekly return after a click on {revenue.index[0]}:\n{shares.round(2)}")

    paths = Paths(
        best_click,
        events=Event("page_view"),
        label="page",
        depth=2,
        limit=5,
        user_filters=WITHOUT_BOTS,
        snapshot=credit.snapshot,
    )
    print(f"\nThe next pages:\n{client.query(dataset, paths).to_pandas()[['path', 'users']]}")


if __name__ == "__main__":
    with Client() as client:
        analyze_campaigns(client, sys.argv[1])
