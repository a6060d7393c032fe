// Keeps frames until two machines have them. The rules are those of client/kept.go.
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

// How many frames a buffer is asked about at once, and how many are kept while no site takes any.
constexpr std::size_t max_kept = 4096;
// How long a stranded frame is offered in vain.
constexpr std::chrono::seconds rescue_patience = 30s;
// The buffers are asked after each pause: the long one in an outage, or while a frame is stranded.
constexpr std::chrono::milliseconds short_pause = 25ms, long_pause = 500ms;
// So many kept frames add a short pause, since a long question is costly.
constexpr std::size_t frames_per_pause = 16;

using Moment = std::optional<Clock::time_point>;
struct Holder;

// A frame that is durable in one buffer alone. It is changed only under the lock, and while it is stranded only by the watcher.
struct KeptFrame {
  explicit KeptFrame(Frame kept) : frame(std::move(kept)) {}

  Frame frame;
  Holder* holder = nullptr;
  std::uint64_t trip = 0;  // in that buffer's Pace
  Clock::time_point added = Clock::now(), taken;
  Moment vouched;           // when its buffer last said that it has it, and no site is taking it
  Moment stranded;          // since when its buffer has been silent or without it
  bool expendable = false;  // its bytes may be forgotten
  bool hastened = false;    // it has been offered to a quicker buffer
  bool forgotten = false, done = false;
};

using Batch = std::deque<std::shared_ptr<KeptFrame>>;

// What a buffer has said of a batch. If it fell silent, there are fewer states than frames.
struct Word {
  Clock::time_point asked = Clock::now();
  std::vector<nlohmann::json> states;
  bool taking = false;  // the sites are taking frames from it
  bool heard = false;   // they are, or a store answers it
  bool owed = false;    // as in Holder
};

// What is known of a buffer that has acknowledged frames.
struct Holder {
  std::string url;
  Batch forgotten;
  Moment moved;             // when the sites were last known to take frames from it
  Moment silent;            // since when it has not said what it has
  bool cut_off = false;     // no site takes its frames
  bool owed = false;        // the sites have yet to take its frames of an outage
  std::size_t backlog = 0;  // how many frames it had alone when either was last so

  // Whether there is an outage, or the sites are still taking its frames, or gain on the forgotten ones.
  bool is_behind() const { return cut_off || owed || (!forgotten.empty() && forgotten.size() < backlog); }

  // Judges by the buffer's answer whether the sites are out.
  void hear(const Batch& batch, const Word& word) {
    if (word.taking) moved = word.asked;
    cut_off = false;
    silent = word.states.size() < batch.size() ? Moment(silent.value_or(word.asked)) : std::nullopt;
    owed = word.owed && !silent;
    if (silent) return;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      cut_off |= word.states[i] == "here" && word.asked - std::max(batch[i]->taken, moved.value_or(batch[i]->taken)) >= copied_soon;
    }
    if (cut_off || owed) {
      backlog = forgotten.size() + std::count_if(batch.begin(), batch.end(), [](const auto& kept) { return !kept->forgotten; });
    } else if (forgotten.size() >= backlog) {
      backlog = 0;
    }
  }
};

// How long a buffer may show no progress. It grows while it fails, so that a slow one is heard.
inline Clock::duration silence_after(Moment failing, Clock::duration least) {
  return failing ? std::clamp<Clock::duration>(Clock::now() - *failing, least, stall_timeout) : least;
}

// Kept has the frames that are durable in one buffer alone, and sends them again if that dies or is wiped.
// It shares the Sender's lock, which the caller holds for all but watch.
class Kept {
 public:
  using OnLoss = std::function<void(const KeptFrame&, const std::string&)>;

  Kept(Cluster& cluster, std::mutex& mutex, std::condition_variable& changed, OnLoss on_loss)
      : cluster_(cluster), mutex_(mutex), changed_(changed), on_loss_(std::move(on_loss)) {}

  std::size_t size() const { return frames_.size(); }

  // Gives memory for a copy. That of an earlier one costs no page faults.
  std::vector<std::uint8_t> spare() {
    if (spares_.empty()) return {};
    std::vector<std::uint8_t> memory = std::move(spares_.back());
    spares_.pop_back();
    return memory;
  }

  void add(Frame frame, const Verdict& verdict) {
    bytes_ += frame.data.capacity();
    const auto kept = frames_.emplace_back(std::make_shared<KeptFrame>(std::move(frame)));
    entrust(*kept, verdict);
    while (frames_.size() > max_kept && kept->expendable && forget_one()) continue;
  }

  // Forgets expendable frames as far as that is needed, and says whether the rest fit.
  bool shrink_to(std::size_t size) {
    while (bytes_ > size && forget_one()) continue;
    return bytes_ <= size;
  }

