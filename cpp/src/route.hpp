// Knows which buffers take the stream, and in what order to try them. The rules are those of client/route.go.
#pragma once

#include <algorithm>
#include <fstream>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "pace.hpp"

namespace butterfly::detail {

// How long a buffer that has failed is tried last. Then one frame tries it in its turn.
constexpr std::chrono::seconds come_back_after = 5s;

// Where one frame is to be offered.
struct Plan {
  std::string own;
  std::vector<std::string> order;  // see Route::ranked
  bool has_choice;                 // the stream has a standby, or may have one of which no buffer has told yet
};

// Any thread may call a Route.
class Route {
 public:
  explicit Route(const Options& options) : given_{options.buffer_url} {
    using Json = nlohmann::json;
    const Json file = Json::parse(text_of(options.connection_file), nullptr, false);
    const Json streams = file.is_object() ? file.value("streams", Json::object()) : Json::object();
    if (!streams.empty() && streams.value(options.stream, "") == options.buffer_url) {  // or else the program has chosen another
      for (const auto& standby : file.value("standbys", Json::object()).value(options.stream, Json::array())) {
        given_.push_back(standby.get<std::string>());
      }
      std::set<std::string> others;
      for (const auto& buffer : streams) others.insert(buffer.get<std::string>());
      for (const std::string& buffer : given_) others.erase(buffer);
      others_.assign(others.begin(), others.end());
    }
    buffers_ = given_;
  }

  Plan plan(std::size_t size, Clock::duration queued = 0s) {
    const std::lock_guard lock(mutex_);
    std::map<std::string, Clock::time_point> shunned = failed_;
    for (auto& [buffer, at] : failed_) {
      if (Clock::now() - at < come_back_after) continue;
      shunned.erase(buffer);
      at = Clock::now();  // for other frames, until this one has got through
    }
    return {buffers_.front(), ranked(shunned, size, queued), buffers_.size() > 1 || (heard_.empty() && !others_.empty())};
  }

  // Gives the buffer with which a plan would begin, or nothing if it is time for a frame to try one that has failed.
  std::optional<std::string> first(std::size_t size, Clock::duration queued) {
    const std::lock_guard lock(mutex_);
    const auto is_due = [](const auto& failure) { return Clock::now() - failure.second >= come_back_after; };
    return std::any_of(failed_.begin(), failed_.end(), is_due) ? std::nullopt : std::optional(ranked(failed_, size, queued).front());
  }

  // These three are those of the buffer's Pace.
  std::uint64_t begin(const std::string& buffer, std::size_t size) {
    const std::lock_guard lock(mutex_);
    return paces_[buffer].begin(size);
  }

  bool see(const std::string& buffer, std::uint64_t trip, Clock::time_point at) {
    const std::lock_guard lock(mutex_);
    return paces_[buffer].see(trip, at);
  }

  void end(const std::string& buffer, std::uint64_t trip) {
    const std::lock_guard lock(mutex_);
    paces_[buffer].end(trip);
  }

  // Names a buffer to which a frame that is late at another should be offered too.
  std::optional<std::string> quicker(const std::string& than) {
    const std::lock_guard lock(mutex_);
    for (const std::string& buffer : buffers_) {
      if (buffer != than && failed_.count(buffer) == 0 && paces_[buffer].is_quick(Clock::now())) return buffer;
    }
    return std::nullopt;
  }

  // Counts the uploads at late buffers to which new frames no longer go.
  std::size_t slow_uploads() {
    const std::lock_guard lock(mutex_);
    const std::vector<std::string> order = ranked(failed_, 0, 0s);
    std::size_t count = 0;
    for (std::size_t i = 1; i < order.size(); ++i) {
      if (const Pace& pace = paces_[order[i]]; pace.expect(0, Clock::now()) > 0) count += pace.uploads();
    }
    return count;
  }

  void shun(const std::string& buffer) {
    const std::lock_guard lock(mutex_);
    failed_[buffer] = Clock::now();
  }

  void trust(const std::string& buffer) {
    const std::lock_guard lock(mutex_);
    failed_.erase(buffer);
  }

  // Takes the stream's buffers from an answer. The connection file's stay as a last resort, and
  // the one that answered keeps its address: the map's may be out of this machine's reach.
  void learn(const std::string& from, const Answer& answer) {
    const std::string named = answer.header("Butterfly-Buffers");
    const std::lock_guard lock(mutex_);
    if (named.empty() || std::exchange(heard_, named) == named) return;
    buffers_.clear();
    std::istringstream words(named);
    for (std::string buffer; words >> buffer;) {
      if (buffer == answer.header("Butterfly-Buffer")) buffer = from;
      if (buffer.rfind("https://", 0) == 0) buffers_.push_back(buffer);
    }
    for (const std::string& buffer : given_) {
      if (std::find(buffers_.begin(), buffers_.end(), buffer) == buffers_.end()) buffers_.push_back(buffer);
    }
  }

  // Picks a buffer to ask when none of the stream's answers.
  std::optional<std::string> any_other() {
    const std::lock_guard lock(mutex_);
    return others_.empty() ? std::nullopt : std::optional(others_[asked_++ % others_.size()]);
  }

 private:
  // Orders the buffers for a frame: those that keep up in the map's order, then the late ones by how soon they
  // would finish it, and last those that have failed lately. For a frame that is already late from its wait in
  // the sender's queue, those with the fewest uploads come first. The caller holds the lock.
  std::vector<std::string> ranked(std::map<std::string, Clock::time_point> shunned, std::size_t size, Clock::duration queued) {
    const auto rank = [&, now = Clock::now()](const std::string& buffer) {
      const Pace& pace = paces_[buffer];
      const int handicap = buffer == buffers_.front() ? 1 : standby_handicap;
      const auto intake = queued >= copied_soon ? std::pair(pace.uploads(), handicap * pace.per_byte()) : std::pair<std::size_t, double>();
      return std::tuple(shunned[buffer], handicap * pace.expect(size, now), intake);
    };
    std::vector<std::string> order = buffers_;
    std::stable_sort(order.begin(), order.end(), [&](const auto& a, const auto& b) { return rank(a) < rank(b); });
    return order;
  }

  static std::string text_of(const std::string& file) {
    std::ostringstream text;
    if (std::error_code error; std::filesystem::is_regular_file(file, error)) text << std::ifstream(file).rdbuf();
    return text.str();
  }

  std::vector<std::string> given_;   // by the options and the connection file
  std::vector<std::string> others_;  // that file's other buffers, which can say where the stream has gone

  std::mutex mutex_;
  std::vector<std::string> buffers_;  // the stream's own first
  std::string heard_;
  std::map<std::string, Clock::time_point> failed_;
  std::map<std::string, Pace> paces_;
  std::size_t asked_ = 0;
};

}  // namespace butterfly::detail
