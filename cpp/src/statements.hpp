// States the stream's extents, so that no frame waits for a keeper. The rules are those of client/statements.go.
#pragma once

#include <future>
#include <list>
#include <mutex>
#include <thread>

#include "kept.hpp"

namespace butterfly::detail {

// Any thread may call Statements. They are repeated until a keeper has answered, or the Sender stops.
class Statements {
 public:
  explicit Statements(Cluster& cluster) : cluster_(cluster) {}

  void add(std::uint64_t run, const nlohmann::json& ends) {
    const std::lock_guard lock(mutex_);
    made_.remove_if([](const auto& made) { return made->is_reported && made->over.wait_for(0s) == std::future_status::ready; });
    Statement& made = *made_.emplace_back(std::make_shared<Statement>());
    made.run = run;
    made.over = std::async(std::launch::async, [this, &made, body = ends.dump()] { repeat(made, body); });
  }

  // Waits for them until the deadline, and says once of each why no keeper has accepted it.
  std::string await(Clock::time_point deadline) {
    std::unique_lock lock(mutex_);
    std::string failures;
    for (const auto& made : std::list(made_)) {
      if (std::exchange(made->is_reported, true)) continue;
      lock.unlock();
      made->over.wait_until(deadline);
      lock.lock();
      if (made->failure.empty()) continue;
      failures += (failures.empty() ? "the extent of " : "; the extent of ") + cluster_.options.stream + " in run " +
                  std::to_string(made->run) + " has not been stated: " + made->failure;
    }
    return failures;
  }

 private:
  struct Statement {
    std::uint64_t run = 0;
    std::string failure = "no keeper has answered";
    bool is_reported = false;
    std::shared_future<void> over;  // last, so that it ends before the rest is destroyed
  };

  void repeat(Statement& made, const std::string& body) {
    while (!ask_each(made, body)) {
      for (auto waited = 0ms; waited < long_pause && !cluster_.stopping; waited += short_pause) std::this_thread::sleep_for(short_pause);
      if (cluster_.stopping) return;
    }
  }

  // Says whether the statement has a final answer. A 401 or a 404 stands only if no other keeper knows better.
  bool ask_each(Statement& made, const std::string& body) {
    const std::string path = "/v1/runs/" + std::to_string(made.run) + "/streams/" + cluster_.options.stream + "/extent?once=true";
    bool is_refused = false;
    for (const std::string& keeper : cluster_.options.keeper_urls) {
      const Answer answer = put(keeper, path, body);
      const long status = answer.status;
      const bool may_pass = status == 0 || status == 429 || status >= 500 || cluster_.bearer.awaits_renewal(status) ||
                            !answer.header("Butterfly-Behind").empty();
      const std::lock_guard lock(mutex_);
      if (!may_pass || !is_refused) made.failure = !may_pass && status / 100 == 2 ? "" : answer.detail;
      if (!may_pass && status != 401 && status != 404) return true;
      is_refused |= !may_pass;
    }
    return is_refused;
  }

  // Sends no token to a keeper whose certificate is revoked.
  Answer put(const std::string& keeper, const std::string& path, const std::string& body) {
    Connection connection(cluster_.options, cluster_.bearer, cluster_.stopping);
    if (Answer greeting = connection.greet(keeper, stall_timeout); greeting.status == 0) return greeting;
    if (cluster_.lookout.is_revoked(connection.certificate(), keeper)) {
      return {0, "the credential of the keeper at " + keeper + " was revoked, so it is sent no token", "", ""};
    }
    return connection.put(keeper + path, body, stall_timeout);
  }

  Cluster& cluster_;
  std::mutex mutex_;
  std::list<std::shared_ptr<Statement>> made_;
};

}  // namespace butterfly::detail
