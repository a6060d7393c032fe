// Makes requests with libcurl.
#pragma once

#include <curl/curl.h>
#include <strings.h>

#include <atomic>
#include <chrono>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>
#include <stdexcept>
#include <utility>
#include <vector>

#include "bearer.hpp"

namespace butterfly::detail {

using Clock = std::chrono::steady_clock;
using namespace std::chrono_literals;

constexpr std::chrono::seconds connect_timeout = 3s, lookup_timeout = 30s;

struct Answer {
  long status = 0;  // 0 if there was no answer
  std::string detail, headers, body;

  // Gives a header's value, or "".
  std::string header(const std::string& name) const {
    const std::string start = name + ":";
    std::istringstream lines(headers);
    for (std::string line; std::getline(lines, line);) {
      if (strncasecmp(line.c_str(), start.c_str(), start.size()) == 0) return trimmed(line.substr(start.size()));
    }
    return "";
  }
};

// Spells a frame's attributes, or gives "". A buffer refuses far less than is cut off here, and might not answer a header of any length.
inline std::string attributes_of(const Frame& frame) {
  constexpr std::size_t longest_header = 8 << 10;
  if (frame.attributes.empty()) return "";
  std::string text;
  for (const char c : nlohmann::json(frame.attributes).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace)) {
    c == '\x7f' ? text += "\\u007f" : text += c;
  }
  return text.substr(0, longest_header);
}

// A Connection makes one request at a time of one node, and keeps its socket between them.
class Connection {
 public:
  Connection(const Options& options, Bearer& bearer, const std::atomic<bool>& stopping)
      : bearer_(bearer), stopping_(stopping) {
    if (!curl_ || !multi_) throw std::runtime_error("libcurl cannot start");
    set(CURLOPT_CERTINFO, 1L);
    set(CURLOPT_SSL_SESSIONID_CACHE, 0L);  // so that every new socket shows a certificate
    curl_multi_setopt(multi_.get(), CURLMOPT_MAXCONNECTS, 1L);  // and it is that of the only one
    set(CURLOPT_CAINFO, options.ca_file.c_str());
    set(CURLOPT_CAPATH, static_cast<const char*>(nullptr));  // trust the cluster's authority alone
    set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set(CURLOPT_PROXY, "");  // as every client, it ignores $https_proxy
    set(CURLOPT_NOSIGNAL, 1L);
#if LIBCURL_VERSION_NUM >= 0x075700
    set(CURLOPT_QUICK_EXIT, 1L);  // a request that is given up does not wait for the lookup of its name
#endif
    set(CURLOPT_UPLOAD_BUFFERSIZE, 1L << 20);
    set(CURLOPT_RESOLVER_START_FUNCTION, &note_lookup);
    set(CURLOPT_RESOLVER_START_DATA, &looking_up_);
    set(CURLOPT_SOCKOPTFUNCTION, &note_socket);
    set(CURLOPT_SOCKOPTDATA, &looking_up_);
    // A machine that has lost power closes no socket. These find that out while we wait for its answer.
    set(CURLOPT_TCP_KEEPALIVE, 1L);
    set(CURLOPT_TCP_KEEPIDLE, 1L);
    set(CURLOPT_TCP_KEEPINTVL, 1L);
    set(CURLOPT_ERRORBUFFER, error_);
    set(CURLOPT_WRITEFUNCTION, &append);
    set(CURLOPT_HEADERFUNCTION, &append);
  }

  // The certificate of the last socket, in PEM.
  const std::string& certificate() const { return certificate_; }

  // Asks a keeper whether a certificate is revoked, with no token. It gives nothing if that does not say.
  std::optional<bool> ask_revoked(const std::string& keeper_url, const std::string& certificate) {
    const std::unique_ptr<char, decltype(&curl_free)> escaped(curl_easy_escape(curl_.get(), certificate.c_str(), 0), curl_free);
    if (!escaped) return std::nullopt;
    set(CURLOPT_URL, (keeper_url + "/v1/revoked?certificate=" + escaped.get()).c_str());
    const Answer said = perform_without_token({}, connect_timeout);
    if (!said.header("Butterfly-Revoked").empty()) return true;
    return said.header("Butterfly-Revocation") == "none" ? std::optional(false) : std::nullopt;
  }

  // Opens the only socket that this Connection will use, so that its certificate can be checked before a token is sent.
  Answer greet(const std::string& node_url, Clock::duration silence) {
    set(CURLOPT_URL, (node_url + "/healthz").c_str());
    Answer answer = perform_without_token({}, silence);
    set(CURLOPT_SOCKOPTFUNCTION, &refuse_socket);
    return answer;
  }

  Answer put(const std::string& url, const Frame& frame, Clock::duration silence, bool on_new_socket) {
    prepare("PUT", url, frame.data.data(), frame.data.size(), on_new_socket);
    std::vector<std::string> lines{"Butterfly-Checksum: " + frame.checksum, "Content-Type: application/octet-stream"};
    if (!frame.attributes.empty()) lines.push_back("Butterfly-Attributes: " + attributes_of(frame));
    return perform(std::move(lines), silence);
  }

