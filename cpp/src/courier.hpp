// Offers frames to the stream's buffers. The rules are those of client/delivery.go.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "lookout.hpp"
#include "route.hpp"

namespace butterfly::detail {

// How long a buffer may show no progress: while another could take the frame, and at most, beside the wait for room.
constexpr std::chrono::seconds turn_after = 1s, stall_timeout = 12s;

// Gives a frame's outcome after one attempt, or nothing if it must be sent again.
inline std::optional<Outcome> judge(const Frame& frame, const Answer& answer) {
  switch (const long status = answer.status) {
    case 200:
    case 201:
    case 202:
      // The buffer names the checksum of what it has kept. If the request was mangled, that may be other bytes.
      return answer.headers.find(": " + frame.checksum + "\r\n") != std::string::npos ? Outcome::durable : Outcome::rejected;
    case 410:
      return Outcome::refused;
    case 400:
      if (!frame.attributes.empty() && answer.detail.find("attribute") != std::string::npos) return Outcome::rejected;
      // The name is well-formed, so the upload broke off or the bytes did not match. If ours still do, they were harmed on the way.
      return checksum(frame.data) == frame.checksum ? std::nullopt : std::optional(Outcome::damaged);
    case 404:
      // If the answer names the stream's buffers, it has only moved.
      return answer.header("Butterfly-Buffers").empty() ? std::optional(Outcome::rejected) : std::nullopt;
    case 408:
    case 429:
      return std::nullopt;
    default:
      // A 503 is repeated too. If it was the buffer's refusal and not some proxy's, the next answer is 410.
      return status == 0 || status >= 500 ? std::nullopt : std::optional(Outcome::rejected);
  }
}

// What one buffer made of a frame.
struct Verdict {
  std::string buffer;
  long status = 0;
  std::optional<Outcome> outcome;  // nothing if the frame must be sent again
  std::string detail;
  std::uint64_t trip = 0;  // has ended, unless this is the only copy

  // Whether it ends the frame's delivery, whichever buffer gave it.
  bool is_final() const { return outcome && outcome != Outcome::revoked && status != 401 && status != 404 && status != 410; }
  // Whether the buffer might take the frame if it were asked to wait.
  bool is_busy() const { return status == 507 || status == 429; }
  bool is_only_copy() const { return outcome == Outcome::durable && status == 202; }
};

// What all of a Sender's threads share.
struct Cluster {
  explicit Cluster(Options given) : options(std::move(given)) {}

  const Options options;
  std::atomic<bool> stopping = false;
  Bearer bearer{options};
  Route route{options};
  Lookout lookout{options, bearer, stopping};
};

// A Courier is one thread's sockets to the buffers.
class Courier {
 public:
  explicit Courier(Cluster& cluster) : cluster_(cluster) { to(cluster.options.buffer_url); }

  // Offers a frame to each buffer once. A standby can only help: if none takes it, the verdict of the stream's own buffer counts,
  // as if that were the only one. The frame waits for room only there, and only once all have been found full or away.
  Verdict round(const Frame& frame, Clock::duration queued, Clock::duration tried_for, bool own_is_full) {
    Plan plan = cluster_.route.plan(frame.data.size(), queued);
    if (own_is_full) std::stable_partition(plan.order.begin(), plan.order.end(), [&](const auto& buffer) { return buffer == plan.own; });
    const Clock::duration longest = stall_timeout + cluster_.options.wait_for_room;
    // The limit grows, so that buffers which are all slow still get the frame.
    const Clock::duration silence = std::clamp<Clock::duration>(tried_for, turn_after, longest);
    Verdict own;
    revoked_.clear();
    std::vector<std::string> declining;
    for (const std::string& buffer : plan.order) {
      const bool hasty = buffer != plan.own || (plan.has_choice && !own_is_full);
      const Verdict verdict = offer(buffer, frame, hasty ? "&elsewhere=true" : "", hasty ? silence : longest);
      if (verdict.is_final()) return verdict;
      if (buffer == plan.own) own = verdict;
      if (hasty && verdict.status == 507) declining.push_back(buffer);
    }
    if (own_is_full || !own.is_busy()) {  // or else the stream's own buffer is first to be asked to wait
      if (const Verdict verdict = insist(declining, frame, silence, own); verdict.is_final()) return verdict;
    }
    if (!revoked_.empty() && !own.is_busy()) return look_beyond(frame, silence);
    if (!own.outcome && !own.is_busy()) ask_the_way(frame.run);
    return own;
  }

