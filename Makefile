export CGO_ENABLED := 0

.PHONY: build test test-race lint clean

# Builds the executables into bin/.
build:
	go build -trimpath -o bin/ ./cmd/...

# -count=1 disables the test cache, which cannot see the sources of the executables that tests build.
GO_TEST := go tool gotestsum --format pkgname --format-hide-empty-pkg -- -count=1 -timeout 30m

# Ends with the list of skipped tests and what each one lacks.
test:
	$(GO_TEST) ./...

# Runs the concurrent code under the race detector, also in real daemons. Needs a C compiler.
test-race:
	CGO_ENABLED=1 GOFLAGS=-race GORACE=halt_on_error=1 $(GO_TEST) \
		./internal/api/... ./internal/cli/... ./internal/core/allocator/... ./internal/daemon/... \
		./internal/platform/... ./internal/runtime/... ./test/cluster/...

lint:
	go build ./...
	go vet ./...
	golangci-lint run ./...

clean:
	rm -rf bin dist

include $(wildcard make/*.mk)
