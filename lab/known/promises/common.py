"""Small additions to rig.py."""
import socket, traceback

from rig import *

CONTROL = "control" in sys.argv
sys.excepthook = lambda *error: (traceback.print_exception(*error), sys.stdout.flush(), os._exit(2))  # 1 is only for the bug


def every(c, *roles):
    return [n for role in roles for n in c.nodes if n["role"] == role]


def restart(c, nodes):
    """One at a time, each when the last is ready."""
    for node in nodes:
        c.stop([node])
        c.start([node])
        must(node["name"] + " is ready", 60, lambda: c.ready([node]))


def send(c, stream, frames):
    for n in frames:
        must(f"{stream}/{n} is taken", 30, lambda: c.put(stream, n, f"{stream}/{n}\n".encode()) in (200, 201))


def begin(c, frames):
    """Opens run 1, and has that many frames of s000 saved."""
    c.ok("run", "start", 1)
    send(c, "s000", range(frames))
    must("the first frames are saved", 60, lambda: all(len(c.saved(site)) == frames for site in SITES))


def summary(c, site="ridgeway"):
    code, body = c.ask(site, "GET", "")
    return json.loads(body) if code == 200 else {}


def lost(c, site, stream):
    return {n for gap in c.catalog(site).get(stream, {}).get("unsaved", []) if gap["state"] == "lost" for n in range(gap["from"], gap["to"])}


def delayed(c, method, path, body=b"", version=None):
    """A request for run 1 on a route to Corbel that has stalled. The result delivers it, and returns the head of the answer."""
    host, port = c.pick("corbel", "keeper")[0]["addr"].split(":")
    headers = {"Host": host, "Authorization": "Bearer " + c.info["token"], "Content-Length": len(body), **({"Butterfly-Version": version} if version else {})}
    request = f"{method} /v1/runs/1{path} HTTP/1.1\r\n" + "".join(f"{name}: {value}\r\n" for name, value in headers.items()) + "\r\n"

    def deliver():
        with c.tls.wrap_socket(socket.create_connection((host, int(port)), 30), server_hostname=host) as link:
            link.sendall(request.encode() + body)
            return link.recv(4096).decode()

    return deliver


def version_for(c, method, path, body=b""):
    """The version that Corbel gives for such a request."""
    answer = delayed(c, method, path, body, "ask")()
    return answer.partition("Butterfly-Version: ")[2].partition("\r")[0] or give_up("no version in " + answer)


def verdict(bug, words):
    print(("FAULT: " if bug else "holds: ") + words)
    sys.exit(1 if bug else 0)
