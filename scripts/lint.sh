#!/usr/bin/env bash
# Runs the formatter, linter and type checker of each language, and fails at the end if any of them did.
# Arguments: the number of jobs and, optionally, a commit. clang-tidy then checks only the .cpp files that differ
# from that commit, or whose header of the same name does. Needs build-lint/compile_commands.json.
set -uo pipefail
cd "$(dirname "$0")/.." || exit
job_count=$1
base_commit=${2:-}

list_files() { find src python tests benchmarks scripts spec -type f -name "$1" "${@:2}"; }

run_clang_format() { { list_files '*.cpp'; list_files '*.h'; } | xargs clang-format-16 --dry-run --Werror; }
run_shellcheck() { list_files '*.sh' | xargs shellcheck .ci/run; }
run_flake8() { list_files '*.py' | xargs flake8 --max-line-length 110; }
run_mypy() {
  list_files '*.py' -not -name 'test_*' -not -name conftest.py | xargs mypy --strict --cache-dir build-lint/mypy
}
run_web_linters() {
  command -v npm >/dev/null || scripts/install_packages.sh <(echo npm)
  (cd web && npm install --no-audit --no-fund --loglevel error && npm run --silent lint)
}

run_clang_tidy() {
  local patterns=("^$PWD/(src|python|tests|benchmarks)/") changed_files
  if [[ -n $base_commit ]]; then
    changed_files=$(git diff --name-only "$base_commit" && git ls-files --others --exclude-standard) || return
    mapfile -t patterns < <(sed -n -E 's/\.(cpp|h)$/\\.cpp$/p' <<<"$changed_files")
    ((${#patterns[@]} > 0)) || return 0
  fi
  nice -n 19 run-clang-tidy-22 -p build-lint -quiet -hide-progress -j "$job_count" "${patterns[@]}"
}

failed_linters=()
for linter in clang_format shellcheck flake8 mypy web_linters clang_tidy; do
  "run_$linter" || failed_linters+=("$linter")
done
((${#failed_linters[@]} == 0)) || { echo "Failed: ${failed_linters[*]}"; exit 1; }
