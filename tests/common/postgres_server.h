// A PostgreSQL server of one test. It listens only on a Unix socket in its own temporary directory.
#pragma once

#include <fmt/format.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <stdexcept>
#include <thread>

#include "common/files.h"
#include "services/historian/store/store_location.h"

namespace stormmesh::test {

class PostgresServer {
 public:
  // A primary, or the synchronous standby of `primary`.
  explicit PostgresServer(const PostgresServer* primary = nullptr) {
    permissions(directory_.get_path(), std::filesystem::perms::all);
    if (primary == nullptr) {
      run_program("initdb -D data -U historian --encoding UTF8 --no-locale --no-sync");
    } else {
      run_program("pg_basebackup -D data -U historian -R -c fast --no-sync -h " + primary->get_host());
    }
    start();
    if (primary != nullptr) {
      primary->run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'");
      primary->run_sql("SELECT pg_reload_conf()");
      primary->wait_for_row("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'");
    }
  }
  PostgresServer(const PostgresServer&) = delete;
  PostgresServer& operator=(const PostgresServer&) = delete;
  ~PostgresServer() { crash(); }

  void start() {
    pid_ = spawn_program(fmt::format("postgres -D data -k {} -p 5432 -c listen_addresses=", get_host()));
    wait_for_row("SELECT");
  }

  // An immediate shutdown: every process exits with no checkpoint, and without waiting for a standby.
  void crash() {
    if (pid_ != 0) {
      kill(pid_, SIGQUIT);
      waitpid(std::exchange(pid_, 0), nullptr, 0);
    }
  }

  std::string get_host() const { return directory_.get_path(); }
  PostgresUri get_uri() const { return make_uri(get_host()); }
  static PostgresUri make_uri(const std::string& hosts) {
    return {"postgresql:///postgres?user=historian&port=5432&host=" + hosts};
  }

  // `sql` holds no double quote and no dollar sign.
  void run_sql(const std::string& sql) const { run_program(format_psql(sql)); }

  void wait_for_row(const std::string& query) const {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(5);
    while (!try_program(format_psql(fmt::format("SELECT 1 / count(*) FROM ({}) AS query", query)))) {
      if (std::chrono::steady_clock::now() > deadline) {
        throw_error(query);
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
    }
  }

 private:
  std::string format_psql(const std::string& sql) const {
    return fmt::format("psql -X '{}' -c \"{}\"", get_uri().text, sql);
  }

  // PostgreSQL refuses to run as root. The program ends with the test, even if that is killed.
  pid_t spawn_program(const std::string& command) const {
    std::string script = fmt::format(
        "cd {} && exec setpriv {} --pdeathsig QUIT /usr/lib/postgresql/15/bin/{} >> log 2>&1", get_host(),
        geteuid() == 0 ? "--reuid postgres --regid postgres --clear-groups --reset-env" : "", command);
    std::string shell = "/bin/sh";
    std::string option = "-c";
    const std::array<char*, 4> arguments{shell.data(), option.data(), script.data()};
    pid_t pid = 0;
    if (posix_spawn(&pid, shell.c_str(), nullptr, nullptr, arguments.data(), environ) != 0) {
      throw_error(command);
    }
    return pid;
  }

  bool try_program(const std::string& command) const {
    int status = -1;
    waitpid(spawn_program(command), &status, 0);
    return status == 0;
  }

  void run_program(const std::string& command) const {
    if (!try_program(command)) {
      throw_error(command);
    }
  }

  [[noreturn]] void throw_error(const std::string& action) const {
    std::ifstream log(directory_.get_path() / "log");
    throw std::runtime_error(
        fmt::format("'{}' failed:\n{}", action, std::string(std::istreambuf_iterator(log), {})));
  }

  TemporaryDirectory directory_;
  pid_t pid_ = 0;
};

}  // namespace stormmesh::test