  // Offers a frame to each buffer but one. It never waits for room, and so never causes a loss record.
  Verdict send_again(const Frame& frame, const std::string& except, Clock::duration silence) {
    Verdict verdict{"", 0, std::nullopt, "no other buffer takes the stream"};
    std::vector<std::string> declining;
    for (const std::string& buffer : cluster_.route.plan(frame.data.size()).order) {
      if (buffer == except || verdict.is_final()) continue;
      verdict = offer(buffer, frame, "&elsewhere=true", silence);
      if (verdict.status == 507) declining.push_back(buffer);
    }
    verdict = insist(declining, frame, silence, verdict);
    if (!verdict.is_final()) ask_the_way(frame.run);
    return verdict;
  }

  // Offers a frame to one more buffer, which neither waits for room nor records a loss.
  Verdict hasten(const std::string& buffer, const Frame& frame) { return offer(buffer, frame, "&elsewhere=true", connect_timeout, true); }

  // Offers frames of one run in one request to a buffer, which neither waits for room nor records a loss.
  // It gives a verdict for each, or none if the buffer is silent, failing or revoked.
  std::vector<Verdict> offer_batch(const std::string& buffer, const std::vector<const Frame*>& frames) {
    std::string body;
    for (const Frame* frame : frames) {
      body += std::to_string(frame->number) + ' ' + std::to_string(frame->data.size()) + ' ' + frame->checksum + ' ' + attributes_of(*frame) + '\n';
      body.append(reinterpret_cast<const char*>(frame->data.data()), frame->data.size());
    }
    std::vector<std::uint64_t> trips;
    for (const Frame* frame : frames) trips.push_back(cluster_.route.begin(buffer, frame->data.size()));
    const std::vector<Answer> answers = post_batch(buffer, frames.front()->run, body, frames.size());
    std::vector<Verdict> verdicts;
    for (std::size_t i = 0; i < answers.size(); ++i) {
      const Verdict& verdict = verdicts.emplace_back(Verdict{buffer, answers[i].status, judge(*frames[i], answers[i]), answers[i].detail, trips[i]});
      if (verdict.outcome == Outcome::durable) cluster_.route.see(buffer, trips[i], Clock::now());
    }
    for (std::size_t i = 0; i < trips.size(); ++i) {
      if (verdicts.empty() || !verdicts[i].is_only_copy()) cluster_.route.end(buffer, trips[i]);
    }
    if (std::any_of(verdicts.begin(), verdicts.end(), std::mem_fn(&Verdict::is_final))) cluster_.route.trust(buffer);
    return verdicts;
  }

  // Asks a buffer what has become of frames that it has acknowledged. A revoked key's answer has no body.
  Answer ask_copies(const std::string& buffer, std::uint64_t run, const std::string& frames, Clock::duration silence) {
    Answer answer = to(buffer).post(url(buffer, run) + "/copies", frames, silence);
    cluster_.route.learn(buffer, answer);
    if (answer.status == 200 && cluster_.lookout.is_revoked(to(buffer).certificate())) {
      answer.body.clear();
      connections_.erase(buffer);  // the socket may be older than the buffer's new certificate
    }
    return answer;
  }

 private:
  // Gives the answer that each frame's PUT would have had, or an empty one if that is unknown.
  std::vector<Answer> post_batch(const std::string& buffer, std::uint64_t run, const std::string& body, std::size_t count) {
    const Answer whole = to(buffer).post(url(buffer, run) + "/frames" + query("&elsewhere=true"), body, turn_after, "application/octet-stream");
    cluster_.route.learn(buffer, whole);
    if (whole.status == 0 || whole.status >= 500 || cluster_.lookout.is_revoked(to(buffer).certificate())) {
      cluster_.route.shun(buffer);
      return {};
    }
    std::vector<Answer> answers;
    try {
      for (const auto& each : nlohmann::json::parse(whole.body)) {
        const long status = each.at("status");
        const std::string detail = each.contains("detail") ? ": " + each.value("detail", "") : "";
        answers.push_back({status, "HTTP " + std::to_string(status) + detail, "Butterfly-Checksum: " + each.value("checksum", "") + "\r\n", ""});
      }
    } catch (const nlohmann::json::exception&) {  // it has refused the batch as a whole
      answers.clear();
    }
    return whole.status == 200 && answers.size() == count ? answers : std::vector<Answer>(count);
  }

