"""A command that has returned changes nothing afterwards. Here the route to one keeper stalls just after a TLS handshake, so `revoke` gives it up and
succeeds at the other site. The buffer gets a new certificate, and works again. The route then returns, and delivers the request.
With the argument `control`, the held bytes are lost."""
import contextlib, socket, threading, traceback

from rig import *

sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))  # 1 is only for the bug
mended = threading.Event()


def stall(client, address):
    def answers():
        with contextlib.suppress(OSError):
            while data := keeper.recv(65536):
                client.sendall(data)

    with client, socket.create_connection(address) as keeper:
        threading.Thread(target=answers, daemon=True).start()
        keeper.sendall(client.recv(65536))  # the ClientHello
        began, request = time.monotonic(), b""
        with contextlib.suppress(OSError):
            while (data := client.recv(65536)) and time.monotonic() - began < 2:
                request += data
        mended.wait()
        with contextlib.suppress(OSError):
            if "control" not in sys.argv:
                keeper.sendall(request)
            time.sleep(0.05)  # the hang-up follows one round trip later
            keeper.shutdown(socket.SHUT_RDWR)


def route(listener, address):
    threading.Thread(target=stall, args=(listener.accept()[0], address), daemon=True).start()
    listener.close()


with Rig(streams=1, buffers=1, workers=1) as c:
    buffer = c.pick("readout", "buffer")
    name = buffer[0]["name"]
    revoked = lambda: c.http("GET", c.info["sites"]["ridgeway"][0] + "/v1/revocations")[1].decode().strip()
    c.ok("run", "start", 1)
    listener, (host, port) = socket.create_server((c.host, 0)), c.info["sites"]["corbel"][0].removeprefix("https://").split(":")
    threading.Thread(target=route, args=(listener, (host, int(port))), daemon=True).start()
    (c.dir / "far.json").write_text(json.dumps({**c.info, "sites": {**c.info["sites"], "corbel": [f"https://{c.host}:{listener.getsockname()[1]}"]}}))

    c.ok("revoke", name, "--connect", c.dir / "far.json")
    c.ok("init", "--cluster", c.dir / "c/cluster.yaml", "--renew", name)
    c.stop(buffer)
    c.start(buffer)
    must("the buffer takes a frame", 30, lambda: c.put("s000", 0, b"first") in (200, 201))
    must("the new certificate works", 30, lambda: ("s000", 0) in c.saved("ridgeway"))
    before = revoked()
    mended.set()
    changed = soon(8, lambda: revoked() != before)
    c.put("s000", 1, b"second")
    saved = soon(15, lambda: ("s000", 1) in c.saved("ridgeway"))
    print(f"revoked before the route returned: {before}\nand after: {revoked()}\nthe next frame is {'' if saved else 'not '}saved")
    sys.exit(1 if changed else 0)
