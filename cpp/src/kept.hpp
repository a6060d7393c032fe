// Keeps frames until two machines have them. The rules are those of client/sender.go.
#pragma once

#include <algorithm>
#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "courier.hpp"

namespace butterfly::detail {

// How many frames are kept at most, and so how many a buffer is asked about at once.
constexpr std::size_t max_kept = 4096;
// How long a second copy may take before it is overdue, and nobody waits for it. A buffer has as long to say what it has.
constexpr std::chrono::seconds copied_soon = 2s;
// How long a frame that its buffer has lost is offered in vain.
constexpr std::chrono::seconds rescue_patience = 30s;
// The buffers are asked after each pause: the long one while a copy is overdue.
constexpr std::chrono::milliseconds short_pause = 25ms, long_pause = 500ms;
// So many kept frames add a short pause, since a long question is costly.
constexpr std::size_t frames_per_pause = 16;

// A frame that is durable in one buffer alone. Only the watcher changes it, and under the lock.
struct KeptFrame {
  Frame frame;
  std::string buffer;
  Clock::time_point taken = Clock::now(), checked = taken;
  bool stranded = false;  // its buffer is silent or has lost it
  bool done = false;

  bool is_overdue() const { return !stranded && checked - taken >= copied_soon; }
};

// Kept has the frames that are durable in one buffer alone, and sends them again if that dies or is wiped.
// It shares the Sender's lock, which the caller holds for all but watch.
class Kept {
 public:
  using OnLoss = std::function<void(const Frame&, const std::string&)>;

  Kept(Cluster& cluster, std::mutex& mutex, std::condition_variable& changed, OnLoss on_loss)
      : cluster_(cluster), mutex_(mutex), changed_(changed), on_loss_(std::move(on_loss)) {}

  std::size_t size() const { return frames_.size(); }
  std::size_t bytes() const { return bytes_; }

  // Gives memory for a copy. That of an earlier one costs no page faults.
  std::vector<std::uint8_t> spare() {
    if (spares_.empty()) return {};
    std::vector<std::uint8_t> memory = std::move(spares_.back());
    spares_.pop_back();
    return memory;
  }

  void add(Frame frame, const std::string& buffer) {
    if (frames_.size() >= max_kept) forget_one(true);
    bytes_ += frame.data.capacity();
    frames_.push_back(std::make_shared<KeptFrame>(KeptFrame{std::move(frame), buffer}));
  }

  // Forgets the oldest frame whose copy is overdue, or any at all if it must.
  bool forget_one(bool must) {
    auto oldest = std::find_if(frames_.begin(), frames_.end(), [&](const auto& kept) { return must ? !kept->stranded : kept->is_overdue(); });
    if (must && oldest == frames_.end()) oldest = frames_.begin();
    if (oldest == frames_.end()) return false;
    release(*oldest);
    frames_.erase(oldest);
    return true;
  }

  // Whether every frame's copy is overdue, and its buffer has been asked about it since the given time.
  bool is_settled(Clock::time_point since) const {
    return std::all_of(frames_.begin(), frames_.end(), [&](const auto& kept) { return kept->is_overdue() && kept->checked >= since; });
  }

  // Looks after the frames until the Sender stops.
  void watch(Courier& courier) {
    for (auto pause = short_pause; !cluster_.stopping; pause = end_sweep()) {
      for (const auto& batch : batches_after(pause)) check(courier, batch.second);
    }
  }

 private:
  using Batch = std::vector<std::shared_ptr<KeptFrame>>;
  using Batches = std::map<std::pair<std::string, std::uint64_t>, Batch>;  // by buffer and run

  void release(const std::shared_ptr<KeptFrame>& kept) {
    bytes_ -= kept->frame.data.capacity();
    const bool may_be_in_use = sweeping_ && !kept->done;
    if (!may_be_in_use && spares_.size() < cluster_.options.connections) spares_.push_back(std::move(kept->frame.data));
  }