  // Waits until a buffer has vouched anew for every frame that is here by now, and is not done with.
  void settle(std::unique_lock<std::mutex>& lock) {
    const auto is_settled = [began = Clock::now()](const Batch& batch) {
      const auto needs_no_wait = [&](const auto& kept) { return kept->done || kept->vouched >= began || kept->added > began; };
      return std::all_of(batch.begin(), batch.end(), needs_no_wait);
    };
    const auto has_settled = [&](const auto& holder) { return is_settled(holder.second.forgotten); };
    ++flushes_;
    changed_.notify_all();
    changed_.wait(lock, [&] { return is_settled(frames_) && std::all_of(holders_.begin(), holders_.end(), has_settled); });
    --flushes_;
  }

  // Looks after the frames until the Sender stops, and then hands back those that were being sent again.
  void watch(Courier& courier) {
    for (auto pause = short_pause; !cluster_.stopping; pause = end_sweep()) sweep(courier, batches_after(pause));
    std::unique_lock lock(mutex_);
    const Batch left = frames_;
    lock.unlock();
    for (const auto& kept : left) {
      if (kept->stranded) hand_back(*kept, "the sender was destroyed");
    }
  }

 private:
  using Batches = std::map<Holder*, Batch>;

  void stop_timing(const KeptFrame& kept) { cluster_.route.end(kept.holder->url, kept.trip); }

  void entrust(KeptFrame& kept, const Verdict& verdict) {
    const auto [place, is_new] = holders_.try_emplace(verdict.buffer);
    if (is_new) place->second.url = verdict.buffer;
    if (kept.holder) stop_timing(kept);
    kept.holder = &place->second;
    kept.trip = verdict.trip;
    kept.vouched.reset();
    kept.taken = Clock::now();
    kept.stranded.reset();
    kept.expendable = kept.holder->is_behind();
    if (!verdict.is_only_copy()) release(kept);
  }

  bool forget_one() {
    const auto oldest = std::find_if(frames_.begin(), frames_.end(), [](const auto& kept) { return kept->expendable && !kept->done; });
    if (oldest == frames_.end()) return false;
    drop_bytes(**oldest);
    (*oldest)->holder->forgotten.push_back(*oldest);
    frames_.erase(oldest);
    return true;
  }

  void drop_bytes(KeptFrame& kept) {
    if (std::exchange(kept.forgotten, true)) return;
    stop_timing(kept);
    bytes_ -= kept.frame.data.capacity();
    std::vector<std::uint8_t> memory = std::move(kept.frame.data);
    if (spares_.size() < cluster_.options.connections) spares_.push_back(std::move(memory));
  }

  void release(KeptFrame& kept) {
    drop_bytes(kept);
    kept.done = true;
  }

  // Only a flush has time for all the forgotten frames, or for those of a silent buffer.
  Batches batches() {
    Batches batches;
    for (auto& [url, holder] : holders_) {
      const std::size_t count = flushes_ > 0 ? holder.forgotten.size() : holder.silent ? 0 : std::min(holder.forgotten.size(), max_kept);
      if (count > 0) batches[&holder].assign(holder.forgotten.begin(), holder.forgotten.begin() + count);
    }
    for (const auto& kept : frames_) batches[kept->holder].push_back(kept);
    return batches;
  }

