"""An admin edits and renames the saved items of a row filter without losing any."""

from pathlib import Path

import pytest
from playwright.sync_api import expect

from harness import Workbench, run_command, wait_until


class SavedItems:
    """The reports `first` and `second` and the dashboard `Main` of the advertiser `acme`, and an admin's `first`."""

    def __init__(self, workbench: Workbench, tokens: dict[str, str]) -> None:
        self.workbench, self.tokens = workbench, tokens
        for token_name, name in [("acme", "first"), ("acme", "second"), ("admin", "first")]:
            self.run_command(token_name, "report", "save", "ads", name, '{"type": "count"}')
        self.run_command("acme", "dashboard", "save", "ads", "Main", "first", "second")

    def run_command(self, token_name: str, *arguments: str) -> str:
        return run_command(*arguments, "--url", self.workbench.url, USERSEQ_TOKEN=self.tokens[token_name])

    def list_items(self, token_name: str, collection: str) -> list[dict]:
        headers = {"Authorization": f"Bearer {self.tokens[token_name]}"}
        response = self.workbench.page.request.get(
            f"{self.workbench.url}/v1/datasets/ads/{collection}", headers=headers
        )
        return response.json()[collection]

    def rename_item(self, page_name: str, button: str, name: str) -> None:
        """Presses Replace if the server answers that `name` exists."""
        workbench, page, methods = self.workbench, self.workbench.page, []
        workbench.open_page(page_name)
        workbench.sign_in(self.tokens["admin"])
        workbench.find_button(button).click()
        page.on("request", lambda request: methods.append(request.method))
        with page.expect_response(lambda response: response.request.method == "PUT") as put:
            workbench.save_as(name)
        if put.value.status == 409:
            workbench.find_button("Replace").click()
        expect(page.locator("dialog")).to_have_count(0)
        # The list loads again once the old name has been deleted.
        wait_until(lambda: page.title() and methods[-1] == "GET")


@pytest.fixture
def items(secured_cluster) -> SavedItems:
    return SavedItems(*secured_cluster)


def test_renaming_a_dashboard_keeps_its_reports(items: SavedItems) -> None:
    items.rename_item("dashboards", "Edit Main@advertiser=acme", "Sales@advertiser=acme")
    dashboards = items.list_items("acme", "dashboards")
    assert [(item["name"], item["reports"]) for item in dashboards] == [("Sales", ["first", "second"])]


def test_another_spelling_of_the_suffix_deletes_no_dashboard(items: SavedItems) -> None:
    items.run_command("admin", "dataset", "rename-property", "ads", "advertiser", "client")
    items.rename_item("dashboards", "Edit Main@advertiser=acme", "Main@client=acme")
    assert [item["name"] for item in items.list_items("acme", "dashboards")] == ["Main"]


@pytest.mark.parametrize("new_name", ["second", "third"])
def test_another_spelling_of_the_suffix_hides_no_report(items: SavedItems, tmp_path: Path, new_name: str) -> None:
    items.run_command("admin", "dataset", "rename-property", "ads", "advertiser", "client")
    arguments = ["--secret-file", tmp_path / "secret", "--name", "client", "--where", "client=acme"]
    items.tokens["client"] = run_command("token", "create", *arguments)
    items.rename_item("saved", "Rename second@advertiser=acme", f"{new_name}@client=acme")
    for token_name in ["client", "acme"]:
        assert [item["name"] for item in items.list_items(token_name, "reports")] == ["first", new_name], token_name
