// Finds the token, and reads its file again for each request. The rules are those of client/token.go.
#pragma once

#include <unistd.h>

#include <chrono>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <sstream>
#include <stdexcept>

#include "butterfly/sender.hpp"

namespace butterfly {

inline std::string trimmed(std::string text) {
  constexpr const char* space = " \t\r\n";
  text.erase(text.find_last_not_of(space) + 1);
  return text.erase(0, text.find_first_not_of(space));
}

// Gives the token in a connection file, or in a file of its own, or else "".
inline std::string token_in(const std::filesystem::path& file) {
  std::ostringstream content;
  content << std::ifstream(file).rdbuf();
  const std::string text = trimmed(content.str());
  if (text.rfind('{', 0) != 0) return text;
  const auto connection = nlohmann::json::parse(text, nullptr, false);
  return connection.contains("token") && connection["token"].is_string() ? trimmed(connection["token"]) : "";
}

// A Bearer gives the token for each request. Any thread may call it.
class Bearer {
 public:
  explicit Bearer(const Options& options) : token_(trimmed(options.token)), patience_(options.wait_for_renewal) {
    if (!options.token_file.empty()) {
      if (!follow(options.token_file)) throw std::invalid_argument("cannot read a token in " + options.token_file);
    } else if (token_.empty() || token_ == token_in(options.connection_file)) {
      if (!discover(options.connection_file)) {
        throw std::invalid_argument("a Sender needs a token: set token_file, token or $BEARER_TOKEN_FILE");
      }
    }
    if (!is_one_line(token_)) throw std::invalid_argument("the token has more than one line");
  }

  // Has the last token while the file has none, as when it is being written.
  std::string header() {
    const std::lock_guard lock(mutex_);
    if (std::error_code error; std::filesystem::is_regular_file(file_, error)) {  // a pipe cannot be read again
      if (const std::string token = token_in(file_); is_one_line(token)) token_ = token;
    }
    return "Authorization: Bearer " + token_;
  }

  // Notes an answer's status, and says whether it is a 401 that is worth waiting out:
  // the token has worked, so its renewal may just be late.
  bool awaits_renewal(long status) {
    const std::lock_guard lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    if (status / 100 == 2) {
      accepted_ = true;
      first_denied_.reset();
    }
    if (status != 401 || file_.empty() || !accepted_) return false;
    if (!first_denied_) first_denied_ = now;
    return now - *first_denied_ < patience_;
  }

 private:
  // libcurl sends a header as it is given. A newline would end the request, and the buffer would keep an empty frame.
  static bool is_one_line(const std::string& token) {
    return !token.empty() && token.find_first_of("\r\n") == std::string::npos;
  }

  static std::string variable(const char* name) {
    const char* value = std::getenv(name);
    return value ? value : "";
  }

  bool follow(const std::string& file) {
    token_ = token_in(file);
    if (!token_.empty()) file_ = std::filesystem::absolute(file);
    return !token_.empty();
  }

  // This is WLCG bearer token discovery. The connection file comes before the files that nobody has named,
  // so that a readout does not pick up a token which a person has left under its account.
  bool discover(const std::string& connection_file) {
    const std::string name = "/bt_u" + std::to_string(geteuid()), runtime = variable("XDG_RUNTIME_DIR");
    token_ = trimmed(variable("BEARER_TOKEN"));
    return !token_.empty() || follow(variable("BEARER_TOKEN_FILE")) || follow(connection_file) ||
           (!runtime.empty() && follow(runtime + name)) || follow("/tmp" + name);
  }

  std::mutex mutex_;
  std::string token_;
  std::filesystem::path file_;  // empty if the token is fixed
  const std::chrono::seconds patience_;
  bool accepted_ = false;
  std::optional<std::chrono::steady_clock::time_point> first_denied_;
};

}  // namespace butterfly
