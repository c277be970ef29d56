# Everything here but "console" needs only Go and a C compiler.
.PHONY: build build-race demo test-packages test-units test-simulated test-clusters test test-all test-slow test-open-bugs race race-packages race-simulated race-clusters lint links generate proto kernels reference console

# The tests are compiled like the release, so that both share one build of each package.
export GOFLAGS := $(shell go env GOFLAGS) -trimpath

# The tests on real processes need the cores to themselves.
.NOTPARALLEL:

# These three packages go through scripts/test-apart. The simulator has no tests under the race detector.
PACKAGES = $$(go list ./... | grep -vE '/twinsurge/(test|internal/harness/sim|internal/log/shard)$$')

# An end-to-end test is a whole cluster, which takes about half a core, and nearly two under the race detector.
CORES := $(shell nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
CLUSTERS = $(shell echo $$(($(CORES) < 15 ? $(CORES) * 5 / 4 : 18)))
RACING_CLUSTERS = $(shell echo $$(($(CORES) < 5 ? 1 : $(CORES) * 3 / 7)))

# More options for scripts/test-apart in the end-to-end tests, such as "-o FILE".
APART =

build:
	go build -o bin/twinsurge ./cmd/twinsurge

build-race:
	go build -race -o bin/race/twinsurge ./cmd/twinsurge

demo: build
	bin/twinsurge demo

test: SHORT = -test.short
test: test-packages test-clusters

# The same, and the longer end-to-end tests.
test-all: test-packages test-clusters

# The end-to-end tests that begin with onRequest, which take minutes each. They need scripts/get-kafka.
test-slow:
	TWINSURGE_SLOW=1 go test -count=1 -timeout 40m ./test -run "^($$(grep -h -B1 'onRequest(t)' test/*.go | grep -oE 'Test\w+' | paste -sd '|' -))$$"

test-packages: test-units test-simulated

test-units:
	go test $(PACKAGES)

test-simulated:
	scripts/test-apart ./internal/log/shard
	scripts/test-apart ./internal/harness/sim

test-clusters: build
	TWINSURGE_TEST_BINARY=$(CURDIR)/bin/twinsurge scripts/test-apart -j $(CLUSTERS) $(APART) ./test -test.parallel 3 $(SHORT)

# The scripts that show open bugs, each expected to fail. BUGS picks some by their IDs.
test-open-bugs: build
	TWINSURGE_OPEN_BUGS=$(CURDIR)/bin/twinsurge go test -count=1 -v -parallel 4 -timeout 2h ./test/openbugs -run 'TestOpenBugs/($(BUGS))'

# Those of test-all, with the race detector in the tests and in the nodes that they start.
race: race-packages race-simulated race-clusters

race-packages:
	go test -race -timeout 20m $(PACKAGES)

race-simulated:
	scripts/test-apart -r ./internal/log/shard

race-clusters: build-race
	TWINSURGE_TEST_BINARY=$(CURDIR)/bin/race/twinsurge scripts/test-apart -r -j $(RACING_CLUSTERS) $(APART) ./test -test.parallel 1

lint:
	@files=$$(gofmt -l $$(go list -f '{{.Dir}}' ./...) tools); [ -z "$$files" ] || { echo "run gofmt -w on:" $$files; exit 1; }
	go vet ./...
	cd tools && go run ./arraycheck
	go tool -modfile=tools/go.mod staticcheck ./...

links:
	cd tools && go run ./linkcheck

generate: proto kernels reference

proto:
	cd tools && go run ./protogen

# The vector loops.
kernels:
	cd tools && for package in event event/column state/window/roster; do \
		go run ./kernels -pkg $${package##*/} -out ../internal/$$package/kernels_amd64.s -stubs ../internal/$$package/kernels_amd64.go || exit; done

# The pages of commands and metrics, from the code.
reference:
	go run ./internal/cli/reference docs/reference

# This needs Node.js. Its output is committed.
console:
	cd internal/gateway/console/web && npm ci --ignore-scripts --no-audit --no-fund && node build.js
