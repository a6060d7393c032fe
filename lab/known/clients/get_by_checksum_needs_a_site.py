"""If one name has two contents, "either can be had by its checksum" (P6), with the `get --checksum` that the keeper's 409 names.
Other bytes go to a stream's standby under a used name. `get --checksum` of either content then fails with exit 2, on a malformed address
of its own making. With `control` the command is also given --site."""

from clients.kit import shape, two_contents
from everyday.common import CONTROL, C, play


def case():
    with C(shape=shape()) as c:
        contents = two_contents(c)
        failed = []
        for checksum, data in contents.items():
            got = c.cli(f"get 1 s000 0 --checksum {checksum}" + " --site corbel" * CONTROL, show=0, BUTTERFLY_SITE="")
            if got.returncode or got.stdout != data.decode():
                failed.append(f"exit {got.returncode}: {got.last}")
        return bool(failed), f"{len(contents) - len(failed)} of {len(contents)} contents were fetched" + "".join(
            "; " + f for f in failed[:1]
        )


play(case)
