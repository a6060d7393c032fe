"""The cluster's answers. The keys are those of /v1/openapi.json, which explains each; any that a newer cluster adds are ignored."""

from collections.abc import Mapping, Sequence
from datetime import datetime
from typing import TypedDict

from msgspec import Struct, field


class PassKeys(TypedDict, total=False):
    """What defines a pass. The schema PassSpec in /v1/openapi.json explains each key."""

    program: str
    parameters: Mapping[str, str]
    files: Mapping[str, str]
    groups: Mapping[str, Sequence[str]]
    span: int
    input: str


class Limit(Struct, frozen=True):
    """Something that holds the cluster back now. `name` is a machine or a site, or None for all buffers or all workers."""

    kind: str
    detail: str
    name: str | None = None
    slow: bool = False


class Event(Struct, frozen=True):
    """Something that has happened in the cluster. docs/events.md says which keys each kind has."""

    cursor: str
    time: datetime
    kind: str
    text: str
    run: int | None = None
    pass_name: str | None = field(name="pass", default=None)
    frames: int = 0
    results: int = 0
    failed: int = 0
    site: str | None = None
    keeper: str | None = None
    topic: str | None = None
    level: str | None = None
    previous: str | None = None
    details: list[str] = []
    last_running: datetime | None = None


class Health(Struct, frozen=True):
    limits: list[Limit] = []


class Status(Struct, frozen=True):
    health: Health


class Gap(Struct, frozen=True):
    """The frames from start to stop - 1 of a stream, which are not saved or not at a site, and why."""

    start: int = field(name="from")
    stop: int = field(name="to")
    state: str | None = None
    reason: str | None = None
    lost_at: datetime | None = None

    @property
    def frames(self) -> range:
        return range(self.start, self.stop)


class Stage(Struct, frozen=True):
    """A part of a frame's time: its queue, transfer or sync on the way from `source` to `store`, or its wait or work in a pass."""

    kind: str
    seconds: float
    store: str | None = None
    source: str | None = field(name="from", default=None)
    pass_name: str | None = field(name="pass", default=None)


class Story(Struct, frozen=True):
    """What became of one frame. `why` explains any state but saved at both sites."""

    state: str | None = None
    why: str | None = None
    stages: list[Stage] = []


class Extent(Struct, frozen=True):
    """A stream owes its run the frames from start to stop - 1. It has no stop until it or its run is given an end."""

    start: int = field(name="from")
    stop: int | None = field(name="to", default=None)


class StreamCatalog(Struct, frozen=True):
    """One stream's part of a catalog. The frames below `known` should exist."""

    stream: str
    known: int
    saved_prefix: int
    settled_prefix: int
    unsaved: list[Gap]
    missing: list[Gap]
    beyond_end: list[Gap] = []
    lost_beyond_end: list[Gap] = []


class Catalog(Struct, frozen=True):
    """What one site knows of one run."""

    site: str
    run: int
    as_of: datetime
    ended: bool
    settled: bool
    streams: list[StreamCatalog]
    awaited: str = ""


class Frame(Struct, frozen=True):
    """A frame that can be read."""

    frame: int
    size: int
    checksum: str
    adler32: str
    closed: datetime | None = None
    conflict: bool = False
    attributes: Mapping[str, str] = field(default_factory=dict)
    """What its sender said about it, such as its "name" and its detector's "time". They may be any text."""

    def __hash__(self) -> int:
        return hash((self.frame, self.checksum))


class OutputFile(Struct, frozen=True):
    """A file that was committed with a task's output."""

    name: str
    size: int
    checksum: str
    adler32: str


class Bundle(Struct, frozen=True):
    """A tar file with the frames from start to stop - 1 of one stream, for an archive."""

    path: str
    archive_path: str
    stream: str
    start: int = field(name="from")
    stop: int = field(name="to")
    size: int
    adler32: str


