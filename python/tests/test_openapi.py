"""Holds the description that a keeper serves to the running cluster, with schemathesis."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
import requests
import schemathesis
from cluster import take_run

SETTINGS = Path(__file__).parent / "openapi"
AT_BUFFERS = "^(sendFrames?|askCopies)$"
AT_STORES = "^readSliceSource$"


@pytest.fixture(scope="module")
def cluster(own_cluster):
    """It has the runs that openapi/hooks.py expects."""
    client = own_cluster.client()
    take_run(client, 1, 2)
    take_run(client, 3, 1)
    client.start_run(2)
    client.start_run(4)
    client.begin_pass(2, "fuzzed")
    return own_cluster


def fuzz(cluster, node, directory, *arguments):
    description = cluster.info["sites"]["corbel"][0] + "/v1/openapi.json"
    command = [sys.executable, "-m", "schemathesis.cli", "--config-file", SETTINGS / "schemathesis.toml", "run", description]
    environment = {"CA": cluster.info["ca"], "TOKEN": cluster.info["token"], "HOOKS": str(SETTINGS / "hooks.py")}
    subprocess.run([*command, "--url", node, *arguments], cwd=directory, env=os.environ | environment, check=True)


def test_a_keeper(cluster, tmp_path):
    fuzz(cluster, cluster.info["sites"]["corbel"][0], tmp_path, "--exclude-operation-id-regex", f"{AT_BUFFERS}|{AT_STORES}")


def test_a_buffer(cluster, tmp_path):
    fuzz(cluster, cluster.info["streams"]["s000"], tmp_path, "--include-operation-id-regex", AT_BUFFERS)


@pytest.mark.parametrize(("ranges", "status"), [(None, 200), ("bytes=1-2", 206), ("bytes=1-2,5-6", 206), ("bytes=99999-", 416)])
def test_a_store(cluster, ranges, status):
    """Schemathesis follows no redirect to another port, so this fetches the answers that it then checks."""
    keeper, ca, checks = cluster.info["sites"]["corbel"][0], cluster.info["ca"], schemathesis.checks
    description = schemathesis.openapi.from_url(f"{keeper}/v1/openapi.json", verify=ca)
    names = {"run": 1, "pass": "prompt", "stream": "s000", "frame": 0}
    names["checksum"] = cluster.client().upload(b"a calibration").removeprefix("files/")
    names["bundle"] = cluster.client().bundles(1)[0].path.rpartition("/")[2]
    for operation in ("getFrame", "getOutput", "getFile", "getBundle"):
        case = description.find_operation_by_id(operation).Case(path_parameters=names)
        headers = {"Authorization": f"Bearer {cluster.info['token']}", "Range": ranges}
        answer = requests.get(keeper + case.formatted_path, headers=headers, verify=ca)
        assert answer.status_code == status
        case.validate_response(
            answer, checks=[checks.status_code_conformance, checks.content_type_conformance, checks.response_headers_conformance]
        )
