"""docs/archive.md asks for a credential that allows reading and writing. Without
s3:ListBucket, S3 answers 403 and not 404 for a key that it lacks.

The control may list. The script also passes once the page names that permission."""

from pathlib import Path

from cluster import need
from everyday.common import CONTROL, play
from outside.kit import S3, Small
from promises.rig import soon


def case():
    with S3() as bucket, Small([bucket]) as c:
        bucket.may_list = CONTROL
        c.take(1, 3)
        if soon(40, lambda: c.evicted(1, "ridgeway")):
            return False, "the run is archived and evicted"
        need(bucket.refusals and set(bucket.refusals) == {"AccessDenied"}, f"the bucket refused for other reasons: {set(bucket.refusals)}")
        if "ListBucket" in Path("docs/archive.md").read_text():
            return False, "nothing is archived, and docs/archive.md asks for s3:ListBucket"
        return True, f"after 40 s the bucket has had {bucket.count('PUT')} PUTs; status: {c.complaints()}"


play(case)
