"""Tokens and TLS, against a real node that has a secret."""

import os
import subprocess
from pathlib import Path

import pyarrow as pa
import pytest
from conftest import BINARY, START_TIMEOUT_SECONDS, find_free_port

from userseq import Client, RequestError, UnavailableError


def create_token(secret_file: Path, role: str, name: str = "test") -> str:
    if not secret_file.exists():
        subprocess.run([BINARY, "secret", "create", secret_file], check=True)
    arguments = ["--secret-file", str(secret_file), "--name", name, "--role", role]
    return subprocess.check_output([BINARY, "token", "create", *arguments], text=True)


def check_table_ownership(reader: Client, admin: Client) -> None:
    frame = pa.table({"user_id": ["1", "2"], "arm": ["a", "b"]})
    assert reader.put_table("ads", "test", frame, key="user_id") == 2
    with pytest.raises(RequestError, match='belongs to "ana"'):
        admin.put_table("ads", "test", frame, key="user_id")
    assert admin.put_table("ads", "test", frame, key="user_id", owner="ben") == 2
    assert reader.list_tables("ads", owner="ana") == []
    assert [table.name for table in reader.list_tables("ads", owner="ben")] == ["test"]


def test_a_token_authenticates_both_sides(tmp_path: Path) -> None:
    secret_file, address = tmp_path / "secret", f"127.0.0.1:{find_free_port()}"
    admin_token = create_token(secret_file, "admin")
    arguments = ["--data-dir", str(tmp_path / "data"), "--listen", address, "--secret-file", str(secret_file)]
    with subprocess.Popen([BINARY, "node", "--threads", "1", *arguments]) as node:
        try:
            environment = {**os.environ, "USERSEQ_URL": address, "USERSEQ_TOKEN": admin_token}
            retry_timeout = f"--retry-timeout={START_TIMEOUT_SECONDS}s"
            subprocess.run([BINARY, "cluster", "init", retry_timeout], env=environment, check=True)
            assert Client(address, token=admin_token).put_dataset("ads", {}).name == "ads"
            with pytest.raises(RequestError, match="forbidden"):
                Client(f"http://{address}", token=create_token(secret_file, "read")).put_dataset("other", {})
            check_table_ownership(
                Client(address, token=create_token(secret_file, "read", "ana")), Client(address, token=admin_token)
            )
            with pytest.raises(UnavailableError, match="CERTIFICATE_VERIFY_FAILED"):
                Client(address, token=create_token(tmp_path / "other_secret", "admin"), retry_timeout=0).get_cluster()
        finally:
            node.terminate()


def test_a_malformed_token_is_not_quoted() -> None:
    with pytest.raises(ValueError, match=r"^token is not a complete userseq token$"):
        Client("127.0.0.1:1", token="userseq1.claims")
