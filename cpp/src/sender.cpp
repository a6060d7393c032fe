#include "butterfly/sender.hpp"

#include <curl/curl.h>
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <deque>
#include <filesystem>
#include <fstream>
#include <future>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <stdexcept>
#include <thread>
#include <utility>

#include "bearer.hpp"

namespace butterfly {
namespace {

using namespace std::chrono_literals;

// There is no limit on a whole upload: a buffer is given up when it moves no byte, never because it is slow.
constexpr std::chrono::seconds connect_timeout = 3s, stall_timeout = 12s;
constexpr std::chrono::milliseconds first_pause = 50ms, longest_pause = 1s;

// How long the keepers' word on a certificate stands, and how long a frame waits for the first of them.
constexpr std::chrono::seconds verdict_life = 5s, verdict_wait = 1s;

// The highest numbers that a buffer takes.
constexpr std::uint64_t max_run = (std::uint64_t{1} << 53) - 1;
constexpr std::uint32_t max_frame = 0xfffffffe;

// An Answer's status is 0 if there was none.
struct Answer {
  long status;
  std::string detail;
  std::string headers;
};

// Gives a frame's outcome after one attempt, or nothing if it must be sent again.
std::optional<Outcome> judge(const Frame& frame, const Answer& answer) {
  switch (const long status = answer.status) {
    case 200:
    case 201:
      // The buffer names the checksum of what it has kept. If the request was mangled, that may be other bytes.
      return answer.headers.find(": " + frame.checksum + "\r\n") != std::string::npos ? Outcome::durable : Outcome::rejected;
    case 410:
      return Outcome::refused;
    case 400:
      // The name is well-formed, so the upload broke off or the bytes did not match. If ours still do, they were harmed on the way.
      return checksum(frame.data) == frame.checksum ? std::nullopt : std::optional(Outcome::damaged);
    case 408:
    case 429:
      return std::nullopt;
    default:
      // A 503 is repeated too. If it was the buffer's refusal and not some proxy's, the next answer is 410.
      return status == 0 || status >= 500 ? std::nullopt : std::optional(Outcome::rejected);
  }
}

// A Connection makes one attempt at a time, and keeps its socket between them.
class Connection {
 public:
  Connection(const Options& options, Bearer& bearer, const std::atomic<bool>& stopping)
      : options_(options), bearer_(bearer), curl_(curl_easy_init(), curl_easy_cleanup) {
    if (!curl_) throw std::runtime_error("libcurl cannot start");
    set(CURLOPT_CERTINFO, 1L);
    set(CURLOPT_SSL_SESSIONID_CACHE, 0L);  // so that every new socket shows a certificate
    set(CURLOPT_MAXCONNECTS, 1L);          // and it is that of the only one
    set(CURLOPT_CAINFO, options.ca_file.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // trust the cluster's authority alone
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_PROXY, "");  // as every client, it ignores $https_proxy
    set(CURLOPT_NOSIGNAL, 1L);
    set(CURLOPT_UPLOAD_BUFFERSIZE, 1L << 20);
    set(CURLOPT_CONNECTTIMEOUT, long{connect_timeout.count()});
    set(CURLOPT_LOW_SPEED_LIMIT, 1L);
    set(CURLOPT_LOW_SPEED_TIME, long{(options.wait_for_room + stall_timeout).count()});
    // A machine that has lost power closes no socket. These find that out while we wait for its answer.
    set(CURLOPT_TCP_KEEPALIVE, 1L);
    set(CURLOPT_TCP_KEEPIDLE, 1L);
    set(CURLOPT_TCP_KEEPINTVL, 1L);
    set(CURLOPT_ERRORBUFFER, error_);
    set(CURLOPT_WRITEFUNCTION, &append);
    set(CURLOPT_HEADERFUNCTION, &append);
    set(CURLOPT_NOPROGRESS, 0L);
    set(CURLOPT_XFERINFOFUNCTION, &is_stopping);
    set(CURLOPT_XFERINFODATA, &stopping);
  }

  // The certificate of the last socket, in PEM.
  const std::string& certificate() const { return certificate_; }

