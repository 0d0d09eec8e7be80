"""The workbench of `userseq demo`, of a cluster whose authority the browser trusts, and of one that writes to S3."""

import json
import os
import re
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Error, Page, expect

from events import PROPERTIES, create_events
from harness import (
    BINARY,
    IS_FIREFOX,
    Workbench,
    create_launch_options,
    find_free_ports,
    run_command,
    start_node,
    wait_until,
)

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"


def test_the_demo_leads_to_a_result_on_every_page(page: Page) -> None:
    command = [BINARY, "demo", "--events", "20000", "--keep-running"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as demo:
        try:
            matches = (re.search(r"Open the workbench at (\S+)", line) for line in demo.stdout)
            page.goto(next(filter(None, matches))[1])
            for title in ["Funnel", "Trends", "Retention", "Paths", "Attribution", "Frequency"]:
                page.get_by_role("link", name=title, exact=True).click()
                expect(page.locator("h1")).to_have_text(title)
                expect(page.locator(".results:not([aria-busy]) .number-link").first).to_be_visible()
                expect(page.get_by_role("alert")).to_have_count(0)
            page.get_by_role("link", name="Cluster").click()
            expect(page.locator(".tile strong").first).to_have_text("3 of 3")
        finally:
            demo.terminate()


def test_a_browser_that_trusts_the_authority_signs_in(browser: Browser, secured_cluster, tmp_path: Path) -> None:
    url, tokens = secured_cluster[0].url, secured_cluster[1]
    with browser.new_page() as untrusting_page, pytest.raises(Error, match=r"CERT|SEC_ERROR"):
        untrusting_page.goto(url)

    # Firefox keeps its certificates in the profile, and Chromium in the home directory.
    profile_directory, authority_file = tmp_path / "profile", tmp_path / "authority.pem"
    database_directory = profile_directory if IS_FIREFOX else tmp_path / ".pki/nssdb"
    database_directory.mkdir(parents=True)
    authority_file.write_text(run_command("secret", "certificate", tmp_path / "secret") + "\n")
    for arguments in [["-N", "--empty-password"], ["-A", "-n", "userseq", "-t", "C,,", "-i", authority_file]]:
        subprocess.check_call(["certutil", "-d", f"sql:{database_directory}", *arguments])
    options = {**create_launch_options(), "env": {**os.environ, "HOME": str(tmp_path)}}
    with browser.browser_type.launch_persistent_context(profile_directory, **options) as context:
        workbench = Workbench(context.new_page(), url)
        workbench.open_page("count", query=json.dumps({"type": "count"}))
        workbench.sign_in(tokens["acme"])
        workbench.expect_first_tile(1)


@pytest.fixture
def s3_server(page: Page, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """Starts SeaweedFS, and gives its credentials to later nodes. Yields the URL of its directory of buckets."""
    names = [f"{service}.port{suffix}" for service in ["s3", "filer", "master", "volume"] for suffix in ["", ".grpc"]]
    ports, directory = dict(zip(names, find_free_ports(len(names)), strict=True)), tmp_path / "s3"
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Write:reports"]}
    directory.mkdir()
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    command = ["weed", "server", "-s3", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"]
    command += ["-s3.config=s3.json", "-s3.port.iceberg=0", "-master.volumeSizeLimitMB=64", "-volume.max=100"]
    command += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    endpoint, buckets_url = f"http://127.0.0.1:{ports['s3.port']}", f"http://127.0.0.1:{ports['filer.port']}/buckets"
    variables = {
        "ENDPOINT": endpoint,
        "ALLOW_HTTP": "true",
        "ACCESS_KEY_ID": ACCESS_KEY,
        "SECRET_ACCESS_KEY": SECRET_KEY,
    }

    def create_bucket() -> bool:
        try:
            return (
                page.request.get(f"{endpoint}/status").ok and page.request.put(f"{buckets_url}/reports/a", data="a").ok
            )
        except Error:
            return False

    with subprocess.Popen(command, cwd=directory, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        try:
            # SeaweedFS would make an administrator of credentials in its own environment.
            for name, value in variables.items():
                monkeypatch.setenv(f"AWS_{name}", value)
            wait_until(create_bucket)
            yield buckets_url
        finally:
            process.kill()


def test_schedules_that_write_to_s3_show_their_outcomes(page: Page, s3_server: str, tmp_path: Path) -> None:
    buckets = ["denied", "reports"]
    with start_node(tmp_path, *(f"--allow-output=s3://{bucket}" for bucket in buckets)) as address:
        workbench = Workbench(page, f"http://{address}")
        workbench.commit_events("ads", PROPERTIES, create_events())
        workbench.open_query({"type": "count", "events": {"event": "click"}})
        workbench.find_button("Save").click()
        workbench.save_as("clicks")
        expect(page.get_by_text("Query saved")).to_be_visible()
        for bucket in buckets:
            run_command("schedule", "report", "ads", bucket, "clicks", f"s3://{bucket}", "--every=1d", "--url", address)
        url = f"{workbench.url}/v1/datasets/ads/schedules"
        wait_until(lambda: all(schedule["last_due_at"] for schedule in page.request.get(url).json()["schedules"]))

        workbench.open_page("schedules")
        expect(page.locator("tbody .state")).to_have_text(["failed", "succeeded"])
        expect(page.locator("tbody .state.bad ~ p")).to_have_text(re.compile(r"^cannot write [^<]*AccessDenied[^<]*$"))
        listing = page.request.get(f"{s3_server}/reports/ads/reports/", headers={"Accept": "application/json"}).json()
        [entry] = listing["Entries"]
        content = page.request.get(s3_server + entry["FullPath"].removeprefix("/buckets")).text()
        assert content.startswith("events,users,snapshot\n12,12,")

        workbench.open_page("saved")
        workbench.find_button("Rename clicks").click()
        expect(page.locator("dialog")).to_contain_text("breaks the schedule “denied” and the schedule “reports”")
