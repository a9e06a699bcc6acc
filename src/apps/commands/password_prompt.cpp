#include "apps/commands/password_prompt.h"

#include <unistd.h>

#include <iostream>

#include "operations/accounts/credentials.h"
#include "platform/support/input_error.h"
#include "platform/support/text_file.h"

namespace stormmesh {
namespace {

std::string read_secret(const std::string& subject) {
  std::string secret;
  if (isatty(STDIN_FILENO) == 1) {
    const char* answer = getpass(fmt::format("Enter {}: ", subject).c_str());
    secret = answer != nullptr ? answer : "";
  } else {
    std::getline(std::cin, secret);
    secret = std::string(get_text_body(secret, "standard input"));
  }
  if (secret.ends_with('\r')) {
    secret.pop_back();
  }
  if (secret.empty()) {
    throw InputError(
        fmt::format("{} is missing; type it at a terminal, or give it on standard input", subject));
  }
  return secret;
}

}  // namespace

std::string read_password(const std::string& name) {
  return read_secret(fmt::format("the password of '{}'", name));
}

std::string read_new_password(const std::string& name) {
  std::string password = read_secret(fmt::format("the new password of '{}'", name));
  validate_password(password);
  if (isatty(STDIN_FILENO) == 1 && read_secret("it again") != password) {
    throw InputError("the two passwords differ");
  }
  return password;
}

}  // namespace stormmesh
