"""Send, find, read and process a Butterfly cluster's frames. docs/python.md is the guide."""

from .client import Client
from .errors import (
    BehindError,
    ChecksumError,
    Error,
    GapWarning,
    IncompleteError,
    NotFoundError,
    QueueFullError,
    RefusedError,
    RevokedError,
    StatusError,
    UnreachableError,
    Unsent,
    UnsentError,
)
from .loading import Settings
from .program import Input, Task, serve
from .sender import Sender
from .types import Bundle, Catalog, Frame, Gap, OutputFile, Pass, PassKeys, Recall, Result, ResultInput, Run, StreamCatalog

__all__ = [
    "BehindError",
    "Bundle",
    "Catalog",
    "ChecksumError",
    "Client",
    "Error",
    "Frame",
    "Gap",
    "GapWarning",
    "IncompleteError",
    "Input",
    "NotFoundError",
    "OutputFile",
    "Pass",
    "PassKeys",
    "QueueFullError",
    "RefusedError",
    "Recall",
    "Result",
    "ResultInput",
    "RevokedError",
    "Run",
    "Sender",
    "Settings",
    "StatusError",
    "StreamCatalog",
    "Task",
    "UnreachableError",
    "Unsent",
    "UnsentError",
    "serve",
]
