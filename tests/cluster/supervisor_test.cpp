#include "simulation/cluster/launcher/supervisor.h"

#include <gtest/gtest.h>

#include <chrono>
#include <thread>

#include "common/files.h"

namespace stormmesh::cluster {
namespace {

void poll_until(Supervisor& supervisor, const std::function<bool()>& condition) {
  while (!condition()) {
    supervisor.poll();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

TEST(SupervisorTest, CountsTheFailuresOfAProgramThatExitsOrCannotRun) {
  Supervisor supervisor({});
  const Supervisor::ProgramId failing = supervisor.add_program("/bin/false", {"child"});
  const Supervisor::ProgramId missing = supervisor.add_program("/no/such/program", {"child"});
  poll_until(supervisor, [&] { return supervisor.get_failure_count(failing) >= 3; });
  poll_until(supervisor, [&] { return supervisor.get_failure_count(missing) >= 3; });
  EXPECT_LE(supervisor.get_failure_count(failing), 4) << "restarts must back off";
}

TEST(SupervisorTest, RestartsAKilledProgramOnlyWhenItIsNoLongerDown) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path starts = directory.write_file("starts", "");
  Supervisor supervisor({"STARTS=" + starts.string()});
  const Supervisor::ProgramId id =
      supervisor.add_program("/bin/sh", {"child", "-c", "echo >> \"$STARTS\"; exec sleep 600"});
  poll_until(supervisor, [&] { return file_size(starts) == 1; });
  EXPECT_FALSE(supervisor.wait_for_exit(id, 0));

  supervisor.set_state(id, Supervisor::State::kPaused);
  supervisor.set_state(id, Supervisor::State::kDown);
  EXPECT_TRUE(supervisor.wait_for_exit(id, INT64_MAX));
  supervisor.poll();
  EXPECT_TRUE(supervisor.wait_for_exit(id, 0)) << "a program that is down has no process";

  supervisor.set_state(id, Supervisor::State::kRunning);
  poll_until(supervisor, [&] { return file_size(starts) == 2; });
  EXPECT_EQ(supervisor.get_failure_count(id), 0);
}

TEST(SupervisorTest, StartIsPendingUntilAKilledProcessHasBeenReplaced) {
  Supervisor supervisor({});
  const Supervisor::ProgramId id = supervisor.add_program("/bin/sleep", {"child", "600"});
  EXPECT_TRUE(supervisor.has_pending_start());
  supervisor.poll();
  EXPECT_FALSE(supervisor.has_pending_start());

  supervisor.set_state(id, Supervisor::State::kDown);
  EXPECT_FALSE(supervisor.has_pending_start());
  supervisor.set_state(id, Supervisor::State::kRunning);
  EXPECT_TRUE(supervisor.has_pending_start());
  poll_until(supervisor, [&] { return !supervisor.has_pending_start(); });
  EXPECT_FALSE(supervisor.wait_for_exit(id, 0));
}

}  // namespace
}  // namespace stormmesh::cluster
