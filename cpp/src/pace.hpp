// Measures how fast a buffer brings frames to a second machine. The rule is that of internal/flow/pacing.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "connection.hpp"

namespace butterfly::detail {

// How long a frame may take to reach a second machine before it is late, and how long the sites may take nothing
// before that is an outage. A buffer has at least as long to say what it has.
constexpr std::chrono::seconds copied_soon = 2s;
// How many times sooner a standby must be expected to finish a frame than the stream's own buffer.
constexpr int standby_handicap = 2;
// How long an idle buffer is judged by a late frame, in multiples of that frame's time. Then one frame measures it again.
constexpr int retrial_after = 5;

// What has been measured of one buffer. A trip is one frame's way through it to a second machine,
// and is named by the bytes that had been offered before it. The Route's lock guards a Pace.
class Pace {
 public:
  // Starts to time a frame. The caller must end the trip.
  std::uint64_t begin(std::size_t size) {
    open_.emplace(offered_, Trip{Clock::now(), std::nullopt, load_with(size), size});
    ++uploads_;
    return std::exchange(offered_, offered_ + size + 1);
  }

  // Notes that a frame was in the buffer alone at some time, and says whether it is late.
  bool see(std::uint64_t trip, Clock::time_point at) {
    const auto found = open_.find(trip);
    if (found == open_.end()) return false;
    if (!found->second.seen) {  // it has just been acknowledged
      --uploads_;
      per_byte_ = std::chrono::duration<double>(at - found->second.began).count() / (found->second.size + 1);
    }
    found->second.seen = std::max(found->second.seen.value_or(at), at);
    return found->second.took(at) >= copied_soon;
  }

  // Stops timing a frame, and may be repeated. An upload that failed measures nothing.
  void end(std::uint64_t trip) {
    const auto ended = open_.extract(trip);
    if (ended && !ended.mapped().seen) {
      --uploads_;
    } else if (ended && (!last_ || trip > last_name_)) {
      last_ = ended.mapped();
      last_name_ = trip;
    }
  }

  // The seconds that a new frame would take at the speed of the buffer's late frames, or 0 if it has none.
  double expect(std::size_t size, Clock::time_point now) const {
    if (open_.empty() && last_ && now - *last_->seen >= retrial_after * last_->took(now)) return 0;
    const auto by = [&](const Trip& trip) {
      return trip.took(now) < copied_soon ? 0 : std::chrono::duration<double>(trip.took(now)).count() * load_with(size) / trip.load;
    };
    return std::max(open_.empty() ? 0 : by(open_.begin()->second), last_ ? by(*last_) : 0);
  }

  // Whether its last frame was on time, however long ago, and its queue has not grown since. If it has finished none, it is idle.
  bool is_quick(Clock::time_point now) const {
    return last_ ? last_->took(now) < copied_soon && expect(0, now) == 0 && load_with(0) <= last_->load : open_.empty();
  }

  // How many frames it has yet to acknowledge, and the seconds that each byte of its last upload took.
  std::size_t uploads() const { return uploads_; }
  double per_byte() const { return per_byte_; }

 private:
  struct Trip {
    Clock::time_point began;
    std::optional<Clock::time_point> seen;  // when the frame was last known to be in the buffer alone; nothing during the upload
    std::uint64_t load;                     // see load_with
    std::size_t size;

    Clock::duration took(Clock::time_point now) const { return seen.value_or(now) - began; }
  };

  // The bytes that the buffer must move to finish a new frame. An empty frame counts as one byte.
  std::uint64_t load_with(std::size_t size) const { return (open_.empty() ? 0 : offered_ - open_.begin()->first) + size + 1; }

  std::map<std::uint64_t, Trip> open_;
  std::uint64_t offered_ = 0, last_name_ = 0;
  std::size_t uploads_ = 0;
  double per_byte_ = 0;
  std::optional<Trip> last_;  // the newest that has been completed
};

}  // namespace butterfly::detail
