#include "butterfly/sender.hpp"

#include <xxhash.h>

#include <iostream>
#include <set>
#include <thread>

#include "kept.hpp"
#include "statements.hpp"

namespace butterfly {
namespace {

using namespace detail;

constexpr std::chrono::milliseconds first_pause = 50ms, longest_pause = 1s;

// A batch has at most so many frames, which have at most so many bytes together. With their lines, that is within a buffer's bound.
constexpr std::size_t batch_frames = 256, batch_bytes = 1 << 20;
// A larger frame goes alone, as does one whose attributes a buffer will refuse.
constexpr std::size_t small_frame = 256 << 10, max_attributes = 1024;
// Frames go in batches only to a buffer that has just acknowledged an upload within this time. At a slow one they would all be stuck.
constexpr std::chrono::milliseconds quick_upload = 150ms;

// The highest numbers that a buffer takes.
constexpr std::uint64_t max_run = (std::uint64_t{1} << 53) - 1;
constexpr std::uint32_t max_frame = 0xfffffffe;

bool has_valid_name(const Frame& frame) { return frame.run <= max_run && frame.number <= max_frame; }

struct Queued {
  Frame frame;
  bool alone;  // it may not go in a batch
  std::uint64_t turn = 0;
  Clock::time_point since = Clock::now();
};

// Copies a frame, into the given memory if that is of about its size.
Frame copy_of(Frame& frame, std::vector<std::uint8_t> memory) {
  if (memory.capacity() / 2 > frame.data.size()) memory = std::vector<std::uint8_t>();
  memory.assign(frame.data.begin(), frame.data.end());
  std::vector<std::uint8_t> data = std::exchange(frame.data, {});
  Frame copy = frame;
  copy.data = std::move(memory);
  frame.data = std::move(data);
  return copy;
}

// libcurl reads the CA for each new connection, by when the readout may have changed its directory.
Options with_absolute_ca(Options options) {
  if (!options.ca_file.empty()) options.ca_file = std::filesystem::absolute(options.ca_file);
  return options;
}

}  // namespace

std::string checksum(const std::vector<std::uint8_t>& data) {
  XXH128_canonical_t sum;
  XXH128_canonicalFromHash(&sum, XXH3_128bits(data.data(), data.size()));
  std::string digits;
  for (const unsigned char byte : sum.digest) digits += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
  return digits;
}

Frame::Frame(std::uint64_t run, std::uint32_t number, std::vector<std::uint8_t> bytes, Attributes attributes)
    : run(run), number(number), data(std::move(bytes)), checksum(butterfly::checksum(data)), attributes(std::move(attributes)) {}

const char* to_string(Outcome outcome) {
  constexpr const char* names[] = {"durable", "refused", "rejected", "damaged", "abandoned", "revoked"};
  return names[static_cast<int>(outcome)];
}

Options Options::load(const std::string& connection_file, const std::string& stream) {
  try {
    const auto file = nlohmann::json::parse(std::ifstream(connection_file));
    Options options;
    options.stream = stream;
    options.buffer_url = file.at("streams").at(stream);
    options.ca_file = std::filesystem::path(connection_file).parent_path() / file.at("ca").get<std::string>();
    for (const auto& site : file.value("sites", nlohmann::json::object())) {
      for (const auto& keeper : site) options.keeper_urls.push_back(keeper.get<std::string>());
    }
    options.token = file.value("token", "");
    options.connection_file = std::filesystem::absolute(connection_file);
    return with_absolute_ca(options);
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(connection_file + " is not a connection file with the stream " + stream + ": " + error.what());
  }
}

class Sender::State {
 public:
  explicit State(Options options) : cluster_(with_absolute_ca(std::move(options))) {
    if (!options_.on_outcome || options_.connections == 0 || options_.wait_for_room < 0s) {
      throw std::invalid_argument("a Sender needs on_outcome, at least one connection, and a wait that is not negative");
    }
    if (!std::ifstream(options_.ca_file)) throw std::invalid_argument("cannot read the cluster's CA, " + options_.ca_file);
    [[maybe_unused]] static const CURLcode once = curl_global_init(CURL_GLOBAL_DEFAULT);
  }

  void start() {
    threads_.emplace_back([this, &courier = couriers_.emplace_back(cluster_)] { kept_.watch(courier); });
    // Half of them stand in for those that are uploading to a slow buffer.
    for (unsigned i = 0; i < 2 * options_.connections; ++i) {
      threads_.emplace_back([this, &courier = couriers_.emplace_back(cluster_)] { work(courier); });
    }
  }

