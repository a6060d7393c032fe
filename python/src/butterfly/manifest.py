"""A run's manifest as an Arrow table. docs/commands.md explains the columns, under `export`."""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice

import pyarrow as pa

from .client import path_of
from .types import Frame, Result, StreamCatalog

Row = Mapping[str, object]

SCHEMA = pa.schema(
    [
        pa.field("name", pa.string(), nullable=False),
        pa.field("run", pa.int64(), nullable=False),
        pa.field("pass", pa.string()),
        pa.field("stream", pa.string(), nullable=False),
        pa.field("frame", pa.int64(), nullable=False),
        pa.field("state", pa.string(), nullable=False),
        pa.field("reason", pa.string()),
        pa.field("size", pa.int64()),
        pa.field("checksum", pa.string()),
        pa.field("adler32", pa.string()),
        pa.field("closed", pa.timestamp("ms", "UTC")),
        pa.field("committed", pa.timestamp("ms", "UTC")),
        pa.field("attempt", pa.string()),
        pa.field("program_id", pa.string()),
    ]
)

# A run has millions of rows, which are small in Arrow and large as Python objects.
ROWS_PER_BATCH = 1 << 16


def table(parts: Iterable[Iterable[Row]]) -> pa.Table:
    rows = (row for part in parts for row in part)
    batches = []
    while batch := list(islice(rows, ROWS_PER_BATCH)):
        batches.append(pa.RecordBatch.from_pylist(batch, schema=SCHEMA))
    return pa.Table.from_batches(batches, schema=SCHEMA)


def _row(run: int, pass_name: str | None, stream: str, frame: int, state: str | None, reason: str | None) -> dict[str, object]:
    name = path_of(run, stream, frame, pass_name)
    return {"name": name, "run": run, "pass": pass_name, "stream": stream, "frame": frame, "state": state, "reason": reason}


def frame_rows(run: int, part: StreamCatalog, frames: Mapping[int, Frame]) -> Iterator[Row]:
    unsaved = {n: (gap.state, gap.reason) for gap in part.unsaved for n in gap.frames}
    for n in range(part.known):
        row = _row(run, None, part.stream, n, *unsaved.get(n, ("saved", None)))
        if frame := frames.get(n):
            row.update(size=frame.size, checksum=frame.checksum, adler32=frame.adler32, closed=frame.closed)
        yield row


def result_rows(run: int, pass_name: str, results: Iterable[Result]) -> Iterator[Row]:
    for result in results:
        row = _row(run, pass_name, result.stream, result.frame, "output_lost" if result.output_lost else result.status, result.error)
        row.update(closed=result.closed, committed=result.committed, attempt=result.attempt, program_id=result.program_id or None)
        if row["state"] == "ok":
            row.update(size=result.size, checksum=result.checksum, adler32=result.adler32)
        yield row
