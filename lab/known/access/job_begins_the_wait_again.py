"""A frame whose worker sits on it gets another attempt once that one is overdue, which here is after 15 s. A job takes a lease, and after 12 s reports it
as failed and as running in one heartbeat. With the argument `control`, it only ever reports it as running."""
from common import *

WORKER, OVERDUE = "corbel-worker-0", 15
RUNNING, FAILED = 1, 3


def pack(v):
    head = lambda major, n: bytes([major << 5 | 27]) + n.to_bytes(8, "big")
    match v:
        case bool(): return b"\xf5" if v else b"\xf4"
        case int(): return head(0, v)
        case bytes(): return head(2, len(v)) + v
        case str(): return head(3, len(v)) + v.encode()
        case list(): return head(4, len(v)) + b"".join(map(pack, v))
        case dict(): return head(5, len(v)) + b"".join(pack(k) + pack(x) for k, x in v.items())


def unpack(read):
    major, n = divmod(read(1)[0], 32)
    if major == 7:
        return {20: False, 21: True}.get(n)
    n = n if n < 24 else int.from_bytes(read(1 << n - 24), "big")
    return [lambda: n, lambda: -1 - n, lambda: read(n), lambda: read(n).decode(), lambda: [unpack(read) for _ in range(n)],
            lambda: {unpack(read): unpack(read) for _ in range(n)}][major]()


def play():
    with Site(shape=shape(streams=1, workers=1), edit=batch_farm(WORKER)) as c:
        tls = job_credential(c, WORKER, "job")
        c.new(1)
        need(c.reaches(c.send([0]), 60) is not None, "run 1 got no result")
        build, held, since, stop = c.state()["program_id"], [], [], threading.Event()

        def job():
            link, secret, again = http.client.HTTPSConnection(c.pick("corbel", "keeper")[0]["addr"], context=tls, timeout=20), os.urandom(16), "control" in sys.argv
            for seq in range(1, 2000):
                states = [RUNNING]
                if held and not again and time.monotonic() - since[0] > OVERDUE - 3:
                    states, again = [FAILED, RUNNING], True
                reports = [[lease["Attempt"], lease["Key"], [0, ""], False, lease.get("Serial", 0), lease["MAC"], state, "", build, "", bytes(16), 0, 0, False] for lease in held for state in states]
                beat = {"Seq": seq, "Slots": 0 if held else 1, "Programs": {"prompt": build}, "Reports": reports}
                link.request("POST", "/rpc/poll", pack({"Secret": secret, "Heartbeat": beat}), {"Butterfly-Version": "2 x"})
                answer = link.getresponse()
                if answer.status == 200 and not held and (start := unpack(answer.read)["Start"]):
                    since.append(time.monotonic())
                    held.append(start[0]["Lease"])
                answer.read()
                if stop.wait(0.2):
                    return

        workers = [n for n in c.nodes if n["role"] == "worker"]
        c.signal(workers, signal.SIGKILL)
        threading.Thread(target=job, daemon=True).start()
        time.sleep(6)  # until the keepers have given those workers up
        c.send([1])
        until("the job has the lease", 30, lambda: held)
        c.start(workers)
        need(c.reaches(2, 60) is not None, "the frame got no result")
        took = time.monotonic() - since[0]
        stop.set()
        return verdict(took > OVERDUE + 8, f"the frame got its result {took:.0f} s after the job had taken it")


main(play)