  // Asks a keeper whether a certificate is revoked. It gives nothing if that does not say.
  std::optional<bool> ask_revoked(const std::string& keeper_url, const std::string& certificate) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(curl_.get(), certificate.c_str(), 0), curl_free);
    if (!escaped) return std::nullopt;
    std::string body, headers;
    set(CURLOPT_URL, (keeper_url + "/v1/revoked?certificate=" + escaped.get()).c_str());
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> token(
        curl_slist_append(nullptr, bearer_.header().c_str()), curl_slist_free_all);
    set(CURLOPT_HTTPHEADER, token.get());
    set(CURLOPT_TIMEOUT, long{connect_timeout.count()});
    set(CURLOPT_WRITEDATA, &body);
    set(CURLOPT_HEADERDATA, &headers);
    if (curl_easy_perform(curl_.get()) != CURLE_OK) return std::nullopt;
    const auto answer = nlohmann::json::parse(body, nullptr, false);
    return answer.is_boolean() ? std::optional(answer.get<bool>()) : std::nullopt;
  }

  Answer put(const Frame& frame, bool on_new_socket) {
    const std::string url = options_.buffer_url + "/v1/runs/" + std::to_string(frame.run) + "/streams/" + options_.stream + "/frames/" +
                            std::to_string(frame.number) + "?wait=" + std::to_string(options_.wait_for_room.count()) + "s";
    const std::string lines[] = {bearer_.header(), "Butterfly-Checksum: " + frame.checksum,
                                 "Content-Type: application/octet-stream", "Expect:"};
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& line : lines) headers.reset(curl_slist_append(headers.release(), line.c_str()));
    std::string body, answered;
    set(CURLOPT_CUSTOMREQUEST, "PUT");
    set(CURLOPT_FRESH_CONNECT, long{on_new_socket});
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_WRITEDATA, &body);
    set(CURLOPT_HEADERDATA, &answered);
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(frame.data.size()));
    set(CURLOPT_POSTFIELDS, frame.data.empty() ? "" : reinterpret_cast<const char*>(frame.data.data()));  // null would mean standard input

    const CURLcode result = curl_easy_perform(curl_.get());
    note_certificate();
    long status = 0;
    curl_easy_getinfo(curl_.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status == 0) return {0, error_[0] ? error_ : curl_easy_strerror(result), ""};
    const auto problem = nlohmann::json::parse(body, nullptr, false);
    if (problem.contains("detail") && problem["detail"].is_string()) body = problem["detail"];
    return {status, "HTTP " + std::to_string(status) + (body.empty() ? "" : ": " + body), answered};
  }

 private:
  // libcurl gives a certificate only after the request that opened the socket.
  void note_certificate() {
    curl_certinfo* chain = nullptr;
    if (curl_easy_getinfo(curl_.get(), CURLINFO_CERTINFO, &chain) != CURLE_OK || !chain || chain->num_of_certs < 1) return;
    for (const curl_slist* field = chain->certinfo[0]; field; field = field->next) {
      if (const std::string text = field->data; text.rfind("Cert:", 0) == 0) certificate_ = text.substr(text.find(':') + 1);
    }
  }

  template <typename Value>
  void set(CURLoption option, Value value) {
    curl_easy_setopt(curl_.get(), option, value);
  }

  static std::size_t append(char* bytes, std::size_t, std::size_t count, void* body) {
    static_cast<std::string*>(body)->append(bytes, count);
    return count;
  }

  static int is_stopping(void* stopping, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    return static_cast<const std::atomic<bool>*>(stopping)->load();
  }

  const Options& options_;
  Bearer& bearer_;
  std::string certificate_;
  char error_[CURL_ERROR_SIZE] = {};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_;
};

// A Lookout remembers what the keepers have said of the buffer's certificates. The rule is that of client/lookout.go.
class Lookout {
 public:
  Lookout(const Options& options, Bearer& bearer, const std::atomic<bool>& stopping)
      : options_(options), bearer_(bearer), stopping_(stopping) {}

