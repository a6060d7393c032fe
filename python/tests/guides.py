"""The examples in the manual, as the tests run them."""

import json
import re
from pathlib import Path

from cluster import REPOSITORY, Cluster


def blocks(page: str, language: str) -> list[str]:
    return re.findall(f"```{language}\n(.*?)```", (REPOSITORY / page).read_text(), re.DOTALL)


def write_cpp_readout(cluster: Cluster, directory: Path, run: int) -> None:
    """Makes guide.cpp of the example in docs/readout.md. It sends "a" as the run's first frame of s000."""
    [example] = blocks("docs/readout.md", "cpp")
    include, _, body = example.replace("/etc/butterfly", str(directory)).replace("tpc-0", "s000").partition("\n")
    (directory / "connect.json").write_text(json.dumps({**cluster.info, "token": ""}))
    (directory / "detector-token").write_text(cluster.info["token"])
    (directory / "guide.cpp").write_text(f"""{include}
        bool running = true;
        const std::uint64_t run = {run};
        std::vector<std::uint8_t> read_detector() {{ running = false; return {{'a'}}; }}
        void write_to_local_disk(const butterfly::Frame&, const std::string&) {{ std::abort(); }}
        int main() {{ {body} }}""")
