"""A node is meant to stay within 512 MiB. A worker with max_slots 3000, as in deploy/cluster.yaml, has 12,512 places at each store of its site.
Its own key begins 9,000 calls there, each on its own connection, and ends none. With the argument `control`, it is a job's credential that does so."""
import resource
from common import *

WORKER = "corbel-worker-0"


def play():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Site(edit=batch_farm(WORKER)) as c:
        store, links = c.pick("corbel", "store")[0], []
        if "control" in sys.argv:
            tls = job_credential(c, WORKER, "job")
        else:
            tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # with the authority loaded, OpenSSL would add it to the chain
            tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
            tls.load_cert_chain(c.dir / "c/secrets/nodes" / WORKER / "node.pem")
        request = b"POST /rpc/revocations HTTP/1.1\r\nHost: x\r\nButterfly-Version: 2 x\r\nContent-Length: 15000\r\n\r\n" + bytes(14_999)

        probe = connect(tls, store)
        probe.sendall(request + b"\0")
        need(b" 400 " in probe.recv(100), "the store does not take this call")

        def begin(_):
            if c.growth(store) <= 512:
                with contextlib.suppress(OSError):
                    links.append(link := connect(tls, store))
                    link.sendall(request)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(begin, range(9000)))
        time.sleep(2)
        need(len(links) > 600, "the store took no connections")
        return verdict(c.growth(store) > 512, f"{len(links)} unfinished calls grew the store by {c.growth(store)} MiB")


main(play)
