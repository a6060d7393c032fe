"""Bug 3346. A program that worked under 0.1.0 keeps working.
The prompt program reads standard input with asyncio, which needs a pipe. In the control, `cat` stands before it."""

from admitted.kit import Small
from everyday.common import CONTROL, play
from promises.rig import soon

READER = """import asyncio, sys
async def main():
    frame = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(frame), sys.stdin)
    print(len(await frame.read()))
asyncio.run(main())"""


def case() -> tuple[bool, str]:
    with Small(programs={"prompt": ["sh", "-c", 'cat | "$@"', "sh"] * CONTROL + ["python3", "-c", READER]}) as c:
        c.take(1, 1, data=lambda stream, n: b"frame")
        soon(30, lambda: len(c.outputs()) == 2)
        right = list(c.outputs().values()).count(b"5\n")
        return right < 2, f"{right} of 2 frames have their output"


play(case)
