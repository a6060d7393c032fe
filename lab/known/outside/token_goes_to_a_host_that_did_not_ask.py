"""docs/archive.md says that a host to which the archive redirects gets the token only if
it demands one. It gets it after any 4xx, such as 404.

The door sends each request for a file to a data server, which wants no token. In the control the door answers for absent files itself."""

from cluster import until
from everyday.common import CONTROL, play
from outside.kit import Small, Tape


class Door(Tape):
    def handle(self, request, method, path, body):
        if CONTROL and method != "PUT" and path not in self.pool.files:
            return 201 if method == "MKCOL" else 404, b"", {}
        return 307, b"", {"Location": self.pool.url + path}


class Pool(Tape):
    shown = 0

    def handle(self, request, method, path, body):
        self.shown += "Authorization" in request.headers
        return super().handle(request, method, path, body)


def case():
    with Door() as door, Pool() as pool:
        door.pool, door.settings["disk_only"] = pool, True
        (door.dir / "ca").write_text((door.dir / "ca").read_text() + (pool.dir / "ca").read_text())
        with Small([door]) as c:
            c.take(1, 3)
            until("the run is evicted", 60, lambda: c.evicted(1, "ridgeway"))
            return pool.shown > 0, f"the data server never answered 401 or 403, and was shown the token {pool.shown} times"


play(case)
