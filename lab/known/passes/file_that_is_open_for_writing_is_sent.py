"""`send RUN STREAM FILE...` saves half of a file that its writer still has open, as in `send 1 s000 /data/*.raw` beside a readout that pauses. The whole frame then gets 409.
`--follow` asks the kernel whether a file is open for writing. This form does not.

    (none)   the writer has written half of the last file
    control  it has closed the file
"""
from common import *

with Small({"prompt": ["cat"]}, streams=1) as c:
    frames, files = [os.urandom(200_000) for _ in range(2)], [c.dir / f"{n}.raw" for n in range(2)]
    files[0].write_bytes(frames[0])
    line = f"send 1 s000 {files[0]} {files[1]}"
    with open(files[1], "wb", buffering=0) as writer:
        writer.write(frames[1][:100_000])
        if "control" not in sys.argv:
            c.cli(line)
        writer.write(frames[1][100_000:])
    c.cli(line)
    c.all_saved(2)
    saved = c.ask("corbel", "GET", "/streams/s000/frames/1")[1]
    verdict(saved != frames[1], f"frame 1 is saved with {len(saved)} of its {len(frames[1])} bytes")
