"""A stand-in for a buffer, whose behaviour a test scripts."""

import io
import json
import socket
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from urllib.parse import parse_qsl, urlsplit

import xxhash


class Link:
    """Moves `rate` bytes a second, in the order in which they come."""

    def __init__(self) -> None:
        self.rate, self._free_at, self._lock = float("inf"), 0.0, threading.Lock()

    def cross(self, size: int) -> float:
        """Gives the time at which the bytes will have crossed."""
        with self._lock:
            self._free_at = max(self._free_at, time.monotonic()) + size / self.rate
            return self._free_at


class Buffer(ThreadingTCPServer):
    """Its `mood` is one of:

    well      it takes frames, and a site copies them at once
    alone     it takes frames, and no site copies them
    busy      it takes frames, and the sites are still copying other streams'
    owed      it is busy, and the sites are still copying the frames of an outage
    trickling it is well, but reads 400 kB a second for three seconds
    proxied   it is well, but a proxy answers the first offer of each frame with a bare 503
    slow      it is well, but reads 4 MB a second, and then shows progress for two seconds more
    sluggish  it is well, but silent for a second and a half before each answer
    dead      it hangs up
    hung      it reads and answers nothing, until its mood changes
    full      it has no room
    crowded   it has room only for a frame that may wait
    diskless  it takes only a frame that has no other buffer to go to
    moved     it does not take the stream
    draining  it asks for a retry
    unbatching it is well, but a proxy refuses batches
    a number  it answers with that status

    Its `intake` and `uplink` are the bytes a second that it reads and that the sites copy, over all its connections.
    The sites copy no frame sooner than its `delay`.
    """

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, tls):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 18)
        self.tls, self.url = tls, f"https://127.0.0.1:{self.server_address[1]}"
        self.mood, self.map, self.question_status = "well", [], 200
        self.revoked = ""  # a certificate
        self.intake, self.uplink, self.delay = Link(), Link(), 0.0
        self.copied_at = {}  # by frame
        self.on_question = lambda: None  # is called before each is answered
        self.extents, self.extent_status = [], 200  # as a keeper: each statement's path and body, and the answer to it
        self.frames, self.refused, self.copied = {}, set(), set()
        self.offers, self.questions = [], []  # each PUT's frame and query; each question's frames
        self.batches, self.attributes = [], {}  # each batch's frames; the attributes that each frame was taken with
        self.mood_from_a_batch = None  # the mood that it has once several frames come together
        self.conflicting = range(0)  # the frames that get 409
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def finish_request(self, request, address):
        request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with suppress(OSError), self.tls.wrap_socket(request, server_side=True) as secured:
            super().finish_request(secured, address)

    def stop(self):
        self.mood = "dead"
        self.shutdown()
        self.server_close()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def log_message(self, *_):
        pass

    def living_mood(self) -> str | int:
        """The mood to answer in. A buffer that has died or hung, even during the request, gives no answer."""
        if (mood := self.server.mood) in ("hung", "dead"):
            while self.server.mood == "hung":
                time.sleep(0.02)
            raise ConnectionAbortedError
        return mood

    def read(self):
        self.living_mood()
        body, length = bytearray(), int(self.headers.get("Content-Length", 0))
        while len(body) < length:
            if not (piece := self.rfile.read(min(length - len(body), 200_000))):
                raise ConnectionAbortedError
            body += piece
            crossed = self.server.intake.cross(len(piece)) if "/frames" in self.path else 0
            while (left := crossed - time.monotonic()) > 0 and self.server.mood != "dead":
                self.show_progress(min(left, 0.2))
            if self.server.mood == "slow":
                self.show_progress(0.05)
            for _ in range(5 * (self.server.mood == "trickling" and len(body) <= 1_200_000)):
                self.show_progress(0.1)
        return bytes(body)

    def show_progress(self, after):
        time.sleep(after)
        if "progress=true" in self.path:
            self.wfile.write(b"HTTP/1.1 102 Processing\r\n\r\n")

    def answer(self, status, body=None, **headers):
        text = b"" if body is None else json.dumps(body).encode()
        if self.server.map:
            headers |= {"Butterfly_Buffers": " ".join(buffer.url for buffer in self.server.map), "Butterfly_Buffer": self.server.url}
        self.send_response(status)
        for name, value in {**headers, "Content_Length": len(text)}.items():
            self.send_header(name.replace("_", "-"), value)
        self.end_headers()
        self.wfile.write(text)

    def do_PUT(self):
        buffer, address = self.server, urlsplit(self.path)
        if address.path.endswith("/extent"):
            status = buffer.extent_status
            buffer.extents.append((self.path, json.loads(self.read())))
            return self.answer(status, {})
        frame, query = int(address.path.rpartition("/")[2]), dict(parse_qsl(address.query))
        buffer.offers.append((frame, query))
        data, mood = self.read(), self.living_mood()
        status, said = self.take(frame, query, data, self.headers.get("Butterfly-Attributes", "").encode("latin-1"), mood)
        if status < 300:
            return self.answer(status, Butterfly_Checksum=said["checksum"])
        self.answer(status, said or None, **({"Retry_After": 1} if mood == "draining" and status == 503 else {}))

    def take(self, frame: int, query: dict[str, str], data: bytes, attributes: bytes, mood: str | int) -> tuple[int, dict[str, str]]:
        buffer = self.server
        if len(attributes) > 1024:
            return 400, {"detail": "the attributes are too long"}
        if frame in buffer.conflicting:
            return 409, {"detail": "it was sent before with other bytes"}
        if frame in buffer.refused:
            return 410, {"detail": "it was refused before"}
        if "elsewhere" in query and (mood in ("full", "crowded") or (mood == "diskless" and "declined" not in query)):
            return 507, {"detail": "send it to another buffer"}
        if mood == "full":
            buffer.refused.add(frame)
            return 503, {"detail": "it is refused, with a loss record"}
        if mood == "proxied" and [offered for offered, _ in buffer.offers].count(frame) == 1:
            return 503, {}
        if mood == "draining":
            return 503, {"detail": "not now"}
        if mood == "moved" or isinstance(mood, int):
            return 404 if mood == "moved" else mood, {"detail": "as scripted"}
        for _ in range(20 * (mood == "slow")):
            self.show_progress(0.1)
        time.sleep(1.5 * (mood == "sluggish"))
        buffer.copied_at[frame] = buffer.uplink.cross(len(data)) + buffer.delay
        buffer.attributes[frame] = json.loads(attributes or "{}")
        buffer.frames[frame] = data
        return 202 if query.get("until") == "copied" else 201, {"checksum": xxhash.xxh3_128_hexdigest(data)}

    def take_batch(self) -> None:
        body, query, frames = io.BytesIO(self.read()), dict(parse_qsl(urlsplit(self.path).query)), []
        while line := body.readline():
            frame, size, _, attributes = line[:-1].split(b" ", 3)
            frames.append((int(frame), query, body.read(int(size)), attributes))
        self.server.batches.append([frame for frame, *_ in frames])
        self.server.offers += [(frame, query) for frame, *_ in frames]
        if len(frames) > 1:
            self.server.mood = self.server.mood_from_a_batch or self.server.mood
        if (mood := self.living_mood()) == "unbatching":
            return self.answer(413)
        moods = [mood] + ["well" if mood in ("slow", "sluggish") else mood] * (len(frames) - 1)  # its frames share one delay
        answers = [self.take(*frame, mood) for frame, mood in zip(frames, moods, strict=True)]
        self.answer(200, [{"status": status, **said} for status, said in answers])

    def do_GET(self) -> None:
        """Answers a lookout, as a keeper would."""
        certificate = dict(parse_qsl(urlsplit(self.path).query)).get("certificate", "")
        revoked = certificate and certificate.split() == self.server.revoked.split()
        self.answer(401, **{"Butterfly_Revoked": "true"} if revoked else {"Butterfly_Revocation": "none"})

    def do_POST(self):
        if "/frames" in self.path:
            return self.take_batch()
        buffer, asked = self.server, json.loads(self.read())
        buffer.on_question()
        if buffer.question_status != 200:
            return self.answer(buffer.question_status, {"detail": "as scripted"})
        mood, has = self.living_mood(), {(frame, xxhash.xxh3_128_hexdigest(data)) for frame, data in buffer.frames.copy().items()}

        def state(frame: int, checksum: str) -> str:
            if (frame, checksum) not in has:
                return "absent"
            if buffer.copied_at.get(frame, 0) > time.monotonic():
                return "here"
            return "here" if mood in ("alone", "busy", "owed") and frame not in buffer.copied else "copied"

        said = {"busy": {"Butterfly_Sites": "taking"}, "owed": {"Butterfly_Sites": "taking", "Butterfly_Backlog": "outage"}}
        if buffer.delay or buffer.uplink.rate < float("inf"):
            said["well"] = {"Butterfly_Stores": "heard"}
        self.answer(200, [state(**each) for each in asked], **said.get(mood, {}))
        buffer.questions.append({each["frame"] for each in asked})