  ~State() {
    {
      const std::lock_guard lock(mutex_);
      cluster_.stopping = true;
    }
    changed_.notify_all();
    queued_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void send(Frame frame) {
    const bool alone = frame.data.size() > small_frame || attributes_of(frame).size() > max_attributes || !has_valid_name(frame) ||
                       options_.connections < Options{}.connections;
    std::unique_lock lock(mutex_);
    ++held_back_;
    changed_.wait(lock, [&] { return make_room(frame.data.size()); });
    --held_back_;
    owed_bytes_ += frame.data.size();
    queue_.push_back({std::move(frame), alone, next_turn_});
    owed_.insert(owed_.end(), next_turn_++);
    if (queue_.size() == 1) queued_.notify_one();
  }

  void state_extent(std::uint64_t run, Extent extent) {
    if (options_.keeper_urls.empty() || !(extent.from || extent.to)) throw std::invalid_argument("an extent needs keeper_urls, and an end");
    auto ends = nlohmann::json::object();
    if (extent.from) ends["from"] = *extent.from;
    if (extent.to) ends["to"] = *extent.to;
    statements_.add(run, ends);
  }

  void flush() {
    const Clock::time_point deadline = Clock::now() + rescue_patience;
    flush_frames();
    if (const std::string failures = statements_.await(deadline); !failures.empty()) throw ExtentError(failures);
  }

 private:
  void flush_frames() {
    std::unique_lock lock(mutex_);
    const std::uint64_t sent = next_turn_;
    ++held_back_;
    changed_.wait(lock, [&] { return owed_.empty() || *owed_.begin() >= sent; });
    --held_back_;
    kept_.settle(lock);
    if (lost_.empty() && forgotten_.empty()) return;
    const std::string what = std::to_string(lost_.size() + forgotten_.size()) + " frames may be lost. The first is " + first_loss_;
    throw UnsentError(what, std::exchange(lost_, {}), std::exchange(forgotten_, {}));
  }

  // A frame that is larger than all the memory fits once it is alone.
  bool make_room(std::size_t size) {
    const std::size_t needed = owed_bytes_ + size;
    return (needed <= options_.memory || owed_.empty()) && kept_.shrink_to(options_.memory - std::min(needed, options_.memory));
  }

  // Uploads to a slow buffer do not count, or it would hold up the whole stream.
  bool has_free_connection() { return under_way_ < options_.connections || under_way_ < options_.connections + cluster_.route.slow_uploads(); }

  // Gives the oldest frame that waits, with those that may go with it and their buffer, or none once the Sender is stopping and none is left.
  std::vector<Queued> next(std::string& buffer) {
    const std::lock_guard taking(taking_);
    std::unique_lock lock(mutex_);
    queued_.wait(lock, [&] { return cluster_.stopping || !queue_.empty(); });
    if (queue_.empty()) return {};
    while (!has_free_connection()) queued_.wait_for(lock, short_pause);
    ++under_way_;
    const Queued& oldest = queue_.front();
    const bool may_batch = queue_.size() > 1 && !oldest.alone && !cluster_.stopping &&
                           cluster_.route.first(oldest.frame.data.size(), Clock::now() - oldest.since) == quick_;
    buffer = quick_;
    std::vector<Queued> frames;
    std::size_t bytes = 0;
    const auto may_follow = [&](const Queued& next) {
      return !next.alone && next.frame.run == frames[0].frame.run && bytes + next.frame.data.size() <= batch_bytes;
    };
    do {
      bytes += frames.emplace_back(std::move(queue_.front())).frame.data.size();
      queue_.pop_front();
    } while (may_batch && frames.size() < batch_frames && !queue_.empty() && may_follow(queue_.front()));
    return frames;
  }

  void work(Courier& courier) {
    std::string buffer;
    for (std::vector<Queued> frames = next(buffer); !frames.empty(); frames = next(buffer)) {
      const Clock::time_point began = Clock::now();
      const Clock::duration queued = began - frames[0].since;
      std::vector<const Frame*> batch;
      for (const Queued& each : frames) batch.push_back(&each.frame);
      const bool alone = frames.size() == 1;
      const std::vector<Verdict> verdicts = alone ? std::vector{deliver(courier, *batch[0], queued)} : courier.offer_batch(buffer, batch);
      const bool was_quick = !verdicts.empty() && Clock::now() - began < quick_upload && (!alone || verdicts[0].outcome == Outcome::durable);
      std::vector<Queued> unsettled;
      for (std::size_t i = 0; i < frames.size(); ++i) {
        if (alone || (!verdicts.empty() && verdicts[i].is_final())) {
          settle(frames[i], verdicts[i]);
        } else {
          unsettled.emplace_back(std::move(frames[i])).alone = !verdicts.empty();
        }
      }
      const std::lock_guard lock(mutex_);
      queue_.insert(queue_.begin(), std::make_move_iterator(unsettled.begin()), std::make_move_iterator(unsettled.end()));
      quick_ = was_quick ? verdicts[0].buffer : "";
      --under_way_;
      if (!queue_.empty()) queued_.notify_one();
      if (held_back_ > 0) changed_.notify_all();  // flush or send
    }
  }

  // Gives a frame its outcome. The readout gets its memory back at once, since it may have no other.
  void settle(Queued& queued, const Verdict& verdict) {
    const std::size_t size = queued.frame.data.size();
    std::optional<Frame> copy = verdict.is_only_copy() ? std::optional(copy_of(queued.frame, spare())) : std::nullopt;
    {
      const std::lock_guard lock(calling_);
      options_.on_outcome(std::move(queued.frame), *verdict.outcome, verdict.detail);
    }
    const std::lock_guard lock(mutex_);
    if (copy) kept_.add(std::move(*copy), verdict);
    owed_bytes_ -= size;
    owed_.erase(queued.turn);
    if (kept_.size() == 1) changed_.notify_all();  // the watcher
  }

  std::vector<std::uint8_t> spare() {
    const std::lock_guard lock(mutex_);
    return kept_.spare();
  }

  // Goes round the buffers until the frame has an outcome.
  Verdict deliver(Courier& courier, const Frame& frame, Clock::duration queued) {
    if (!has_valid_name(frame)) return {"", 0, Outcome::rejected, "its run or its number is too high"};
    const Clock::time_point began = Clock::now();
    bool own_is_full = false;
    for (auto pause = first_pause; !cluster_.stopping; pause = std::min(2 * pause, longest_pause)) {
      const Verdict verdict = courier.round(frame, queued, Clock::now() - began, own_is_full);
      if (verdict.outcome) return verdict;
      if (!std::exchange(own_is_full, verdict.is_busy()) && own_is_full) continue;  // to wait for room there
      if (options_.on_retry && !cluster_.stopping) {
        const std::lock_guard lock(calling_);
        options_.on_retry(frame, verdict.detail);
      }
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, pause, [&] { return cluster_.stopping.load(); });
    }
    return {"", 0, Outcome::abandoned, "the sender was destroyed before a buffer gave a final answer"};
  }

