"""A buffer's capacity bounds the memory of its uploads. Here a buffer of 60 MB has no disk, and so relays, and 12 uploads of 48 MB and of unknown length are under way.
With the argument `control`, they have a length."""
from common import *
import socket

MEGABYTE, KNOWN = os.urandom(1_000_000), "control" in sys.argv


def case():
    with Lab(shape=shape(stores=1, buffers=1, streams=1)) as c:
        buffer = c.buffer_of("s000")
        host, port = buffer["addr"].rsplit(":", 1)
        peak = lambda: int(Path(f"/proc/{buffer['pid']}/status").read_text().split("VmHWM:")[1].split()[0]) // 1000
        c.wipe([buffer])
        os.rmdir(buffer["dir"])
        Path(buffer["dir"]).touch()  # it cannot be opened
        c.start([buffer])
        until("the buffer relays", 60, lambda: c.put("s000", 0, b"relayed") in (200, 201))

        def upload(n):
            link = c.tls.wrap_socket(socket.create_connection((host, int(port)), 20), server_hostname=host)
            length = "Content-Length: 48000001" if KNOWN else "Transfer-Encoding: chunked"
            link.sendall(f"PUT /v1/runs/1/streams/s000/frames/{n} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {c.info['token']}\r\n{length}\r\n\r\n".encode())
            with contextlib.suppress(OSError):
                for _ in range(48):
                    link.sendall(MEGABYTE if KNOWN else b"%x\r\n%s\r\n" % (len(MEGABYTE), MEGABYTE))
            return link

        before = peak()
        links = list(ThreadPoolExecutor(12).map(upload, range(1, 13)))
        time.sleep(1)
        return peak() - before > 400, f"with {len(links)} uploads, the buffer's peak memory went from {before} to {peak()} MB"


main(case)
