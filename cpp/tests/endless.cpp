// Flushes its first frame while another thread goes on sending. python/tests/test_threads.py runs it.
#include <butterfly/sender.hpp>
#include <cstdlib>
#include <thread>

int main(int, char** argv) {
  auto options = butterfly::Options::load(argv[1], "s000");
  options.on_outcome = [](butterfly::Frame, butterfly::Outcome, const std::string&) {};
  butterfly::Sender sender(options);
  sender.send({1, 0, {7}});
  std::thread readout([&] {
    for (std::uint32_t number = 1;; ++number) {
      std::this_thread::sleep_for(std::chrono::milliseconds(100));
      sender.send({1, number, {7}});
    }
  });
  sender.flush();
  std::_Exit(0);
}
