// A readout to copy and change. It closes a frame of random bytes at a fixed period until it is interrupted,
// and prints a line for each: its number, its outcome, its checksum, and the seconds from its close to that outcome.
#include <butterfly/sender.hpp>
#include <csignal>
#include <cstring>
#include <iostream>
#include <random>
#include <thread>

namespace {

using Clock = std::chrono::steady_clock;

volatile std::sig_atomic_t interrupted = 0;

std::vector<std::uint8_t> read_detector(std::size_t size) {
  static std::mt19937_64 random(std::random_device{}());
  std::vector<std::uint8_t> data(size + sizeof(std::uint64_t));
  for (std::size_t at = 0; at < size; at += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&data[at], &word, sizeof word);
  }
  data.resize(size);
  return data;
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 6) {
    std::cerr << "usage: readout CONNECTION-FILE RUN STREAM FRAME-BYTES PERIOD-MS\n";
    return 2;
  }
  const std::uint64_t run = std::stoull(argv[2]);
  const std::size_t size = std::stoull(argv[4]);
  const std::chrono::milliseconds period(std::stol(argv[5]));
  std::signal(SIGINT, [](int) { interrupted = 1; });
  std::signal(SIGPIPE, SIG_IGN);  // some TLS libraries raise it when a buffer dies

  const Clock::time_point began = Clock::now();
  bool all_durable = true;
  auto options = butterfly::Options::load(argv[1], argv[3]);
  options.on_retry = [](const butterfly::Frame& frame, const std::string& why) {
    std::cerr << "sending frame " << frame.number << " again: " << why << '\n';
  };
  options.on_outcome = [&](butterfly::Frame frame, butterfly::Outcome outcome, const std::string& detail) {
    const std::chrono::duration<double> waited = Clock::now() - (began + frame.number * period);
    std::cout << frame.number << ' ' << to_string(outcome) << ' ' << frame.checksum << ' ' << waited.count() << std::endl;
    if (outcome != butterfly::Outcome::durable) {
      std::cerr << "frame " << frame.number << " is " << to_string(outcome) << ": " << detail << '\n';
      all_durable = false;  // a real readout would now write frame.data to its own disk
    }
  };

  butterfly::Sender sender(options);
  for (std::uint32_t number = 0; !interrupted; ++number) {
    std::vector<std::uint8_t> data = read_detector(size);
    std::this_thread::sleep_until(began + number * period);
    sender.send({run, number, std::move(data)});
  }
  sender.flush();
  return all_durable ? 0 : 1;
} catch (const std::exception& error) {
  std::cerr << "readout: " << error.what() << '\n';
  return 1;
}
