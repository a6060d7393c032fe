// The C++ sender's part of interfaces.py: `send RUN FILE...` sends the files as the frames of s000.
#include <butterfly/sender.hpp>
#include <cstdlib>
#include <filesystem>
#include <fstream>

int main(int argc, char** argv) {
  auto options = butterfly::Options::load(std::getenv("BUTTERFLY_CONNECT"), "s000");
  options.on_outcome = [](butterfly::Frame, butterfly::Outcome outcome, const std::string&) {
    if (outcome != butterfly::Outcome::durable) std::abort();
  };
  butterfly::Sender sender(options);
  for (int i = 2; i < argc; ++i) {
    std::vector<std::uint8_t> data(std::filesystem::file_size(argv[i]));
    std::ifstream(argv[i], std::ios::binary).read(reinterpret_cast<char*>(data.data()), data.size());
    sender.send({std::stoull(argv[1]), static_cast<std::uint32_t>(i - 2), std::move(data)});
  }
  sender.flush();
}
