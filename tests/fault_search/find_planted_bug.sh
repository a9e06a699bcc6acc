#!/usr/bin/env bash
# Usage: find_planted_bug.sh BUG FAULT_SEARCH ARGUMENT...
# Succeeds once a seed fails with the planted BUG, as the arguments' --expect-failure says, and does not fail so
# without it. A change of the control law moves the seeds that show a bug, so none is pinned.
set -euo pipefail
bug=$1
search=("${@:2}")
first_seed=1
end_seed=1001

while ((first_seed < end_seed)); do
  report=$(STORMMESH_PLANTED_BUG=$bug "${search[@]}" --first-seed $first_seed --count $((end_seed - first_seed))) ||
    { echo "$report"; break; }
  mapfile -t seeds < <(sed -n 's/^seed \([0-9]*\):$/\1/p' <<<"$report" | sort -n)
  for seed in "${seeds[@]}"; do
    control_report=$("${search[@]}" --first-seed "$seed" || true)
    if grep -q '^0 of 1 seeds failed' <<<"$control_report"; then
      echo "seed $seed shows $bug"
      exit 0
    fi
    echo "seed $seed also fails without $bug"
    first_seed=$((seed + 1))
  done
done
echo "FAILED to find a seed below $end_seed that shows $bug"
exit 1
