"""Bug 406. One token with the process scope must not keep everybody else from beginning a pass."""

from admitted.kit import Small
from everyday.common import play


def case() -> tuple[bool, str]:
    with Small() as c:
        c.take(1, 1)
        physicist = (c.dir / "c/secrets/tokens/physicist").read_text().strip()
        begun = sum(c.begin(f"trial-{n}", token=physicist) == 201 for n in range(110))
        return begun >= 99, f"one token began {begun} of the run's 100 passes, so only an admin can begin another"


play(case)
