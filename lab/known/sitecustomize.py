"""Python loads this before each case. A case that crashes then exits 2, and does not pass for one that shows its bug."""

import sys
import traceback
from types import TracebackType


def could_not_be_played(kind: type[BaseException], error: BaseException, trace: TracebackType | None) -> None:
    traceback.print_exception(kind, error, trace)
    sys.exit(2)


sys.excepthook = could_not_be_played
