export CGO_ENABLED := 0

.PHONY: build test lint clean

# Builds ringlet, ringlet-ipam and ringlet-testbed into bin/.
build:
	go build -trimpath -o bin/ ./cmd/...

# Ends with the list of skipped tests and what each one lacks.
test:
	go tool gotestsum --format pkgname --format-hide-empty-pkg -- -timeout 30m ./...

lint:
	go build ./...
	go vet ./...
	golangci-lint run ./...

clean:
	rm -rf bin dist

include $(wildcard make/*.mk)
