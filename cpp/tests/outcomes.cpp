// Brings about each outcome on a running cluster whose stores are down, and whose buffers hold less than 3 MB.
// python/tests/test_readout.py starts that cluster and runs this.
#include <atomic>
#include <butterfly/sender.hpp>
#include <cstdlib>
#include <future>
#include <iostream>
#include <stdexcept>

namespace {

using butterfly::Frame;
using butterfly::Options;
using butterfly::Outcome;
using Bytes = std::vector<std::uint8_t>;

constexpr std::uint64_t run = 2;

void require(bool holds, const std::string& otherwise) {
  if (holds) return;
  std::cerr << otherwise << '\n';
  std::_Exit(1);
}

void expect(Outcome wanted, Options options, const Frame& frame) {
  int outcomes = 0;
  options.on_outcome = [&](Frame back, Outcome got, const std::string& detail) {
    require(got == wanted, "frame " + std::to_string(frame.number) + " is " + to_string(got) + ", not " + to_string(wanted) + ": " + detail);
    require(back.data == frame.data, "a frame came back without its bytes");
    ++outcomes;
  };
  butterfly::Sender sender(options);
  sender.send(frame);
  sender.flush();
  require(outcomes == 1, "flush returned before the outcome");
}

// With no buffer to talk to, the sender keeps trying, and in the end hands every frame back.
void expect_frames_to_be_kept(Options options) {
  options.buffer_url = "https://127.0.0.1:1";
  options.connections = 1;
  options.memory = 2;
  int abandoned = 0, retries = 0;
  std::promise<void> persisted;
  options.on_outcome = [&](Frame back, Outcome got, const std::string&) { abandoned += got == Outcome::abandoned && back.data == Bytes{7}; };
  options.on_retry = [&](const Frame&, const std::string&) {
    if (++retries == 3) persisted.set_value();
  };
  {
    butterfly::Sender sender(options);
    sender.send({run, 10, {7}});
    sender.send({run, 11, {7}});
    persisted.get_future().wait();
  }
  require(abandoned == 2, "the frames of a destroyed sender did not come back");
}

void expect_memory_to_be_bounded(Options options) {
  options.memory = 2;
  std::atomic<std::uint32_t> back = 0;
  options.on_outcome = [&](Frame, Outcome, const std::string&) { ++back; };
  butterfly::Sender sender(options);
  for (std::uint32_t sent = 1; sent <= 10; ++sent) {
    sender.send({run, 20 + sent, {7}});
    require(sent - back <= 2, "the sender keeps more than its memory");
  }
  sender.flush();
}

}  // namespace

int main(int, char** argv) {
  Options options = Options::load(argv[1], "s000");
  options.wait_for_room = std::chrono::seconds(0);

  expect(Outcome::durable, options, {run, 0, {}});
  expect(Outcome::durable, options, {run, 1, {1, 2, 3}});
  expect(Outcome::durable, options, {run, 1, {1, 2, 3}});
  expect(Outcome::rejected, options, {run, 1, {3, 2, 1}});
  expect(Outcome::rejected, options, {run, 0xffffffff, {}});

  Frame flipped(run, 2, Bytes(100'000, 7));
  flipped.data[54'321] ^= 1;
  expect(Outcome::damaged, options, flipped);
  expect(Outcome::durable, options, {run, 2, Bytes(100'000, 7)});  // this would be rejected, had the buffer kept the other bytes

  // A token that was read from its file ends in a newline. In a request that would end the headers, and leave an empty frame.
  Options from_file = options;
  from_file.token += '\n';
  expect(Outcome::durable, from_file, {run, 6, {1, 2, 3}});
  expect(Outcome::durable, options, {run, 6, {1, 2, 3}});
  from_file.token += options.token;
  try {
    expect(Outcome::rejected, from_file, {run, 7, {1, 2, 3}});
    require(false, "a token of two lines was sent");
  } catch (const std::invalid_argument&) {
  }
  // Whatever else takes the checksum out of a request, a success that does not name it is none.
  Frame unchecked(run, 8, {1, 2, 3});
  unchecked.checksum.clear();
  expect(Outcome::rejected, options, unchecked);

  expect_frames_to_be_kept(options);
  expect_memory_to_be_bounded(options);

  expect(Outcome::durable, options, {run, 3, Bytes(1'500'000)});
  expect(Outcome::refused, options, {run, 4, Bytes(1'500'000)});

  options.token = "wrong";
  expect(Outcome::rejected, options, {run, 5, Bytes(1'500'000)});
}
