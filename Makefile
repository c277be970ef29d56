# Everything here but "console" needs only Go and a C compiler.
.PHONY: build demo test-packages test test-all test-slow test-open-bugs race race-packages race-simulated race-clusters lint links generate proto kernels reference console

# The end-to-end tests run by themselves, since each starts six or more nodes, and
# never from the cache, which knows nothing of the binary that they build.
# The two longest packages are spread over processes. The simulator has no tests under the race detector.
PACKAGES = $$(go list ./... | grep -vE '/twinsurge/(test|internal/harness/sim|internal/log/shard)$$')

build:
	go build -trimpath -o bin/twinsurge ./cmd/twinsurge

demo: build
	bin/twinsurge demo

test-packages:
	go test $(PACKAGES)
	scripts/test-apart ./internal/log/shard
	scripts/test-apart ./internal/harness/sim

test: test-packages
	go test -count=1 -short -timeout 20m ./test

# The same, and the longer end-to-end tests.
test-all: test-packages
	go test -count=1 -timeout 20m ./test

# The end-to-end tests that begin with onRequest, which take minutes each. They need scripts/get-kafka.
test-slow:
	TWINSURGE_SLOW=1 go test -count=1 -timeout 40m ./test -run "^($$(grep -h -B1 'onRequest(t)' test/*.go | grep -oE 'Test\w+' | paste -sd '|' -))$$"

# The scripts that show open bugs, each expected to fail. BUGS picks some by their IDs.
test-open-bugs: build
	TWINSURGE_OPEN_BUGS=$(CURDIR)/bin/twinsurge go test -count=1 -v -parallel 4 -timeout 2h ./test/openbugs -run 'TestOpenBugs/($(BUGS))'

# Those of test-all, with the race detector in the tests and in the nodes that they start.
race: race-packages race-simulated race-clusters

race-packages:
	go test -race -timeout 20m $(PACKAGES)

race-simulated:
	scripts/test-apart ./internal/log/shard -race

race-clusters:
	go test -race -count=1 -timeout 90m ./test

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
