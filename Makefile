# The entry points for building, testing and packaging. See CONTRIBUTING.md.

PRESET ?= release
PREFIX ?= /usr/local
BUILD_DIRECTORY := build/$(PRESET)
CORE_COUNT := $(shell nproc)
MEMORY_GIB := $(shell awk '/^MemTotal:/ { print int($$2 / 2^20) }' /proc/meminfo)
# On average, a system test uses 0.6 cores and 1.3 GiB. On two cores, one test runs at a time.
WORKER_PERCENT ?= 88
SYSTEM_TEST_JOBS ?= $(shell awk 'BEGIN { jobs = int($(CORE_COUNT) * $(WORKER_PERCENT) / 100); \
	if (jobs > $(MEMORY_GIB) / 3) jobs = int($(MEMORY_GIB) / 3); print jobs ? jobs : 1 }')
QUICK_TEST_SECONDS := 4
# Calls on a mount have no timeout, so a test of a broken build could wait without end.
TEST_TIMEOUT_SECONDS ?= 1200
PRODUCT_TARGETS := $(patsubst %/CMakeLists.txt,%/all,$(wildcard src/*/CMakeLists.txt))
FUZZ_SECONDS ?= 30
# Each soak run simulates seeds that no earlier run has.
SOAK_FIRST_SEED ?= $(shell date +%s)000
SOAK_SEED_COUNT ?= 50000

# Debian's interpreter, which has the packaged modules.
PYTHON := /usr/bin/python3
PYTEST = LEASEFS_BINARY=$(CURDIR)/$(BUILD_DIRECTORY)/bin/leasefs LEASEFS_LIBRARY_BUILD=$(CURDIR)/build/release \
	$(PYTHON) -m pytest -n $(SYSTEM_TEST_JOBS) --timeout $(TEST_TIMEOUT_SECONDS) $(PYTEST_FLAGS)
CLUSTER_TESTS := tests/history tests/cluster tests/formats tests/unit/api
APPLICATION_TESTS := tests/applications
export TSAN_OPTIONS ?= suppressions=$(CURDIR)/tests/support/tsan_suppressions.txt
# ccache then hashes only relative paths, so all checkouts share its entries.
export CCACHE_BASEDIR := $(CURDIR)
export CCACHE_NOHASHDIR := true
INSTALL_PACKAGES := packaging/install-dependencies
RUN_UNIT_AND_SYSTEM_TESTS = $(MAKE) --no-print-directory --keep-going \
	--jobs=$(if $(filter 1,$(SYSTEM_TEST_JOBS)),1,2) \
	--old-file=build-all --old-file=release-libraries --old-file=releases test-unit test-system

find_files = $(shell find $(wildcard $(1)) -type f \( $(foreach name,$(2),-name '$(name)' -o) -false \))
CXX_FILES = $(call find_files,src include tests examples,*.h *.hpp *.c *.cpp)

.PHONY: build demo test test-quick test-unit test-system test-cluster test-applications soak \
	fuzz lint format install package build-all release-libraries releases clean
# Several targets write to the same build directory.
ifeq ($(MAKELEVEL),0)
.NOTPARALLEL:
endif

build:
	@$(INSTALL_PACKAGES) build
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build --preset $(PRESET) --target $(PRODUCT_TARGETS)

# Also builds the tests, and the examples whose libraries are among the test packages.
build-all:
	@$(INSTALL_PACKAGES) build test
	cmake --preset $(PRESET) --log-level=WARNING
	cmake --build --preset $(PRESET)

# Tests load the libraries into programs without a sanitizer runtime, such as Python.
release-libraries:
ifneq ($(PRESET),release)
	$(MAKE) PRESET=release build
endif

# The earlier releases, from which the tests upgrade.
releases:
	@$(INSTALL_PACKAGES) build test
	packaging/build-releases build/releases

demo: build
	@packaging/run-demo $(BUILD_DIRECTORY)/bin/leasefs

test: build-all release-libraries releases
	$(RUN_UNIT_AND_SYSTEM_TESTS)

test-quick: build-all release-libraries
	$(RUN_UNIT_AND_SYSTEM_TESTS) CTEST_FLAGS='--label-exclude exhaustive' \
		PYTEST_FLAGS=--max-duration=$(QUICK_TEST_SECONDS)

# Unit tests, the simulation and the Spin model.
test-unit: build-all
	ctest --test-dir $(BUILD_DIRECTORY) -j $(CORE_COUNT) --output-on-failure $(CTEST_FLAGS)

# Both of the following in one run, so that the short tests overlap the long ones.
test-system: build-all release-libraries releases
	$(PYTEST) $(CLUSTER_TESTS) $(APPLICATION_TESTS)

test-cluster: build-all release-libraries releases
	$(PYTEST) $(CLUSTER_TESTS)

test-applications: build-all release-libraries
	$(PYTEST) $(APPLICATION_TESTS)

soak: build-all release-libraries
	$(BUILD_DIRECTORY)/bin/metadata_test --gtest_also_run_disabled_tests --gtest_filter='*Headroom*'
	$(PYTEST) --timeout 0 --soak tests/cluster tests/history tests/applications/test_bounce_buffers.py
	$(PYTHON) spec/check_model.py --large
	$(BUILD_DIRECTORY)/bin/leasefs_simulate --seed $(SOAK_FIRST_SEED) --count $(SOAK_SEED_COUNT)
	$(PYTHON) tests/simulation/mutants/run_mutants.py

fuzz:
	@$(INSTALL_PACKAGES) build test
	cmake --preset fuzz --log-level=WARNING -DLEASEFS_FUZZ_SECONDS=$(FUZZ_SECONDS)
	cmake --build --preset fuzz --target fuzzers
	ctest --test-dir build/fuzz -L fuzz -j $(CORE_COUNT) --output-on-failure

# clang-tidy checks the unity batches, which is several times faster. A second pass checks that
# each file compiles by itself, and runs the checks that depend on which file is the main one.
lint: build-all
	@$(INSTALL_PACKAGES) lint
	cmake --preset lint --log-level=WARNING
	cmake --build build/lint --target generated_headers
	@echo clang-format; clang-format-19 --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m flake8 --max-line-length 100 --extend-exclude build,dist .
	$(PYTHON) -m mypy --strict --ignore-missing-imports $(call find_files,tools examples spec,*.py)
	shellcheck --external-sources .ci/run $$(find packaging -type f -executable)
	tools/run_clang_tidy.py $(BUILD_DIRECTORY) --checks='-bugprone-suspicious-include'
	tools/run_clang_tidy.py build/lint --checks='-*,bugprone-suspicious-include,misc-unused-using-decls'

format:
	@$(INSTALL_PACKAGES) lint
	@clang-format-19 -i $(CXX_FILES)

install: build
	cmake --install $(BUILD_DIRECTORY) --prefix $(PREFIX) --strip

package: build
	@$(INSTALL_PACKAGES) package
	packaging/build-deb $(BUILD_DIRECTORY) dist
	packaging/build-tarball $(BUILD_DIRECTORY) dist

clean:
	rm -rf build dist