  Batches batches_after(Clock::duration pause) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return cluster_.stopping || !frames_.empty() || !batches().empty(); });
    return changed_.wait_for(lock, pause, [&] { return cluster_.stopping.load(); }) ? Batches() : batches();
  }

  // Asks each buffer about its frames, and then offers the late ones again.
  // Until a buffer has been asked, the frames that it has passed on look like a growing queue.
  // So those that have held a frame longest are asked first, and second offers follow the last answer.
  void sweep(Courier& courier, const Batches& batches) {
    std::vector<Holder*> holders;
    for (const auto& [holder, batch] : batches) holders.push_back(holder);
    const auto by_age = [&](Holder* a, Holder* b) { return batches.at(a).front()->taken < batches.at(b).front()->taken; };
    std::sort(holders.begin(), holders.end(), by_age);
    Batches late;
    for (Holder* holder : holders) late[holder] = check(courier, *holder, batches.at(holder));
    for (Holder* holder : holders) hasten(courier, late[holder], holder->url);
  }

  // Strikes off the frames that are done with, and gives the pause before the next sweep.
  std::chrono::milliseconds end_sweep() {
    const std::lock_guard lock(mutex_);
    const auto strike_off = [](Batch& batch) {
      batch.erase(std::remove_if(batch.begin(), batch.end(), [](const auto& kept) { return kept->done; }), batch.end());
      return batch.size();
    };
    std::size_t count = strike_off(frames_);
    for (auto& [url, holder] : holders_) count += strike_off(holder.forgotten);
    changed_.notify_all();
    const auto is_late = [](const auto& kept) { return kept->stranded || kept->holder->cut_off; };
    if (std::any_of(frames_.begin(), frames_.end(), is_late)) return long_pause;
    return std::min<std::chrono::milliseconds>(short_pause * (1 + count / frames_per_pause), long_pause);
  }

  static Word ask(Courier& courier, const Holder& holder, const Batch& batch) {
    Word word;
    for (std::size_t i = 0; i < batch.size();) {
      const std::uint64_t run = batch[i]->frame.run;
      auto questions = nlohmann::json::array();
      for (; i < batch.size() && batch[i]->frame.run == run && questions.size() < max_kept; ++i) {
        questions.push_back({{"frame", batch[i]->frame.number}, {"checksum", batch[i]->frame.checksum}});
      }
      const Answer answer = courier.ask_copies(holder.url, run, questions.dump(), silence_after(holder.silent, copied_soon));
      const auto states = nlohmann::json::parse(answer.body, nullptr, false);
      if (answer.status != 200 || !states.is_array() || states.size() != questions.size()) break;
      word.states.insert(word.states.end(), states.begin(), states.end());
      word.owed = answer.header("Butterfly-Backlog") == "outage";
      word.taking |= answer.header("Butterfly-Sites") == "taking" || std::count(states.begin(), states.end(), "copied") > 0;
      word.heard |= word.taking || !answer.header("Butterfly-Stores").empty();
    }
    return word;
  }

  // Asks one buffer about its frames, sends those again for which it does not vouch, and gives the late ones.
  Batch check(Courier& courier, Holder& holder, const Batch& batch) {
    const Word word = ask(courier, holder, batch);
    if (cluster_.stopping) return {};
    Batch stranded, late;
    std::unique_lock lock(mutex_);
    holder.hear(batch, word);
    for (std::size_t i = 0; i < batch.size(); ++i) {
      KeptFrame& kept = *batch[i];
      kept.vouched.reset();
      if (i < word.states.size() && word.states[i] == "copied") {
        release(kept);
      } else if (i < word.states.size() && word.states[i] == "here") {
        kept.stranded.reset();
        kept.expendable |= holder.is_behind();
        if (holder.cut_off && word.asked - kept.taken >= copied_soon) kept.vouched = word.asked;
        if (!word.heard) {  // an outage is no fault of the buffer's
          stop_timing(kept);
        } else if (cluster_.route.see(holder.url, kept.trip, word.asked) && !kept.hastened) {
          late.push_back(batch[i]);
        }
      } else {
        stop_timing(kept);
        kept.stranded = kept.stranded.value_or(Clock::now());
        kept.expendable = false;
        stranded.push_back(batch[i]);
      }
    }
    lock.unlock();
    if (holder.silent) cluster_.route.shun(holder.url);
    rescue(courier, stranded, holder.silent ? holder.url : "");
    return late;
  }

  // Offers frames that are late at one buffer to a quicker one too, each once. If that fails, they stay as they are.
  void hasten(Courier& courier, const Batch& late, const std::string& slow) {
    for (const auto& kept : late) {
      std::unique_lock lock(mutex_);
      if (kept->forgotten) continue;
      const auto buffer = cluster_.route.quicker(slow);
      if (!buffer) return;
      kept->hastened = true;
      kept->expendable = false;  // the upload reads its bytes
      lock.unlock();
      const Verdict verdict = courier.hasten(*buffer, kept->frame);
      lock.lock();
      if (verdict.outcome == Outcome::durable) entrust(*kept, verdict);
    }
  }

  // Sends frames again, until one finds no taker. The rest then wait for the next sweep.
  void rescue(Courier& courier, const Batch& stranded, const std::string& silent) {
    std::optional<Verdict> verdict;
    for (const auto& kept : stranded) {
      if (kept->forgotten) {
        if (silent.empty() || is_hopeless(*kept)) hand_back(*kept, "it was forgotten in an outage of both sites");
        continue;
      }
      const bool has_hope = !verdict || verdict->is_final() || verdict->outcome == Outcome::refused;  // those were about one frame
      if (has_hope) verdict = courier.send_again(kept->frame, silent, silence_after(kept->stranded, connect_timeout));
      if (verdict->outcome == Outcome::durable) {
        const std::lock_guard lock(mutex_);
        rescued_ = Clock::now();
        entrust(*kept, *verdict);
      } else if (verdict->is_final() || is_hopeless(*kept)) {
        hand_back(*kept, verdict->detail);
      }
    }
  }

  // Nothing is gained by giving a frame up while nobody can take it, or its buffer may yet answer and nobody waits.
  bool is_hopeless(const KeptFrame& kept) const {
    const bool is_awaited = flushes_ > 0 || (cluster_.options.on_loss && !kept.holder->silent);
    return is_awaited && Clock::now() - *std::max(kept.stranded, rescued_) >= rescue_patience;
  }

  void hand_back(KeptFrame& kept, const std::string& why) {
    const char* fate = kept.holder->silent ? " does not say that it still has it" : " has lost it";
    on_loss_(kept, kept.holder->url + fate + ", and no buffer took it again: " + why);
    const std::lock_guard lock(mutex_);
    release(kept);
  }

  Cluster& cluster_;
  std::mutex& mutex_;
  std::condition_variable& changed_;
  const OnLoss on_loss_;
  Batch frames_;  // oldest first
  std::map<std::string, Holder> holders_;
  std::size_t bytes_ = 0;
  std::atomic<unsigned> flushes_ = 0;  // that are waiting
  Moment rescued_;                     // when a frame was last sent again with success
  std::vector<std::vector<std::uint8_t>> spares_;
};

}  // namespace butterfly::detail
