// Sends the records on standard input as the frames of run 1 of s000, and prints each one's number and outcome.
// python/tests/test_senders.py puts it through the same cases as the other senders.
#include <arpa/inet.h>

#include <butterfly/sender.hpp>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <iostream>

int main(int argc, char** argv) try {
  std::signal(SIGPIPE, SIG_IGN);
  auto options = butterfly::Options::load(argv[1], "s000");
  options.memory = std::stoull(argv[2]);
  bool failed = false;
  options.on_outcome = [&](butterfly::Frame frame, butterfly::Outcome outcome, const std::string& detail) {
    std::cout << frame.number << ' ' << to_string(outcome) << ' ' << detail << std::endl;
    failed |= outcome != butterfly::Outcome::durable;
  };
  options.on_loss = [&](const butterfly::Frame& frame, const std::string& why) {
    std::cout << frame.number << ' ' << why << std::endl;
    failed = true;
  };
  butterfly::Sender sender(options);
  const auto end = [](const char* name) { return std::getenv(name) ? std::optional<std::uint32_t>(std::stoul(std::getenv(name))) : std::nullopt; };
  if (end("EXTENT_FROM") || end("EXTENT_TO")) sender.state_extent(1, {end("EXTENT_FROM"), end("EXTENT_TO")});
  if (argc > 3) std::filesystem::current_path(argv[3]);
  for (std::uint32_t number = 0, length; std::fread(&length, sizeof length, 1, stdin) == 1; ++number) {
    std::vector<std::uint8_t> data(ntohl(length));
    if (std::fread(data.data(), 1, data.size(), stdin) != data.size()) return 2;
    butterfly::Attributes attributes;
    if (std::getenv("NOTE")) attributes["note"] = std::getenv("NOTE");
    sender.send({1, number, std::move(data), attributes});
  }
  sender.flush();
  return failed;
} catch (const std::runtime_error& error) {
  std::cout << error.what() << std::endl;
  return 1;
}
