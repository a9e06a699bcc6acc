#!/usr/bin/env bash
# Installs the Debian packages that the given list files name and that are missing.
set -euo pipefail

missing=()
while read -r package; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
    missing+=("$package")
  fi
done < <(cat "$@")
((${#missing[@]} > 0)) || exit 0

# The stages of .ci/run start together, and apt-get fails if another one is running.
exec 9<"$0"
flock 9
privileged=(env DEBIAN_FRONTEND=noninteractive)
((EUID == 0)) || privileged=(sudo "${privileged[@]}")
"${privileged[@]}" apt-get update -qq
"${privileged[@]}" apt-get install -qq --no-install-recommends "${missing[@]}"

# Debian starts a server when it is installed, and at each boot. The tests start their own, on loopback.
for package in "${missing[@]}"; do
  case $package in
    mosquitto | nginx-light | prometheus | prometheus-alertmanager)
      "${privileged[@]}" invoke-rc.d --quiet "${package%-light}" stop
      "${privileged[@]}" update-rc.d "${package%-light}" disable
      ;;
  esac
done