class ResultInput(Struct, frozen=True):
    """A frame or an output that a result was made from or, if it is `missing`, had to do without."""

    path: str
    missing: bool = False
    checksum: str | None = None
    replacements: list[str] = []


class Result(Struct, frozen=True):
    """The one committed outcome of a task, which is "ok" or "failed". `stream` is the task's group, and `frame` the first of its span."""

    stream: str
    frame: int
    status: str
    attempt: str
    site: str
    program_id: str
    size: int
    work_s: float
    missing: int
    cursor: str = ""
    inputs: list[ResultInput] = []
    incomplete: bool = False
    suspect: bool = False
    redo: str | None = None
    worker: str | None = None
    error: str | None = None
    stderr: str | None = None
    log_size: int = 0
    output_files: int = 0
    checksum: str | None = None
    adler32: str | None = None
    output_lost: bool = False
    replaced_in: str | None = None
    provisional: bool = False
    closed: datetime | None = None
    committed: datetime | None = None
    conflict: bool = False
    files: dict[str, ResultInput] = {}
    doubt: str | None = None
    cpu_s: float = 0.0
    peak_memory: int = 0


class Newest(Struct, frozen=True):
    """A file that was given as newest:PASS. If it is `rolling`, the run's own outputs serve its later frames."""

    source: str = field(name="pass")
    rolling: bool = False
    note: str | None = None


class OwnedPass(Struct, frozen=True):
    """One of an owner's passes, and the room that it takes."""

    run: int
    name: str
    state: str
    output_bytes: int
    cpu_s: float = 0.0
    peak_memory: int = 0


class Owner(Struct, frozen=True):
    """An identity that has begun passes: what it uses, and what it may."""

    name: str
    weight: int
    passes: int
    unfinished: int
    output_bytes: int
    max_own_passes: int | None = None
    max_output_bytes: int | None = None
    largest: list[OwnedPass] = []
    cpu_s: float = 0.0
    peak_memory: int = 0


class Pass(Struct, frozen=True):
    """A pass over one run, and how far it has got."""

    run: int
    name: str
    state: str
    due: int
    done: int
    failed: int
    lost: int
    outputs_unreadable: int
    complete: bool
    program: str | None = None
    program_id: str | None = None
    parameters: dict[str, str] = {}
    files: dict[str, str] = {}
    file_checksums: dict[str, str] = {}
    groups: dict[str, list[str]] = {}
    span: int | None = None
    every: int | None = None
    input: str | None = None
    redoes: str | None = None
    owner: str | None = None
    discarded: bool = False
    unknown: int = 0
    awaited: str = ""
    incomplete: str | None = None
    suspect: int = 0
    recovered: int = 0
    distrusted: bool = False
    file_incomplete: bool = False
    stalled: str | None = None
    waiting: str | None = None
    unknown_files: list[str] = []
    abridged: bool = False
    build_unverified: bool = False
    doubt: str | None = None
    newest: dict[str, Newest] = {}
    notes: list[str] = []
    cpu_s: float = 0.0
    peak_memory: int = 0


class Recall(Struct, frozen=True):
    """The archived frames that a site's stores still lack, and those of them that the other's lack too."""

    site: str
    missing: int
    unreadable: int
    problem: str = ""


class Run(Struct, frozen=True):
    """A run, with its frames counted by state."""

    run: int
    ended: bool
    settled: bool
    known: int
    saved: int
    held: int
    buffered: int
    lost: int
    passes: list[Pass]
    passes_stale: bool = False
    late_results: int = 0
    archived: dict[str, int] | None = None
    evicted: dict[str, int] | None = None
    vanished: int = 0
    removed: int = 0
    pinned: bool = False
    tags: list[str] = []
    queued: bool = False
    overruled_ends: list[int] | None = None
    beyond_end: int = 0
    lost_beyond_end: int = 0
    frames: int = 0
    period: str | None = None
    opened: datetime | None = None
    deleted: datetime | None = None