  bool is_revoked(const std::string& certificate) {
    if (certificate.empty()) return false;
    std::unique_lock lock(mutex_);
    const auto [place, is_new] = verdicts_.try_emplace(certificate);
    Verdict& verdict = place->second;
    if (const auto now = Clock::now(); is_new || now - verdict.asked >= verdict_life) {
      verdict.wait_until = is_new || verdict.heard ? now + verdict_wait : now;  // keepers that were silent are not waited for
      verdict.asked = now;
      verdict.heard = false;
      verdict.ended = verdict.denials = 0;
      for (const std::string& keeper : options_.keeper_urls) {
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
  using Clock = std::chrono::steady_clock;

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

}  // namespace

std::string checksum(const std::vector<std::uint8_t>& data) {
  XXH128_canonical_t sum;
  XXH128_canonicalFromHash(&sum, XXH3_128bits(data.data(), data.size()));
  std::string digits;
  for (const unsigned char byte : sum.digest) digits += {"0123456789abcdef"[byte >> 4], "0123456789abcdef"[byte & 15]};
  return digits;
}

Frame::Frame(std::uint64_t run, std::uint32_t number, std::vector<std::uint8_t> bytes)
    : run(run), number(number), data(std::move(bytes)), checksum(butterfly::checksum(data)) {}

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
    options.connection_file = connection_file;
    return options;
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(connection_file + " is not a connection file with the stream " + stream + ": " + error.what());
  }
}

class Sender::State {
 public:
  explicit State(Options options) : options_(std::move(options)) {
    if (!options_.on_outcome || options_.connections == 0 || options_.wait_for_room < 0s) {
      throw std::invalid_argument("a Sender needs on_outcome, at least one connection, and a wait that is not negative");
    }
    if (!std::ifstream(options_.ca_file)) throw std::invalid_argument("cannot read the cluster's CA, " + options_.ca_file);
    [[maybe_unused]] static const CURLcode once = curl_global_init(CURL_GLOBAL_DEFAULT);
    for (unsigned i = 0; i < options_.connections; ++i) connections_.emplace_back(options_, bearer_, stopping_);
  }

  void start() {
    for (Connection& connection : connections_) threads_.emplace_back([this, &connection] { work(connection); });
  }

  ~State() {
    {
      const std::lock_guard lock(mutex_);
      stopping_ = true;
    }
    changed_.notify_all();
    for (std::thread& thread : threads_) thread.join();
  }

  void send(Frame frame) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return kept_frames_ == 0 || kept_bytes_ + frame.data.size() <= options_.memory; });
    queue_.push_back(std::move(frame));
    kept_bytes_ += queue_.back().data.size();
    ++kept_frames_;
    changed_.notify_all();
  }

  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return kept_frames_ == 0; });
  }

 private:
  // Gives the oldest frame that waits, or nothing once the Sender is stopping and none is left.
  std::optional<Frame> next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return stopping_ || !queue_.empty(); });
    if (queue_.empty()) return std::nullopt;
    std::optional<Frame> frame = std::move(queue_.front());
    queue_.pop_front();
    return frame;
  }

  void work(Connection& connection) {
    while (std::optional<Frame> frame = next()) {
      const std::size_t size = frame->data.size();
      const auto [outcome, detail] = deliver(connection, *frame);
      {
        const std::lock_guard lock(calling_);
        options_.on_outcome(std::move(*frame), outcome, detail);
      }
      const std::lock_guard lock(mutex_);
      kept_bytes_ -= size;
      --kept_frames_;
      changed_.notify_all();
    }
  }

  std::pair<Outcome, std::string> deliver(Connection& connection, const Frame& frame) {
    if (frame.run > max_run || frame.number > max_frame) return {Outcome::rejected, "its run or its number is too high"};
    bool on_new_socket = false;
    for (auto pause = first_pause; !stopping_; pause = std::min(2 * pause, longest_pause)) {
      const Answer answer = connection.put(frame, on_new_socket);
      const std::optional<Outcome> outcome = bearer_.awaits_renewal(answer.status) ? std::nullopt : judge(frame, answer);
      if (outcome == Outcome::durable && lookout_.is_revoked(connection.certificate())) {
        if (on_new_socket) return {Outcome::revoked, "it was acknowledged with a revoked key, perhaps by a thief"};
        on_new_socket = true;  // this one may be older than the buffer's new certificate
        continue;
      }
      if (outcome) return {*outcome, answer.detail};
      if (options_.on_retry && !stopping_) {
        const std::lock_guard lock(calling_);
        options_.on_retry(frame, answer.detail);
      }
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, pause, [&] { return stopping_.load(); });
    }
    return {Outcome::abandoned, "the sender was destroyed before its buffer gave a final answer"};
  }

  const Options options_;
  Bearer bearer_{options_};
  std::deque<Connection> connections_;
  std::vector<std::thread> threads_;
  std::mutex calling_;  // held during a callback

  std::mutex mutex_;  // guards the rest
  std::condition_variable changed_;
  std::deque<Frame> queue_;
  std::size_t kept_frames_ = 0, kept_bytes_ = 0;  // in the queue or on their way
  std::atomic<bool> stopping_ = false;

  Lookout lookout_{options_, bearer_, stopping_};
};

Sender::Sender(Options options) : state_(std::make_unique<State>(std::move(options))) { state_->start(); }
Sender::~Sender() = default;
void Sender::send(Frame frame) { state_->send(std::move(frame)); }
void Sender::flush() { state_->flush(); }

}  // namespace butterfly