  // What on_loss cannot be given waits for the next flush. It is printed too, in case there is none.
  void report_loss(const KeptFrame& kept, const std::string& why) {
    const Frame& frame = kept.frame;
    if (options_.on_loss && !kept.forgotten) {
      const std::lock_guard lock(calling_);
      return options_.on_loss(frame, why);
    }
    const std::string loss = "run " + std::to_string(frame.run) + ", frame " + std::to_string(frame.number) + " of " + options_.stream + ": " + why;
    std::cerr << "butterfly: " + loss + '\n';
    const std::lock_guard lock(mutex_);
    if (lost_.empty() && forgotten_.empty()) first_loss_ = loss;
    kept.forgotten ? forgotten_.push_back({frame.run, frame.number}) : lost_.push_back(frame);
  }

  Cluster cluster_;
  const Options& options_ = cluster_.options;
  Statements statements_{cluster_};
  std::deque<Courier> couriers_;
  std::vector<std::thread> threads_;
  std::mutex calling_;  // held during a callback
  std::mutex taking_;   // held by the thread whose turn it is to take a frame from the queue

  std::mutex mutex_;  // guards the rest
  std::condition_variable queued_, changed_;
  std::deque<Queued> queue_;
  std::set<std::uint64_t> owed_;                  // the turns of the frames that are in the queue or on their way
  std::size_t owed_bytes_ = 0;                    // of those
  unsigned held_back_ = 0;                        // calls of send or flush that wait for frames
  std::uint64_t next_turn_ = 0;                   // that of the next frame to be queued
  std::size_t under_way_ = 0;                     // requests
  std::string quick_;                             // see quick_upload
  std::vector<Frame> lost_;                       // these three are for the next flush
  std::vector<UnsentError::Name> forgotten_;
  std::string first_loss_;
  Kept kept_{cluster_, mutex_, changed_, [this](const KeptFrame& kept, const std::string& why) { report_loss(kept, why); }};
};

Sender::Sender(Options options) : state_(std::make_unique<State>(std::move(options))) { state_->start(); }
Sender::~Sender() = default;
void Sender::send(Frame frame) { state_->send(std::move(frame)); }
void Sender::state_extent(std::uint64_t run, Extent extent) { state_->state_extent(run, extent); }
void Sender::flush() { state_->flush(); }

}  // namespace butterfly