  Batches batches_after(Clock::duration pause) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return cluster_.stopping || !frames_.empty(); });
    if (changed_.wait_for(lock, pause, [&] { return cluster_.stopping.load(); })) return {};
    Batches batches;
    for (const auto& kept : frames_) batches[{kept->buffer, kept->frame.run}].push_back(kept);
    sweeping_ = true;
    return batches;
  }

  // Forgets the frames that are copied, and gives the pause before the next sweep.
  std::chrono::milliseconds end_sweep() {
    const std::lock_guard lock(mutex_);
    sweeping_ = false;
    const auto done = std::stable_partition(frames_.begin(), frames_.end(), [](const auto& kept) { return !kept->done; });
    std::for_each(done, frames_.end(), [&](const auto& kept) { release(kept); });
    frames_.erase(done, frames_.end());
    changed_.notify_all();
    const auto is_late = [](const auto& kept) { return kept->stranded || kept->is_overdue(); };
    if (std::any_of(frames_.begin(), frames_.end(), is_late)) return long_pause;
    return std::min<std::chrono::milliseconds>(short_pause * (1 + frames_.size() / frames_per_pause), long_pause);
  }

  // Asks one buffer about its frames, and sends those again for which it does not vouch.
  void check(Courier& courier, const Batch& batch) {
    auto questions = nlohmann::json::array();
    for (const auto& kept : batch) questions.push_back({{"frame", kept->frame.number}, {"checksum", kept->frame.checksum}});
    const Clock::time_point asked = Clock::now();
    const Answer answer = courier.ask_copies(batch[0]->buffer, batch[0]->frame.run, questions.dump(), copied_soon);
    const auto states = nlohmann::json::parse(answer.body, nullptr, false);
    const bool has_said = answer.status == 200 && states.is_array() && states.size() == batch.size();
    const bool is_silent = answer.status == 0 || answer.status >= 500;
    if (is_silent) cluster_.route.shun(batch[0]->buffer);

    Batch stranded;
    std::unique_lock lock(mutex_);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const bool is_absent = has_said && states[i] == "absent";
      batch[i]->done = has_said && states[i] == "copied";
      batch[i]->stranded = is_silent || is_absent;
      if (!is_absent) batch[i]->checked = asked;
      if (batch[i]->stranded) stranded.push_back(batch[i]);
    }
    lock.unlock();
    rescue(courier, stranded, is_silent);
  }

  // Sends frames again, until one finds no taker. The rest then wait for the next sweep.
  void rescue(Courier& courier, const Batch& stranded, bool is_silent) {
    std::optional<Verdict> verdict;
    for (const auto& kept : stranded) {
      const bool has_hope = !verdict || verdict->is_final() || verdict->outcome == Outcome::refused;  // those were about one frame
      if (has_hope) verdict = courier.send_again(kept->frame, is_silent ? kept->buffer : "");
      const bool is_taken = verdict->outcome == Outcome::durable;
      const bool is_hopeless = verdict->is_final() || cluster_.stopping || Clock::now() - kept->checked > rescue_patience;
      const bool is_lost = !is_taken && !is_silent && is_hopeless;
      if (is_lost) on_loss_(kept->frame, kept->buffer + " has lost it, and no buffer took it again: " + verdict->detail);

      const std::lock_guard lock(mutex_);
      kept->done = is_lost || (is_taken && !verdict->is_only_copy());
      kept->stranded = !is_taken && !is_silent;  // for all that is known, a silent buffer still has it on its disk
      if (is_taken) {
        kept->buffer = verdict->buffer;
        kept->taken = kept->checked = Clock::now();
      }
    }
  }

  Cluster& cluster_;
  std::mutex& mutex_;
  std::condition_variable& changed_;
  const OnLoss on_loss_;
  std::deque<std::shared_ptr<KeptFrame>> frames_;  // oldest first
  std::size_t bytes_ = 0;
  bool sweeping_ = false;  // the watcher may be reading frames that are forgotten meanwhile
  std::vector<std::vector<std::uint8_t>> spares_;
};

}  // namespace butterfly::detail
