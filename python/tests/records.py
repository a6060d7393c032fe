"""Sends the records on standard input as the frames of run 1 of s000, for test_senders.py."""

import os
import sys

import butterfly


def records():
    while length := sys.stdin.buffer.read(4):
        yield sys.stdin.buffer.read(int.from_bytes(length))


attributes = {"note": os.environ["NOTE"]} if "NOTE" in os.environ else None
client = butterfly.Client(sys.argv[1])
if sys.argv[2] == "plain":
    for frame, data in enumerate(records()):
        client.send(1, "s000", frame, data, attributes=attributes, wait=30)
else:
    with client.sender("s000", memory=int(sys.argv[2])) as sender:
        if ends := {end: int(os.environ[name]) for end, name in (("start", "EXTENT_FROM"), ("stop", "EXTENT_TO")) if name in os.environ}:
            sender.state_extent(1, **ends)
        for frame, data in enumerate(records()):
            sender.send(1, frame, data, attributes=attributes, block=True)
