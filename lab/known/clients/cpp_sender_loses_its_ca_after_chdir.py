"""Each sender offers a frame to the standby when its buffer is dead (SB2). A C++ readout loads "connect.json" by a relative path, sends a
frame, and changes into its run's directory. The Sender looks for ca.pem again for each new connection, so after a restart of the buffer
frames reach neither it nor the standby, and are tried for ever. With `control` the
readout stays where it is. It needs what docs/readout.md lists."""

import json
import shutil
import subprocess
import time

from clients.kit import shape
from cluster import need
from everyday.common import CONTROL, C, play, run, tools

READOUT = r"""
#include <unistd.h>
#include <butterfly/sender.hpp>
#include <csignal>
#include <iostream>
int main(int, char** argv) {
  std::signal(SIGPIPE, SIG_IGN);
  auto options = butterfly::Options::load("connect.json", "s000");
  options.on_outcome = [](butterfly::Frame, butterfly::Outcome outcome, const std::string&) {
    std::cout << to_string(outcome) << std::endl;
  };
  options.on_retry = [](const butterfly::Frame&, const std::string& why) { std::cerr << why << std::endl; };
  butterfly::Sender sender(options);
  sender.send({1, 0, {0}});
  sender.flush();
  if (chdir(argv[1]) != 0) return 2;
  std::cin.get();
  for (std::uint32_t n = 1; n <= 5; ++n) sender.send({1, n, {1}});
  sleep(15);
}
"""


def case():
    tools("g++")
    with C(shape=shape()) as c:
        (c.dir / "readout.cpp").write_text(READOUT)
        built = run(
            "g++",
            "-std=c++17",
            "-Icpp/include",
            "cpp/src/sender.cpp",
            c.dir / "readout.cpp",
            "-lcurl",
            "-lxxhash",
            "-pthread",
            "-o",
            c.dir / "readout",
            show=0,
        )
        need(built.returncode == 0, "it does not build: " + built.last)
        shutil.copy(c.info["ca"], c.dir / "ca.pem")
        (c.dir / "connect.json").write_text(json.dumps(c.info | {"ca": "ca.pem"}))  # as `butterfly init` writes it
        (c.dir / "run-1").mkdir()
        c.must("run start 1")
        with subprocess.Popen(
            [c.dir / "readout", "." if CONTROL else "run-1"],
            cwd=c.dir,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        ) as readout:
            need(readout.stdout.readline() == "durable\n", "the first frame was not taken")
            time.sleep(2)
            c.restart([node for node in c.role("buffer") if node["addr"] in c.info["streams"]["s000"]])
            outcomes, retries = readout.communicate("\n", timeout=60)
        durable = outcomes.split().count("durable")
        return durable < 5, f"15 s after the buffer's restart, {durable} of 5 frames are durable. {retries.strip().rpartition(chr(10))[2]}"


play(case)
