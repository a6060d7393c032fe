import json

import pyarrow.parquet
import pytest
from cluster import data_of, until

RUN = 6640
SENT = [{"name": "é\u0085<0>;.raw", "time": "2027-01-04T10:00:00Z"}, {}]


@pytest.fixture(scope="module", autouse=True)
def described_run(cluster):
    with cluster.client() as client:
        client.start_run(RUN, streams=["s000"])
        buffer = json.loads((cluster.directory / "cluster.json").read_text())["streams"]["s000"]
        for frame, attributes in enumerate(SENT):
            header = {"Butterfly-Attributes": json.dumps(attributes, ensure_ascii=False).encode()}
            url = f"{buffer}/v1/runs/{RUN}/streams/s000/frames/{frame}"
            client._connection.request("PUT", url, data_of(RUN, "s000", frame), header).drain_conn()
        client.end_run(RUN, len(SENT))
        client.wait(RUN)
        until(lambda: client.run(RUN).settled)


def test_readers_get_them(cluster, client, tmp_path):
    assert [client.attributes(RUN, "s000", n) for n in range(2)] == SENT
    assert [frame.attributes for frame in client.frames(RUN, "s000")] == SENT
    assert client.get(RUN, "s000", 0) == data_of(RUN, "s000", 0)
    cluster.command("export", RUN, tmp_path / "run.parquet")
    column = client.manifest(RUN)["attributes"].to_pylist()
    assert column[:2] == pyarrow.parquet.read_table(tmp_path / "run.parquet")["attributes"].to_pylist()[:2]
    assert (json.loads(column[0]), column[1]) == (SENT[0], None)


@pytest.mark.parametrize("program", ["plain", "resident", "shared"])
def test_programs_get_them(client, program):
    client.begin_pass(RUN, program, program=program, parameters={"show": "attributes"})
    client.begin_pass(RUN, f"whole-{program}", program=program, parameters={"show": "attributes"}, span=0)
    client.wait(RUN, program)
    client.wait(RUN, f"whole-{program}")
    assert [json.loads(client.get(RUN, "s000", n, program)) for n in range(2)] == [[SENT[0]], [{}]]
    assert json.loads(client.get(RUN, "s000", 0, f"whole-{program}")) == [{}, *SENT]