  Answer put(const std::string& url, const std::string& json, Clock::duration silence) {
    prepare("PUT", url, json.data(), json.size(), false);
    return perform({"Content-Type: application/json"}, silence);
  }

  Answer post(const std::string& url, const std::string& body, Clock::duration silence, const std::string& type = "application/json") {
    prepare("POST", url, body.data(), body.size(), false);
    return perform({"Content-Type: " + type}, silence);
  }

 private:
  void prepare(const char* method, const std::string& url, const void* body, std::size_t size, bool on_new_socket) {
    set(CURLOPT_CUSTOMREQUEST, method);
    set(CURLOPT_FRESH_CONNECT, long{on_new_socket});
    set(CURLOPT_URL, url.c_str());
    set(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(size));
    set(CURLOPT_POSTFIELDS, size == 0 ? "" : static_cast<const char*>(body));  // null would mean standard input
  }

  Answer perform(std::vector<std::string> lines, Clock::duration silence) {
    lines.push_back(bearer_.header());
    return perform_without_token(std::move(lines), silence);
  }

  Answer perform_without_token(std::vector<std::string> lines, Clock::duration silence) {
    lines.push_back("Expect:");
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(nullptr, curl_slist_free_all);
    for (const std::string& line : lines) headers.reset(curl_slist_append(headers.release(), line.c_str()));
    Answer answer;
    set(CURLOPT_HTTPHEADER, headers.get());
    set(CURLOPT_WRITEDATA, &answer.body);
    set(CURLOPT_HEADERDATA, &answer.headers);

    curl_multi_add_handle(multi_.get(), curl_.get());
    const std::string failure = transfer(answer, silence);
    curl_multi_remove_handle(multi_.get(), curl_.get());
    note_certificate();
    curl_easy_getinfo(curl_.get(), CURLINFO_RESPONSE_CODE, &answer.status);
    // An error's status stands even if the upload then broke. A success counts only if all its headers came.
    if (!failure.empty() && (answer.status < 300 || answer.headers.empty())) return {0, failure, "", ""};

    const auto problem = answer.status < 300 ? nlohmann::json() : nlohmann::json::parse(answer.body, nullptr, false);
    const bool is_problem = problem.contains("detail") && problem["detail"].is_string();
    const std::string detail = is_problem ? problem["detail"].get<std::string>() : answer.body;
    answer.detail = "HTTP " + std::to_string(answer.status) + (detail.empty() ? "" : ": " + detail);
    return answer;
  }

  // Runs the request, and says why it failed, if it did. There is no limit on its whole time:
  // a node is given up when no byte moves either way, never because it is slow.
  // The lookup of its name does not count. While one name server is silent, that takes seconds.
  std::string transfer(const Answer& answer, Clock::duration silence) {
    constexpr int look_every_ms = 50;
    Clock::time_point last_moved = Clock::now();
    const auto allow_connecting = [this, began = last_moved] {  // libcurl counts the lookup in that time
      const auto lookup = std::min<Clock::duration>(Clock::now() - began, lookup_timeout);
      set(CURLOPT_CONNECTTIMEOUT_MS, static_cast<long>((lookup + connect_timeout) / 1ms));
    };
    allow_connecting();
    looking_up_ = false;
    for (curl_off_t before = 0; !stopping_; curl_multi_wait(multi_.get(), nullptr, 0, look_every_ms, nullptr)) {
      int count = 0;
      curl_multi_perform(multi_.get(), &count);
      if (const CURLMsg* done = curl_multi_info_read(multi_.get(), &count)) {
        if (done->data.result == CURLE_OK) return "";
        return error_[0] ? error_ : curl_easy_strerror(done->data.result);
      }
      curl_off_t moved = 0;
      curl_easy_getinfo(curl_.get(), CURLINFO_SIZE_UPLOAD_T, &moved);
      moved += answer.headers.size() + answer.body.size();
      if (std::exchange(before, moved) != moved || looking_up_) last_moved = Clock::now();
      if (looking_up_) allow_connecting();
      if (Clock::now() - last_moved >= silence) return "the buffer stopped making progress";
    }
    return "the sender is stopping";
  }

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

  static int note_lookup(void*, void*, void* looking_up) {
    *static_cast<bool*>(looking_up) = true;
    return 0;
  }

  static int note_socket(void* looking_up, curl_socket_t, curlsocktype) {
    *static_cast<bool*>(looking_up) = false;
    return CURL_SOCKOPT_OK;
  }

  static int refuse_socket(void*, curl_socket_t, curlsocktype) { return CURL_SOCKOPT_ERROR; }

  bool looking_up_ = false;
  Bearer& bearer_;
  const std::atomic<bool>& stopping_;
  std::string certificate_;
  char error_[CURL_ERROR_SIZE] = {};
  std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> curl_{curl_easy_init(), curl_easy_cleanup};
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_{curl_multi_init(), curl_multi_cleanup};
};

}  // namespace butterfly::detail
