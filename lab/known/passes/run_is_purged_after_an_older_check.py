"""A run that is not on tape is not purged once a keeper's file demands tape. The argument says how it is deleted all the same:
`grace`, before the change; `during`, by a check that began before it; `added`, by a keeper whose old file does not list the keeper that has the new one."""
import http.server, threading, zlib
from common import *

case, bundles = sys.argv[1], {}
asked, answering = threading.Event(), threading.Event()


class DiskArchive(http.server.BaseHTTPRequestHandler):
    """It has every bundle, and no tape."""

    def do_GET(self):
        if self.command == "GET":
            asked.set()
            answering.wait()
        if (data := bundles.get(self.path)) is None:
            return self.send_error(404)
        self.send_response(200)
        self.send_header("Content-Length", str(len(data)))
        self.send_header("Digest", f"adler32={zlib.adler32(data):08x}")
        self.end_headers()
        if self.command == "GET":
            self.wfile.write(data)

    do_HEAD = do_GET


def serve_archive(c):
    key, certificate = c.dir / "archive.key", c.dir / "archive.pem"
    subprocess.run([*"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=archive -addext subjectAltName=IP:127.0.0.1".split(),
                    "-keyout", key, "-out", certificate], check=True, capture_output=True)
    os.environ["SSL_CERT_FILE"] = str(certificate)  # the nodes inherit it
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), DiskArchive)
    server.socket = tls.wrap_socket(server.socket, server_side=True)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c.archive = f"https://127.0.0.1:{server.server_port}/raw"


with Small({"prompt": ["cat"]}, streams=1, workers=1, keepers=2, tune=serve_archive) as c:
    tape, disk = {"url": c.archive}, {"url": c.archive, "disk_only": True}

    def restart(keepers, archive):
        c.signal(keepers, signal.SIGKILL)
        time.sleep(1)
        if archive:
            c.config["archive"] = archive
        c.write_config()
        c.start(keepers)
        await_("the keepers are back", 60, lambda: all(c.summary(site).get("settled") for site in SITES))
        time.sleep(5)  # in which they tell the ledger of their archive

    c.send([0])
    c.end("ridgeway", 1)
    c.cli("wait 1 --timeout 60s", must=True)
    for bundle in json.loads(c.cli("bundles 1 --json", must=True, lines=0).stdout):
        code, bundles["/raw/" + bundle["archive_path"]] = c.http("GET", f"{c.info['sites']['ridgeway'][0]}/v1/{bundle['path']}")
        setup(code == 200, f"a bundle was answered {code}")

    ridgeway, corbel = (c.pick(site, "keeper") for site in ("ridgeway", "corbel"))
    deletion = threading.Thread(target=c.cli, args=["run delete 1 --site corbel"])
    if case == "added":
        added, nodes = ridgeway.pop(), c.config["nodes"]
        c.signal([added], signal.SIGKILL)
        c.config["nodes"] = [n for n in nodes if n["name"] != added["name"]]
        restart(ridgeway + corbel, None)
        c.config["nodes"] = nodes
        restart([added], tape)
        deletion.run()
    else:
        restart(ridgeway + corbel, disk)
        if case == "grace":
            answering.set()
        deletion.start()
        setup(asked.wait(30), "the archive is not read")
        if case == "grace":
            deletion.join()
        restart(ridgeway, tape)
        answering.set()
        deletion.join()
        restart(corbel, tape)
        c.cli("run delete 1 --site corbel")
    purged = c.cli("run delete 1 --now --site corbel").returncode == 0
    verdict(purged, f"the newest file demands tape, and the run, which is not on tape, is {'purged' if purged else 'kept'}")
