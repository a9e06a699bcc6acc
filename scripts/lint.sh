#!/usr/bin/env bash
# Runs the formatter, linter and type checker of each language. Needs build-lint/compile_commands.json.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() { find src python tests benchmarks scripts spec -type f -name "$1" "${@:2}"; }

{ list_files '*.cpp'; list_files '*.h'; } | xargs clang-format-16 --dry-run --Werror
list_files '*.sh' | xargs shellcheck .ci/run
list_files '*.py' | xargs flake8 --max-line-length 110
list_files '*.py' -not -name 'test_*' -not -name conftest.py | xargs mypy --strict --cache-dir build-lint/mypy
command -v npm >/dev/null || scripts/install_packages.sh <(echo npm)
(cd web && npm install --no-audit --no-fund --loglevel error && npm run --silent lint)
run-clang-tidy-16 -p build-lint -quiet -j "$(nproc)" "^$PWD/(src|python|tests|benchmarks)/" 2>&1 |
  sed -e '/^clang-tidy/d' -e '/warnings\? generated/d'
