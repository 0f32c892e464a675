# Building needs only Go and a C compiler. Linters are installed under .tools on first use.

VERSION ?= $(shell git describe --tags --match 'v[0-9]*' --always --dirty 2>/dev/null || echo unknown)
GO_BUILD := CGO_ENABLED=1 go build -trimpath -ldflags '-X main.version=$(VERSION)'
RELEASE = quorate-$(VERSION)-$(shell go env GOOS)-$(shell go env GOARCH)

# libsecp256k1's own build has the 86 KiB table for signing, and go-ethereum's has one of 22. The signatures
# are the same, and come sooner: see journal/around-the-signature.md. Tests get it too.
SIGNING_TABLE := -DCOMB_BLOCKS=43 -DCOMB_TEETH=6
export CGO_CFLAGS := $(filter-out $(SIGNING_TABLE),$(shell go env CGO_CFLAGS)) $(SIGNING_TABLE)

GOLANGCI_VERSION := v2.15.0
GOLANGCI := .tools/golangci-lint-$(GOLANGCI_VERSION)/golangci-lint

# clients/python/check installs these.
PYTHON_TOOLS := .tools/python/bin
PYTHON_CONFIG := clients/python/pyproject.toml

# PKGS narrows test and lint: make lint PKGS=./internal/core/order/...
PKGS ?= ./...

# These tests start real clusters. They run after the others, whose simulations take
# every core, and never from the cache, which doesn't know that they depend on the whole program.
# test runs only the first two.
QUICK_CLUSTERS := quorate/internal/lab/local quorate/test/stored
CLUSTERS := $(QUICK_CLUSTERS) quorate/cmd/quorate quorate/internal/server/host $(addprefix quorate/test/,backend backup bitcoin floods judge promises upgrade)
LISTED = $(or $(shell go list $(PKGS)),$(error no packages match $(PKGS)))

# The slowest packages start first, so that no core is left waiting for them at the end.
SLOWEST := %/lab/sim %/server/signer %/server/peer %/test/promises
PACKAGES = $(filter $(SLOWEST),$(LISTED)) $(filter-out $(SLOWEST),$(LISTED))

# With -trimpath the tests, and the programs that they build, share compiled packages with build. lint vets.
go_test = $(if $2,GOFLAGS='$(GOFLAGS) -trimpath' $3 go test -vet=off -timeout 30m $1 $2)

# test leaves out the tests that this file lists, and test-slow runs just those.
LONG = '$(shell sed -e '/^\#/d' -e '/^$$/d' -e 's,/,$$/^,g' -e 's/.*/^&$$/' test/long.txt | paste -sd '|' -)'

.PHONY: build demo demo-bitcoin test test-long test-slow test-clusters test-promises test-bitcoin test-race test-portable test-python test-s3 test-release models lint release clean

build:
	$(GO_BUILD) -o bin/quorate ./cmd/quorate

demo: build
	bin/quorate demo

demo-bitcoin: build
	GOFLAGS='$(GOFLAGS) -trimpath' go run ./cmd/demo-bitcoin bin/quorate

# Collecting garbage less often saves time. Real processes keep their own setting.
test:
	@$(call go_test,-skip $(LONG),$(filter-out $(CLUSTERS),$(PACKAGES)),GOGC=400)
	@$(call go_test,-count=1,$(filter $(QUICK_CLUSTERS),$(PACKAGES)))

test-long: test-slow
	@$(MAKE) test-clusters
	@$(MAKE) test-promises

test-slow:
	@$(call go_test,-run $(LONG),$(filter-out $(CLUSTERS),$(PACKAGES)),GOGC=400)

# Each test runs eight processes or more, and the packages run side by side. With one test for each core in each, all would starve.
CLUSTERS_AT_ONCE = $(shell n=$$(($$(getconf _NPROCESSORS_ONLN) / 4)); echo $$((n > 2 ? n : 2)))
test-clusters:
	@$(call go_test,-count=1 -parallel $(CLUSTERS_AT_ONCE),$(filter-out $(QUICK_CLUSTERS) $(BITCOIN) $(PROMISES),$(filter $(CLUSTERS),$(PACKAGES))))

# The check from outside holds each request to 10 s, so it needs cores that nothing else uses.
PROMISES := quorate/test/promises
test-promises:
	@$(call go_test,-count=1,$(filter $(PROMISES),$(PACKAGES)))

# Real signers on real btcd nodes. The tests mostly wait, so more run at once than there are cores.
BITCOIN := quorate/test/bitcoin
test-bitcoin:
	@$(call go_test,-count=1 -parallel 4,$(BITCOIN))

# The packages that start goroutines. The host's tests build the program, which GOFLAGS reaches too.
RACY := ./client/... $(addprefix ./internal/,$(addsuffix /...,server ops/gateway base/store base/openfiles chain/remote chain/btc))

# The detector makes the tests of client and store ten times as slow, and on two cores each gets one.
test-race:
	GOFLAGS='$(GOFLAGS) -race' GORACE=halt_on_error=1 go test -count=1 -timeout 30m -p 2 $(RACY)

# What a processor with only AVX2 runs, and one without that, whatever this one has, and what a client without cgo does.
test-portable:
	GODEBUG=cpu.avx512f=off go test -count=1 -trimpath $(addprefix ./internal/crypto/,ecdsa lanes shalanes)
	go test -tags purego $(addprefix ./internal/,crypto/... core/receipt chain/verify chain/node)
	CGO_ENABLED=0 go test -trimpath -run WithoutCgo ./internal/base/bitcoin

test-python: build
	clients/python/check bin/quorate
	PATH="$(abspath $(PYTHON_TOOLS)):$$PATH" GOFLAGS='$(GOFLAGS) -trimpath' go test -count=1 -run PythonClient ./test/upgrade ./test/backup
	$(PYTHON_TOOLS)/ruff check --no-cache --config $(PYTHON_CONFIG) scripts examples
	$(PYTHON_TOOLS)/ruff format --no-cache --config $(PYTHON_CONFIG) --check scripts examples
	$(PYTHON_TOOLS)/mypy --cache-dir .tools/mypy-cache --config-file $(PYTHON_CONFIG) --ignore-missing-imports scripts examples

# Needs SeaweedFS: see the script.
test-s3:
	GOFLAGS='$(GOFLAGS) -trimpath' scripts/with-s3 go test -count=1 -run S3 ./internal/base/objects/s3 ./test/backup

test-release: release
	packaging/check dist/$(RELEASE).tar.gz

# Needs Spin.
models:
	models/run

lint: $(GOLANGCI)
	go vet $(PKGS)
	$(GOLANGCI) run $(PKGS)

# The source goes along, since the manual links to it.
release:
	@git ls-files --error-unmatch Makefile >/dev/null || { echo "a release is made in a git checkout, which lists its files"; exit 1; }
	rm -rf dist/$(RELEASE)
	mkdir -p dist/$(RELEASE)
	$(GO_BUILD) -o dist/$(RELEASE)/quorate ./cmd/quorate
	cp packaging/quorate.service dist/$(RELEASE)
	git ls-files -z -- ':!*/testdata/*' | tar -c --null -T - | tar -x -C dist/$(RELEASE)
	cd dist && tar -czf $(RELEASE).tar.gz $(RELEASE) && sha256sum $(RELEASE).tar.gz > $(RELEASE).tar.gz.sha256
	rm -rf dist/$(RELEASE)

clean:
	rm -rf bin dist

$(GOLANGCI):
	GOBIN=$(abspath $(@D)) go install github.com/golangci/golangci-lint/v2/cmd/golangci-lint@$(GOLANGCI_VERSION)
