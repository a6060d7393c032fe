"""4127: a dark site's name servers are silent, and the C++ sender cannot be destroyed, though every frame is durable.
In the control no name is looked up. It needs cmake and what docs/readout.md lists."""

import json
import os
import signal
import subprocess

from operators.kit import CKSUM, CONTROL, Farm, play
from promises.rig import give_up, soon


def main() -> tuple[bool, str]:
    with Farm(streams=1, workers=1, programs={"prompt": CKSUM}) as c:
        build, shim, named = c.dir / "build", c.dir / "silent_name_server.so", c.dir / "named.json"
        for command in (
            ["cmake", "-S", "cpp", "-B", build],
            ["cmake", "--build", build, "--target", "readout"],
            ["c++", "-shared", "-fPIC", "-o", shim, "cpp/tests/silent_name_server.cpp", "-ldl"],
        ):
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        dark = {} if CONTROL else {"dark": ["https://dark.invalid:7000"]}
        named.write_text(json.dumps({**c.info, "sites": {**c.info["sites"], **dark}}))
        command, environment = [build / "readout", named, "7", "s000", "1000", "100"], {**os.environ, "LD_PRELOAD": str(shim)}
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as readout:
            durable = all("durable" in readout.stdout.readline() for _ in range(10))
            readout.send_signal(signal.SIGINT)
            ended = soon(20, lambda: readout.poll() is not None)
            readout.kill()
        if not durable:
            give_up("the frames were not taken")
        return not ended, f"20 s after it was told to stop, the sender has {'' if ended else 'not '}ended"


play(main)
