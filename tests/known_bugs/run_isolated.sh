#!/usr/bin/env bash
# Runs a command in its own network, PID and mount namespaces, with a private tmpfs for its temporary files.
# Its ports, packet filters and syncs affect no other test, and none of its processes or files outlives it.
# `exit` keeps the shell as PID 1, which reaps orphans.
exec env TMPDIR=/dev/shm unshare --net --pid --mount-proc --kill-child \
  sh -c 'mount -t tmpfs tmpfs /dev/shm && ip link set lo up && "$@"; exit' sh "$@"
