// stormmesh-historian DIR
#include "apps/daemon_main.h"
#include "cluster/daemons/daemons.h"

int main(int argc, char** argv) {
  return stormmesh::run_daemon(
      argc, argv, 1, [](std::span<char*> arguments) { stormmesh::cluster::run_historian(arguments[0]); });
}
