JOBS ?= $(shell nproc)
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING
CONFIGURE_FAST = $(CONFIGURE) -DSTORMMESH_FAST_COMPILE=ON
# Reports the errors of all files.
BUILD = ninja -j $(JOBS) -k 0 -C
# CTEST_FLAGS selects tests, as in `make test CTEST_FLAGS='-L audit'`.
CTEST = scripts/run_tests.sh --parallel $(JOBS) $(CTEST_FLAGS) --test-dir
# Without these, CMAKE_CXX_COMPILER_LAUNCHER=ccache would skip the files that use a precompiled header.
export CCACHE_SLOPPINESS ?= pch_defines,time_macros
SWMM_PREFIX = $(CURDIR)/build-swmm
STORMMESH_SWMM_LIBRARY ?= $(firstword $(wildcard $(SWMM_PREFIX)/lib/python3*/site-packages/swmm/toolkit/libswmm5.so))
ifneq ($(STORMMESH_SWMM_LIBRARY),)
export STORMMESH_SWMM_LIBRARY
endif
GECKODRIVER_PREFIX = $(CURDIR)/build-geckodriver
export STORMMESH_GECKODRIVER ?= $(wildcard $(GECKODRIVER_PREFIX)/bin/geckodriver)

.PHONY: packages programs build demo package test known-bugs test-packages build-tests check-tools lint sanitize planted-bugs spec fuzz firmware bench swmm geckodriver sparkplug-codec clean

packages:
	scripts/install_packages.sh scripts/packages.txt

# The compiler optimises the simulator from a profile of one storm on each of three small generated cities.
# Hardly any site of a small standard city stores water, so the other two train the control law.
# Status 1 is the audit's verdict, which is for the tests to check; the profile is complete either way.
build/profile.stamp: $(shell find src cmake CMakeLists.txt -type f) | packages
	$(CONFIGURE_FAST) -B build -DSTORMMESH_TESTS=OFF -DSTORMMESH_PROFILE=generate
	$(BUILD) build stormmesh
	rm -rf build/training
	find build -name '*.gcda' -delete
	for family in standard lowland-town storage-town; do \
	  build/bin/stormmesh generate --sites 300 --seed 1 --family $$family --out build/training/$$family || exit; \
	  build/bin/stormmesh run build/training/$$family/scenario.toml --threads 1 --out build/training/$$family/run \
	    >/dev/null || test $$? -eq 1 || exit; \
	done
	touch $@

programs: build/profile.stamp
	$(CONFIGURE_FAST) -B build -DSTORMMESH_TESTS=OFF -DSTORMMESH_PROFILE=use
	$(BUILD) build stormmesh

# The programs and the Python module.
build: programs
	$(BUILD) build

demo: programs
	build/bin/stormmesh run examples/lindmere/cells.toml --out out/demo --force
	build/bin/stormmesh report out/demo

package: build
	printf '%s\n' dpkg-dev file | scripts/install_packages.sh -
	cpack --config build/CPackConfig.cmake -B dist

test-packages: sparkplug-codec
	scripts/install_packages.sh scripts/packages.txt scripts/test_packages.txt

build-tests: build/profile.stamp test-packages
	$(CONFIGURE_FAST) -B build -DSTORMMESH_TESTS=ON -DSTORMMESH_PROFILE=use
	$(BUILD) build

test: build-tests
	$(CTEST) build --label-exclude slow_known_bugs

# The scripts of all open bugs, also the slow ones. Each one that no longer shows its bug fails.
known-bugs: build-tests
	STORMMESH_STRICT_KNOWN_BUGS=1 $(CTEST) build --label-regex known_bugs

check-tools:
	scripts/install_packages.sh scripts/packages.txt scripts/test_packages.txt scripts/check_packages.txt

# With LINT_BASE=COMMIT, clang-tidy checks only the files that differ from COMMIT.
lint: check-tools
	$(CONFIGURE) -B build-lint
	scripts/lint.sh $(JOBS) $(LINT_BASE)

# The tests under ASan and UBSan.
sanitize: test-packages
	$(CONFIGURE_FAST) -B build-sanitize -DSTORMMESH_SANITIZE=ON -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O2 -g1"
	nice -n 5 $(BUILD) build-sanitize
	$(CTEST) build-sanitize

# Each planted bug must make a checker fail.
planted-bugs: test-packages
	$(CONFIGURE_FAST) -B build-planted -DSTORMMESH_PLANTED_BUGS=ON -DCMAKE_CXX_FLAGS_RELEASE=-O2
	$(BUILD) build-planted fault_search analysis_test
	$(CTEST) build-planted --label-regex '^planted_bugs$$'

spec: test-packages
	$(MAKE) -C spec check

fuzz: check-tools
	$(CONFIGURE) -B build-fuzz -DSTORMMESH_SANITIZE=ON -DSTORMMESH_FUZZ=ON -DCMAKE_CXX_COMPILER=clang++-16 \
	  -DCMAKE_BUILD_TYPE=None -DCMAKE_CXX_FLAGS="-O1 -g1 -fsanitize=fuzzer-no-link"
	$(BUILD) build-fuzz fuzzers
	$(CTEST) build-fuzz --label-regex '^fuzz$$'

firmware: check-tools
	scripts/build_firmware.sh build-firmware

bench: build-tests
	python3 benchmarks/run.py
	build/tests/bin/historian_benchmark build
	python3 benchmarks/cluster_speed.py

# EPA SWMM 5.2.4, for `--plant swmm`, its tests and the benchmarks. Needs micromamba.
swmm:
	micromamba create --quiet --yes --prefix $(SWMM_PREFIX) --channel conda-forge swmm-toolkit=0.17.0

# The browser tests drive Firefox through it, and skip Firefox without it. Debian 12 has no package of it.
geckodriver:
	micromamba create --quiet --yes --prefix $(GECKODRIVER_PREFIX) --channel conda-forge geckodriver

# Eclipse Tahu's decoder, with which the tests read the SCADA bridge. The lock is for the stages of .ci/run.
sparkplug-codec:
	command -v npm >/dev/null || echo npm | scripts/install_packages.sh -
	flock Makefile sh -c 'test -f build-sparkplug/package-lock.json || \
	  npm install --prefix build-sparkplug --ignore-scripts --no-audit --no-fund --loglevel error sparkplug-payload@1.0.3'

clean:
	rm -rf build build-lint build-sanitize build-planted build-fuzz build-firmware build-ci
