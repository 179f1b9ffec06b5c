export CGO_ENABLED := 0

.PHONY: build test test-race lint clean

# Builds the executables into bin/.
build:
	go build -trimpath -o bin/ ./cmd/...

# -count=1 disables the test cache, which cannot see the sources of the executables that tests build.
GO_TEST := go tool gotestsum --format pkgname --format-hide-empty-pkg -- -count=1 -timeout 30m

# Runs go test on each argument's packages in sequence, also after a failure. Ringlet's time limits
# assume spare CPU, so real daemons do not share the machine with simulations, which use every core.
# test/cluster applies those limits to loaded fleets, and runs alone.
test_groups = status=0; for packages in $(1); do $(GO_TEST) $$packages || status=1; done; exit $$status

SIMULATED_PACKAGES := ./internal/core/... ./internal/protocol/... ./internal/testing/simulator/... ./tools/simulate...
CLUSTER_PACKAGES := ./test/cluster/...
OTHER_PACKAGES = $(filter-out $(shell go list -e $(SIMULATED_PACKAGES) $(CLUSTER_PACKAGES)),$(shell go list -e ./...))
CONCURRENT_PACKAGES := ./internal/api/... ./internal/cli/... ./internal/core/allocator/... ./internal/daemon/... \
	./internal/platform/... ./internal/runtime/...

# Each group ends with the list of its skipped tests and what each one lacks.
test:
	@$(call test_groups,"$(SIMULATED_PACKAGES)" "$(CLUSTER_PACKAGES)" "$(OTHER_PACKAGES)")

# Runs the concurrent code under the race detector, also in real daemons. Needs a C compiler.
test-race:
	@export CGO_ENABLED=1 GOFLAGS=-race GORACE=halt_on_error=1; $(call test_groups,"$(CONCURRENT_PACKAGES)" "$(CLUSTER_PACKAGES)")

lint:
	go build ./...
	go vet ./...
	golangci-lint run ./...

clean:
	rm -rf bin dist

include $(wildcard make/*.mk)