  std::string query(const char* terms) const {
    return "?wait=" + std::to_string(cluster_.options.wait_for_room.count()) + "s&progress=true&until=copied&async=true" + terms;
  }

  // Offers a frame again to the buffers that have declined it. One that is draining, or without its disk, now takes it.
  Verdict insist(const std::vector<std::string>& declining, const Frame& frame, Clock::duration silence, Verdict verdict) {
    for (const std::string& buffer : declining) {
      if (!verdict.is_final()) verdict = offer(buffer, frame, "&elsewhere=true&declined=true", silence);
    }
    return verdict;
  }

  // Is for a frame that only revoked keys have acknowledged. Their buffers hear of no new map.
  Verdict look_beyond(const Frame& frame, Clock::duration silence) {
    ask_the_way(frame.run);
    for (const std::string& buffer : cluster_.route.plan(frame.data.size()).order) {
      if (revoked_.count(buffer) > 0) continue;
      if (Verdict verdict = offer(buffer, frame, "&elsewhere=true", silence); verdict.is_final()) return verdict;
    }
    return revoked_.begin()->second;
  }

  // Lets some other buffer say which ones take the stream now.
  void ask_the_way(std::uint64_t run) {
    if (const auto other = cluster_.route.any_other()) ask_copies(*other, run, "[]", turn_after);
  }

  // A full buffer neither waits nor records a loss if the terms have `elsewhere`.
  Verdict offer(const std::string& buffer, const Frame& frame, const char* terms, Clock::duration silence, bool is_hastened = false) {
    const std::string address = url(buffer, frame.run) + "/frames/" + std::to_string(frame.number) + query(terms);
    const std::uint64_t trip = cluster_.route.begin(buffer, frame.data.size());
    // A wait for room says nothing of the buffer's speed. Nor does a frame that a store may be fetching from a slow one.
    if (*terms == '\0' || is_hastened) cluster_.route.end(buffer, trip);
    Verdict verdict;
    for (const bool on_new_socket : {false, true}) {  // the first may be older than the buffer's new certificate
      const Answer answer = to(buffer).put(address, frame, silence, on_new_socket);
      cluster_.route.learn(buffer, answer);
      const bool awaits_renewal = cluster_.bearer.awaits_renewal(answer.status);
      verdict = {buffer, answer.status, awaits_renewal ? std::nullopt : judge(frame, answer), answer.detail};
      if (verdict.outcome != Outcome::durable || !cluster_.lookout.is_revoked(to(buffer).certificate())) break;
      verdict = {buffer, answer.status, Outcome::revoked, "it was acknowledged with a revoked key, perhaps by a thief"};
    }
    verdict.trip = trip;
    if (verdict.outcome == Outcome::durable) cluster_.route.see(buffer, trip, Clock::now());
    if (!verdict.is_only_copy()) cluster_.route.end(buffer, trip);
    if (verdict.outcome == Outcome::revoked) revoked_[buffer] = verdict;
    verdict.is_final() ? cluster_.route.trust(buffer) : cluster_.route.shun(buffer);
    return verdict;
  }

  std::string url(const std::string& buffer, std::uint64_t run) const {
    return buffer + "/v1/runs/" + std::to_string(run) + "/streams/" + cluster_.options.stream;
  }

  Connection& to(const std::string& buffer) {
    return connections_.try_emplace(buffer, cluster_.options, cluster_.bearer, cluster_.stopping).first->second;
  }

  Cluster& cluster_;
  std::map<std::string, Connection> connections_;
  std::map<std::string, Verdict> revoked_;  // the buffers that have acknowledged this round's frame with a revoked key
};

}  // namespace butterfly::detail
