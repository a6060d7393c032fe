"""physicists.md: a program reads one frame on standard input, "that is all, in any language", and `reco < frame.raw > output` is its trial.

A C++ program finds the frame's size with fseek and ftell, as it would any file's, and
adds up its bytes. That passes the trial, and under a worker
must give the same output, or fail. It needs g++. The control reads until the end."""

import os
import subprocess

from cluster import need
from everyday.common import CONTROL, play, tools
from programs.kit import Farm, by_hand, installed

SOURCE = """#include <cstdio>
int main() {
    long sum = 0;
    %s
    printf("%%ld\\n", sum);
}
""" % (
    "for (int c; (c = getchar()) != EOF;) sum += c;"
    if CONTROL
    else "fseek(stdin, 0, SEEK_END); long size = ftell(stdin); rewind(stdin); for (long i = 0; i < size; i++) sum += getchar();"
)


def case():
    tools("g++")
    with installed({"reco.cc": SOURCE}) as folder:
        subprocess.run(["g++", "-o", "reco", "reco.cc"], cwd=folder, check=True)
        with Farm({"prompt": {"command": [folder / "reco"], "dir": folder}}) as c:
            c.take(1, 10, data=lambda *_: os.urandom(100_000))
            status, made = c.wait(1, seconds=20), c.outputs(1)
            need(made or not CONTROL and c.fails(1), "there is no output")
            wrong = [output for key, output in made.items() if output != by_hand(folder, [folder / "reco"], c.sent[1, *key])]
            return bool(wrong), f"{len(wrong)} of {len(made)} `ok` outputs differ from the trial's: {set(wrong)}; `wait` exited {status}"


play(case)
