"""A run's manifest as an Arrow table. docs/commands.md explains the columns, under `export`."""

import json
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, islice

import pyarrow as pa

from .client import path_of
from .spans import outside
from .types import Frame, Gap, Pass, Result, StreamCatalog

Row = Mapping[str, object]

_NAMES = pa.list_(pa.field("element", pa.string(), nullable=False))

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
        pa.field("program", pa.string()),
        pa.field("parameters", pa.string()),
        pa.field("files", pa.string()),
        pa.field("inputs", _NAMES, nullable=False),
        pa.field("missing_inputs", _NAMES, nullable=False),
        pa.field("possible_inputs", _NAMES, nullable=False),
        pa.field("replaced_in", pa.string()),
        pa.field("redo", pa.string()),
        pa.field("attributes", pa.string()),
    ]
)

# A run has millions of rows, which are small in Arrow and large as Python objects.
ROWS_PER_BATCH = 1 << 16
# A longer gap in an open run comes of a stray frame number, and has a row only for its first frame.
LONGEST_GAP = 1 << 20


def table(parts: Iterable[Iterable[Row]]) -> pa.Table:
    rows = (row for part in parts for row in part)
    batches = []
    while batch := list(islice(rows, ROWS_PER_BATCH)):
        batches.append(pa.RecordBatch.from_pylist(batch, schema=SCHEMA))
    return pa.Table.from_batches(batches, schema=SCHEMA)


def _row(run: int, pass_name: str | None, stream: str, frame: int, state: str | None, reason: str | None) -> dict[str, object]:
    name = path_of(run, stream, frame, pass_name)
    row = {"name": name, "run": run, "pass": pass_name, "stream": stream, "frame": frame, "state": state, "reason": reason}
    return {**row, "inputs": [], "missing_inputs": [], "possible_inputs": []}


def _note_conflict(row: dict[str, object], of: Frame | Result) -> None:
    if of.conflict and not row["reason"]:
        row.update(reason="conflict")


def _object(values: Mapping[str, object]) -> str | None:
    return json.dumps(values, separators=(",", ":"), ensure_ascii=False) if values else None


def _attributes(frame: Frame) -> str | None:
    """As in `export`, which escapes what a spreadsheet or a page could take for its own."""
    text = _object(frame.attributes)
    return text and text.translate({ord(c): f"\\u{ord(c):04x}" for c in ";<>&\u2028\u2029"})


def _rows_of(gap: Gap, ended: bool) -> range:
    if gap.state == "not_in_run":
        return range(0)
    return gap.frames[:1] if not ended and len(gap.frames) > LONGEST_GAP and gap.state in ("lost", "unknown") else gap.frames


def frame_rows(run: int, part: StreamCatalog, ended: bool, frames: Mapping[int, Frame]) -> Iterator[Row]:
    unsaved = {n: (gap.state, gap.reason) for gap in part.unsaved for n in _rows_of(gap, ended) if n < part.known}
    for n in sorted([*unsaved, *chain(*outside((gap.frames for gap in part.unsaved), part.known))]):
        row = _row(run, None, part.stream, n, *unsaved.get(n, ("saved", None)))
        if frame := frames.get(n):
            row.update(size=frame.size, checksum=frame.checksum, adler32=frame.adler32, closed=frame.closed)
            row.update(attributes=_attributes(frame))
            _note_conflict(row, frame)
        yield row


def result_rows(of: Pass, results: Iterable[Result]) -> Iterator[Row]:
    files = {name: {"path": path, "checksum": of.file_checksums[name]} for name, path in of.files.items()}
    made_by = {"program": of.program, "parameters": _object(of.parameters)}
    for result in results:
        row = _row(of.run, of.name, result.stream, result.frame, "output_lost" if result.output_lost else result.status, result.error)
        row.update(closed=result.closed, committed=result.committed, attempt=result.attempt, program_id=result.program_id or None)
        row.update(made_by, inputs=[i.path for i in result.inputs if not i.missing])
        row.update(files=_object(files | {name: {"path": f.path, "checksum": f.checksum} for name, f in result.files.items()}))
        row.update(missing_inputs=[i.path for i in result.inputs if i.missing])
        row.update(possible_inputs=[path for i in result.inputs for path in i.replacements])
        if row["state"] == "ok":
            row.update(size=result.size, checksum=result.checksum, adler32=result.adler32)
        row.update(state="incomplete" if result.incomplete else row["state"], replaced_in=result.replaced_in, redo=result.redo)
        _note_conflict(row, result)
        if result.doubt and not row["reason"]:
            row.update(reason="doubt")
        if result.provisional:
            row.update(state="out_of_reach")
        yield row
