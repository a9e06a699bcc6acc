// stormmesh-controller DIR SITE_INDEX
#include <string>

#include "apps/daemon_main.h"
#include "cluster/daemons/daemons.h"

int main(int argc, char** argv) {
  return stormmesh::run_daemon(argc, argv, 2, [](std::span<char*> arguments) {
    stormmesh::cluster::run_controller(arguments[0], std::stoi(arguments[1]));
  });
}
