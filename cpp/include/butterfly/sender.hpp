// Sends a detector's frames to Butterfly. docs/readout.md is the guide.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <utility>
#include <vector>

namespace butterfly {

// The XXH3-128 of some bytes, as `xxhsum -H2` prints it.
std::string checksum(const std::vector<std::uint8_t>& data);

// They are part of their frame, and may take 1 KiB as JSON. "name" and "time" (RFC 3339) have a meaning.
// Bytes that are not UTF-8 are sent as U+FFFD.
using Attributes = std::map<std::string, std::string>;

struct Frame {
  // Takes the checksum, so make the Frame as soon as its bytes are final. The buffer keeps no other bytes under it.
  Frame(std::uint64_t run, std::uint32_t number, std::vector<std::uint8_t> data, Attributes attributes = {});

  std::uint64_t run;
  std::uint32_t number;
  std::vector<std::uint8_t> data;
  std::string checksum;
  Attributes attributes;
};

// What became of a frame. Unless it is durable, the sender's copy may be the only one.
enum class Outcome {
  durable,    // It is on a buffer's disk, with the checksum from the source. The Sender keeps a copy until two machines have it.
  refused,    // No buffer had room, and the stream's own has recorded the frame as lost.
  rejected,   // Sending it again cannot help: the token is wrong, it or its attributes are too large, or another frame has its name.
  damaged,    // Its bytes have changed in this machine's memory since the checksum was taken.
  abandoned,  // The Sender was destroyed first. The frame may or may not be durable.
  revoked,    // It was acknowledged with a key that is revoked. The true buffer keeps it, and a thief does not.
};

const char* to_string(Outcome outcome);

// Frames that were durable, and for which no buffer vouches any longer.
struct UnsentError : std::runtime_error {
  struct Name {
    std::uint64_t run;
    std::uint32_t number;
  };

  UnsentError(const std::string& what, std::vector<Frame> frames, std::vector<Name> forgotten)
      : std::runtime_error(what), frames(std::move(frames)), forgotten(std::move(forgotten)) {}

  std::vector<Frame> frames;    // These may be the only copies. There are none if Options::on_loss has had them.
  std::vector<Name> forgotten;  // The Sender had let their bytes go in an outage of both sites.
};

// Where a stream begins and ends in a run. It then owes just those frames, whatever the run's length.
struct Extent {
  std::optional<std::uint32_t> from;  // its first frame
  std::optional<std::uint32_t> to;    // one more than its last
};

// No keeper has accepted an extent. The frames are not affected.
struct ExtentError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Options {
  // Reads the addresses and the token from a connection file. Throws std::runtime_error if that fails.
  static Options load(const std::string& connection_file, const std::string& stream);

  std::string stream;
  std::string buffer_url;  // The Sender learns of standbys from the connection file, and from the buffers while it runs.
  std::vector<std::string> keeper_urls;  // They are asked whether the buffer's key is revoked. Frames are sent whether or not they answer.
  std::string ca_file;

  // The token is the first of: that in token_file; a `token` that you have set; $BEARER_TOKEN; that in
  // $BEARER_TOKEN_FILE, in the connection file, in $XDG_RUNTIME_DIR/bt_u$UID or in /tmp/bt_u$UID.
  // A file is read again for each request, so it may be renewed at any time.
  std::string token_file;
  std::string token;
  std::string connection_file;
  // How long frames wait for that file to be renewed, once a token that has worked is denied.
  std::chrono::seconds wait_for_renewal{30};

  // While the frames that are not yet on two machines take this many bytes, Sender::send waits.
  // In an outage of both sites, the oldest durable frames are forgotten instead.
  std::size_t memory = std::size_t{2} << 30;
  // How many requests may be on their way at once. As many more may be uploading to a slow buffer.
  // Unless this is lowered, small frames that wait together go in one request to a buffer that answers quickly.
  unsigned connections = 4;
  // How long a full buffer may wait for room before it refuses a frame for good.
  std::chrono::seconds wait_for_room{30};

  // All are called on the sender's threads, one call at a time. They must not throw, or call the Sender.
  // on_outcome is required. It gets every frame back exactly once, though not in order, so that its memory can be used again.
  std::function<void(Frame, Outcome, const std::string& detail)> on_outcome;
  // on_retry is told why no buffer has taken a frame, which is about to be sent again.
  std::function<void(const Frame&, const std::string& why)> on_retry;
  // on_loss gets a frame that was durable, if its buffer no longer vouches for it and none takes it again. Without it, flush throws the frame.
  std::function<void(const Frame&, const std::string& why)> on_loss;
};

// A Sender keeps each frame of one stream in memory, and offers it to the stream's buffer and its standbys until it has a final answer.
// Any thread may call it.
class Sender {
 public:
  explicit Sender(Options options);
  // Hands back the frames that it still has as abandoned. Call flush first.
  ~Sender();

  // Takes a frame, and returns at once unless Options::memory is used up.
  void send(Frame frame);
  // States one end of the stream's extent, or both, each once. It returns at once, and no frame waits for it. flush waits up to 30 s
  // for a keeper to accept it, and otherwise throws ExtentError. A Sender states no end by itself, since a readout that stops may have failed.
  void state_extent(std::uint64_t run, Extent extent);
  // Returns when every frame that was sent before has had its outcome, and is on two machines, or its buffer still has it after two seconds
  // in which no site has taken any. Throws UnsentError, once for each frame, for losses that on_loss has not had.
  void flush();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace butterfly
