// Asks the keepers whether a node's key is revoked.
#pragma once

#include <condition_variable>
#include <future>
#include <map>
#include <mutex>

#include "connection.hpp"

namespace butterfly::detail {

// How long the keepers' word on a certificate stands, and how long a frame waits for the first of them.
constexpr std::chrono::seconds verdict_life = 5s, verdict_wait = 1s;

// A Lookout remembers what the keepers have said of certificates. The rule is that of client/lookout.go,
// but a keeper's word is enough against another keeper too. A false one can only hold up an extent, and no frame.
class Lookout {
 public:
  Lookout(const Options& options, Bearer& bearer, const std::atomic<bool>& stopping)
      : options_(options), bearer_(bearer), stopping_(stopping) {}

  // If a keeper has shown the certificate, shown_by is its address, and it is not asked.
  bool is_revoked(const std::string& certificate, const std::string& shown_by = "") {
    if (certificate.empty()) return false;
    std::unique_lock lock(mutex_);
    const auto [place, is_new] = verdicts_.try_emplace(shown_by + certificate);
    Verdict& verdict = place->second;
    if (const auto now = Clock::now(); is_new || now - verdict.asked >= verdict_life) {
      verdict.wait_until = is_new || verdict.heard ? now + verdict_wait : now;  // keepers that were silent are not waited for
      verdict.asked = now;
      verdict.heard = false;
      verdict.ended = verdict.denials = 0;
      for (const std::string& keeper : options_.keeper_urls) {
        if (keeper == shown_by) {
          ++verdict.ended;
          ++verdict.denials;
          continue;
        }
        // A question outlasts its time limit while the keeper's name is looked up. It then stands for this one, since to replace it is to wait for it.
        std::future<void>& question = verdict.questions[&keeper];
        if (question.valid() && question.wait_for(0s) != std::future_status::ready) continue;
        question = std::async(std::launch::async, [this, &keeper, certificate, &verdict] { ask(keeper, certificate, verdict); });
      }
    }
    const auto until = verdict.wait_until;
    changed_.wait_until(lock, until, [&] { return verdict.heard || verdict.ended >= options_.keeper_urls.size(); });
    return verdict.revoked;
  }

 private:
  struct Verdict {
    Clock::time_point asked, wait_until;
    bool revoked = false, heard = false;
    std::size_t ended = 0, denials = 0;
    std::map<const std::string*, std::future<void>> questions;  // by keeper; last, so that they end before the rest is destroyed
  };

  // Any one keeper is believed that a certificate is revoked, and only all together that it no longer is.
  void ask(const std::string& keeper, const std::string& certificate, Verdict& verdict) {
    const std::optional<bool> revoked = Connection(options_, bearer_, stopping_).ask_revoked(keeper, certificate);
    const std::lock_guard lock(mutex_);
    ++verdict.ended;
    if (revoked.has_value()) {
      verdict.heard = true;
      if (!*revoked) ++verdict.denials;
      verdict.revoked = *revoked || (verdict.revoked && verdict.denials < options_.keeper_urls.size());
    }
    changed_.notify_all();
  }

  const Options& options_;
  Bearer& bearer_;
  const std::atomic<bool>& stopping_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::string, Verdict> verdicts_;
};

}  // namespace butterfly::detail
