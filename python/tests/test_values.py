"""Values that Python would convert into something that their user did not mean."""

import ctypes

import numpy as np
import pyarrow as pa
import pytest
from cluster import take_run, until

import butterfly


def test_addresses_are_never_sent(client: butterfly.Client) -> None:
    """Bug 3881."""
    addresses = [np.array([b"hits"], dtype=object), np.zeros(1, dtype=[("n", "u4"), ("hits", "O")]), (ctypes.c_char_p * 1)(b"hits")]
    contents = [np.arange(6, dtype="u2")[::2], np.ones(2, dtype=[("Oz", "u1"), ("P", "c16")]), bytearray(b"hits")]
    client.start_run(3881)
    with client.sender("s000") as sender:
        for value in addresses:
            for send in (lambda v: sender.send(3881, 9, v), lambda v: client.send(3881, "s001", 9, v), client.upload):
                with pytest.raises(TypeError, match="addresses"):
                    send(value)
        for frame, value in enumerate(contents):
            sender.send(3881, frame, value)
            client.send(3881, "s001", frame, value)
    client.end_run(3881, len(contents))
    until(lambda: client.run(3881).saved == 2 * len(contents))
    for stream in ("s000", "s001"):
        assert [client.get(3881, stream, frame) for frame in range(3)] == [memoryview(value).tobytes() for value in contents]


def test_only_numbers_choose_frames_and_runs(client: butterfly.Client) -> None:
    """Bug 3882."""
    take_run(client, 3882, 4)
    mask = np.arange(4) > 1
    for frames in ("12", b"12", mask, mask.tolist(), pa.array(mask), [2.5]):
        with pytest.raises(TypeError):
            client.begin_pass(3882, "slip", program="prompt", frames=frames)
        with pytest.raises(TypeError):
            client.begin_passes([3882], "slip", program="prompt", frames=frames)
    with pytest.raises(TypeError, match="mask"):
        client.tag(mask.tolist(), "slip")
    for frames in (range(2, 4), np.flatnonzero(mask), pa.array([2, 3]), [2.0, 3.0]):
        client.begin_pass(3882, "meant", program="prompt", frames=frames)
    client.wait(3882, "meant")
    assert {result.frame for result in client.results(3882, "meant")} == {2, 3}
    assert client.recall_progress(3882, "s000") == client.recall_progress(3882, ["s000"])
